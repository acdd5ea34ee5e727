//! Whether a commit waits for a second zone. No I/O.
//!
//! A tenant that is changing holders has more copies than usual, so two may share a zone and make a quorum there. The
//! loss of that zone would take both. So a commit also waits for another zone, for as long as a holder there keeps up.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::HostName;
use tokio::time::Instant;

/// A commit that has waited for this long makes do with one zone.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Spread {
    /// A number for each holder's zone. Empty unless all are known, and some are the same.
    zones: Vec<usize>,
    /// Since when commits have waited, with none becoming durable.
    waiting_since: Option<Instant>,
}

impl Spread {
    pub fn new<'a>(holders: impl Iterator<Item = &'a HostName>, known: &BTreeMap<HostName, String>) -> Self {
        let names = holders.map(|it| known.get(it)).collect::<Option<Vec<_>>>().unwrap_or_default();
        let distinct = BTreeSet::from_iter(names.iter().copied());
        let zones = names.iter().map(|&name| distinct.iter().take_while(|&&it| it != name).count());
        Self { zones: zones.filter(|_| distinct.len() < names.len()).collect(), waiting_since: None }
    }

    pub fn is_needed(&self) -> bool {
        !self.zones.is_empty()
    }

    pub fn note_durable(&mut self) {
        self.waiting_since = None;
    }

    /// What to give [`Tally::span`](keelbox_commit::Tally::span).
    pub fn review(&mut self, is_waiting: bool, keeps_up: impl Fn(usize) -> bool, now: Instant) -> &[usize] {
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
        let mut live = self.zones.iter().enumerate().filter(|&(holder, _)| keeps_up(holder));
        let has_two = live.next().is_some_and(|(_, first)| live.any(|(_, zone)| zone != first));
        if has_two && self.waiting_since.is_none_or(|since| now < since + PATIENCE) {
            &self.zones
        } else {
            &[]
        }
    }
}
