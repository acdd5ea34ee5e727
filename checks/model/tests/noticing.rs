//! A rewind that a host has noticed forces its group once, nothing else does, and each shortcut breaks that.

use keelbox_model::{
    noticing::{Budget, FRESH, Flaw, KEPT, Noticing, ONCE, QUIET},
    search,
};

const NOTHING: Budget = Budget {
    ticks: 0,
    changes: 0,
    elections: 0,
    power_cuts: 0,
    copies: 0,
    rewinds: 0,
    restarts: 0,
    fences: 0,
    inventories: 0,
};
const HONEST: Budget = Budget { ticks: 2, elections: 2, power_cuts: 1, restarts: 1, ..NOTHING };
const REWIND: Budget = Budget { copies: 1, rewinds: 1, ..NOTHING };
const REPLAY: Budget = Budget { ticks: 2, elections: 1, restarts: 1, ..REWIND };
const STAND_IN: Budget = Budget { ticks: 1, changes: 1, fences: 2, ..REWIND };
const AWAY: Budget = Budget { ticks: 1, changes: 1, fences: 1, restarts: 1, ..REWIND };
const NAME: Budget = Budget { ticks: 1, changes: 1, inventories: 2, ..REWIND };
const TWICE: Budget = Budget { ticks: 1, changes: 1, fences: 2, copies: 2, rewinds: 2, ..NOTHING };

#[test]
fn the_design_is_sound() {
    for budget in [HONEST, REPLAY, STAND_IN, AWAY, NAME, TWICE] {
        search(Noticing { budget, flaw: None }, 3).assert_sound();
    }
}

#[test]
fn each_shortcut_is_refuted() {
    for (flaw, budget, broken) in [
        (Flaw::JudgesUnconfirmed, HONEST, QUIET),
        (Flaw::TellsUncommitted, HONEST, QUIET),
        (Flaw::ListsAuthors, REPLAY, ONCE),
        (Flaw::AnyForcingCovers, TWICE, FRESH),
        (Flaw::TellsBeforeJudging, STAND_IN, FRESH),
        (Flaw::BatchGoesAhead, STAND_IN, FRESH),
        (Flaw::WitnessAsksNoLandmark, STAND_IN, FRESH),
        (Flaw::StandInIsNotAsked, STAND_IN, FRESH),
        (Flaw::OldCheckCounts, NAME, KEPT),
        (Flaw::CallsOnlyListedHosts, NAME, KEPT),
    ] {
        search(Noticing { budget, flaw: Some(flaw) }, 1).assert_breaks(broken);
    }
}
