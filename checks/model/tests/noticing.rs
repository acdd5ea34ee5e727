//! A rewind that a host has noticed forces its group once, nothing else does, and each shortcut breaks that.

use keelbox_model::{
    noticing::{Budget, FRESH, Flaw, KEPT, Noticing, ONCE, QUIET, SPENT, UNFORKED},
    search,
};

const NOTHING: Budget = Budget {
    ticks: 0,
    changes: 0,
    commits: 0,
    elections: 0,
    power_cuts: 0,
    copies: 0,
    rewinds: 0,
    restarts: 0,
    fences: 0,
    inventories: 0,
    losses: 0,
    bad_reads: 0,
    knows_both: false,
    are_in_time: false,
};
const HONEST: Budget = Budget { ticks: 2, elections: 2, power_cuts: 1, restarts: 1, ..NOTHING };
const REWIND: Budget = Budget { copies: 1, rewinds: 1, ..NOTHING };
const REPLAY: Budget = Budget { ticks: 2, elections: 1, restarts: 1, ..REWIND };
const STAND_IN: Budget = Budget { ticks: 1, changes: 1, fences: 2, ..REWIND };
const AWAY: Budget = Budget { ticks: 1, changes: 1, fences: 1, restarts: 1, ..REWIND };
const NAME: Budget = Budget { ticks: 1, changes: 1, inventories: 2, ..REWIND };
const TWICE: Budget = Budget { ticks: 1, changes: 1, fences: 2, copies: 2, rewinds: 2, ..NOTHING };
const NEWCOMER: Budget = Budget { elections: 1, are_in_time: true, ..STAND_IN };
const KNOWN: Budget = Budget { knows_both: true, ..NEWCOMER };
const WRITING: Budget = Budget { commits: 2, elections: 0, ..NEWCOMER };
const UNREAD: Budget = Budget { fences: 1, elections: 0, bad_reads: 1, ..KNOWN };
const DEAD: Budget = Budget { fences: 1, elections: 0, restarts: 1, ..KNOWN };
const EMPTIED: Budget = Budget { changes: 1, inventories: 2, losses: 1, rewinds: 1, ..NOTHING };
const THRICE: Budget = Budget { ticks: 1, rewinds: 3, ..REWIND };

#[test]
fn the_design_is_sound() {
    for budget in
        [HONEST, REPLAY, STAND_IN, AWAY, NAME, TWICE, NEWCOMER, WRITING, KNOWN, UNREAD, DEAD, EMPTIED, THRICE]
    {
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
        (Flaw::WaitsForNobody, KNOWN, FRESH),
        (Flaw::WaitsForKnownHosts, NEWCOMER, FRESH),
        (Flaw::WaitsForNobody, WRITING, UNFORKED),
        (Flaw::WaitsForKnownHosts, WRITING, UNFORKED),
        (Flaw::CommitsAreNotAsked, WRITING, UNFORKED),
        (Flaw::HostLeavesGroup, KNOWN, FRESH),
        (Flaw::IsToldNoHosts, EMPTIED, KEPT),
        (Flaw::NewestFileAlone, UNREAD, FRESH),
        (Flaw::NewestEpochAlone, THRICE, SPENT),
    ] {
        search(Noticing { budget, flaw: Some(flaw) }, 1).assert_breaks(broken);
    }
}
