//! Keys expire by the ledger's time through every kind of fault, and the checker notices when they do not.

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

fn is_caught(bug: Bug) -> bool {
    planted::plant(Some(bug));
    (0..200).any(|seed| run_with_expiry(seed).is_ok_and(|run| run.report.breaks(Promise::Expiry)))
}

#[test]
fn a_lifetime_that_starts_at_the_time_last_heard_is_caught() {
    assert!(is_caught(Bug::LifetimeStartsAtTimeLastHeard));
}

#[test]
fn a_key_that_is_alive_by_the_time_last_heard_is_caught() {
    assert!(is_caught(Bug::AliveByTimeLastHeard));
}
