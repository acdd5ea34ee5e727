//! How many tenants each host will own, once this administrator's creations have arrived.
//!
//! A host's answer may or may not count a creation that was under way when it was asked. Going by the answers alone would send a
//! whole crowd to the host that was emptiest. So the administrator counts for itself, and an answer only bounds that count.

use std::{collections::BTreeMap, sync::Arc};

use keelbox_chain::HostName;
use parking_lot::Mutex;

use crate::Place;

#[derive(Clone, Default)]
pub(crate) struct Tallies(Arc<Mutex<BTreeMap<HostName, Tally>>>);

#[derive(Default)]
struct Tally {
    expected: usize,
    /// The creations ever sent to the host, and those of them that are over, with or without success.
    sent: usize,
    ended: usize,
}

/// A host has been asked how many tenants it owns.
pub(crate) struct Question<'a> {
    tallies: &'a Tallies,
    host: &'a HostName,
    ended_before: usize,
}

/// A creation is under way for as long as this lives.
pub(crate) struct Arrival {
    tallies: Tallies,
    pub place: Place,
}

impl Tallies {
    fn with<T>(&self, host: &HostName, work: impl FnOnce(&mut Tally) -> T) -> T {
        work(self.0.lock().entry(host.clone()).or_default())
    }

    pub fn ask<'a>(&'a self, host: &'a HostName) -> Question<'a> {
        Question { tallies: self, host, ended_before: self.with(host, |tally| tally.ended) }
    }

    /// The emptiest of the places with the lowest rank.
    pub fn choose<Rank: Ord + Copy>(&self, ranked: impl Iterator<Item = (Place, Rank)>) -> Option<Arrival> {
        let mut tallies = self.0.lock();
        let expected = |place: &Place| tallies.get(&place.host).map_or(0, |tally| tally.expected);
        let (place, _) = ranked.min_by_key(|(place, rank)| (*rank, expected(place)))?;
        let tally = tallies.entry(place.host.clone()).or_default();
        (tally.expected, tally.sent) = (tally.expected.saturating_add(1), tally.sent + 1);
        Some(Arrival { tallies: self.clone(), place })
    }
}

impl Question<'_> {
    pub fn answer(self, tenants: usize) {
        self.tallies.with(self.host, |tally| {
            let uncertain = tally.sent - self.ended_before;
            tally.expected = tally.expected.clamp(tenants, tenants.saturating_add(uncertain));
        });
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.tallies.with(&self.place.host, |tally| tally.ended += 1);
    }
}
