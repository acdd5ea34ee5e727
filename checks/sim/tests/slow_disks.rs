//! The peak, with replicas on volumes whose syncs take time and queue for each file.

use keelbox_machine::planted::{Bug, plant};
use keelbox_sim::{
    roll::{Plan, hold},
    world::Millis,
};

fn p99(sync_millis: Millis, bug: Option<Bug>) -> Millis {
    plant(bug);
    let plan = Plan { hosts: 3, tenants_per_host: 8, writes: 600.0, library: None };
    let held = hold(0, plan, |fleet| {
        fleet.replicas.clone().into_iter().for_each(|it| fleet.world.time_syncs(it, sync_millis));
        fleet.run_for(3000);
    });
    assert_eq!((held.wrong.as_slice(), held.cut_off), ([].as_slice(), 0));
    assert!(held.writes.len() > 4000);
    println!(
        "syncs of {sync_millis} ms, {bug:?}: p50 {}, p99 {}",
        held.percentile(0.5),
        held.percentile(0.99)
    );
    held.percentile(0.99)
}

/// B1851. A write waits for its frame, its note and at most a gap between two appends.
#[test]
fn a_write_waits_for_two_syncs_of_a_replica_and_for_no_queue_of_them() {
    const SYNC: Millis = 6;
    let most = p99(0, None) + 3 * SYNC;
    assert!(p99(SYNC, None) <= most);
    assert!(p99(SYNC, Some(Bug::LanesShareFiles)) > most);
}
