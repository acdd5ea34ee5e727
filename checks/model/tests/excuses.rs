//! Excusing and `give-up` lose nothing and leave no group stuck, and each shortcut is found.

use keelbox_machine::planted::Bug;
use keelbox_model::{
    excuses::{Budget, COMES_BACK, Excuses, Flaw, Found, PROMISES},
    search,
};

const THREE: Excuses = Excuses::THREE;
const FIVE: Excuses = Excuses::FIVE;

#[test]
fn a_group_of_three_is_sound() {
    THREE.stories(0..200).assert_sound();
    THREE.with_known_losses().stories(0..100).assert_sound();
}

#[test]
fn a_group_of_five_is_sound() {
    FIVE.stories(0..100).assert_sound();
    FIVE.with_known_losses().stories(0..50).assert_sound();
}

/// A story that merely ends with the group stuck does not count.
fn assert_found(flaw: Flaw, model: Excuses) {
    let found = Excuses { flaw: Some(flaw), ..model }.stories(0..20_000);
    let broken = found.counterexample.map(|(property, _)| property);
    println!("{flaw:?} in a group of {}: {broken:?} after {} steps", model.members, found.states);
    assert!(broken.is_some_and(|it| it != COMES_BACK));
}

#[test]
fn each_planted_bug_is_found() {
    for (bug, model) in [
        (Bug::MarkedIsStillNamed, THREE),
        (Bug::MajorityExcuses, FIVE),
        (Bug::ExcusesWithoutAnchors, THREE),
        (Bug::ExcusedRemembers, THREE),
        (Bug::RivalExcuses, THREE),
        (Bug::RivalExcuses, FIVE),
        (Bug::GiveUpIsFree, THREE.with_known_losses()),
    ] {
        assert_found(Flaw::Planted(bug), model);
    }
}

#[test]
fn each_shortcut_is_found() {
    for flaw in
        [Flaw::ExcusesWithoutLog, Flaw::ExchangeDropsCargo, Flaw::ExcusesWhileBehind, Flaw::NumbersInMemory]
    {
        assert_found(flaw, THREE);
    }
}

#[test]
#[ignore = "takes minutes"]
fn twins_in_a_group_of_five_are_found_out() {
    for bug in [Bug::AnyOldPeerRemembers, Bug::ExcusedRemembers] {
        assert_found(Flaw::Planted(bug), FIVE);
    }
}

#[test]
#[ignore = "takes minutes"]
fn an_exchange_without_votes_is_found() {
    let budget = Budget { marks: 1, restarts: 1, campaigns: 1, ..Budget::default() };
    let model = Excuses { budget, disks: &[Found::Empty], flaw: Some(Flaw::ExcusesWithoutVote), ..THREE };
    search(model, 2).assert_breaks(PROMISES);
}
