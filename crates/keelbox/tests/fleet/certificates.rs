//! Orders for the public certificate that the command would never send.

use std::{collections::BTreeMap, fs, time::Duration};

use keelbox_enclave::{
    Error,
    admin::{
        CERTIFICATE_SERVICE, CertificateOrder, CertificateReply, MAX_CHAIN_BYTES, MAX_NUMBER_LEAD,
        PublicCertificate,
    },
};
use keelbox_fleet::{Access, port};
use keelbox_machine::Machine;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Node, rpc};

use crate::harness::{Fleet, eventually};

/// What `host` shows after the order.
fn give(fleet: &Fleet, host: &str, order: &CertificateOrder) -> Result<PublicCertificate, Error> {
    let access = Access::read(&fleet.cluster.admin_config).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (address, peer) = (fleet.node(host).address(port::PEERS).to_string(), Peer::new(Role::Enclave, host));
    let call = async || {
        let node = Node::new(Machine::os(), &access.credential, BTreeMap::new()).unwrap();
        let link = rpc::Client::new(&node, &address, &peer, CERTIFICATE_SERVICE);
        link.call(order.clone(), Duration::from_secs(30)).await.ok()
    };
    let reply: Result<_, Error> = eventually("the host answers", || runtime.block_on(call()));
    let CertificateReply::Shown(shown) = reply? else { panic!("nobody asked for a signing request") };
    Ok(shown.public)
}

/// B651.
#[test]
fn a_certificate_that_only_a_stopped_host_has_does_not_return_with_it() {
    let mut fleet = Fleet::start(2, 1, 1);
    fleet.kill("host-1");
    let number = MAX_NUMBER_LEAD + std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let order = CertificateOrder::Install(PublicCertificate { number, expires: i64::MAX, chain: Vec::new() });
    eventually("the host takes it", || give(&fleet, "host-0", &order).ok());
    fleet.kill("host-0");
    fleet.restart("host-1");
    fleet.run("certificate remove").ok();
    let newest = give(&fleet, "host-1", &CertificateOrder::Show).unwrap();
    assert!(newest.number > number, "{newest:?}");
}

/// B651.
#[test]
fn the_highest_number_that_a_host_takes_blocks_no_later_change() {
    let mut fleet = Fleet::start(2, 1, 1);
    let shown = |fleet: &Fleet, host| give(fleet, host, &CertificateOrder::Show).unwrap();
    let install = |number, chain| {
        give(
            &fleet,
            "host-0",
            &CertificateOrder::Install(PublicCertificate { number, expires: i64::MAX, chain }),
        )
    };
    let raise =
        |highest: u64, bit: u32| install(highest | 1 << bit, Vec::new()).map_or(highest, |it| it.number);
    let highest = (0..u64::BITS).rev().fold(0, raise);
    assert_eq!(shown(&fleet, "host-0").expires, i64::MAX);

    // It installs an empty chain.
    fleet.run("certificate remove").ok();
    let newest = shown(&fleet, "host-0");
    assert!(newest.number > highest && newest.expires == 0, "{newest:?}");
    assert_eq!(shown(&fleet, "host-1"), newest);

    for chain in [vec![vec![0; MAX_CHAIN_BYTES + 1]], vec![Vec::new(); MAX_CHAIN_BYTES]] {
        assert!(install(newest.number + 1, chain).unwrap_err().to_string().contains("is limited to"));
    }

    // One reads it from its disk before it has heard the time, and the other must take it from that one.
    fleet.kill("host-0");
    fleet.kill("host-1");
    fs::remove_file(fleet.node("host-1").disk.join("certificate")).unwrap();
    for host in ["host-0", "host-1"] {
        fleet.restart(host);
        eventually("it shows the newest", || (shown(&fleet, host) == newest).then_some(()));
    }
}
