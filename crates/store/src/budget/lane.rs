//! The jobs that wait for one depth, and those that are under way within it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tokio::{sync::Notify, time::Instant};

use super::depth::Depth;

/// A rank, and then the order of arrival.
pub(super) type Place = (u64, u64);

pub(super) struct Lane {
    depth: Depth,
    /// A job that lasts longer may be of a folder that hangs, and stops counting. No rest is longer either.
    longest_turn: Duration,
    /// Only the first watches the clock.
    waiting: BTreeMap<Place, Arc<Notify>>,
    arrivals: u64,
    /// The rank of the last job to begin.
    pub rank: u64,
    /// By when they began, and their arrivals.
    under_way: BTreeSet<(Instant, u64)>,
    rests_until: Option<Instant>,
}

impl Lane {
    pub fn new(depth: Depth, longest_turn: Duration) -> Self {
        let (waiting, under_way) = Default::default();
        Self { depth, longest_turn, waiting, arrivals: 0, rank: 0, under_way, rests_until: None }
    }

    pub fn depth(&self, now: Instant) -> f64 {
        self.depth.at(now)
    }

    pub fn cut(&mut self, began: Instant, now: Instant) {
        self.depth.cut(began, now, self.under_way.len());
    }

    pub fn join(&mut self, rank: u64, called: Arc<Notify>) -> Place {
        self.arrivals += 1;
        self.waiting.insert((rank, self.arrivals), called);
        (rank, self.arrivals)
    }

    /// Fails with when to try again, unless others are ahead.
    pub fn begin(&mut self, place: Place, now: Instant) -> Result<(), Option<Instant>> {
        let first = self.waiting.first_entry().filter(|first| *first.key() == place).ok_or(None)?;
        while self.under_way.first().is_some_and(|(began, _)| *began + self.longest_turn <= now) {
            self.under_way.pop_first();
        }
        if self.under_way.len() >= (self.depth.at(now) as usize).max(1) {
            return Err(self.under_way.first().map(|(began, _)| *began + self.longest_turn));
        }
        if self.rests_until > Some(now) {
            return Err(self.rests_until);
        }
        first.remove();
        self.under_way.insert((now, place.1));
        self.rank = self.rank.max(place.0);
        self.call_first();
        Ok(())
    }

    /// Ends a wait, or a job that `began`.
    pub fn leave(&mut self, place: Place, began: Option<Instant>, now: Instant) {
        self.waiting.remove(&place);
        if let Some(began) = began.filter(|&began| self.under_way.remove(&(began, place.1))) {
            let rest = (now - began).mul_f64((self.depth.at(now).recip() - 1.0).max(0.0));
            self.rests_until = self.rests_until.max(Some(now + rest.min(self.longest_turn)));
        }
        self.call_first();
    }

    fn call_first(&self) {
        if let Some(first) = self.waiting.values().next() {
            first.notify_one();
        }
    }
}
