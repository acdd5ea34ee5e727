//! The generations that this process serves in a row, from when a tenant comes until it leaves.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use crate::{Pace, early::Answering, serving::Serving};

/// How long a planned change waits for the clients that the last one has sent away.
const RETURNS: Duration = Duration::from_secs(2);

pub struct Tenure {
    /// The number of its first generation.
    pub first: u64,
    pub(crate) pace: Arc<Pace>,
    newest: Mutex<(u64, Weak<Serving>)>,
    /// No other process has had a generation since this one.
    unbroken_from: Mutex<u64>,
    expected: TaskTracker,
}

/// How the newest generation of a tenure stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tide {
    Serving,
    /// It is being drained, or is about to be.
    Ending,
    /// No transaction will run in the generation with this number, or in an earlier one.
    Ended(u64),
}

impl Tenure {
    pub(crate) fn new(first: u64) -> Self {
        let expected = TaskTracker::new();
        expected.close();
        let (newest, unbroken_from) = (Mutex::new((first, Weak::new())), Mutex::new(first));
        Self { first, pace: Arc::default(), newest, unbroken_from, expected }
    }

    /// Call it before the generation takes a request.
    pub(crate) fn begin(&self, serving: &Arc<Serving>) {
        self.pace.set(&serving.head.lock().descriptor().grants.limits, Instant::now());
        let number = serving.generation.number;
        let (last, _) = std::mem::replace(&mut *self.newest.lock(), (number, Arc::downgrade(serving)));
        if number != last + 1 {
            *self.unbroken_from.lock() = number;
        }
    }

    /// Whether this process has served every generation from this one on. It can miss another's, if it boots the tenant again
    /// before it hears of that.
    pub fn is_unbroken_from(&self, generation: u64) -> bool {
        *self.unbroken_from.lock() <= generation
    }

    pub fn tide(&self) -> Tide {
        let (number, serving) = self.newest.lock().clone();
        match serving.upgrade().filter(|it| !it.replies.look().is_drained()) {
            None => Tide::Ended(number),
            Some(it) if it.retired.is_cancelled() || matches!(*it.answering.lock(), Answering::NoMore(_)) => {
                Tide::Ending
            }
            Some(_) => Tide::Serving,
        }
    }

    /// While this is held, a client is on its way back for something that only this process has.
    pub fn expect_client(&self) -> TaskTrackerToken {
        self.expected.token()
    }

    pub(crate) async fn await_clients(&self) {
        let _ = timeout(RETURNS, self.expected.wait()).await;
    }
}
