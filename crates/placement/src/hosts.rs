//! The fleet's hosts, as the ledger last listed them. No I/O.

use std::time::Duration;

use keelbox_chain::{HostName, Owner, TenantName};
use keelbox_ledger_client::HostInfo;

use crate::choose::{peers, preferred};

/// A host that the ledger has not heard for this long is given no new copies.
const ALIVE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Hosts {
    /// In the order of their names.
    all: Vec<HostInfo>,
    /// The hosts that this one chooses its mirrors from.
    peers: Vec<Owner>,
}

impl Hosts {
    /// Takes a new list. Hosts that it lacks are kept, as a new leader has yet to hear from some.
    pub fn update(&mut self, me: &Owner, copies: usize, mut listed: Vec<HostInfo>) {
        let is_listed = |old: &HostInfo| find(&listed, &old.owner.host).is_some();
        let unlisted: Vec<_> = self.all.drain(..).filter(|old| !is_listed(old)).collect();
        listed.extend(unlisted.into_iter().map(|old| HostInfo { silence: ALIVE, ..old }));
        listed.sort_by(|a, b| a.owner.host.cmp(&b.owner.host));
        self.all = listed;
        let eligible: Vec<_> =
            self.all.iter().filter(|info| is_eligible(info)).map(|info| &info.owner).collect();
        self.peers = peers(me, &eligible, copies);
    }

    pub fn peers(&self) -> impl Iterator<Item = &HostName> {
        self.peers.iter().map(|peer| &peer.host)
    }

    /// The peers, in the order in which a tenant of `me` should use them as mirrors.
    pub fn preferred(&self, me: &Owner, tenant: &TenantName) -> Vec<HostName> {
        preferred(me, tenant, &self.peers)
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
