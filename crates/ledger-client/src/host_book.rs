//! What the first group keeps of each host from level 8 on. Unlike a leader's list, it outlasts elections.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::{HostName, RunId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostBook {
    /// Every host that a leader has heard, or an operator has named as it forced the group. Every group keeps these.
    pub enrolled: BTreeSet<HostName>,
    drain_turns: BTreeMap<HostName, DrainTurn>,
    pub billed: BTreeMap<HostName, Billed>,
}

/// The counters of usage that a host has shown to a reader, its own and those that it keeps. Each has the sum of its counts.
pub type Billed = BTreeMap<RunId, u128>;
/// In one host's [`Billed`].
pub const MAX_COUNTERS: usize = 1024;

/// Counts a host's drains and resumptions, so that one which was held up can be told from a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainTurn(u64);

impl HostBook {
    pub fn drain_turn(&self, host: &HostName) -> DrainTurn {
        self.drain_turns.get(host).copied().unwrap_or_default()
    }

    pub fn end_drain_turn(&mut self, host: &HostName) {
        self.drain_turns.entry(host.clone()).or_default().0 += 1;
    }
}
