//! Mirrors, healing, failover and moves lose nothing to one disk at a time, and each flaw is found.

use keelbox_model::{
    mirrors::{Budget, Flaw, Mirrors},
    search,
};

const MOVES: Mirrors = Mirrors {
    hosts: 3,
    mirrors: 1,
    budget: Budget { commits: 1, fences: 2, power_cuts: 0, lost_disks: 1 },
    flaw: None,
};
const THREE_COPIES: Mirrors = Mirrors {
    hosts: 3,
    mirrors: 2,
    budget: Budget { commits: 2, fences: 1, power_cuts: 0, lost_disks: 1 },
    flaw: None,
};

const LOST: &str = "the holders have synced the head's version";
const REFUSED: &str = "nobody is refused";

#[test]
fn the_design_is_sound() {
    search(MOVES, 2).assert_sound();
    search(THREE_COPIES, 2).assert_sound();
}

#[test]
fn first_guesses_are_refuted() {
    for (flaw, model, broken) in [
        (Flaw::WholeByLength, THREE_COPIES, LOST),
        (Flaw::TakeoverSkipsSync, MOVES, LOST),
        (Flaw::NoFormerHolders, MOVES, REFUSED),
        (Flaw::DropOnStaleHead, MOVES, LOST),
        (Flaw::RefuseOnStaleHead, MOVES, REFUSED),
    ] {
        search(Mirrors { flaw: Some(flaw), ..model }, 1).assert_breaks(broken);
    }
}
