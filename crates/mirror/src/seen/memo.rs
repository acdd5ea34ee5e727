//! What a host has heard of the fleet, and a ledger that has gone back would not say again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{HostName, Milestone};
use keelbox_ledger_client::Client;
use keelbox_machine::level::Level;
use keelbox_seal::{Peer, Role};
use serde::{Deserialize, Serialize};

use crate::host::Host;

pub(crate) const MEMO_SERVICE: &str = "memo";
const DEADLINE: Duration = Duration::from_secs(1);

/// From level 8 on, hosts save this with their heads, and lend it to each other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memo {
    /// Each with its address.
    pub hosts: BTreeMap<HostName, String>,
    /// Each with its group.
    pub milestones: Vec<(usize, Milestone)>,
}

impl Memo {
    pub fn of(ledger: &Client) -> Self {
        Self { hosts: ledger.known_hosts().borrow().clone(), milestones: ledger.milestones() }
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
        let mut hosts = self.other_hosts();
        hosts.retain(|host, _| chosen(host) && self.machine.levels.allow(Level::EIGHT));
        let calls = Vec::from_iter(hosts.iter().map(|(host, address)| {
            self.memo_links.at(address, &Peer::new(Role::Enclave, host.as_str())).call((), DEADLINE)
        }));
        join_all(calls).await.into_iter().flatten().for_each(|memo| memo.teach(&self.ledger));
    }

    pub async fn keep_hosts_saved(self: Arc<Self>) {
        let mut hosts = self.ledger.known_hosts();
        while hosts.changed().await.is_ok() {
            self.heads.unsynced.notify_one();
        }
    }
}
