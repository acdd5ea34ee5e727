//! What an archiver asks of a fleet. An archiver's credential allows all of it, but for retiring an archive.

pub(crate) mod register;
mod unnoted;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::{Head, HostName, TenantId, TenantName};
use keelbox_enclave::{
    Error,
    admin::{ARCHIVE_SERVICE, ArchiveReply, ArchiveRequest},
};
use keelbox_ledger_client::{ArchiveBook, protocol::FIRST_GROUP};
use keelbox_machine::level::Level;
use keelbox_seal::Revocation;
use keelbox_wire::rpc;
use tokio::time::timeout;

use crate::{Admin, Place, QUESTION, Registers};

pub type ArchiveLink = rpc::Client<ArchiveRequest, Result<ArchiveReply, Error>>;

impl Admin {
    /// The hosts that the first group has just heard from.
    pub async fn heard_hosts(&self) -> Result<Vec<Place>> {
        let hosts = self.of_ledger(self.ledger.hosts()).await?;
        let heard = hosts.iter().filter(|info| info.silence < QUESTION && !info.revoked);
        Ok(heard.map(|info| Place::from(&info.owner)).collect())
    }

    /// The hosts that some group has just heard from, and so the only ones that can vouch for a point.
    ///
    /// Only the first group lists hosts. The others are asked about those that it misses, of its list, the file and `earlier`.
    pub async fn hosts_heard_anywhere(&self, earlier: Vec<Place>) -> Result<Vec<Place>> {
        let groups = self.ledger.groups();
        let listed = self
            .of_ledger_within(if groups > 1 { QUESTION } else { self.patience }, self.ledger.hosts())
            .await;
        let by_name = |place: Place| (place.host.clone(), place);
        let mut places = BTreeMap::from_iter(self.known.iter().cloned().chain(earlier).map(by_name));
        places.extend(listed.iter().flatten().map(|info| by_name(Place::from(&info.owner))));
        places.retain(|host, _| !self.is_revoked(host));
        let fresh = listed.iter().flatten().filter(|info| info.silence < QUESTION);
        let mut heard = Vec::from_iter(fresh.filter_map(|info| places.remove(&info.owner.host)));
        let missed = Vec::from_iter(places.keys().cloned());
        if !missed.is_empty() {
            let asked = Vec::from_iter(
                (1..groups).map(|group| timeout(QUESTION, self.ledger.host_silence(group, &missed))),
            );
            for silences in join_all(asked).await.into_iter().flatten() {
                let fresh = missed.iter().zip(silences).filter(|(_, silence)| *silence < QUESTION);
                heard.extend(fresh.filter_map(|(host, _)| places.remove(host)));
            }
        }
        if heard.is_empty() { listed.map(|_| heard) } else { Ok(heard) }
    }

    /// Those that the credential's file names, and that are not revoked.
    pub fn hosts_on_file(&self) -> impl Iterator<Item = &Place> {
        self.known.iter().filter(|place| !self.is_revoked(&place.host))
    }

    /// The hosts that may own a tenant, as far as an archiver can tell. No tenant is made while the first group is down.
    pub async fn hosts_to_hear(&self, registers: &Registers) -> Result<BTreeSet<HostName>> {
        let listed = match registers.silent.contains(&FIRST_GROUP) {
            true => Vec::new(),
            false => self.of_ledger_within(2 * QUESTION, self.ledger.hosts()).await?,
        };
        Ok(self.expected_hosts([].into_iter(), &listed, &Default::default()).into_iter().cloned().collect())
    }

    /// What level 8 left of each archive.
    pub async fn archive_book(&self) -> Result<ArchiveBook> {
        self.of_ledger(self.ledger.archive_book(FIRST_GROUP)).await
    }

    pub fn archive_link(&self, place: &Place) -> ArchiveLink {
        rpc::Client::new(&self.node, &place.address, &place.peer(), ARCHIVE_SERVICE)
    }

    /// The certificate of the fleet's authority.
    pub fn authority(&self) -> &[u8] {
        &self.identity.ca
    }

    /// Whether the ledger is known to have lost records.
    pub async fn has_been_forced(&self) -> bool {
        self.ledger.status().await.iter().any(|group| !crate::ledger::forcings(group).is_empty())
    }

    /// By the ledger's last answer.
    pub fn allows(&self, level: Level) -> bool {
        self.machine.levels.allow(level)
    }

    /// For how long an operation may make no headway.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    pub fn ledger_groups(&self) -> Vec<usize> {
        (0..self.ledger.groups()).collect()
    }

    pub fn ledger_group_of(&self, name: &TenantName) -> usize {
        self.ledger.group_of(name)
    }

    /// The orders that have revoked hosts, at the ledger's last answer.
    pub fn heard_revocations(&self) -> Vec<Revocation> {
        self.ledger.revocations().borrow().values().cloned().collect()
    }

    /// Whether the ledger has this tenant's chain, even if its name has been used again.
    pub async fn has_chain(&self, name: &TenantName, tenant: TenantId) -> Result<bool> {
        self.of_ledger(self.ledger.has_chain(name, tenant)).await
    }

    /// The ledger's time at its last answer, in milliseconds.
    pub fn heard_time(&self) -> u64 {
        let times = (0..self.ledger.groups()).map(|group| self.ledger.heard_time(group).get());
        times.max().unwrap_or_default().as_millis()
    }

    /// As [`heads`](Self::heads), of these `groups` and in any order, with only a page in memory. Each page gets at most `patience`.
    pub async fn visit_heads_within(
        &self,
        patience: Duration,
        groups: Vec<usize>,
        mut visit: impl FnMut(Head),
    ) -> Result<()> {
        for group in groups {
            self.visit_heads_in(group, patience.min(self.patience), &mut visit).await?;
        }
        Ok(())
    }
}
