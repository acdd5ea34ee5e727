//! Witnesses lose no acknowledged anchor and confirm no fenced generation, and each flaw is found.

use keelbox_machine::planted::Bug;
use keelbox_model::{
    Search, search,
    witnesses::{Bounds, Ending, Fault, Flaw, Witnesses},
};

const WRITES: &str = "an acknowledged anchor is in the chain before its generation ends";
const CONFIRMATIONS: &str = "a confirmation asked after a fence fails";
const HEAD_READS: &str = "a head read covers what was acknowledged before it";
const DEADLINES: &str = "a commit that is held past its deadline is never published";

const WRITE: Bounds = Bounds::WRITE;
const CONFIRM: Bounds = Bounds::CONFIRM;
const READ: Bounds = Bounds::READ;
const HELD_BACK: Bounds =
    Bounds { anchors: 4, dated: Some(2), is_held_back: true, reads_head: false, ..READ };
/// Only with a full disk does the model's leader log a witness's row by itself.
const HELD_AND_SWEPT: Bounds = Bounds { anchors: 2, dated: Some(1), is_full: true, ..HELD_BACK };

fn assert_sound(all: &[Bounds]) {
    for &bounds in all {
        println!("{bounds:?}");
        search(Witnesses::new(bounds, None), 1).assert_sound();
    }
}

fn flawed(bounds: Bounds, flaw: Flaw) -> Search {
    println!("{flaw:?}");
    search(Witnesses::new(bounds, Some(flaw)), 1)
}

#[test]
fn no_kind_of_ending_passes_an_acknowledged_anchor() {
    let endings = &[Ending::Boot, Ending::Bar, Ending::Restore, Ending::Tombstone];
    assert_sound(&[Bounds { anchors: 2, endings, ..WRITE }, Bounds { has_successor: true, ..WRITE }]);
}

#[test]
fn a_generation_may_be_reopened_and_closed_again() {
    assert_sound(&[Bounds { closes: 2, ..WRITE }, Bounds { closes: 2, ..CONFIRM }]);
}

#[test]
fn an_anchor_may_have_a_deadline_and_the_disk_may_be_full() {
    assert_sound(&[
        Bounds { anchors: 2, dated: Some(0), ..WRITE },
        Bounds { anchors: 3, dated: Some(1), ..READ },
        HELD_BACK.with(1, &[Fault::PowerCut]),
        HELD_AND_SWEPT.with(1, &[Fault::PowerCut]),
        Bounds { anchors: 2, is_full: true, endings: &[Ending::Boot, Ending::Bar], ..WRITE },
    ]);
}

#[test]
fn a_witness_may_lose_its_disk() {
    assert_sound(&[
        WRITE.with(1, &[Fault::EmptyDisk]),
        CONFIRM.with(2, &[Fault::EmptyDisk]),
        READ.with(2, &[Fault::EmptyDisk]),
        Bounds { anchors: 2, ..READ }.with(1, &[Fault::EmptyDisk, Fault::OldDisk]),
    ]);
}

#[test]
fn two_witnesses_may_lose_power() {
    assert_sound(&[READ.with(2, &[Fault::PowerCut])]);
}

#[test]
fn a_witness_may_run_beside_its_replacement() {
    assert_sound(&[CONFIRM.with(1, &[Fault::Twin]), READ.with(2, &[Fault::Twin])]);
}

#[test]
fn a_group_may_have_five_members() {
    assert_sound(&[
        Bounds { members: 5, ..WRITE },
        Bounds { members: 5, ..CONFIRM },
        Bounds { members: 5, anchors: 2, ..READ },
        Bounds { members: 5, ..READ }.with(1, &[Fault::EmptyDisk]),
    ]);
}

#[test]
fn each_planted_bug_is_found() {
    for (bug, bounds, property) in [
        (Bug::OneWitnessCloses, WRITE, WRITES),
        (Bug::WitnessesNameNoStarts, WRITE.with(1, &[Fault::EmptyDisk]), WRITES),
        (Bug::StartForgetsCloses, CONFIRM.with(1, &[Fault::PowerCut]), CONFIRMATIONS),
        (Bug::StartTakesNoAnchors, READ.with(1, &[Fault::EmptyDisk]), HEAD_READS),
        (Bug::ClosedWitnessAnswersResend, WRITE, WRITES),
        (Bug::ResendLowersRow, Bounds { anchors: 2, ..WRITE }, WRITES),
        (
            Bug::BarTakesRows,
            Bounds { is_full: true, endings: &[Ending::Bar], ..WRITE },
            "a barred head stays",
        ),
        (Bug::FenceNeedsNoClose, WRITE, WRITES),
        (Bug::HeadReadCollectsNothing, READ, HEAD_READS),
        (Bug::WitnessAnswersBeforeSync, READ.with(2, &[Fault::PowerCut]), HEAD_READS),
        (Bug::OneRound, READ.with(2, &[Fault::Twin]), HEAD_READS),
        (Bug::NoAgreement, READ.with(2, &[Fault::Twin]), HEAD_READS),
    ] {
        flawed(bounds, Flaw::Planted(bug)).assert_breaks(property);
    }
}

#[test]
fn each_shortcut_is_found() {
    for (flaw, bounds, property) in [
        (Flaw::AsksBeforeCloseCommits, CONFIRM.with(1, &[Fault::PowerCut]), CONFIRMATIONS),
        (Flaw::StaysOpenUntilApplied, WRITE, WRITES),
        (Flaw::ClosesPassHeads, CONFIRM, CONFIRMATIONS),
        (Flaw::AnyCloseCounts, Bounds { closes: 2, ..WRITE }, WRITES),
        (Flaw::ReadPassesItsEntry, READ, HEAD_READS),
        (Flaw::LateIsFinal, Bounds { dated: Some(0), ..READ }, "nothing from a late anchor on is published"),
        (Flaw::OwnDeadlineOnly, HELD_BACK, DEADLINES),
        (Flaw::ReplayTakesDeclined, HELD_AND_SWEPT.with(1, &[Fault::PowerCut]), DEADLINES),
        (Flaw::VerdictBySlot, WRITE, "an anchor is called published just if its generation reached its slot"),
        (Flaw::AnyDisksAreLost, READ.with(2, &[Fault::EmptyDisk]), HEAD_READS),
    ] {
        flawed(bounds, flaw).assert_breaks(property);
    }
}
