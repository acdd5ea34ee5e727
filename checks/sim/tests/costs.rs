//! What a write costs in syncs and messages, which are most of its price. A change that adds any must raise a budget here.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelbox_enclave::Space::Records;
use keelbox_sim::{
    Fleet, Shape,
    world::{Millis, Site},
};
use tokio::time::sleep;

const TRIP: Millis = 30;
const KINDS: [&str; 6] =
    ["the owner's syncs", "mirrors' syncs", "replicas' syncs", "to replicas", "from replicas", "among hosts"];

/// Three copies of one tenant, on steady disks.
fn fleet() -> Fleet {
    let (region, limits) = Default::default();
    let mut fleet = Fleet::start(0, Shape { copies: 3, tenants: 1, region, limits, ..Shape::default() });
    fleet.world.net.steady();
    fleet.world.keep_time();
    fleet.replicas.iter().for_each(|replica| fleet.world.net.set_distance(*replica, TRIP));
    fleet.sites().into_iter().for_each(|site| fleet.world.steady_disk(site));
    // Until the pace no longer takes the new distance for a queue, and the host knows that distance.
    fleet.run_for(25_000);
    write(&mut fleet, 100, 200);
    fleet
}

/// The whole fleet's, in the order of [`KINDS`].
fn counts(fleet: &Fleet) -> [u64; 6] {
    let (hosts, replicas) = (&fleet.hosts[..], &fleet.replicas[..]);
    let syncs = |sites: &[Site]| sites.iter().map(|&site| fleet.world.disk(site).counts().syncs).sum();
    let messages = |from: &[Site], to: &[Site]| {
        from.iter().flat_map(|&from| to.iter().map(move |&to| fleet.world.net.messages(from, to))).sum()
    };
    let (out, back, among) = (messages(hosts, replicas), messages(replicas, hosts), messages(hosts, hosts));
    [syncs(&hosts[..1]), syncs(&hosts[1..]), syncs(replicas), out, back, among]
}

fn write(fleet: &mut Fleet, writes: u64, per_second: u64) {
    let name = fleet.names[0].clone();
    let load = fleet.in_enclave(fleet.hosts[0], async move |enclave| {
        let session = &enclave.tenant(&name).await.unwrap().session().await.unwrap();
        let write = async |number: u64| {
            sleep(Duration::from_millis(number * 1000 / per_second)).await;
            session.transact(|txn| txn.put(Records, b"k", Bytes::from_static(&[7; 100]))).await.unwrap();
        };
        join_all((0..writes).map(write)).await;
    });
    fleet.wait(load).flatten().unwrap();
}

/// Each budget is for one write, with its share of all that the fleet does meanwhile: heartbeats, Raft and upkeep.
/// They are about a tenth above the costs.
fn keeps_to(budgets: [f64; 6], writes: u64, per_second: u64) {
    let mut fleet = fleet();
    let before = counts(&fleet);
    write(&mut fleet, writes, per_second);
    let after = counts(&fleet);
    let costs: [f64; 6] = std::array::from_fn(|kind| (after[kind] - before[kind]) as f64 / writes as f64);
    println!("{costs:.3?}");
    for ((kind, cost), budget) in KINDS.into_iter().zip(costs).zip(budgets) {
        assert!(0.0 < cost && cost <= budget, "{kind}: {cost:.3} for a write, with a budget of {budget}");
    }
}

#[test]
fn a_lone_write_keeps_to_its_budget() {
    keeps_to([1.25, 2.5, 7.4, 4.9, 4.9, 8.8], 100, 25);
}

#[test]
fn a_stream_of_writes_shares_its_holders_syncs() {
    keeps_to([0.113, 0.225, 2.3, 1.15, 1.15, 0.53], 2000, 1000);
}

#[test]
fn a_heavy_load_shares_its_messages_too() {
    keeps_to([0.008, 0.016, 0.148, 0.072, 0.072, 0.034], 10_000, 16_000);
}
