//! The batches that wait for the log, and whether they are due. No I/O.
//!
//! Whenever it is not empty, either a sync is due or one batch keeps the time of a round of lingering.

use std::{collections::VecDeque, task::Waker};

pub(super) struct Queue<T> {
    batches: VecDeque<T>,
    is_due: bool,
    /// How many rounds of lingering have begun.
    rounds: u64,
    follower: Option<Waker>,
}

/// What a batch's caller must do.
pub(super) enum Place {
    /// Start the sync.
    Due,
    /// End this round of lingering in time, and wake the task that may have a batch to add.
    First(u64, Option<Waker>),
    /// Nothing: it goes with those before it.
    Behind,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { batches: VecDeque::new(), is_due: false, rounds: 0, follower: None }
    }
}

impl<T> Queue<T> {
    pub fn is_due(&self) -> bool {
        self.is_due
    }

    pub fn is_lingering(&self) -> bool {
        !self.is_due && !self.batches.is_empty()
    }

    pub fn follow(&mut self, waker: &Waker) {
        self.follower.get_or_insert_with(|| waker.clone()).clone_from(waker);
    }

    pub fn push(&mut self, batch: T, may_linger: bool) -> Place {
        self.batches.push_back(batch);
        self.is_due |= !may_linger;
        if self.is_due {
            Place::Due
        } else if self.batches.len() > 1 {
            Place::Behind
        } else {
            self.rounds += 1;
            Place::First(self.rounds, self.follower.take())
        }
    }

    /// Says whether that makes a sync due.
    pub fn end_lingering(&mut self, round: u64) -> bool {
        let ends = self.is_lingering() && self.rounds == round;
        self.is_due |= ends;
        ends
    }

    /// The next batch for a record, if that `has_room`. What it leaves is due.
    pub fn pop_if(&mut self, has_room: bool) -> Option<T> {
        let batch = self.batches.pop_front_if(|_| has_room);
        self.is_due = !self.batches.is_empty();
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_linger_until_the_first_is_out_of_time_or_one_is_in_a_hurry() {
        let mut queue = Queue::default();
        let Place::First(overtaken, _) = queue.push('a', true) else { panic!() };
        assert!(matches!(queue.push('b', true), Place::Behind) && !queue.is_due());
        assert!(matches!(queue.push('c', false), Place::Due) && queue.is_due());
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop_if(true))), "abc");

        let Place::First(round, _) = queue.push('d', true) else { panic!() };
        assert!(!queue.end_lingering(overtaken) && queue.is_lingering());
        assert!(queue.end_lingering(round) && queue.is_due());
    }
}
