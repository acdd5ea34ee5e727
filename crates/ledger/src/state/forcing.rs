//! What a group remembers of having been forced to go on without most of its disks.
//!
//! Any head may then lack acknowledged anchors, or whole generations. So the record ends every generation, and each living
//! chain is **unchecked** until its next fence. That fence needs its maker's word that the holders have been heard.
//! An enclave can make one chain unchecked too, if a holder's commits show that the group has gone back.

use std::{collections::BTreeSet, ops::Bound};

use keelbox_chain::{FenceKind, Generation, Head, HostName, TenantId, TenantName};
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

impl Forced {
    /// What a checked fence must name. A group that has never been forced has the default.
    fn newest(&self) -> ForceId {
        self.records.last().map(|it| it.id).unwrap_or_default()
    }
}

impl State {
    /// Returns whether `generation` is the newest of a living chain.
    pub(super) fn doubt(&mut self, tenant: TenantId, generation: Generation) -> bool {
        let chain = self.by_id.get(&tenant).map(|&place| &mut self.stored.chains[place]);
        let Some(chain) = chain.filter(|it| it.head.generation() == generation && !it.head.is_deleted())
        else {
            return false;
        };
        chain.barred = true;
        self.changes.push(Change::Barred(tenant));
        self.stored.forced.unchecked.insert(chain.head.descriptor().name.clone());
        true
    }

    pub(crate) fn has_recorded(&self, forcing: &Forcing) -> bool {
        self.stored.forced.records.iter().any(|it| it.id == forcing.id)
    }

    /// Each forcing, and how many chains are unchecked. A group with no history takes two orders, which one entry may record.
    pub(crate) fn forcings(&self) -> (Vec<Forcing>, u64) {
        let Forced { records, unchecked } = &self.stored.forced;
        let entries = records.chunk_by(|one, next| (one.time, one.lost) == (next.time, next.lost));
        (entries.filter_map(<[_]>::last).copied().collect(), unchecked.len() as u64)
    }

    pub(super) fn record(&mut self, forcing: &Forcing) {
        if self.has_recorded(forcing) {
            return;
        }
        self.stored.builds.forget_begun();
        self.stored.forced.records.push(Forcing { time: self.stored.time, ..*forcing });
        let heads = self.stored.chains.iter().map(|chain| (chain.head.tenant(), chain.head.generation()));
        for (tenant, generation) in Vec::from_iter(heads) {
            self.doubt(tenant, generation);
        }
    }

    pub(crate) fn is_unchecked(&self, head: &Head) -> bool {
        let unchecked = &self.stored.forced.unchecked;
        !unchecked.is_empty() && !head.is_deleted() && unchecked.contains(&head.descriptor().name)
    }

    /// The forcing that keeps `write` from landing. A deletion gives up everything, so it has nobody to hear.
    pub(super) fn forcing_against(&self, write: &Write) -> Option<ForceId> {
        let newest = self.stored.forced.newest();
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
        if records.is_empty() && unchecked.is_empty() {
            return None;
        }
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let names =
            host.map_or(Some(unchecked), |host| self.by_host.get(host).filter(|_| !unchecked.is_empty()));
        let names = names.into_iter().flat_map(|names| names.range::<TenantName, _>(range));
        let heads = names.filter(|name| unchecked.contains(*name)).filter_map(|name| self.head(name));
        Some((self.stored.forced.newest(), heads.take(MAX_PAGE_HEADS).cloned().collect()))
    }
}
