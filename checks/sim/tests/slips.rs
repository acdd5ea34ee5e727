//! No slip of an operator's costs a last copy. `SLIP_SEEDS=15..200` plays more seeds, with two slips in each.

use keelbox_machine::planted::{Bug, plant};
use keelbox_sim::{SLIP_KINDS, run_with_slips};

/// The seeds are shared among this many tests, which run side by side.
const SHARES: u64 = 4;

fn play(share: u64) {
    let chosen = std::env::var("SLIP_SEEDS").unwrap_or(format!("0..{SLIP_KINDS}"));
    let (first, end) = chosen.split_once("..").expect("SLIP_SEEDS is FIRST..END");
    for seed in (first.parse().unwrap()..end.parse().unwrap()).filter(|seed: &u64| seed % SHARES == share) {
        let run = run_with_slips(seed);
        assert!(run.report.passed(), "seed {seed}: {}", run.report);
    }
}

#[test]
fn the_first_share_of_the_seeds() {
    play(0);
}

#[test]
fn the_second_share_of_the_seeds() {
    play(1);
}

#[test]
fn the_third_share_of_the_seeds() {
    play(2);
}

#[test]
fn the_fourth_share_of_the_seeds() {
    play(3);
}

#[test]
fn each_earlier_rule_is_caught() {
    for (bug, seed, harm) in [
        (Bug::UnnamedCopyIsNeedless, 0, "a last copy has been erased"),
        (Bug::NamesakeIsDeleted, 2, "a last copy has been erased"),
        (Bug::EveryDiskIsOwn, 6, "runs on another's disk"),
    ] {
        plant(Some(bug));
        let failure = std::panic::catch_unwind(|| run_with_slips(seed)).err().expect("the bug is caught");
        assert!(failure.downcast::<String>().unwrap().contains(harm), "{bug:?}");
    }
}
