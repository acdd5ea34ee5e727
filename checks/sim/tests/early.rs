//! Nothing that got out or was anchored rests on an early answer that was lost, and only a failure ends a program.

mod campaign;

use std::{cell::Cell, ops::Range, panic};

use keelbox_machine::planted::{self, Bug};
use keelbox_sim::{FIRST_EARLY_SEED, early, run};

const SEEDS: Range<u64> = FIRST_EARLY_SEED..FIRST_EARLY_SEED + 50;
const LOSSES: &str = "programs that had heard what was lost";

#[test]
fn seeds_pass() {
    campaign::assert_pass(SEEDS);
}

#[test]
fn a_seed_replays_exactly() {
    campaign::assert_replay_exactly(SEEDS.take(2));
}

/// `KEELBOX_PLANNED_SEEDS` asks for more.
#[test]
fn planned_changes_and_the_deaths_of_others_end_no_program() {
    let (mut changes, mut answers) = (0, 0);
    for seed in 0..std::env::var("KEELBOX_PLANNED_SEEDS").map_or(6, |seeds| seeds.parse().unwrap()) {
        let run = early::run_with_planned_changes(seed);
        let count = |what| run.counts.get(what).copied().unwrap_or(0);
        assert!(
            run.report.passed() && count(LOSSES) == 0,
            "seed {seed}:\n{}\n{}",
            run.story.join("\n"),
            run.report
        );
        (changes, answers) = (changes + count("planned changes"), answers + count("early answers checked"));
    }
    assert!(changes > 10 && answers > 1000, "{changes} changes, {answers} answers");
}

#[test]
fn a_drain_that_leaves_no_mark_is_caught() {
    planted::plant(Some(Bug::DrainLeavesNoMark));
    assert!((0..6).any(|seed| early::run_with_planned_changes(seed).counts.get(LOSSES) > Some(&0)));
}

#[test]
fn nothing_rests_on_a_key_that_expired_before_the_ledger_answered() {
    assert_eq!([false, true].map(early::outlive_a_key), [(false, false); 2]);
    planted::plant(Some(Bug::PresumptionBindsNothing));
    assert_eq!([false, true].map(early::outlive_a_key), [(true, false), (true, true)]);
}

/// A panic in a tenant's work is contained, so only a hook sees it.
#[test]
fn no_batch_on_a_lane_makes_the_owner_panic() {
    thread_local!(static PANICS: Cell<usize> = const { Cell::new(0) });
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        PANICS.set(PANICS.get() + 1);
        report(panic)
    }));
    let answered = early::babble_on(5000);
    assert!(PANICS.get() == 0 && answered > Some(500), "{} panics, {answered:?} answered", PANICS.get());
}

fn assert_caught(bug: Bug, symptom: &str) {
    planted::plant(Some(bug));
    let found = (SEEDS.start..SEEDS.start + 200).find_map(|seed| {
        let mut violations = run(seed).ok()?.report.violations.into_iter().map(|violation| violation.what);
        Some((seed, violations.find(|what| what.contains(symptom))?))
    });
    println!("{bug:?}: {:?}", found.expect("no seed caught it"));
}

#[test]
fn output_that_waits_only_for_its_own_changes_is_caught() {
    assert_caught(Bug::OutputSkipsEarlyAnswers, "an output rests on what was lost");
}

#[test]
fn an_owner_that_takes_any_position_is_caught() {
    assert_caught(Bug::OwnerTakesAnyPosition, "rests on what was lost");
}

#[test]
fn bytes_from_a_replaced_session_are_caught() {
    assert_caught(Bug::BytesSkipSessionCheck, "rests on");
}

/// B2443
#[test]
fn a_request_that_waits_behind_a_slowed_file_is_refused_and_never_runs() {
    let replies = early::count_behind_a_slow_file();
    let words = Vec::from_iter(replies.iter().flat_map(|reply| reply.split(' ').next()));
    assert_eq!(words, [":1", "-TRYAGAIN", "-TRYAGAIN", ":2"]);
}
