//! One copy's share of the threads for bulk work, so that a folder that hangs holds only a few.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_machine::Machine;
use tokio::{sync::Semaphore, time::timeout};

const THREADS: usize = 16;
const PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Threads {
    free: Arc<Semaphore>,
    /// A job has been given up, and none has ended since.
    is_overdue: Arc<AtomicBool>,
}

impl Default for Threads {
    fn default() -> Self {
        Self { free: Arc::new(Semaphore::new(THREADS)), is_overdue: Arc::default() }
    }
}

impl Threads {
    /// `None` if the job is overdue, and at once while an earlier one is.
    pub async fn run<T: Send + 'static>(
        &self,
        machine: &Machine,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if self.is_overdue.load(Relaxed) && self.free.available_permits() < THREADS {
            return None;
        }
        let done = async {
            let (thread, is_overdue) = (self.free.clone().acquire_owned().await, self.is_overdue.clone());
            let work = move || {
                let outcome = job();
                is_overdue.store(false, Relaxed);
                drop(thread);
                outcome
            };
            machine.blocking(work).await
        };
        timeout(PATIENCE, done).await.inspect_err(|_| self.is_overdue.store(true, Relaxed)).ok()
    }
}
