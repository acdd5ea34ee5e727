//! What a host has heard of the fleet, and a ledger that has gone back would not say again.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::{HostName, Milestone, TenantId};
use keelbox_ledger_client::{Client, Landmark};
use keelbox_seal::LedgerId;
use serde::{Deserialize, Serialize};

use super::voids::{Showings, Voids};
use crate::{Mirrors, host::Host};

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
    /// Each with its group. They follow the rest with their ledger's id, since level 9 has added them.
    #[serde(skip)]
    pub landmarks: Vec<(usize, Landmark)>,
}

/// What follows the landmarks, where release 0.9.0 does not look.
#[derive(Serialize, Deserialize)]
struct Tail {
    shown: Showings,
}

impl Memo {
    pub fn of(ledger: &Client) -> Self {
        Self {
            hosts: ledger.known_hosts().borrow().clone(),
            milestones: ledger.milestones(),
            landmarks: ledger.landmarks(),
            ..Self::default()
        }
    }

    /// Leaves out the hosts and voids that an `earlier` memo of the same file has.
    pub fn without(mut self, earlier: &Self) -> Self {
        self.hosts.retain(|host, address| earlier.hosts.get(host) != Some(address));
        self.voids.leave_out(&earlier.voids);
        self
    }

    pub fn teach(self, ledger: &Client) {
        ledger.learn_hosts(self.hosts);
        ledger.learn_milestones(&self.milestones);
        ledger.learn_landmarks(&self.landmarks);
    }

    pub fn encode(&self, ledger: LedgerId) -> Vec<u8> {
        let tail = Tail { shown: self.voids.shown.clone() };
        postcard::to_stdvec(&(self, ledger, &self.landmarks, tail)).expect("a memo can be encoded")
    }

    /// With the ledger that it names, if any, and whether it was written after release 0.9.0.
    pub fn decode(bytes: &[u8]) -> Option<(Self, Option<LedgerId>, bool)> {
        let (mut memo, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        let Ok(((ledger, landmarks), rest)) = postcard::take_from_bytes(rest) else {
            return Some((memo, None, false));
        };
        memo.landmarks = landmarks;
        if let Ok(Tail { shown }) = postcard::from_bytes(rest) {
            memo.voids.shown = shown;
        }
        Some((memo, Some(ledger), !rest.is_empty()))
    }
}

impl Host {
    /// The other hosts that this one has ever heard of, but for the revoked, each with its address.
    pub fn other_hosts(&self) -> BTreeMap<HostName, String> {
        let (mut hosts, revoked) = (self.ledger.known_hosts().borrow().clone(), self.ledger.revoked());
        hosts.retain(|host, _| *host != self.me.host && !revoked.borrow().contains(host));
        hosts
    }
}

impl Mirrors {
    /// The other hosts that this one has ever heard of, but for the revoked, each with its address.
    pub fn other_hosts(&self) -> BTreeMap<HostName, String> {
        self.host.other_hosts()
    }
}
