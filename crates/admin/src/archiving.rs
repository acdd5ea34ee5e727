//! What an archiver asks of a fleet. An archiver's credential allows all of it.

use std::time::Duration;

use anyhow::Result;
use keelbox_chain::{Head, TenantId, TenantName};
use keelbox_enclave::{
    Error,
    admin::{ARCHIVE_SERVICE, ArchiveReply, ArchiveRequest},
};
use keelbox_machine::level::Level;
use keelbox_seal::Revocation;
use keelbox_wire::rpc;

use crate::{Admin, Place, QUESTION};

pub type ArchiveLink = rpc::Client<ArchiveRequest, Result<ArchiveReply, Error>>;

impl Admin {
    /// The hosts that the ledger has just heard from, and so the only ones that can vouch for a point.
    pub async fn heard_hosts(&self) -> Result<Vec<Place>> {
        let hosts = self.of_ledger(self.ledger.hosts()).await?;
        let heard = hosts.iter().filter(|info| info.silence < QUESTION && !info.revoked);
        Ok(heard.map(|info| Place::from(&info.owner)).collect())
    }

    pub fn archive_link(&self, place: &Place) -> ArchiveLink {
        rpc::Client::new(&self.node, &place.address, &place.peer(), ARCHIVE_SERVICE)
    }

    /// For how long an operation may make no headway.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    pub fn ledger_group_of(&self, name: &TenantName) -> usize {
        self.ledger.group_of(name)
    }

    /// The orders that have revoked hosts, at the ledger's last answer.
    pub fn heard_revocations(&self) -> Vec<Revocation> {
        self.ledger.revocations().borrow().values().cloned().collect()
    }

    /// From level 8 on. Whether the ledger has this tenant's chain, even if its name has been used again.
    pub async fn has_chain(&self, name: &TenantName, tenant: TenantId) -> Result<bool> {
        self.of_ledger(self.ledger.has_chain(name, tenant)).await
    }

    /// The fleet's level at the ledger's last answer.
    pub fn heard_level(&self) -> Level {
        self.machine.levels.standing().fleet.level
    }

    /// The ledger's time at its last answer, in milliseconds.
    pub fn heard_time(&self) -> u64 {
        let times = (0..self.ledger.groups()).map(|group| self.ledger.heard_time(group).get());
        times.max().unwrap_or_default().as_millis()
    }

    /// As [`heads`](Self::heads), in any order, with only a page in memory.
    pub async fn visit_heads(&self, mut visit: impl FnMut(Head)) -> Result<()> {
        for group in 0..self.ledger.groups() {
            self.visit_heads_in(group, self.patience, &mut visit).await?;
        }
        Ok(())
    }
}
