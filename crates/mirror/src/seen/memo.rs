//! What a host has heard of the fleet, and a ledger that has gone back would not say again.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use keelbox_chain::{Digest, HostName, Milestone, TenantId, TenantName};
use keelbox_ledger_client::{Client, Landmark};
use keelbox_seal::LedgerId;
use serde::{Deserialize, Serialize};

use crate::{Mirrors, host::Host};

/// The most void commits that are kept of one tenant. A generation leaves few, and the next fence cuts them off.
const MAX_VOIDS: usize = 32;

/// The commits that each tenant's owner has given up, oldest first.
pub(crate) type Voids = BTreeMap<TenantName, Vec<Digest>>;

/// Hosts save this with their heads.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memo {
    /// Each with its address.
    pub hosts: BTreeMap<HostName, String>,
    /// Each with its group.
    pub milestones: Vec<(usize, Milestone)>,
    /// Only this host's own.
    pub voids: Voids,
    /// Only earlier releases wrote these two, which keep their places.
    pub settled: BTreeMap<TenantId, Vec<Milestone>>,
    pub answered: BTreeSet<Milestone>,
    /// From level 9 on. Each with its group. They follow the rest with their ledger's id, where a reader of level 8 does not look.
    #[serde(skip)]
    pub landmarks: Vec<(usize, Landmark)>,
}

impl Memo {
    pub fn of(ledger: &Client, voids: Voids) -> Self {
        Self {
            hosts: ledger.known_hosts().borrow().clone(),
            milestones: ledger.milestones(),
            voids,
            landmarks: ledger.landmarks(),
            ..Self::default()
        }
    }

    pub fn teach(self, ledger: &Client) {
        ledger.learn_hosts(self.hosts);
        ledger.learn_milestones(&self.milestones);
        ledger.learn_landmarks(&self.landmarks);
    }

    pub fn encode(&self, ledger: LedgerId) -> Vec<u8> {
        let bytes = match self.landmarks.is_empty() {
            true => postcard::to_stdvec(self),
            false => postcard::to_stdvec(&(self, ledger.0, &self.landmarks)),
        };
        bytes.expect("a memo can be encoded")
    }

    /// A recovered fleet has the lost one's keys, and a host could force its ledger with the lost one's landmarks.
    pub fn decode(bytes: &[u8], ledger: LedgerId) -> Option<Self> {
        let (memo, rest) = postcard::take_from_bytes(bytes).ok()?;
        let (of, landmarks): ([u8; 16], _) = postcard::from_bytes(rest).unwrap_or_default();
        Some(Self { landmarks: if of == ledger.0 { landmarks } else { Vec::new() }, ..memo })
    }
}

impl Host {
    /// The other hosts that this one has ever heard of, but for the revoked, each with its address.
    pub fn other_hosts(&self) -> BTreeMap<HostName, String> {
        let (mut hosts, revoked) = (self.ledger.known_hosts().borrow().clone(), self.ledger.revoked());
        hosts.retain(|host, _| *host != self.me.host && !revoked.borrow().contains(host));
        hosts
    }

    pub async fn keep_hosts_saved(self: Arc<Self>) {
        let mut hosts = self.ledger.known_hosts();
        while hosts.changed().await.is_ok() {
            self.heads.unsynced.notify_one();
        }
    }
}

impl Mirrors {
    /// The other hosts that this one has ever heard of, but for the revoked, each with its address.
    pub fn other_hosts(&self) -> BTreeMap<HostName, String> {
        self.host.other_hosts()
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn landmarks_are_read_only_for_their_own_ledger_and_level_8_passes_over_them() {
        let landmark = Landmark { entry: Milestone { index: 7, author: [1; 4] }, since: Default::default() };
        let plain = Memo { milestones: vec![(0, landmark.entry)], ..Memo::default() };
        let memo = Memo { landmarks: vec![(0, landmark)], ..plain.clone() };
        let (own, other) = (LedgerId([1; 16]), LedgerId([2; 16]));
        let bytes = memo.encode(own);
        assert_eq!(Memo::decode(&bytes, own), Some(memo));
        assert_eq!(Memo::decode(&bytes, other).as_ref(), Some(&plain));
        assert_eq!(postcard::from_bytes(&bytes), Ok(plain));
    }
}
