//! Keys expire by the ledger's time through every kind of fault, and the checker notices when they do not.

use keelbox_enclave::COMMIT_WINDOW;
use keelbox_history::Promise;
use keelbox_machine::planted::{self, Bug};
use keelbox_sim::{Fleet, Shape, run_with_expiry};

/// `KEELBOX_EXPIRY_SEEDS` asks for more.
const SEEDS: u64 = 32;
const THREADS: u64 = 8;

#[test]
fn seeds_pass() {
    let seeds = std::env::var("KEELBOX_EXPIRY_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    let play = |seed| {
        let run = run_with_expiry(seed).unwrap_or_else(|panic| panic!("seed {seed}: {panic}"));
        assert!(run.report.passed(), "seed {seed}:\n{}\n{}", run.story.join("\n"), run.report);
        run.report.checks(Promise::Expiry)
    };
    let checks: u64 = std::thread::scope(|scope| {
        let part =
            |first| scope.spawn(move || (first..seeds).step_by(THREADS as usize).map(play).sum::<u64>());
        (0..THREADS).map(part).collect::<Vec<_>>().into_iter().map(|part| part.join().unwrap()).sum()
    });
    println!("{checks} answers checked");
    assert!(checks > 100 * seeds);
}

/// With no fault, the verdict also holds each lifetime to its end.
#[test]
fn in_a_healthy_fleet_a_key_goes_within_a_tenth_of_a_second() {
    let mut fleet = Fleet::start(0, Shape { copies: 3, has_expiry: true, storm: 0, ..Shape::default() });
    fleet.start_load();
    fleet.run_for(10_000);
    let report = fleet.check_expiry(Some(50));
    assert!(report.passed() && report.checks(Promise::Expiry) > 1000, "{report}");
}

#[track_caller]
fn assert_no_lifetime_stretched_past_the_window(fleet: &Fleet) {
    let report = fleet.check_expiry(Some(COMMIT_WINDOW.as_millis() as u64));
    assert!(report.passed() && report.checks(Promise::Expiry) > 200, "{:.600}", report.to_string());
}

/// Each generation anchors a write, and dies before it has stored when the key's lifetime began.
#[test]
fn quick_crashes_do_not_restart_a_lifetime() {
    let mut fleet = Fleet::start(0, Shape { hosts: 1, tenants: 1, ..Shape::default() });
    let host = fleet.hosts[0];
    fleet.follow_one_key(host, Some(2000));
    for _ in 0..50 {
        fleet.run_for(400);
        fleet.restart(host);
        fleet.follow_one_key(host, None);
    }
    assert_no_lifetime_stretched_past_the_window(&fleet);
}

/// The enclave's clock moves only while it runs, which is a fifth of the time.
#[test]
fn a_slow_clock_does_not_stretch_a_lifetime() {
    let shape = Shape { hosts: 1, tenants: 1, think: 20, has_expiry: true, ..Shape::default() };
    let mut fleet = Fleet::start(0, shape);
    let host = fleet.hosts[0];
    fleet.start_load();
    for _ in 0..6000 {
        fleet.tick();
        fleet.world.pause(host);
        fleet.run_for(4);
        fleet.world.resume(host, false);
    }
    assert_no_lifetime_stretched_past_the_window(&fleet);
}

/// The host keeps the ledger's answers from its enclave again and again, while many clients come and go. A storm
/// seldom does that: its few clients are all waiting before the time last heard has grown old.
fn survives_a_delayed_ledger(bug: Option<Bug>) -> bool {
    planted::plant(bug);
    let shape =
        Shape { hosts: 1, tenants: 1, clients: 40, think: 1600, has_expiry: true, ..Shape::default() };
    let mut fleet = Fleet::start(0, shape);
    fleet.start_load();
    for _ in 0..20 {
        fleet.run_for(1500);
        fleet.replicas.iter().for_each(|replica| fleet.world.net.cut(*replica, fleet.hosts[0]));
        fleet.run_for(700);
        fleet.world.net.mend_all();
    }
    let report = fleet.check_expiry(Some(50));
    println!("{report}");
    assert!(report.checks(Promise::Expiry) > 1000);
    report.passed()
}

#[test]
fn delaying_the_ledger_neither_shortens_a_lifetime_nor_stretches_it() {
    assert!(survives_a_delayed_ledger(None));
}

#[test]
fn a_lifetime_that_starts_at_the_time_last_heard_is_caught() {
    assert!(!survives_a_delayed_ledger(Some(Bug::LifetimeStartsAtTimeLastHeard)));
}

#[test]
fn a_key_that_is_alive_by_the_time_last_heard_is_caught() {
    assert!(!survives_a_delayed_ledger(Some(Bug::AliveByTimeLastHeard)));
}
