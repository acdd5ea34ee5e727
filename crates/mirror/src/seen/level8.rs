//! What only a fleet at level 8 needs, where each host works a rewind out alone: the rewinds that it has settled, the hosts that
//! it has heard since, and the two services that `recollection` replaces.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
};

use futures::future::{OptionFuture, join_all};
use keelbox_chain::{Head, HostName, Lineage, Milestone, TenantId, TenantName};
use keelbox_machine::level::Level;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Node, Services, rpc};

use super::{
    Memo,
    memo::Voids,
    others::{DEADLINE, Recollection, Subject},
};
use crate::{Mirrors, host::Host};

const MEMO_SERVICE: &str = "memo";
const SERVICE: &str = "lineages";

/// For each tenant, the lost milestones of the rewinds that nothing on this host's disk can dispute any more.
pub(crate) type Settled = BTreeMap<TenantId, Vec<Milestone>>;

pub(super) struct Lenders {
    memos: rpc::Clients<Option<keelbox_chain::TenantName>, Memo>,
    lineages: rpc::Clients<(TenantName, TenantId), Vec<Lineage>>,
}

impl Lenders {
    pub fn new(node: &Node) -> Self {
        Self { memos: rpc::Clients::new(node, MEMO_SERVICE), lineages: rpc::Clients::new(node, SERVICE) }
    }

    pub async fn ask(&self, address: &str, peer: &Peer, about: Subject) -> Option<Recollection> {
        let memo = self.memos.at(address, peer).call(about.clone().map(|it| it.0), DEADLINE);
        let lineages = about.map(|it| self.lineages.at(address, peer).call(it, DEADLINE));
        let (memo, lineages) = tokio::join!(memo, OptionFuture::from(lineages));
        let (Memo { hosts, milestones, voids, .. }, lineages) =
            (memo.ok()?, lineages.transpose().ok()?.unwrap_or_default());
        let voids = voids.into_values().flatten().collect();
        Some(Recollection { hosts, milestones, landmarks: Vec::new(), voids, lineages, is_partial: false })
    }
}

pub(super) fn register(host: &Arc<Host>, services: &mut Services) {
    let own = host.clone();
    services.add(MEMO_SERVICE, &[Role::Enclave], move |_, link| {
        let lender = own.clone();
        own.until_stopped(rpc::serve(link, move |about| ready(lender.memo(about))))
    });
    let host = host.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let heads = host.heads.clone();
        host.until_stopped(rpc::serve(link, move |(name, tenant): (TenantName, TenantId)| {
            ready(heads.seen.of_tenant(&name, tenant))
        }))
    });
}

impl Host {
    fn memo(&self, about: Option<TenantName>) -> Memo {
        let voids = about.and_then(|name| self.heads.voids.lock().get(&name).map(|it| (name, it.clone())));
        let answered = self.heads.roll_call.lock().answered.clone();
        Memo { answered, ..Memo::of(&self.ledger, Voids::from_iter(voids)) }
    }

    pub fn settle_rewinds(&self, head: &Head) {
        let (lost, heads) = (self.lost_milestones(head), &self.heads);
        if !lost.is_empty() && !self.machine.levels.allow(Level::NINE) && !self.has_settled_rewinds(head) {
            heads.settled.lock().insert(head.tenant(), lost);
            heads.unsynced.notify_one();
        }
    }

    pub fn has_settled_rewinds(&self, head: &Head) -> bool {
        let lost = self.lost_milestones(head);
        let settled = self.heads.settled.lock();
        // Hosts hear different entries of one leader. No start outlasts a rewind, so later entries have other authors.
        let covers = |settled: &Vec<Milestone>| {
            lost.iter().all(|lost| settled.iter().any(|it| it.author == lost.author))
        };
        settled.get(&head.tenant()).is_some_and(covers)
    }

    fn lost_milestones(&self, head: &Head) -> Vec<Milestone> {
        self.ledger.lost_milestones(self.ledger.group_of(&head.descriptor().name))
    }
}

/// Which hosts have not been heard since a group was found to have gone back. Any of them may keep a tenant that it has lost.
#[derive(Default)]
pub(crate) struct RollCall {
    /// For each lost milestone, who has answered since.
    heard: BTreeMap<Milestone, BTreeSet<HostName>>,
    /// Those since whose loss every host has. They are saved, and lent.
    pub answered: BTreeSet<Milestone>,
}

impl Mirrors {
    /// Notes that the rewinds which are known now need no further look at this host's commits of `head`'s tenant.
    pub fn settle_rewinds(&self, head: &Head) {
        self.host.settle_rewinds(head);
    }

    /// Whether that has been noted, and no other rewind has been found since.
    pub fn has_settled_rewinds(&self, head: &Head) -> bool {
        self.host.has_settled_rewinds(head)
    }

    /// Notes that `hosts` have answered since these milestones were `lost`. Returns those that have yet to, but for the revoked,
    /// each with its address.
    pub fn unheard_after(&self, lost: &[Milestone], hosts: &[HostName]) -> BTreeMap<HostName, String> {
        let (mut unheard, heads) = (self.host.other_hosts(), &self.host.heads);
        let RollCall { heard, answered } = &mut *heads.roll_call.lock();
        let open = Vec::from_iter(lost.iter().filter(|it| !answered.contains(it)));
        open.iter().for_each(|it| heard.entry(**it).or_default().extend(hosts.iter().cloned()));
        unheard.retain(|host, _| open.iter().any(|it| !heard[*it].contains(host)));
        if unheard.is_empty() && !open.is_empty() {
            heard.retain(|it, _| !lost.contains(it));
            answered.extend(lost);
            heads.unsynced.notify_one();
        }
        unheard
    }

    /// Takes the word of any of `hosts` that it has heard all since these milestones were `lost`.
    pub async fn borrow_roll_calls(&self, lost: &[Milestone], hosts: &BTreeMap<HostName, String>) {
        let ask = |(host, address): (&HostName, &String)| {
            self.host
                .lenders
                .level8
                .memos
                .at(address, &Peer::new(Role::Enclave, host.as_str()))
                .call(None, DEADLINE)
        };
        for memo in join_all(Vec::from_iter(hosts.iter().map(ask))).await.into_iter().flatten() {
            let answered = memo.answered.into_iter().filter(|it| lost.contains(it));
            self.host.heads.roll_call.lock().answered.extend(answered);
        }
    }
}
