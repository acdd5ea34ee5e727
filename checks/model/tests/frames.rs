//! A witness's note tells any one fault of its disk from a power cut, and no design with one flush does.

use keelbox_machine::planted::Bug;
use keelbox_model::{
    Search,
    frames::{Budget, Flaw, Frames, NO_FALSE_ALARM, NO_SILENT_LOSS},
    search,
};

const LOST_FLUSH: Budget = Budget { lost_flushes: 1, put_backs: 0 };
const PUT_BACK: Budget = Budget { lost_flushes: 0, put_backs: 1 };

fn with(budget: Budget, flaw: Option<Flaw>) -> Search {
    search(Frames { appends: 4, budget, flaw }, 1)
}

#[test]
fn one_fault_is_noticed_and_a_power_cut_is_none() {
    with(LOST_FLUSH, None).assert_sound();
    with(PUT_BACK, None).assert_sound();
}

/// B802 and B1850.
#[test]
fn every_frame_that_counted_needs_a_note_that_stands_for_it() {
    for flaw in [Flaw::NoNote, Flaw::Planted(Bug::NoteVouchesForOneFrame)] {
        with(PUT_BACK, Some(flaw)).assert_breaks(NO_SILENT_LOSS);
    }
}

#[test]
fn a_note_that_is_early_takes_a_power_cut_for_damage() {
    for flaw in [Flaw::NoteWithItsFrame, Flaw::NoteOvertakes] {
        with(PUT_BACK, Some(flaw)).assert_breaks(NO_FALSE_ALARM);
    }
}

#[test]
fn two_files_outlast_the_loss_of_one_and_not_that_of_their_flush() {
    with(PUT_BACK, Some(Flaw::TwoFiles)).assert_sound();
    with(LOST_FLUSH, Some(Flaw::TwoFiles)).assert_breaks(NO_SILENT_LOSS);
}

#[test]
fn the_loss_of_both_a_frame_and_its_note_is_not_noticed() {
    with(Budget { lost_flushes: 1, put_backs: 1 }, None).assert_breaks(NO_SILENT_LOSS);
}
