//! Which of a generation's transactions may run, and what its writes hold until they are anchored.
//!
//! This state is under the same lock as the gate. Nobody holds that lock while a transaction runs: a transaction is
//! counted in, and counted out again when it has its ticket. So the committer never waits for one, and a drain still
//! misses none.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::Arc,
    task::{Poll, Waker},
};

use keelbox_commit::{Arrival, Ticket};
use keelbox_shares::Charge;
use tokio::{
    sync::{OwnedRwLockWriteGuard, RwLock},
    time::Instant,
};

use crate::replies::{Replies, State};

/// How far a drain that can be taken back has got.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Pause {
    #[default]
    None,
    Draining,
    /// Every request has its reply, and nothing is sealed.
    AtRest,
}

#[derive(Default)]
pub(crate) struct Admission {
    is_draining: bool,
    pub pause: Pause,
    /// Transactions that have been counted in and not out.
    running: usize,
    /// The committer is sealing on its own thread.
    is_sealing: bool,
    /// A long transaction is running or about to. No other is counted in, as it would block its thread.
    has_long: bool,
    ended_longs: u64,
    /// The long transaction, while it waits for the others to end.
    long_waker: Option<Waker>,
    /// The commits that have been written to and are not yet anchored, oldest first.
    unpublished: VecDeque<Unpublished>,
    /// Since when writes have been held back without a break.
    pub held_since: Option<Instant>,
}

struct Unpublished {
    number: u64,
    transactions: u32,
    first_applied: Instant,
    /// A client that hangs up does not release it, so it also bounds how far writes can run ahead of the disk.
    memory: Charge,
}

impl Admission {
    /// No more transactions will run, and each that has run has its ticket.
    pub fn is_drained(&self) -> bool {
        self.is_draining && self.running == 0
    }

    /// The same, though it may only be for a pause.
    pub fn has_stopped(&self) -> bool {
        self.is_shut() && self.running == 0
    }

    pub fn is_shut(&self) -> bool {
        self.is_draining || self.pause != Pause::None
    }

    /// The number of the long transaction that is running or about to.
    pub fn long(&self) -> Option<u64> {
        self.has_long.then_some(self.ended_longs)
    }

    fn is_still(&self) -> bool {
        self.running == 0 && !self.is_sealing
    }

    /// When the first write into commit `number` was applied, and how many transactions it has so far.
    pub fn writes(&self, number: u64) -> Option<(Instant, u32)> {
        self.unpublished.iter().rfind(|it| it.number == number).map(|it| (it.first_applied, it.transactions))
    }

    /// When the oldest write that awaits its anchor was applied.
    pub fn oldest_pending(&self) -> Option<Instant> {
        self.unpublished.front().map(|it| it.first_applied)
    }

    /// The newest commit that has such a write.
    pub fn newest_pending(&self) -> Option<u64> {
        self.unpublished.back().map(|it| it.number)
    }

    /// Releases the oldest commit's memory if `version` covers it, and returns how many transactions it had.
    pub fn release(&mut self, version: u64) -> Option<u32> {
        self.unpublished.pop_front_if(|oldest| oldest.number <= version).map(|it| it.transactions)
    }

    /// Notes a write into commit `number`, and says whether it is the first.
    fn note_write(&mut self, number: u64, memory: Charge) -> bool {
        self.held_since = None;
        // Transactions on several threads can come here in another order than they were applied.
        let place = self.unpublished.iter().rposition(|it| it.number <= number);
        if let Some(commit) = place.map(|place| &mut self.unpublished[place]).filter(|it| it.number == number)
        {
            commit.transactions += 1;
            commit.memory.merge(memory);
            return false;
        }
        let first = Unpublished { number, transactions: 1, first_applied: Instant::now(), memory };
        self.unpublished.insert(place.map_or(0, |place| place + 1), first);
        true
    }
}

/// Why a transaction may not run now.
pub(crate) enum Refusal {
    Draining,
    BehindLong,
}

/// A transaction that has been counted in. It is counted out when this is dropped.
pub(crate) struct Running<'a>(Option<&'a Replies>);

/// A long transaction's right to run alone.
pub(crate) struct Alone {
    replies: Arc<Replies>,
    _turn: OwnedRwLockWriteGuard<()>,
}

impl Replies {
    /// Counts a transaction in. `is_long` is for the one that holds the [`Alone`].
    pub fn enter(&self, is_long: bool) -> Result<Running<'_>, Refusal> {
        let admission = &mut self.lock().admission;
        if admission.is_shut() {
            return Err(Refusal::Draining);
        }
        if admission.has_long && !is_long {
            return Err(Refusal::BehindLong);
        }
        admission.running += 1;
        Ok(Running(Some(self)))
    }

    /// Keeps long transactions out while a commit is sealed. `None` if one has come first.
    pub fn enter_to_seal(&self) -> Option<Sealing<'_>> {
        let admission = &mut self.lock().admission;
        if admission.has_long {
            return None;
        }
        admission.is_sealing = true;
        Some(Sealing(self))
    }

    /// Waits until no other transaction runs. `turns` is held for reading by those that have had to wait.
    pub async fn run_alone(self: &Arc<Self>, turns: Arc<RwLock<()>>) -> Alone {
        let alone = Alone { replies: self.clone(), _turn: turns.write_owned().await };
        poll_fn(|context| {
            let admission = &mut self.lock().admission;
            admission.has_long = true;
            if admission.is_still() {
                return Poll::Ready(());
            }
            admission.long_waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
        alone
    }

    /// Counts no more transactions in.
    pub fn drain(&self) {
        self.lock().admission.is_draining = true;
        self.committer.raise();
    }

    /// The same, until [`resume`](Self::resume).
    pub fn pause(&self) {
        self.lock().admission.pause = Pause::Draining;
        self.committer.raise();
    }

    pub fn resume(&self) {
        let mut state = self.lock();
        (state.admission.pause, state.admission.held_since) = (Pause::None, None);
        drop(state);
        self.committer.raise();
    }

    /// Makes a change that may let a long transaction begin.
    fn leave<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.lock();
        let result = change(&mut state);
        let long = if state.admission.is_still() { state.admission.long_waker.take() } else { None };
        drop(state);
        if let Some(long) = long {
            long.wake();
        }
        result
    }
}

/// See [`Replies::enter_to_seal`].
pub(crate) struct Sealing<'a>(&'a Replies);

impl Drop for Sealing<'_> {
    fn drop(&mut self) {
        self.0.leave(|state| state.admission.is_sealing = false);
    }
}

impl Running<'_> {
    /// The place at the gate of a transaction that wrote into version `saw`. `memory` is kept until that is anchored.
    pub fn wrote(mut self, saw: u64, memory: Charge) -> Ticket {
        self.end(|State { gate, admission, .. }| {
            let is_first = saw > gate.released() && admission.note_write(saw, memory);
            (gate.admit(saw, true), is_first)
        })
    }

    /// The place of one that saw version `saw` and wrote nothing. With an `arrival`, its confirmation has been asked for.
    pub fn read(mut self, saw: u64, arrival: Option<Arrival>) -> Ticket {
        self.end(|State { gate, .. }| match arrival {
            Some(arrival) => (arrival.ticket(saw), false),
            None => (gate.admit(saw, false), gate.wants_check()),
        })
    }

    /// `last_step` also says whether it has made work for the committer.
    fn end<T>(&mut self, last_step: impl FnOnce(&mut State) -> (T, bool)) -> T {
        let replies = self.0.take().expect("a transaction ends once");
        let (result, wakes_committer) = replies.leave(|state| {
            let (result, has_work) = last_step(state);
            state.admission.running -= 1;
            (result, has_work || state.admission.has_stopped())
        });
        if wakes_committer {
            replies.committer.raise();
        }
        result
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if self.0.is_some() {
            self.end(|_| ((), false));
        }
    }
}

impl Drop for Alone {
    fn drop(&mut self) {
        let admission = &mut self.replies.lock().admission;
        admission.has_long = false;
        admission.ended_longs += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::signal::Signals;

    /// B1328
    #[test]
    fn the_last_transaction_before_a_drain_or_a_pause_wakes_the_committer() {
        for shut in [Replies::drain, Replies::pause] {
            let signals = Arc::new(Signals::default());
            let replies = Replies::new(0, Default::default(), signals.issue());
            let running = replies.enter(false).ok();
            shut(&replies);
            replies.committer.lower();
            signals.work.take(&mut Vec::new());
            drop(running);
            let mut woken = Vec::new();
            signals.work.take(&mut woken);
            assert_eq!(woken, [replies.committer.id()]);
        }
    }
}
