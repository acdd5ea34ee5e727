//! Which machines of a replica a node has links with.

use std::collections::BTreeMap;

use keelbox_chain::Digest;
use keelbox_machine::Machine;
use keelbox_seal::{Act, Authority, Decree, Identity, LedgerId, Peer, Role, Serial, Warrant};
use keelbox_wire::{Node, Services};

struct Fleet {
    authority: Authority,
    host: Node,
    /// The longest name makes the longest greeting.
    replica: Peer,
}

impl Fleet {
    fn new() -> Self {
        let authority = Authority::generate(&Machine::os());
        let host = authority.identity(&Machine::os(), Peer::new(Role::Enclave, "host"));
        let host = Node::new(Machine::os(), &host, BTreeMap::new()).unwrap();
        Self { authority, host, replica: Peer::new(Role::Ledger, "r".repeat(63)) }
    }

    /// Starts a machine that offers `service`, and returns its address.
    async fn start(&self, serial: u32, appointed_by: Option<&str>, service: &str) -> String {
        let os = Machine::os();
        let identity = self.authority.identity_with(&os, self.replica.clone(), Serial(serial));
        let operator =
            appointed_by.map(|it| self.authority.identity(&os, Peer::new(Role::Administrator, it)));
        self.start_with(identity, operator.as_ref(), &[], service).await
    }

    async fn start_with(
        &self,
        identity: Identity,
        operator: Option<&Identity>,
        roster: &[Decree],
        service: &str,
    ) -> String {
        let os = Machine::os();
        let warrant = operator.map(|it| Warrant::issue(&os, it, &identity).unwrap());
        let (listener, mut services) = (os.net.listen("127.0.0.1:0").await.unwrap(), Services::new());
        services.add(service, &[Role::Enclave], |_, _| async {});
        let address = listener.address();
        let node = Node::with_warrant(os, &identity, warrant, BTreeMap::new()).unwrap();
        node.administrators().learn(roster);
        tokio::spawn(node.serve(listener, services));
        address
    }

    async fn reaches(&self, address: &str, service: &str) -> bool {
        self.host.connect(address, &self.replica, service).await.is_ok()
    }
}

#[tokio::test]
async fn a_later_machine_shuts_out_nobody_in_a_group_that_it_does_not_run() {
    let fleet = Fleet::new();
    let (later, sibling) =
        (fleet.start(1, Some("admin"), "ledger/0").await, fleet.start(0, None, "ledger/1").await);
    assert!(!fleet.reaches(&later, "ledger/1").await);
    assert!(fleet.reaches(&sibling, "ledger/1").await);
    assert!(fleet.reaches(&fleet.start(2, Some("admin"), "ledger/1").await, "ledger/1").await);
    assert!(!fleet.reaches(&sibling, "ledger/1").await);
}

#[tokio::test]
async fn an_appointment_is_taken_from_a_link() {
    let fleet = Fleet::new();
    assert!(fleet.reaches(&fleet.start(1, Some("admin"), "ledger/0").await, "ledger/0").await);
    assert!(fleet.host.administrators().roster().has_appointed(&fleet.replica.name, Serial(1)));
}

#[tokio::test]
async fn no_later_machine_counts_without_a_warrant() {
    let fleet = Fleet::new();
    let (first, spare) = (fleet.start(0, None, "ledger/0").await, fleet.start(2, None, "ledger/0").await);
    assert!(!fleet.reaches(&spare, "ledger/0").await);
    assert!(fleet.reaches(&first, "ledger/0").await);
    assert!(fleet.reaches(&fleet.start(1, Some(&"o".repeat(63)), "ledger/0").await, "ledger/0").await);
    assert!(!fleet.reaches(&fleet.start(1, None, "ledger/0").await, "ledger/0").await);
    assert!(!fleet.reaches(&first, "ledger/0").await);
}

#[tokio::test]
async fn a_machine_of_another_ledger_gets_no_link_and_shuts_nobody_out() {
    let mut fleet = Fleet::new();
    let own = fleet.start(0, None, "ledger/0").await;
    fleet.authority.ledger = LedgerId([1; 16]);
    assert!(!fleet.reaches(&fleet.start(1, Some("admin"), "ledger/0").await, "ledger/0").await);
    assert!(fleet.host.refusals()[&fleet.replica].contains("another ledger"));
    assert!(fleet.reaches(&own, "ledger/0").await);
}

/// A new host, and every command, gets its roster from the replicas.
#[tokio::test]
async fn a_node_with_no_roster_is_shown_who_issued_a_warrants_signer() {
    let (fleet, os) = (Fleet::new(), Machine::os());
    let first = fleet.authority.identity(&os, Peer::new(Role::Administrator, "admin"));
    let (mut signer, mut roster) = (first.clone(), Vec::new());
    for label in ["leaver", "deputy", "third"] {
        let issued = signer.nominate(&os, Peer::new(Role::Administrator, label));
        let (label, certificate) = (label.parse().unwrap(), Digest::of(&issued.certificate));
        roster.push(
            Decree::sign(&signer, Act::Issue { label, role: Role::Administrator, certificate }).unwrap(),
        );
        signer = issued;
    }
    let start = async |roster| {
        let identity = fleet.authority.identity_with(&os, fleet.replica.clone(), Serial(1));
        fleet.start_with(identity, Some(&signer), roster, "ledger/0").await
    };
    assert!(!fleet.reaches(&start(&roster[1..]).await, "ledger/0").await);
    let machine = start(&roster).await;
    let link = fleet.host.connect(&machine, &fleet.replica, "ledger/0").await.unwrap();
    assert!(fleet.host.administrators().roster().decrees().is_empty());

    let revocation = Act::Revoke { label: "leaver".parse().unwrap(), spared: [].into() };
    fleet.host.administrators().learn(&[roster[0].clone(), Decree::sign(&first, revocation).unwrap()]);
    assert!(link.split::<u8, u8>().0.send(&0).await.is_err());
    assert!(!fleet.reaches(&machine, "ledger/0").await);
}
