//! Where the replicas are.
//!
//! The sealed layout gives each replica's first address. One that has moved advertises another, which its
//! peers pass on to clients. Both are only hints, since the certificate decides who answered.
//!
//! Serials travel with the addresses. Whoever learns of a later machine shuts out the earlier ones, and ignores hints of them.

use std::{collections::BTreeMap, io, time::Duration};

use keelbox_seal::{LedgerLayout, Peer, Role, Serial};
use keelbox_wire::{Link, Node, rpc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub struct Directory {
    node: Node,
    groups: Vec<Vec<String>>,
    /// By group and member, since a replica's groups may run on different machines.
    places: Mutex<Vec<Vec<Place>>>,
}

/// The newest machine that is known to run one member of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    /// What it has advertised, if anything.
    pub address: Option<String>,
    pub serial: Serial,
}

#[derive(Default)]
struct Place {
    advertised: Option<String>,
    /// Where it runs this group apart from its others, if it is to, and then where it runs those.
    sealed: Vec<String>,
    /// Dials that have failed since the last news. Each failure moves on to the next address.
    failures: usize,
}

impl Place {
    fn address(&self) -> &str {
        let sealed = self.sealed.iter().filter(|&it| Some(it) != self.advertised.as_ref());
        let all: Vec<_> = self.advertised.iter().chain(sealed).collect();
        all.get(self.failures % all.len().max(1)).map_or("", |address| address)
    }
}

/// The name under which a process offers `service` for one group. A process that has given the group up then
/// refuses the link, and its dialler tries elsewhere.
pub fn service_of(service: &str, group: usize) -> String {
    format!("{service}/{group}")
}

impl Directory {
    pub fn new(node: Node, layout: &LedgerLayout) -> Self {
        let places = |(group, members): (usize, &Vec<String>)| {
            let sealed = |name: &String| {
                layout
                    .apart(group, name)
                    .into_iter()
                    .chain(layout.address_of(name))
                    .map(str::to_owned)
                    .collect()
            };
            members.iter().map(|name| Place { sealed: sealed(name), ..Place::default() }).collect()
        };
        let places = Mutex::new(layout.groups.iter().enumerate().map(places).collect());
        Self { node, groups: layout.groups.clone(), places }
    }

    pub fn node(&self) -> &Node {
        &self.node
    }

    pub fn groups(&self) -> usize {
        self.groups.len()
    }

    pub fn members(&self, group: usize) -> &[String] {
        &self.groups[group]
    }

    /// Notes where `name` runs `group`, if it is a member of such a group.
    pub fn learn(&self, group: usize, name: &str, address: &str) {
        let member = self.groups.get(group).and_then(|members| members.iter().position(|it| it == name));
        let mut places = self.places.lock();
        if let Some(place) = member.map(|member| &mut places[group][member])
            && place.advertised.as_deref() != Some(address)
        {
            (place.advertised, place.failures) = (Some(address.to_owned()), 0);
        }
    }

    /// [`learn`](Self::learn) from any node but that very machine, which may speak of an earlier one.
    pub fn learn_of(&self, group: usize, name: &str, Whereabouts { address, serial }: &Whereabouts) {
        let is_member = self.groups.get(group).is_some_and(|members| members.iter().any(|it| it == name));
        if is_member
            && self.node.note_serial(name, &group.to_string(), *serial) <= *serial
            && let Some(address) = address
        {
            self.learn(group, name, address);
        }
    }

    /// Takes in what another node knows as [`whereabouts`](Self::whereabouts).
    pub fn learn_all(&self, group: usize, whereabouts: &[Whereabouts]) {
        self.members(group).iter().zip(whereabouts).for_each(|(name, it)| self.learn_of(group, name, it));
    }

    pub fn whereabouts(&self, group: usize) -> Vec<Whereabouts> {
        let (scope, addresses) = (group.to_string(), self.advertised(group));
        let serial = |name| self.node.note_serial(name, &scope, Serial::default());
        self.members(group)
            .iter()
            .zip(addresses)
            .map(|(name, address)| Whereabouts { address, serial: serial(name) })
            .collect()
    }

    pub fn advertised(&self, group: usize) -> Vec<Option<String>> {
        self.places.lock()[group].iter().map(|place| place.advertised.clone()).collect()
    }

    fn address(&self, group: usize, member: usize) -> String {
        self.places.lock()[group][member].address().to_owned()
    }

    /// Makes the next dial try the member's next address.
    fn failed(&self, group: usize, member: usize, address: &str) {
        let place = &mut self.places.lock()[group][member];
        place.failures += usize::from(place.address() == address);
    }

    fn peer(&self, group: usize, member: usize) -> Peer {
        Peer::new(Role::Ledger, &self.groups[group][member])
    }

    pub async fn connect(&self, group: usize, member: usize, service: &str) -> io::Result<Link> {
        let (address, peer) = (self.address(group, member), self.peer(group, member));
        let dialled = self.node.connect(&address, &peer, &service_of(service, group)).await;
        dialled.inspect_err(|_| self.failed(group, member, &address))
    }
}

/// Calls one service of any member of any group, at its present address.
pub struct Caller<Req, Resp> {
    service: &'static str,
    clients: Mutex<BTreeMap<Dialled, rpc::Client<Req, Resp>>>,
}

/// A group, a member and an address.
type Dialled = (usize, usize, String);

impl<Req: Serialize + Send + 'static, Resp: DeserializeOwned + Send + 'static> Caller<Req, Resp> {
    pub fn new(service: &'static str) -> Self {
        Self { service, clients: Mutex::default() }
    }

    pub async fn call(
        &self,
        directory: &Directory,
        (group, member): (usize, usize),
        request: Req,
        deadline: Duration,
    ) -> Result<Resp, rpc::Error> {
        let address = directory.address(group, member);
        let dial = || {
            rpc::Client::new(
                &directory.node,
                &address,
                &directory.peer(group, member),
                &service_of(self.service, group),
            )
        };
        let key = (group, member, address.clone());
        let call = self.clients.lock().entry(key).or_insert_with(dial).call(request, deadline);
        call.await.inspect_err(|_| directory.failed(group, member, &address))
    }

    /// Drops the links to one member, so that the next call dials afresh.
    pub fn hang_up(&self, group: usize, member: usize) {
        self.clients.lock().retain(|key, _| (key.0, key.1) != (group, member));
    }
}
