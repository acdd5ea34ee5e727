//! What a group remembers of having been forced to go on without most of its disks.
//!
//! Any head may then lack acknowledged anchors, or whole generations. So the record ends every generation, and each living
//! chain is **unchecked** until its next fence. That fence needs its maker's word that the holders have been heard.

use std::{collections::BTreeSet, ops::Bound};

use keelbox_chain::{FenceKind, Head, HostName, TenantName};
use keelbox_ledger_client::{ForceId, Forcing};
use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};

use super::{Change, State};
use crate::protocol::{MAX_PAGE_HEADS, Write};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Forced {
    /// Oldest first. None ever leaves.
    records: Vec<Forcing>,
    pub unchecked: BTreeSet<TenantName>,
}

impl State {
    pub(crate) fn has_recorded(&self, forcing: &Forcing) -> bool {
        self.stored.forced.records.iter().any(|it| it.id == forcing.id)
    }

    /// All the records, and how many chains are unchecked.
    pub(crate) fn forcings(&self) -> (Vec<Forcing>, u64) {
        (self.stored.forced.records.clone(), self.stored.forced.unchecked.len() as u64)
    }

    pub(super) fn record(&mut self, forcing: &Forcing) {
        if self.has_recorded(forcing) {
            return;
        }
        self.stored.forced.records.push(Forcing { time: self.stored.time, ..*forcing });
        for chain in self.stored.chains.iter_mut().filter(|chain| !chain.head.is_deleted()) {
            chain.barred = true;
            self.changes.push(Change::Barred(chain.head.tenant()));
            self.stored.forced.unchecked.insert(chain.head.descriptor().name.clone());
        }
    }

    pub(crate) fn is_unchecked(&self, head: &Head) -> bool {
        let unchecked = &self.stored.forced.unchecked;
        !unchecked.is_empty() && !head.is_deleted() && unchecked.contains(&head.descriptor().name)
    }

    /// The forcing that keeps `write` from landing. A deletion gives up everything, so it has nobody to hear.
    pub(super) fn forcing_against(&self, write: &Write) -> Option<ForceId> {
        let newest = self.stored.forced.records.last()?.id;
        let (record, head) = (write.record()?, &self.chain(write.ends()?)?.head);
        let is_excepted = matches!(write, Write::AppendChecked(_, force) if *force == newest)
            || record.fence()?.kind == FenceKind::Tombstone
            || planted::is_on(Bug::ForcedFenceHearsNobody);
        (!is_excepted && self.is_unchecked(head) && head.admits(record).is_ok()).then_some(newest)
    }

    pub(crate) fn unchecked(
        &self,
        host: Option<&HostName>,
        after: Option<&TenantName>,
    ) -> Option<(ForceId, Vec<Head>)> {
        let Forced { records, unchecked } = &self.stored.forced;
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let names =
            host.map_or(Some(unchecked), |host| self.by_host.get(host).filter(|_| !unchecked.is_empty()));
        let names = names.into_iter().flat_map(|names| names.range::<TenantName, _>(range));
        let heads = names.filter(|name| unchecked.contains(*name)).filter_map(|name| self.head(name));
        Some((records.last()?.id, heads.take(MAX_PAGE_HEADS).cloned().collect()))
    }
}
