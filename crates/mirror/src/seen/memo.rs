//! What a host has heard of the fleet, and a ledger that has gone back would not say again.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use keelbox_chain::{Digest, Head, HostName, Milestone, TenantId, TenantName};
use keelbox_ledger_client::Client;
use keelbox_seal::{Peer, Role};
use serde::{Deserialize, Serialize};

use crate::{Mirrors, host::Host};

pub(crate) const MEMO_SERVICE: &str = "memo";
const DEADLINE: Duration = Duration::from_secs(1);
/// The most void commits that are kept of one tenant. A generation leaves few, and the next fence cuts them off.
const MAX_VOIDS: usize = 32;

/// The commits that each tenant's owner has given up, oldest first.
pub(crate) type Voids = BTreeMap<TenantName, Vec<Digest>>;

/// For each tenant, the lost milestones of the rewinds that nothing on this host's disk can dispute any more.
pub(crate) type Settled = BTreeMap<TenantId, Vec<Milestone>>;

/// Hosts save this with their heads, and lend it to each other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memo {
    /// Each with its address.
    pub hosts: BTreeMap<HostName, String>,
    /// Each with its group.
    pub milestones: Vec<(usize, Milestone)>,
    /// Only this host's own.
    pub voids: Voids,
    /// Never lent.
    pub settled: Settled,
    /// The lost milestones since whose loss every host has been heard.
    pub answered: BTreeSet<Milestone>,
}

impl Memo {
    pub fn of(ledger: &Client, voids: Voids) -> Self {
        Self {
            hosts: ledger.known_hosts().borrow().clone(),
            milestones: ledger.milestones(),
            voids,
            ..Self::default()
        }
    }

    pub fn teach(self, ledger: &Client) {
        ledger.learn_hosts(self.hosts);
        ledger.learn_milestones(&self.milestones);
    }
}

impl Host {
    /// The other hosts that this one has ever heard of, but for the revoked, each with its address.
    pub fn other_hosts(&self) -> BTreeMap<HostName, String> {
        let (mut hosts, revoked) = (self.ledger.known_hosts().borrow().clone(), self.ledger.revoked());
        hosts.retain(|host, _| *host != self.me.host && !revoked.borrow().contains(host));
        hosts
    }

    /// Takes in the memos of those hosts that are `chosen`, and answer.
    pub async fn borrow_memos(&self, chosen: impl Fn(&HostName) -> bool) {
        self.memos(chosen, None).await.into_iter().for_each(|(_, memo)| memo.teach(&self.ledger));
    }

    /// They have only the voids of the tenant that they are `about`.
    pub(super) async fn memos(
        &self,
        chosen: impl Fn(&HostName) -> bool,
        about: Option<&TenantName>,
    ) -> Vec<(HostName, Memo)> {
        let mut hosts = self.other_hosts();
        hosts.retain(|host, _| chosen(host));
        let calls = Vec::from_iter(hosts.iter().map(|(host, address)| {
            self.memo_links
                .at(address, &Peer::new(Role::Enclave, host.as_str()))
                .call(about.cloned(), DEADLINE)
        }));
        let memos = join_all(calls).await;
        hosts.into_keys().zip(memos).filter_map(|(host, memo)| Some((host, memo.ok()?))).collect()
    }

    pub fn memo(&self, about: Option<TenantName>) -> Memo {
        let voids = about.and_then(|name| self.heads.voids.lock().get(&name).map(|it| (name, it.clone())));
        let answered = self.heads.roll_call.lock().answered.clone();
        Memo { answered, ..Memo::of(&self.ledger, Voids::from_iter(voids)) }
    }

    pub fn settle_rewinds(&self, head: &Head) {
        let (lost, heads) = (self.lost_milestones(head), &self.heads);
        if !lost.is_empty() && !self.has_settled_rewinds(head) {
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

    pub async fn keep_hosts_saved(self: Arc<Self>) {
        let mut hosts = self.ledger.known_hosts();
        while hosts.changed().await.is_ok() {
            self.heads.unsynced.notify_one();
        }
    }
}

impl Mirrors {
    /// Learns the hosts and milestones that `hosts` know of.
    pub async fn borrow_memos(&self, hosts: &[&HostName]) {
        self.host.borrow_memos(|it| hosts.contains(&it)).await;
    }

    /// Notes that the rewinds which are known now need no further look at this host's commits of `head`'s tenant.
    pub fn settle_rewinds(&self, head: &Head) {
        self.host.settle_rewinds(head);
    }

    /// Whether that has been noted, and no other rewind has been found since.
    pub fn has_settled_rewinds(&self, head: &Head) -> bool {
        self.host.has_settled_rewinds(head)
    }

    /// Durably records that these commits were never acknowledged, and never will be.
    pub async fn void(&self, name: &TenantName, commits: &[Digest]) -> io::Result<()> {
        {
            let mut voids = self.host.heads.voids.lock();
            let voids = voids.entry(name.clone()).or_default();
            voids.drain(..voids.len().saturating_sub(MAX_VOIDS.saturating_sub(commits.len())));
            voids.extend(commits);
        }
        self.sync_seen().await
    }

    /// The void commits of `head`'s tenant that this host knows of, or a holder that answers.
    pub async fn voids(&self, head: &Head) -> Vec<Digest> {
        let (name, is_holder) =
            (&head.descriptor().name, |host: &_| head.descriptor().holders().any(|it| it == host));
        let memos = self.host.memos(is_holder, Some(name)).await.into_iter().map(|(_, memo)| memo);
        memos
            .chain([self.host.memo(Some(name.clone()))])
            .flat_map(|memo| memo.voids.into_values().flatten())
            .collect()
    }
}
