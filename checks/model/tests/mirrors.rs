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

const POWER_CUT: Mirrors =
    Mirrors { budget: Budget { commits: 3, fences: 0, power_cuts: 1, lost_disks: 0 }, ..THREE_COPIES };

const ALONE: &str = "two holders are whole, unless a disk was lost";
const LOST: &str = "the holders have synced the head's version";
const REFUSED: &str = "nobody is refused";

#[test]
fn the_design_is_sound() {
    search(MOVES, 4).assert_sound();
    search(THREE_COPIES, 4).assert_sound();
}

#[test]
fn first_guesses_are_refuted() {
    for (flaw, model, broken) in [
        (Flaw::WholeByLength, THREE_COPIES, LOST),
        (Flaw::TakeoverSkipsSync, MOVES, ALONE),
        (Flaw::OwnerTrustsItsBoot, POWER_CUT, ALONE),
        (Flaw::FormerStandsInForOwner, MOVES, ALONE),
        (Flaw::NoFormerHolders, MOVES, ALONE),
        (Flaw::DropOnStaleHead, MOVES, ALONE),
        (Flaw::RefuseOnStaleHead, MOVES, REFUSED),
    ] {
        search(Mirrors { flaw: Some(flaw), ..model }, 1).assert_breaks(broken);
    }
}
