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

#[test]
fn each_shortcut_is_found() {
    for (flaw, model) in [
        (Flaw::Planted(Bug::MarkedIsStillNamed), THREE),
        (Flaw::Planted(Bug::MajorityExcuses), FIVE),
        (Flaw::Planted(Bug::ExcusesWithoutAnchors), THREE),
        (Flaw::Planted(Bug::ExcusedRemembers), THREE),
        (Flaw::Planted(Bug::RivalExcuses), THREE),
        (Flaw::Planted(Bug::RivalExcuses), FIVE),
        (Flaw::Planted(Bug::GiveUpIsFree), THREE.with_known_losses()),
        (Flaw::ExcusesWithoutLog, THREE),
        (Flaw::ExchangeDropsCargo, THREE),
        (Flaw::ExcusesWhileBehind, THREE),
        (Flaw::NumbersInMemory, THREE),
    ] {
        let found = Excuses { flaw: Some(flaw), ..model }.stories(0..3000);
        let broken = found.counterexample.map(|(property, _)| property);
        println!("{flaw:?}: {broken:?} after {} steps", found.states);
        assert!(broken.is_some_and(|it| it != COMES_BACK));
    }
}

#[test]
#[ignore = "takes minutes"]
fn an_exchange_without_votes_is_found() {
    let budget = Budget { marks: 1, restarts: 1, campaigns: 1, ..Budget::default() };
    let model = Excuses { budget, disks: &[Found::Empty], flaw: Some(Flaw::ExcusesWithoutVote), ..THREE };
    search(model, 2).assert_breaks(PROMISES);
}
