//! Tenants' keys are changed through every kind of fault, and as the ledger loses its disks.

mod campaign;

use std::ops::Range;

use keelbox_sim::{FIRST_REKEY_SEED, run_with_lost_ledger};

const SEEDS: Range<u64> = FIRST_REKEY_SEED..FIRST_REKEY_SEED + 24;

#[test]
fn seeds_pass() {
    campaign::assert_pass(SEEDS);
}

#[test]
fn a_seed_replays_exactly() {
    campaign::assert_replay_exactly(SEEDS.take(2));
}

#[test]
fn keys_really_change() {
    campaign::assert_all_happen(SEEDS, &["done: Rekey"]);
}

#[test]
fn a_ledger_that_loses_a_rekey_costs_no_write_and_brings_no_key_back() {
    // The last one has found B2680.
    for seed in SEEDS.take(6).chain([FIRST_REKEY_SEED + 60]) {
        let run = run_with_lost_ledger(seed);
        assert!(run.report.passed(), "seed {seed}: {}\n{}", run.story.join("\n"), run.report);
    }
}
