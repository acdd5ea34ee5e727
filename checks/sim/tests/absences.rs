//! Replicas that are excused or given up, through every kind of fault.

mod campaign;

use std::ops::Range;

use keelbox_sim::{FIRST_ABSENCE_SEED, run};

const SEEDS: Range<u64> = FIRST_ABSENCE_SEED..FIRST_ABSENCE_SEED + 32;

#[test]
fn seeds_pass() {
    campaign::assert_pass(SEEDS);
}

#[test]
fn a_seed_replays_exactly() {
    campaign::assert_replay_exactly(SEEDS.take(2));
}

#[test]
fn replicas_are_really_excused_and_given_up() {
    let mut wanted = vec!["done: Excuse", "done: GiveUp"];
    assert!(SEEDS.into_iter().any(|seed| {
        let counts = run(seed).unwrap().counts;
        wanted.retain(|what| counts.get(*what).is_none_or(|&times| times == 0));
        wanted.is_empty()
    }));
}
