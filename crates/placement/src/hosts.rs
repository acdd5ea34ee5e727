//! The fleet's hosts, as the ledger last listed them. No I/O.

use std::time::Duration;

use keelbox_chain::{HostName, Owner};
use keelbox_ledger_client::HostInfo;

use crate::cells::mirrors_and_standbys;

/// A host that the ledger has not heard for this long is given no new copies.
const ALIVE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Hosts {
    /// In the order of their names.
    all: Vec<HostInfo>,
    /// The other members of this host's cell.
    mirrors: Vec<HostName>,
    standbys: Vec<HostName>,
    /// How many tenants have been given mirrors.
    turns: usize,
}

impl Hosts {
    /// Takes a new list. Hosts that it lacks are kept, as a new leader has yet to hear from some.
    pub fn update(&mut self, me: &Owner, copies: usize, mut listed: Vec<HostInfo>) {
        let is_listed = |old: &HostInfo| find(&listed, &old.owner.host).is_some();
        let unlisted: Vec<_> = self.all.drain(..).filter(|old| !is_listed(old)).collect();
        listed.extend(unlisted.into_iter().map(|old| HostInfo { silence: ALIVE, ..old }));
        listed.sort_by(|a, b| a.owner.host.cmp(&b.owner.host));
        self.all = listed;
        let others = self.all.iter().filter(|info| is_eligible(info) && info.owner.host != me.host);
        let mut eligible = Vec::from_iter(others.map(|info| &info.owner).chain([me]));
        eligible.sort();
        [self.mirrors, self.standbys] = mirrors_and_standbys(&me.host, &eligible, copies.max(1));
    }

    /// The hosts that this one's tenants should have as mirrors, and then its standbys.
    pub fn peers(&self) -> impl Iterator<Item = &HostName> {
        self.mirrors.iter().chain(&self.standbys)
    }

    /// The mirrors for one more tenant. The first is the first to take over, so each has that place in turn.
    pub fn mirrors_in_turn(&mut self) -> Vec<HostName> {
        let mut mirrors = self.mirrors.clone();
        mirrors.rotate_left(self.turns % self.mirrors.len().max(1));
        self.turns += 1;
        mirrors
    }

    /// The host's process that the ledger heard last.
    pub fn owner(&self, host: &HostName) -> Option<&Owner> {
        find(&self.all, host).map(|info| &info.owner)
    }

    pub fn is_eligible(&self, host: &HostName) -> bool {
        find(&self.all, host).is_some_and(is_eligible)
    }

    pub fn is_cloned(&self, host: &HostName) -> bool {
        find(&self.all, host).is_some_and(|info| info.cloned)
    }

    pub fn is_draining(&self, host: &HostName) -> bool {
        find(&self.all, host).is_some_and(|info| info.draining)
    }
}

fn find<'a>(hosts: &'a [HostInfo], host: &HostName) -> Option<&'a HostInfo> {
    hosts.binary_search_by(|info| info.owner.host.cmp(host)).ok().map(|at| &hosts[at])
}

fn is_eligible(info: &HostInfo) -> bool {
    !info.draining && info.silence < ALIVE
}
