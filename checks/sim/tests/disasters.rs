//! A ledger that loses its disks costs no acknowledged write. `DISASTER_SEEDS=24..2000` plays more seeds.

use std::{collections::BTreeMap, panic::catch_unwind};

use keelbox_machine::planted::{Bug, plant};
use keelbox_sim::run_with_lost_ledger;

const SEEDS: &str = "0..24";
/// The seeds are shared among this many tests, which run side by side.
const SHARES: u64 = 3;

fn play(share: u64) {
    let chosen = std::env::var("DISASTER_SEEDS").unwrap_or(SEEDS.into());
    let (first, end) = chosen.split_once("..").expect("DISASTER_SEEDS is FIRST..END");
    let (mut failed, mut counts) = (Vec::new(), BTreeMap::<String, u64>::new());
    for seed in (first.parse().unwrap()..end.parse().unwrap()).filter(|seed: &u64| seed % SHARES == share) {
        match catch_unwind(|| run_with_lost_ledger(seed)) {
            Ok(run) if run.report.passed() => {
                let reinstatements =
                    run.counts.into_iter().filter(|(what, _)| what.starts_with("reinstated"));
                reinstatements.for_each(|(what, count)| *counts.entry(what).or_default() += count);
                continue;
            }
            Ok(run) => println!("seed {seed}: {}\n{}", run.story.join("\n"), run.report),
            Err(_) => println!("seed {seed} has panicked"),
        }
        failed.push(seed);
    }
    println!("{counts:#?}");
    assert!(failed.is_empty(), "seeds {failed:?} fail");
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
fn a_fence_that_hears_no_holder_is_caught() {
    plant(Some(Bug::ForcedFenceHearsNobody));
    let is_caught = |seed| catch_unwind(|| run_with_lost_ledger(seed)).is_ok_and(|run| !run.report.passed());
    let seed = (0..100).find(|&seed| is_caught(seed));
    println!("seed {seed:?}");
    assert!(seed.is_some());
}
