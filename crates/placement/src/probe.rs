//! Measures how long this process waits for a processor.
//!
//! Tenants' tasks always leave one thread free, so none of them can make a timer late. What does is a quota, a neighbour on
//! the machine or a hypervisor, and every request then waits as long at each of its steps.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

/// A heartbeat's timer would not do. Linux renews a quota every 100 ms too, so that falls due just when the process can run.
pub(crate) const PAUSE: Duration = Duration::from_millis(40);

pub(crate) struct Probe {
    longest: Arc<Mutex<Duration>>,
    _task: AbortOnDropHandle<()>,
}

impl Probe {
    pub fn start() -> Self {
        let longest = Arc::new(Mutex::new(Duration::ZERO));
        let noted = longest.clone();
        let task = tokio::spawn(async move {
            loop {
                let due = Instant::now() + PAUSE;
                sleep_until(due).await;
                let mut longest = noted.lock();
                *longest = due.elapsed().max(*longest);
            }
        });
        Self { longest, _task: AbortOnDropHandle::new(task) }
    }

    /// The longest wait since the last call.
    pub fn take(&self) -> Duration {
        std::mem::take(&mut self.longest.lock())
    }
}
