//! Hosts lend each other what they remember: of the fleet, and of one tenant. Lineages prove descent where the ledger's fences
//! have expired or are lost.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Digest, Head, HostName, Lineage, Milestone, TenantId, TenantName};
use keelbox_ledger_client::Landmark;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Node, Services, rpc};
use serde::{Deserialize, Serialize};

use super::Memo;
use crate::{Mirrors, host::Host};

const SERVICE: &str = "recollection";
const DEADLINE: Duration = Duration::from_secs(1);

type Subject = Option<(TenantName, TenantId)>;

#[derive(Serialize, Deserialize)]
struct Recollection {
    /// These three are as in a [`Memo`].
    pub hosts: BTreeMap<HostName, String>,
    pub milestones: Vec<(usize, Milestone)>,
    pub landmarks: Vec<(usize, Landmark)>,
    /// These two are of the tenant that was asked about.
    pub voids: Vec<Digest>,
    pub lineages: Vec<Lineage>,
    /// It may have seen more, in a file that it cannot read.
    pub is_partial: bool,
}

pub(crate) struct Lenders {
    links: rpc::Clients<Subject, Recollection>,
}

impl Lenders {
    pub fn new(node: &Node) -> Self {
        Self { links: rpc::Clients::new(node, SERVICE) }
    }
}

fn subject(head: &Head) -> Subject {
    Some((head.descriptor().name.clone(), head.tenant()))
}

impl Mirrors {
    /// What each other host has seen of `head`'s tenant, with whether it may have seen more, or `None` if it is silent.
    /// They are all those that the ledger lists, or that any of them has ever heard of.
    pub async fn canvass(&self, head: &Head) -> Vec<(HostName, Option<(Vec<Lineage>, bool)>)> {
        let (host, mut answers) = (&self.host, BTreeMap::new());
        // A host that has never had the list has nobody else to learn it from.
        if host.ledger.known_hosts().borrow().is_empty() {
            host.ledger.hosts().await;
        } else {
            let _ = tokio::time::timeout(DEADLINE, host.ledger.hosts()).await;
        }
        loop {
            let round = host.recollections(|it| !answers.contains_key(it), subject(head)).await;
            if round.is_empty() {
                return Vec::from_iter(answers);
            }
            answers.extend(round.into_iter().map(|(name, it)| (name, it.map(|it| host.learn(it)))));
        }
    }

    /// Learns the hosts, milestones and landmarks that `hosts` know of.
    pub async fn borrow_memos(&self, hosts: &[&HostName]) {
        self.host.borrow_memos(|it| hosts.contains(&it)).await;
    }

    /// The void commits of `head`'s tenant that this host knows of, or a holder that answers.
    pub async fn voids(&self, head: &Head) -> Vec<Digest> {
        let is_holder = |host: &_| head.descriptor().holders().any(|it| it == host);
        let others = self.host.recollections(is_holder, subject(head)).await.into_iter().flat_map(|it| it.1);
        others.chain([self.host.recollection(subject(head))]).flat_map(|it| it.voids).collect()
    }

    /// Adds the services from which others borrow what this host remembers.
    pub fn lend_lineages(&self, services: &mut Services) {
        let host = self.host.clone();
        services.add(SERVICE, &[Role::Enclave], move |_, link| {
            let lender = host.clone();
            host.until_stopped(rpc::serve(link, move |about| std::future::ready(lender.recollection(about))))
        });
    }
}

impl Host {
    fn recollection(&self, about: Subject) -> Recollection {
        let Memo { hosts, milestones, landmarks, .. } = Memo::of(&self.ledger);
        let (is_partial, known) = (self.heads.seen.whole().is_err(), self.heads.seen.at_least());
        let of_tenant = |(name, tenant)| (known.voids(&name), known.of_tenant(&name, tenant));
        let (voids, lineages) = about.map(of_tenant).unwrap_or_default();
        Recollection { hosts, milestones, landmarks, voids, lineages, is_partial }
    }

    async fn ask_to_recollect(&self, host: &HostName, address: &str, about: Subject) -> Option<Recollection> {
        let peer = Peer::new(Role::Enclave, host.as_str());
        self.lenders.links.at(address, &peer).call(about, DEADLINE).await.ok()
    }

    /// Of the other hosts that are `chosen`.
    async fn recollections(
        &self,
        chosen: impl Fn(&HostName) -> bool,
        about: Subject,
    ) -> Vec<(HostName, Option<Recollection>)> {
        let mut hosts = self.other_hosts();
        hosts.retain(|host, _| chosen(host));
        let calls = hosts.iter().map(|(host, address)| self.ask_to_recollect(host, address, about.clone()));
        let answers = join_all(Vec::from_iter(calls)).await;
        hosts.into_keys().zip(answers).collect()
    }

    /// Takes in what is of the fleet, and returns the rest.
    fn learn(
        &self,
        Recollection { hosts, milestones, landmarks, lineages, is_partial, .. }: Recollection,
    ) -> (Vec<Lineage>, bool) {
        Memo { hosts, milestones, landmarks, ..Memo::default() }.teach(&self.ledger);
        (lineages, is_partial)
    }

    /// Takes in the memos of those hosts that are `chosen`, and answer.
    pub(super) async fn borrow_memos(&self, chosen: impl Fn(&HostName) -> bool) {
        self.recollections(chosen, None)
            .await
            .into_iter()
            .flat_map(|it| it.1)
            .for_each(|it| drop(self.learn(it)));
    }

    /// What those of `end`'s other holders that answer have seen of its tenant, newest first.
    pub(super) async fn borrow_lineages(&self, end: &Head) -> Vec<Lineage> {
        let ask = async |holder: &HostName| {
            self.ask_to_recollect(holder, &self.directory.address(holder).await?, subject(end)).await
        };
        let calls: Vec<_> = end.descriptor().holders().filter(|it| **it != self.me.host).map(ask).collect();
        let mut lineages =
            Vec::from_iter(join_all(calls).await.into_iter().flatten().flat_map(|it| it.lineages));
        lineages.sort_by_key(|it| std::cmp::Reverse(it.head().generation().number));
        lineages
    }
}
