//! A replaced start never works again, however its peers restart, and both earlier rules are found to let it.

use keelbox_machine::planted::Bug;
use keelbox_model::{
    search,
    starts::{Grain, NO_STALE_WORK, Starts},
    walk,
};

const THREE: Starts =
    Starts { members: 3, twins: 1, restarts: 2, begins_replaced: false, grain: Grain::Probe, bug: None };
const FIVE: Starts =
    Starts { members: 5, twins: 2, restarts: 3, begins_replaced: true, grain: Grain::Round, bug: None };

#[test]
fn a_group_of_three_is_sound_only_if_a_forgotten_start_ends() {
    search(THREE, 1).assert_sound();
    for bug in [Bug::StartIsNeverForgotten, Bug::NoAgreement, Bug::OneRound] {
        search(Starts { bug: Some(bug), ..THREE }, 1).assert_breaks(NO_STALE_WORK);
    }
}

#[test]
fn a_group_of_five_is_sound_only_if_a_majority_must_remember() {
    search(FIVE, 2).assert_sound();
    search(Starts { bug: Some(Bug::AnyOldPeerRemembers), ..FIVE }, 1).assert_breaks(NO_STALE_WORK);
}

#[test]
fn so_it_is_when_five_take_their_rounds_probe_by_probe() {
    let five = Starts { restarts: 5, grain: Grain::Probe, ..FIVE };
    walk(five, 0..3000).assert_sound();
    walk(Starts { bug: Some(Bug::AnyOldPeerRemembers), ..five }, 0..3000).assert_breaks(NO_STALE_WORK);
}
