//! How this host itself is doing.

use std::time::Duration;

use keelbox_machine::Moment;
use keelbox_region::Promised;
use tokio::time::Instant;

use super::{
    disk_speed::DiskSpeed,
    relapses::Relapses,
    strain::{Starvation, Strain},
};

/// For so long, a leader's silence is put down to a slow path if anchors still get through. Past it the host counts as cut
/// off all the same, since it could boot no tenant.
const SLOW_PATH: Duration = Duration::from_secs(10);

/// How many tenants leave a sick host for each heir at once: at first, and at most. It doubles in between, at this interval.
const ESCAPES_AT_ONCE: (usize, usize) = (16, 128);
const ESCAPES_DOUBLE: Duration = Duration::from_millis(500);

/// What the enclave says of itself at this moment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Vitals {
    pub knows_its_tenants: bool,
    /// It has been told to stop.
    pub is_leaving: bool,
    /// It serves nothing any more.
    pub is_stopping: bool,
    pub is_disk_failing: bool,
    pub is_disk_full: bool,
    pub room_bytes: u64,
    pub chore_bytes: u64,
    pub promised: Promised,
}

#[derive(Default)]
pub(crate) struct Health {
    pub vitals: Vitals,
    pub disk: DiskSpeed,
    pub starvation: Starvation,
    pub well_since: Moment,
    relapses: Relapses,
    sick_since: Option<Moment>,
    pub last_disk_fault: Option<Moment>,
    /// Since when it has missed every neighbour, while the ledger has heard some of them.
    pub isolated_since: Option<Moment>,
    /// The ledger groups whose leaders have stopped answering it, and for how long.
    pub deaf: Vec<(usize, Duration)>,
    groups: Vec<Hearing>,
}

/// This host's link to one ledger group.
#[derive(Clone, Default)]
struct Hearing {
    answered: Option<Instant>,
    heard_at: Moment,
    /// Since when the group has answered without a break.
    since: Moment,
    vouched: Option<Instant>,
    vouched_at: Moment,
}

impl Health {
    /// Takes when each group last answered. One that has not for `limit` has stopped.
    pub fn hear(&mut self, answered: &[Instant], limit: Duration, now: Moment) {
        self.deaf.clear();
        self.groups.resize(answered.len(), Hearing::default());
        for (number, (group, &answered)) in self.groups.iter_mut().zip(answered).enumerate() {
            if group.answered.replace(answered) != Some(answered) {
                group.heard_at = now;
            } else if now - group.heard_at >= limit {
                group.since = now;
                self.deaf.push((number, now - group.heard_at));
            }
        }
    }

    /// Takes when each group's witnesses last vouched for anything.
    pub fn hear_witnesses(&mut self, vouched: &[Option<Instant>], now: Moment) {
        for (group, &vouched) in self.groups.iter_mut().zip(vouched).filter(|(it, at)| it.vouched != **at) {
            (group.vouched, group.vouched_at) = (vouched, now);
        }
    }

    /// The groups that it is deaf to, each with the time for which that has kept it from serving.
    pub fn cut_off(&self, now: Moment) -> Vec<(usize, Duration)> {
        let length = |group: usize, deaf: Duration| {
            (now - self.groups[group].vouched_at).clamp(deaf.saturating_sub(SLOW_PATH), deaf)
        };
        self.deaf.iter().map(|&(group, deaf)| (group, length(group, deaf))).collect()
    }

    /// For how long this host has heard a ledger group without a break.
    pub fn heard_for(&self, group: usize, now: Moment) -> Duration {
        self.groups.get(group).map_or(Duration::ZERO, |group| now - group.since)
    }

    /// Whether a fence could land. Reads and writes need no leader, so without one a drain only stops them.
    pub fn hears_leader(&self, group: usize) -> bool {
        self.deaf.iter().all(|(deaf_to, _)| *deaf_to != group)
    }

    /// A tenant has been taken from this host, or shed by it.
    pub fn note_loss(&mut self, now: Moment) {
        self.relapses.note_loss(now);
        self.well_since = now;
    }

    /// What the time for which it has been well counts for.
    pub fn well_for(&self, now: Moment) -> Duration {
        self.relapses.discount(now - self.well_since)
    }

    /// Takes the longest wait for a processor since the last tick.
    pub fn note_wait(&mut self, wait: Duration, cell: &[Strain], has_tenants: bool, now: Moment) {
        if self.starvation.note(wait, cell, has_tenants, now) {
            self.relapses.note_starvation(now);
        }
    }

    /// Once a tick, after the verdicts on its disk and its processor.
    pub fn review_sickness(&mut self, now: Moment) {
        let is_sick = self.disk.is_slow() || self.vitals.is_disk_failing || self.starvation.is_starved();
        self.sick_since = is_sick.then(|| self.sick_since.unwrap_or(now));
    }

    /// `None` unless it is sick. A few at a time disturb nobody, but each may be stuck, and all must go in a bounded time.
    pub fn escapes_at_once(&self, now: Moment) -> Option<usize> {
        let doublings = (now - self.sick_since?).div_duration_f32(ESCAPES_DOUBLE) as u32;
        Some(ESCAPES_AT_ONCE.0 << doublings.min((ESCAPES_AT_ONCE.1 / ESCAPES_AT_ONCE.0).ilog2()))
    }

    pub fn has_bad_disk(&self) -> bool {
        self.disk.is_slow() || self.vitals.is_disk_failing || self.vitals.is_disk_full
    }
}
