//! What the first group keeps of each host from level 8 on. Unlike a leader's list, it outlasts elections.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::{HostName, RunId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostBook {
    /// Every host that a leader has heard.
    pub enrolled: BTreeSet<HostName>,
    drain_turns: BTreeMap<HostName, DrainTurn>,
    pub billed: BTreeMap<HostName, Billed>,
}

/// How far a host's counts of usage had come when they were last read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Billed {
    pub counter: RunId,
    /// Of all its counts.
    pub sum: u128,
}

/// Counts a host's drains and resumptions, so that one which was held up can be told from a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainTurn(u64);

impl HostBook {
    pub fn lacks(&self, host: &HostName, billed: Billed) -> bool {
        self.enrolled.contains(host)
            && self.billed.get(host).is_none_or(|it| it.counter != billed.counter || it.sum < billed.sum)
    }

    pub fn drain_turn(&self, host: &HostName) -> DrainTurn {
        self.drain_turns.get(host).copied().unwrap_or_default()
    }

    pub fn end_drain_turn(&mut self, host: &HostName) {
        self.drain_turns.entry(host.clone()).or_default().0 += 1;
    }
}
