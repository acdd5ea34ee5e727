//! Replicas that are excused or given up, through every kind of fault.

mod campaign;

use std::ops::Range;

use keelbox_sim::FIRST_ABSENCE_SEED;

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
    campaign::assert_all_happen(SEEDS, &["done: Excuse", "done: GiveUp"]);
}
