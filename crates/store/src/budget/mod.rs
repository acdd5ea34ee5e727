//! One budget for the disk: the log first, then requests, and then the work that nobody waits for.
//!
//! A disk serves its calls in order of arrival, so the only way to put one first is to keep the others out of its queue.
//! The log never waits here. Requests and background work each have a [depth](depth), which is cut when the disk makes
//! something more urgent late. So the budget needs no figure for the disk's speed. No depth falls to nothing, and each kind
//! of background work has a share of the turns, so all of it finishes. See `journal/disk-budget.md`.

mod depth;
mod lane;
#[cfg(test)]
mod tests;

use std::{future::pending, sync::Arc, time::Duration};

use keelbox_machine::Machine;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout_at},
};

use self::{
    depth::{Depth, Quickest},
    lane::{Lane, Place},
};

/// How much longer than the quickest append one may take. It runs beside the trip to the ledger, and has about 30 ms.
const APPEND_SLACK: Duration = Duration::from_millis(12);
/// The same for a short read. It adds to the trip.
const READ_SLACK: Duration = Duration::from_millis(4);

/// What a job is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A client waits for it.
    Request,
    /// A step of a checkpoint or of cleaning that holds no writer up.
    Chore,
    /// A piece of a copy that no write waits for.
    Refill,
    Scrub,
}

impl Work {
    /// While all three kinds wait, the number of turns that each gets is inverse to this.
    fn cost(self) -> u64 {
        match self {
            Self::Request => 0,
            Self::Chore => 1,
            Self::Refill => 2,
            Self::Scrub => 8,
        }
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Budget(Arc<Mutex<State>>);

struct State {
    quickest: Quickest,
    requests: Lane,
    background: Lane,
    /// Of the last job of each kind to arrive.
    ranks: [u64; 4],
}

/// The right to have one job at the disk, until it is dropped.
pub struct Turn {
    budget: Budget,
    work: Work,
    place: Place,
    began: Option<Instant>,
}

impl Default for Budget {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State {
            quickest: Quickest::default(),
            requests: Lane::new(Depth::between(8.0, 256.0), Duration::from_millis(50)),
            background: Lane::new(Depth::between(0.125, 32.0), Duration::from_millis(500)),
            ranks: [0; 4],
        })))
    }
}

impl Budget {
    /// Runs a request's blocking `job` in its turn, unless the caller has gone by then. Any wait is left to another task,
    /// since a busy tenant's may not be polled for long.
    pub async fn run_request<T: Send + 'static>(
        &self,
        machine: &Machine,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (budget, system, (mut done, outcome)) =
            (self.clone(), machine.system.clone(), oneshot::channel());
        let mut start = Box::pin(async move {
            let turn = tokio::select! {
                biased;
                turn = budget.turn(Work::Request) => turn,
                () = done.closed() => return,
            };
            system.spawn_blocking(Box::new(move || drop(done.send((job(), turn).0))));
        });
        if futures::poll!(&mut start).is_pending() {
            tokio::spawn(start);
        }
        match outcome.await {
            Ok(outcome) => outcome,
            // As in `Machine::blocking`.
            Err(_) => pending().await,
        }
    }

    /// Waits for a job's turn. Hold no lock meanwhile, since more urgent work may need it. Poll it promptly, since those
    /// behind it wait until it has begun.
    pub async fn turn(&self, work: Work) -> Turn {
        let (called, arrived) = (Arc::new(Notify::new()), Instant::now());
        let place = {
            let state = &mut *self.0.lock();
            let rank = state.ranks[work as usize].max(state.lane(work).rank) + work.cost();
            state.ranks[work as usize] = rank;
            state.lane(work).join(rank, called.clone())
        };
        let mut turn = Turn { budget: self.clone(), work, place, began: None };
        loop {
            let now = Instant::now();
            match self.begin(work, place, arrived, now) {
                Ok(()) => {
                    turn.began = Some(now);
                    return turn;
                }
                Err(Some(then)) => drop(timeout_at(then, called.notified()).await),
                Err(None) => called.notified().await,
            }
        }
    }

    fn begin(&self, work: Work, place: Place, arrived: Instant, now: Instant) -> Result<(), Option<Instant>> {
        let state = &mut *self.0.lock();
        state.lane(work).begin(place, now)?;
        if work == Work::Request {
            state.note_read(arrived, now);
        }
        Ok(())
    }

    /// How many background jobs may be under way, on average.
    pub fn background_depth(&self) -> f64 {
        self.0.lock().background.depth(Instant::now())
    }

    /// An append to the log has just ended.
    pub(crate) fn note_append(&self, began: Instant) {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        state.quickest.note(now - began, now);
        if now - began > state.quickest.get() + APPEND_SLACK {
            state.requests.cut(began, now);
            state.background.cut(began, now);
        }
    }

    /// A short read has just ended. Whoever made it, it shows the disk's queue.
    pub(crate) fn note_read(&self, began: Instant) {
        let now = Instant::now();
        if now - began > READ_SLACK {
            self.0.lock().note_read(began, now);
        }
    }
}

impl State {
    fn lane(&mut self, work: Work) -> &mut Lane {
        if work == Work::Request { &mut self.requests } else { &mut self.background }
    }

    fn note_read(&mut self, began: Instant, now: Instant) {
        if now - began > self.quickest.get() + READ_SLACK {
            self.background.cut(began, now);
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.budget.0.lock().lane(self.work).leave(self.place, self.began, Instant::now());
    }
}
