//! Which replicas the hosts can reach, by their own word. No I/O. Nothing here decides safety.
//!
//! Raft sees nothing wrong with a leader that reaches its peers and no host. The hosts do, and tell the replicas
//! that they still reach, which pass it on.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::protocol::{HEARTBEAT, Members};

/// A host's word counts for this long. It repeats it every heartbeat to a leader, and to all while it has none.
pub(super) const WINDOW: Duration = HEARTBEAT.saturating_mul(5).checked_div(2).unwrap();

/// What each host has lately told one replica.
#[derive(Default)]
pub(super) struct Words(BTreeMap<String, (Members, Instant)>);

/// How many hosts one replica has lately heard, and for each member, how many of them cannot reach it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Reach {
    pub hosts: usize,
    pub missed_by: Vec<usize>,
}

impl Words {
    pub fn hear(&mut self, host: &str, unreachable: Members, now: Instant) {
        match self.0.get_mut(host) {
            Some(word) => *word = (unreachable, now),
            None => drop(self.0.insert(host.to_owned(), (unreachable, now))),
        }
    }

    /// The hosts that miss any member.
    pub fn misses(&self, now: Instant) -> Vec<(String, Members)> {
        let missing = self.0.iter().filter(|(_, (it, heard))| !it.is_empty() && now - *heard <= WINDOW);
        missing.map(|(host, (it, _))| (host.clone(), *it)).collect()
    }

    pub fn sum(&mut self, members: usize, now: Instant) -> Reach {
        self.0.retain(|_, (_, heard)| now - *heard <= WINDOW);
        let missed_by = |member| self.0.values().filter(|(it, _)| it.contains(member)).count();
        Reach { hosts: self.0.len(), missed_by: (0..members).map(missed_by).collect() }
    }
}

/// Whether more hosts say that they cannot reach `member` than say that they can. `reaches` has each member's.
pub(super) fn is_cut_off(member: usize, reaches: &[Reach]) -> bool {
    let missed_by = |reach: &Reach| reach.missed_by.get(member).copied().unwrap_or(0);
    let most = |count: &dyn Fn(&Reach) -> usize| reaches.iter().map(count).max().unwrap_or(0);
    most(&missed_by) > most(&|reach| reach.hosts - missed_by(reach))
}
