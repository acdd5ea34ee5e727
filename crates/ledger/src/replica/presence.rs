//! Whom a leader has heard from during its tenure. No I/O.
//!
//! Its clock runs only while the leader is really listening, so a stall or an election makes no host look
//! silent. Silence only suggests a takeover: the fence decides it.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{HostName, Owner, RunId};

/// The gap between batches that is asked of each client, for each link that is busy, and its least and most.
/// It holds a group to about 40,000 messages a second.
const PACE_PER_LINK: Duration = Duration::from_micros(25);
const PACE: (Duration, Duration) = (Duration::from_micros(200), Duration::from_millis(15));
/// Slow rounds mean that the leader or its network is swamped. This many busy links then each leave a round's
/// time between batches on top, which frees more than it costs. A few links swamp nobody, and get next to nothing.
const LINKS_PER_ROUND_OF_PACE: u32 = 200;
/// A run that has been silent for this long is forgotten, and then counts as silent for the whole tenure.
const FORGET_AFTER: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Presence {
    now: Duration,
    /// When each run was last heard.
    runs: BTreeMap<RunId, Duration>,
    /// Each host's run that was heard last.
    hosts: BTreeMap<HostName, (Owner, Duration)>,
    /// The number of this tick, and the links that had sent work in the tick before and have in this one.
    ticks: u64,
    busy_links: (u32, u32),
    /// A moving average of the time that a round takes.
    round: Duration,
}

/// The last ticks in which one link was heard at all, and with work. It spares the maps most updates.
#[derive(Clone, Copy, Default)]
pub(super) struct Visits {
    heard: Option<u64>,
    busy: Option<u64>,
}

impl Presence {
    /// Ends a tick, during which the leader listened for `listened`.
    pub fn tick(&mut self, listened: Duration) {
        self.now += listened;
        self.ticks += 1;
        self.busy_links = (self.busy_links.1, 0);
        if self.ticks.is_multiple_of(1024) {
            self.runs.retain(|_, heard| self.now - *heard < FORGET_AFTER);
        }
    }

    pub fn note_round(&mut self, took: Duration) {
        self.round = (self.round * 63 + took.min(PACE.1)) / 64;
    }

    /// Notes a batch, and returns the pace for its sender.
    pub fn hear(&mut self, owner: Option<&Owner>, busy: bool, visits: &mut Visits) -> Duration {
        if visits.heard.replace(self.ticks) != Some(self.ticks)
            && let Some(owner) = owner
        {
            self.runs.insert(owner.run, self.now);
            self.hosts.insert(owner.host.clone(), (owner.clone(), self.now));
        }
        if busy && visits.busy.replace(self.ticks) != Some(self.ticks) {
            self.busy_links.1 += 1;
        }
        let per_link = PACE_PER_LINK + self.round / LINKS_PER_ROUND_OF_PACE;
        (per_link * self.busy_links.0).clamp(PACE.0, PACE.1)
    }

    pub fn run_silence(&self, run: &RunId) -> Duration {
        self.now - self.runs.get(run).copied().unwrap_or_default()
    }

    pub fn host_silence(&self, host: &HostName) -> Duration {
        self.now - self.hosts.get(host).map(|(_, heard)| *heard).unwrap_or_default()
    }

    pub fn hosts(&self) -> impl Iterator<Item = (&Owner, Duration)> {
        self.hosts.values().map(|(owner, heard)| (owner, self.now - *heard))
    }
}
