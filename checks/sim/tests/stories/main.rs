//! Faults that other systems shipped, holes in this design's first draft and bugs found since, each as a story.
//!
//! Every story ends with the same checks as a random seed: all that was acknowledged is read back, the whole
//! history is linearizable, and nobody who had a good copy was refused. Those about a ledger replica's disk and
//! quorum are among the ledger's own tests.

mod administrators;
mod amendments;
mod builds;
mod creation;
mod first_draft;
mod forced_ledger;
mod grants;
mod keys;
mod large_tenants;
mod leftovers;
mod log;
mod logins;
mod lost_ledger;
mod neighbours;
mod noticed_rewinds;
mod orders_at_random;
mod regressions;
mod reinstatements;
mod rekeys;
mod remembering;
mod replacements;
mod restores;
mod rewinds_at_random;
mod rewound_ledger;
mod runbook;
mod scrub;
mod upgrades;
mod voids;

use keelbox_enclave::Error;
use keelbox_sim::{Fleet, Request, Shape, world::Site};

/// Each story is played under this many schedules.
const SCHEDULES: u64 = 3;

/// Plays `story` with the first host, which owns tenant 0 and has acknowledged one write to record 0.
fn play(shape: Shape, story: impl Fn(&mut Fleet, Site)) {
    for seed in 0..SCHEDULES {
        let mut fleet = Fleet::start(seed, shape.clone());
        let host = fleet.hosts[0];
        assert_eq!(fleet.ask(host, 0, Request::Put(0)), Ok(()));
        story(&mut fleet, host);
        let run = fleet.finish();
        assert!(run.report.passed(), "seed {seed}: {}", run.report);
    }
}

fn one_host() -> Shape {
    Shape { hosts: 1, tenants: 1, ..Shape::default() }
}

/// The ledger hears `site`, which hears nothing back.
fn deafen(fleet: &mut Fleet, site: Site) {
    fleet.replicas.iter().for_each(|replica| fleet.world.net.cut(*replica, site));
}

/// The ledger does not hear `site`.
fn gag(fleet: &mut Fleet, site: Site) {
    fleet.replicas.iter().for_each(|replica| fleet.world.net.cut(site, *replica));
}

/// Asks until the request succeeds.
#[track_caller]
fn insist(fleet: &mut Fleet, site: Site, request: Request) {
    let mut last = Ok(());
    let succeeded = fleet.run_until(|fleet| {
        last = fleet.ask(site, 0, request);
        fleet.run_for(if last.is_ok() { 0 } else { 20 });
        last.is_ok()
    });
    assert!(succeeded, "{request:?} keeps failing: {last:?}");
}

/// A clone on the host's disk takes the tenant, and overwrites record 0.
fn take_over(fleet: &mut Fleet, host: Site) -> Site {
    let clone = fleet.start_clone(host, None);
    insist(fleet, clone, Request::Put(0));
    clone
}

fn generation(fleet: &mut Fleet) -> u64 {
    fleet.head(0).unwrap().generation().number
}

fn is_fenced(answer: Result<(), Error>) -> bool {
    matches!(answer, Err(Error::Fenced(_)))
}
