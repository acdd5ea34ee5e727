//! Where the replicas are.
//!
//! The sealed layout gives each replica's first address. One that has moved advertises another, which its
//! peers pass on to clients. Both are only hints, since the certificate decides who answered.

use std::{collections::BTreeMap, io, time::Duration};

use keelbox_seal::{LedgerLayout, Peer, Role};
use keelbox_wire::{Link, Node, rpc};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

pub struct Directory {
    node: Node,
    groups: Vec<Vec<String>>,
    places: Mutex<BTreeMap<String, Place>>,
}

#[derive(Default)]
struct Place {
    sealed: String,
    advertised: Option<String>,
    /// The advertised address has failed more lately than the sealed one.
    doubted: bool,
}

impl Directory {
    pub fn new(node: Node, layout: &LedgerLayout) -> Self {
        let place = |name: &String| {
            let sealed = layout.address_of(name).unwrap_or_default().to_owned();
            (name.clone(), Place { sealed, ..Place::default() })
        };
        let places = Mutex::new(layout.groups.iter().flatten().map(place).collect());
        Self { node, groups: layout.groups.clone(), places }
    }

    pub fn members(&self, group: usize) -> &[String] {
        &self.groups[group]
    }

    pub fn groups(&self) -> usize {
        self.groups.len()
    }

    pub fn is_member(&self, name: &str) -> bool {
        self.places.lock().contains_key(name)
    }

    fn with_place<T>(&self, name: &str, job: impl FnOnce(&mut Place) -> T) -> T {
        job(self.places.lock().get_mut(name).expect("the name is a member's"))
    }

    pub fn learn(&self, name: &str, address: &str) {
        self.with_place(name, |place| {
            if place.advertised.as_deref() != Some(address) {
                (place.advertised, place.doubted) = (Some(address.to_owned()), false);
            }
        });
    }

    /// Takes in what another node knows as [`advertised`](Self::advertised).
    pub fn learn_all(&self, group: usize, addresses: &[Option<String>]) {
        for (name, address) in self.members(group).iter().zip(addresses) {
            if let Some(address) = address {
                self.learn(name, address);
            }
        }
    }

    pub fn advertised(&self, group: usize) -> Vec<Option<String>> {
        let advertised = |name: &String| self.with_place(name, |place| place.advertised.clone());
        self.members(group).iter().map(advertised).collect()
    }

    fn address(&self, name: &str) -> String {
        self.with_place(name, |place| {
            place.advertised.as_ref().filter(|_| !place.doubted).unwrap_or(&place.sealed).clone()
        })
    }

    /// Makes the next dial try the replica's other address.
    fn failed(&self, name: &str, address: &str) {
        self.with_place(name, |place| place.doubted = place.advertised.as_deref() == Some(address));
    }

    pub async fn connect(&self, name: &str, service: &str) -> io::Result<Link> {
        let address = self.address(name);
        self.node
            .connect(&address, &replica(name), service)
            .await
            .inspect_err(|_| self.failed(name, &address))
    }
}

fn replica(name: &str) -> Peer {
    Peer::new(Role::Ledger, name)
}

/// Calls one service of any replica, at its present address.
pub struct Caller<Req, Resp> {
    service: &'static str,
    clients: Mutex<BTreeMap<(String, String), rpc::Client<Req, Resp>>>,
}

impl<Req: Serialize + Send + 'static, Resp: DeserializeOwned + Send + 'static> Caller<Req, Resp> {
    pub fn new(service: &'static str) -> Self {
        Self { service, clients: Mutex::default() }
    }

    pub async fn call(
        &self,
        directory: &Directory,
        name: &str,
        request: Req,
        deadline: Duration,
    ) -> Result<Resp, rpc::Error> {
        let address = directory.address(name);
        let dial = || rpc::Client::new(&directory.node, &address, &replica(name), self.service);
        let key = (name.to_owned(), address.clone());
        let call = self.clients.lock().entry(key).or_insert_with(dial).call(request, deadline);
        call.await.inspect_err(|_| directory.failed(name, &address))
    }

    /// Drops the links to `name`, so that the next call dials afresh.
    pub fn hang_up(&self, name: &str) {
        self.clients.lock().retain(|(known, _), _| known != name);
    }
}
