//! Where other hosts listen.
//!
//! The ledger knows, from their heartbeats. It is asked only when an address is unknown or has failed, and
//! the last answer stands while it is out of reach. A wrong address can only fail: certificates decide.
//!
//! The first group knows all hosts. While it is silent, the groups of this host's tenants say where their holders are.

use std::{collections::BTreeMap, io, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Digest, Generation, HostName, Owner, TenantId};
use keelbox_ledger_client::{Client, protocol::FIRST_GROUP};
use keelbox_machine::Backoff;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Link, Node, rpc};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use crate::protocol::{BULK, LIVE, Request, Response};

/// The pause between two look-ups: it starts short, and grows while they bring no news.
const LOOK_UP_GAP: Backoff = Backoff::new(Duration::from_millis(100), LONGEST_GAP);
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// How long a caller waits for the address of a host that is not known yet.
const UNKNOWN_HOST_WAIT: Duration = Duration::from_millis(250);
const MEETING_DEADLINE: Duration = Duration::from_secs(2);

pub(crate) type BulkClient = rpc::Client<Request, Response>;

pub(crate) struct Directory {
    node: Node,
    addresses: watch::Sender<BTreeMap<HostName, String>>,
    doubted: Notify,
    bulk: rpc::Clients<Request, Response>,
}

impl Directory {
    pub fn new(node: Node) -> Self {
        let bulk = rpc::Clients::new(&node, BULK);
        Self { node, addresses: watch::Sender::default(), doubted: Notify::new(), bulk }
    }

    /// Looks the hosts up once, and again after each doubt.
    pub async fn follow(&self, ledger: &Client) {
        let mut gap = LOOK_UP_GAP;
        loop {
            let hosts = tokio::select! {
                biased;
                hosts = ledger.hosts() => hosts,
                never = self.follow_other_groups(ledger) => never,
            };
            if self.learn(hosts.into_iter().map(|info| info.owner)) {
                gap.reset();
            }
            sleep(gap.pause()).await;
            self.doubted.notified().await;
        }
    }

    async fn follow_other_groups<Never>(&self, ledger: &Client) -> Never {
        loop {
            sleep(LONGEST_GAP).await;
            let others = (0..ledger.groups()).filter(|&group| group != FIRST_GROUP && ledger.attends(group));
            let answers = join_all(others.map(|group| timeout(LONGEST_GAP, ledger.heard_by(group)))).await;
            self.learn(answers.into_iter().flatten().flatten());
        }
    }

    /// Returns whether any address is news.
    fn learn(&self, hosts: impl Iterator<Item = Owner>) -> bool {
        self.addresses.send_if_modified(|addresses| {
            let before = addresses.clone();
            addresses.extend(hosts.map(|it| (it.host, it.address)));
            *addresses != before
        })
    }

    /// Takes an address from a fence, if the ledger has given none.
    pub fn hint(&self, owner: &Owner) {
        self.addresses.send_if_modified(|addresses| {
            !addresses.contains_key(&owner.host)
                && addresses.insert(owner.host.clone(), owner.address.clone()).is_none()
        });
    }

    pub fn doubt(&self) {
        self.doubted.notify_one();
    }

    pub async fn address(&self, host: &HostName) -> Option<String> {
        let mut addresses = self.addresses.subscribe();
        if !addresses.borrow().contains_key(host) {
            self.doubt();
            let known = addresses.wait_for(|addresses| addresses.contains_key(host));
            timeout(UNKNOWN_HOST_WAIT, known).await.ok()?.ok()?;
        }
        addresses.borrow().get(host).cloned()
    }

    pub async fn dial(&self, host: &HostName, address: &str) -> io::Result<Link> {
        self.node.connect(address, &enclave(host), LIVE).await
    }

    /// A bulk link of the caller's own.
    pub fn bulk_client(&self, host: &HostName, address: &str) -> BulkClient {
        rpc::Client::new(&self.node, address, &enclave(host), BULK)
    }

    /// Makes one call on the bulk link to `host`.
    pub async fn call(&self, host: &HostName, request: Request, deadline: Duration) -> Option<Response> {
        let call = self.link(&self.bulk, host).await?.call(request, deadline);
        call.await.inspect_err(|_| self.doubt()).ok()
    }

    /// Callers share the one link, on which any question will do.
    pub async fn meet(&self, host: &HostName) {
        let nobody = Generation { number: 0, fence: Digest::ZERO };
        self.call(host, Request::IsWhole(TenantId([0; 16]), nobody), MEETING_DEADLINE).await;
    }

    /// The one of `links` that leads to `host`, if its address is known.
    pub async fn link<Req, Resp>(
        &self,
        links: &rpc::Clients<Req, Resp>,
        host: &HostName,
    ) -> Option<rpc::Client<Req, Resp>>
    where
        Req: Serialize + Send + 'static,
        Resp: DeserializeOwned + Send + 'static,
    {
        Some(links.at(&self.address(host).await?, &enclave(host)))
    }
}

fn enclave(host: &HostName) -> Peer {
    Peer::new(Role::Enclave, host.as_str())
}
