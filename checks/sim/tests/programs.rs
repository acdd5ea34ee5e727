//! Seeds with programs on volumes pass, replay exactly, and catch the bugs planted in the volume's protocol.

mod campaign;

use std::ops::Range;

use keelbox_machine::planted::{self, Bug};
use keelbox_sim::{FIRST_PROGRAM_SEED, run, run_with_resends};

const SEEDS: Range<u64> = FIRST_PROGRAM_SEED..FIRST_PROGRAM_SEED + 100;

#[test]
fn seeds_pass() {
    campaign::assert_pass(SEEDS);
}

#[test]
fn a_seed_replays_exactly() {
    campaign::assert_replay_exactly(SEEDS.take(4));
}

/// Some seed must break a promise in the way that `bug` would. A panic does not count.
fn assert_caught(bug: Bug, symptoms: &[&str]) {
    planted::plant(Some(bug));
    let found = SEEDS.into_iter().find_map(|seed| {
        let violations = run(seed).ok()?.report.violations.into_iter().map(|violation| violation.what);
        Some((seed, violations.into_iter().find(|what| symptoms.iter().any(|it| what.contains(it)))?))
    });
    println!("{bug:?}: {:?}", found.expect("no seed caught it"));
}

#[test]
fn a_change_applied_twice_is_caught() {
    let (seeds, symptoms) = (0..2, ["wrong answer", "no prefix", "lacks calls"]);
    for seed in seeds.clone() {
        let run = run_with_resends(seed);
        assert!(run.report.passed(), "seed {seed}:\n{}\n{}", run.story.join("\n"), run.report);
    }
    planted::plant(Some(Bug::ChangeAppliedTwice));
    for seed in seeds {
        let violations = run_with_resends(seed).report.violations;
        let caught =
            violations.iter().filter(|it| symptoms.iter().any(|symptom| it.what.contains(symptom))).count();
        println!("seed {seed} caught it {caught} times");
        assert!(caught > 0);
    }
}

#[test]
fn a_fetch_answered_by_a_stale_owner_is_caught() {
    assert_caught(Bug::StaleOwnerAnswersFetch, &["wrong answer"]);
}

#[test]
fn a_barrier_that_skips_the_confirmation_is_caught() {
    assert_caught(Bug::BarrierSkipsConfirmation, &["had taken over"]);
}

#[test]
fn output_released_before_its_anchor_is_caught() {
    assert_caught(Bug::OutputBeforeAnchor, &["lacks calls that had passed a barrier"]);
}
