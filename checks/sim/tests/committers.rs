//! Hosts with several committers, whose commits count as slow since work takes no time here.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelbox_enclave::Space::Records;
use keelbox_sim::{Fleet, Shape, run_with_committers, world::Millis};
use tokio::time::{Instant, sleep};

const TRIP: Millis = 30;

#[test]
fn promises_hold_under_faults_while_tenants_change_committers() {
    let seeds = std::env::var("COMMITTER_SEEDS").map_or(6, |seeds| seeds.parse().unwrap());
    let mut moves = 0;
    for seed in 0..seeds {
        let run = run_with_committers(seed).unwrap_or_else(|panic| panic!("seed {seed}: {panic}"));
        assert!(run.report.passed(), "seed {seed}:\n{}\n{}", run.story.join("\n"), run.report);
        moves +=
            run.counts.iter().filter(|it| it.0 == "counter: committer_moves").map(|it| it.1).sum::<u64>();
    }
    assert!(moves >= 2 * seeds, "only {moves} moves");
}

/// Has each tenant of the first host write so often for so long. Returns the waits in order, and the host's committers then.
fn load(fleet: &mut Fleet, apart: Millis, lasts: Millis) -> (Vec<Millis>, i64) {
    let names = fleet.names.clone();
    let load = fleet.in_enclave(fleet.hosts[0], async move |enclave| {
        let tenant = async |name| {
            let Ok(tenant) = enclave.tenant(name).await else { return Vec::new() };
            let Ok(session) = &tenant.session().await else { return Vec::new() };
            let write = async |number: u64| {
                sleep(Duration::from_millis(number * apart)).await;
                let began = Instant::now();
                session.transact(|txn| txn.put(Records, b"k", Bytes::new())).await.unwrap();
                began.elapsed().as_millis() as Millis
            };
            join_all((0..lasts / apart).map(write)).await
        };
        let mut waits = join_all(names.iter().map(tenant)).await.concat();
        waits.sort_unstable();
        (waits, enclave.env().committers())
    });
    fleet.wait(load).flatten().unwrap()
}

#[test]
fn committers_come_and_go_with_the_load_and_a_busy_tenant_waits_one_trip_for_its_move() {
    let (region, mut limits): (_, keelbox_enclave::Limits) = Default::default();
    limits.commit_time = Some(Duration::from_millis(3));
    let mut fleet = Fleet::start(0, Shape { copies: 3, tenants: 24, region, limits, ..Shape::default() });
    fleet.world.net.steady();
    fleet.replicas.iter().for_each(|replica| fleet.world.net.set_distance(*replica, TRIP));
    fleet.sites().into_iter().for_each(|site| fleet.world.steady_disk(site));
    fleet.run_for(25_000);
    assert_eq!(load(&mut fleet, 100, 2000).1, 1);

    // No tenant is ever without a commit in flight.
    let (waits, committers) = load(&mut fleet, 10, 4000);
    let (p95, longest) = (waits[waits.len() * 95 / 100], waits[waits.len() - 1]);
    assert!(
        committers == 4 && p95 < TRIP * 3 / 2 && longest < 3 * TRIP,
        "{committers}, {p95} ms, {longest} ms"
    );

    let (waits, committers) = load(&mut fleet, 500, 40_000);
    assert!(committers == 1 && waits[waits.len() - 1] < TRIP * 3 / 2, "{committers}, {:?} ms", waits.last());
}
