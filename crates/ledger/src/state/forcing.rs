//! What a group remembers of having been forced: by an operator, when most of its disks are lost, or by a host's landmark.
//!
//! Any head may then lack acknowledged anchors, or whole generations. So the record ends every generation, and each living
//! chain is **unchecked** until its next fence. That fence needs its maker's word that the holders have been heard.
//! An enclave can make one chain unchecked too, if a holder's commits show that the group has gone back.

use std::{collections::BTreeSet, ops::Bound};

use keelbox_chain::{FenceKind, Generation, Head, HostName, TenantId, TenantName};
use keelbox_ledger_client::{About, ForceId, Forcing, Inventory, Landmark, Roll};
use keelbox_machine::{
    level::Level,
    planted::{self, Bug},
};
use serde::{Deserialize, Serialize};

use super::{Change, State, Stored};
use crate::{
    Epochs, RollCall, Sentence,
    protocol::{Answer, MAX_PAGE_HEADS, Rewind, Write},
    rewinds::Muster,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Forced {
    /// Oldest first. None ever leaves.
    records: Vec<Forcing>,
    pub unchecked: BTreeSet<TenantName>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rewinds {
    /// The epochs that landmarks have ended.
    lost: BTreeSet<ForceId>,
    roll_call: RollCall,
    pub muster: Muster,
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
        self.force(*forcing, u64::MAX);
    }

    fn force(&mut self, forcing: Forcing, chains: u64) {
        self.stored.builds.forget_begun();
        self.stored.forced.records.push(Forcing { time: self.stored.time, ..forcing });
        for (tenant, generation) in
            Vec::from_iter(self.living(chains).map(|it| (it.tenant(), it.generation())))
        {
            self.doubt(tenant, generation);
        }
    }

    /// Among the oldest `chains`.
    fn living(&self, chains: u64) -> impl Iterator<Item = &Head> {
        self.stored.chains.iter().take(chains as usize).map(|it| &it.head).filter(|it| !it.is_deleted())
    }

    pub(crate) fn epochs(&self) -> Epochs {
        Epochs::new(self.stored.forced.records.iter().map(|it| it.id), self.stored.rewinds.lost.clone())
    }

    /// `None` just after an election.
    pub(crate) fn landmark(&self) -> Option<Landmark> {
        let timeline = &self.stored.timeline;
        Some(Landmark {
            entry: timeline.milestone(timeline.end().checked_sub(1)?)?,
            since: self.stored.forced.newest(),
        })
    }

    pub(crate) fn judge(&self, landmarks: &[Landmark], is_confirmed: bool) -> Sentence {
        self.epochs().judge(&self.stored.timeline, landmarks, is_confirmed)
    }

    /// The tenants whose generations these writes would end, and which must therefore be closed.
    pub(crate) fn ended_by<'a>(&self, writes: impl Iterator<Item = &'a Write>) -> BTreeSet<TenantId> {
        let mut ending = BTreeSet::new();
        for write in writes {
            match write {
                Write::Rewound(rewind) if self.is_news(rewind) => {
                    ending.extend(self.living(rewind.chains).map(Head::tenant))
                }
                _ => ending.extend(write.ends()),
            }
        }
        ending
    }

    fn is_news(&self, rewind: &Rewind) -> bool {
        let epochs = self.epochs();
        !rewind.ends.iter().all(|it| epochs.has_ended(it))
    }

    /// Unlike an operator's forcing, this comes while the witnesses are at work. So it needs a close, as any bar does.
    pub(super) fn record_rewind(&mut self, rewind: &Rewind, has_witnesses: bool) -> Answer {
        if !self.is_news(rewind) {
            return Answer::Flag(false);
        }
        if has_witnesses && !self.living(rewind.chains).all(|it| self.stored.closure.lets_end(it.tenant())) {
            return Answer::NotClosed;
        }
        self.stored.rewinds.lost.extend(&rewind.ends);
        self.force(
            Forcing { id: rewind.id, lost: Default::default(), time: Default::default() },
            rewind.chains,
        );
        Answer::Flag(true)
    }

    fn listed_hosts(&self) -> BTreeSet<HostName> {
        let holders = self.by_host.keys().filter(|it| self.has_copy_on(it));
        holders.chain(&self.stored.hosts.enrolled).cloned().collect()
    }

    /// Whether no leader has ever answered from this log. A release before level 9 wrote no muster.
    pub(crate) fn is_new(&self) -> bool {
        let Stored { rewinds, chains, hosts, forced, .. } = &self.stored;
        rewinds.muster.is_blank()
            && chains.is_empty()
            && hosts.enrolled.is_empty()
            && forced.records.is_empty()
    }

    /// Whether the leader has nothing to learn from `host`. A forced group must hear every host, so it must know of each.
    pub(crate) fn has_judged(&self, host: &HostName, landmarks: &[Landmark]) -> bool {
        self.judge(landmarks, false) == Sentence::Pass
            && (self.stored.forced.records.is_empty() || self.stored.hosts.enrolled.contains(host))
    }

    pub(super) fn take_inventory(&mut self, inventory: &Inventory) -> Answer {
        let mut roll_call = std::mem::take(&mut self.stored.rewinds.roll_call);
        roll_call.take(self.stored.forced.newest(), || self.listed_hosts(), &self.stored.revoked, inventory);
        if self.stored.level >= Level::TEN {
            roll_call.take_late(self.stored.forced.newest(), &self.listed_hosts(), inventory);
        }
        self.stored.rewinds.roll_call = roll_call;
        Answer::Flag(true)
    }

    pub(crate) fn roll(&self, about: &About, asker: Option<&HostName>) -> Roll {
        let (roll_call, revoked, newest) =
            (&self.stored.rewinds.roll_call, &self.stored.revoked, self.stored.forced.newest());
        let kept = match about {
            About::Name(name) => {
                let stands = |(host, tenant): &(&HostName, TenantId)| {
                    !revoked.contains(*host) && self.chain(*tenant).is_none()
                };
                roll_call
                    .keepers_of(name)
                    .filter(stands)
                    .map(|(host, tenant)| (host.clone(), name.clone(), tenant))
                    .collect()
            }
            About::Keeper(host) => {
                roll_call.kept_by(host).map(|(name, tenant)| (host.clone(), name.clone(), *tenant)).collect()
            }
            About::Nothing => Vec::new(),
        };
        let mut unheard = roll_call.unheard(newest, || self.listed_hosts(), revoked, asker);
        // A latecomer is asked for its inventory, and holds nothing up.
        if self.stored.level >= Level::TEN && matches!(about, About::Keeper(_)) {
            unheard.extend(asker.filter(|it| roll_call.lacks(newest, it)).cloned());
        }
        Roll { newest, unheard, kept }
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
