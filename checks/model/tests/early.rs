//! Nothing outside rests on an early answer that is lost or stale, and a move ends no run. Each flaw is found.

use keelbox_model::{
    early::{Early, Flaw, MOVE, ONCE, RESTS},
    search,
};

#[test]
fn the_design_is_sound() {
    for (steps, faults) in [(2, 2), (3, 1)] {
        search(Early { steps, faults, flaw: None }, 2).assert_sound();
    }
}

#[test]
fn the_first_wording_and_each_shortcut_are_refuted() {
    for (flaw, steps, faults, broken) in [
        (Flaw::CoveredByItsKeys, 3, 1, RESTS),
        (Flaw::DeadlineOnChanges, 2, 0, RESTS),
        (Flaw::DeadlineOnRun, 2, 0, RESTS),
        (Flaw::NoMark, 1, 1, MOVE),
        (Flaw::OnlyRunChecksGeneration, 2, 1, RESTS),
        (Flaw::PositionLacksGeneration, 2, 1, RESTS),
        (Flaw::VersionIsEnough, 2, 1, RESTS),
        (Flaw::OrderIsEnough, 2, 1, RESTS),
        (Flaw::NoSessionCheck, 2, 1, RESTS),
        (Flaw::NoConfirmation, 2, 1, RESTS),
        (Flaw::OutputIgnoresPosition, 1, 0, RESTS),
        (Flaw::ResendCommands, 1, 1, ONCE),
        (Flaw::MarkOutlivesPause, 2, 1, RESTS),
    ] {
        println!("{flaw:?}");
        search(Early { steps, faults, flaw: Some(flaw) }, 1).assert_breaks(broken);
    }
}
