//! Which hosts keep tenants that the group has lost, and which have yet to say.
//!
//! After a forcing, a name that the group does not know may be a lost tenant's. So it is nobody's to deny or to take until
//! every host has given an inventory or is revoked. The group may have lost hosts too, so each inventory calls those it names.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::{HostName, TenantId, TenantName};
use keelbox_ledger_client::{ForceId, Inventory};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RollCall {
    /// The forcing that `called` and `heard` are about.
    force: ForceId,
    called: BTreeSet<HostName>,
    heard: BTreeSet<HostName>,
    /// It outlasts forcings. Only its keeper ends an entry, since a silent one may have the only copy.
    kept: BTreeMap<HostName, BTreeSet<(TenantName, TenantId)>>,
}

impl RollCall {
    /// `listed` gives the hosts that the group knows by itself. Once all have been heard, only a [latecomer](Self::take_late) calls more.
    pub fn unheard(
        &self,
        newest: ForceId,
        listed: impl FnOnce() -> BTreeSet<HostName>,
        revoked: &BTreeSet<HostName>,
        asker: Option<&HostName>,
    ) -> BTreeSet<HostName> {
        let is_begun = self.force == newest;
        let mut unheard = &if is_begun { &self.called - &self.heard } else { listed() } - revoked;
        if !is_begun || !unheard.is_empty() {
            unheard.extend(asker.filter(|it| !is_begun || !self.heard.contains(*it)).cloned());
        }
        unheard
    }

    pub fn take(
        &mut self,
        newest: ForceId,
        listed: impl FnOnce() -> BTreeSet<HostName>,
        revoked: &BTreeSet<HostName>,
        Inventory { host, since, kept, others }: &Inventory,
    ) {
        match kept.is_empty() {
            true => self.kept.remove(host),
            false => self.kept.insert(host.clone(), kept.clone()),
        };
        let unheard = self.unheard(newest, listed, revoked, Some(host));
        // A check from before the forcing may be from before the loss.
        if unheard.is_empty() || *since != Some(newest) {
            return;
        }
        if std::mem::replace(&mut self.force, newest) != newest {
            self.heard.clear();
        }
        self.called = &unheard | others;
        self.heard.insert(host.clone());
    }

    /// Whether the group has been forced, and has no inventory of `host` since.
    pub fn lacks(&self, newest: ForceId, host: &HostName) -> bool {
        newest != ForceId::default() && (self.force != newest || !self.heard.contains(host))
    }

    /// For an inventory that came when the roll looked complete, as it does if the first hosts had lost their disks too. It calls
    /// the hosts that the group has lost.
    pub fn take_late(&mut self, newest: ForceId, listed: &BTreeSet<HostName>, inventory: &Inventory) {
        if inventory.since == Some(newest) && self.lacks(newest, &inventory.host) {
            self.called.extend(&inventory.others - listed);
            self.heard.insert(inventory.host.clone());
        }
    }

    pub fn keepers_of<'a>(&'a self, name: &TenantName) -> impl Iterator<Item = (&'a HostName, TenantId)> {
        let ends = (name.clone(), TenantId([0; 16]))..=(name.clone(), TenantId([u8::MAX; 16]));
        self.kept.iter().flat_map(move |(host, kept)| kept.range(ends.clone()).map(move |it| (host, it.1)))
    }

    pub fn kept_by(&self, host: &HostName) -> impl Iterator<Item = &(TenantName, TenantId)> {
        self.kept.get(host).into_iter().flatten()
    }
}
