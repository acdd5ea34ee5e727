//! A minority of wrong clocks makes nothing early, the time never goes back, and each flaw is found.

use keelbox_model::{
    search,
    time::{Budget, Clocks, Flaw},
};

const ASKING: Clocks = Clocks {
    members: 3,
    wrong: 1,
    budget: Budget { questions: 2, restarts: 2, entries: 1, writes: 0 },
    flaw: None,
};
const WRITING: Clocks =
    Clocks { budget: Budget { questions: 2, restarts: 0, entries: 0, writes: 1 }, ..ASKING };
const ALL_WRONG: Clocks = Clocks { wrong: 3, budget: Budget { restarts: 1, ..ASKING.budget }, ..ASKING };
const ALONE: Budget = Budget { questions: 3, restarts: 2, entries: 2, writes: 1 };

const EARLY: &str = "no moment passes early";
const LATE: &str = "no moment is still to come once it has passed";
const JUMP: &str = "a jump is over within the lead";
const BACK: &str = "what has passed stays so";
const SHORT: &str = "an acknowledged lifetime starts no earlier than its request";

#[test]
fn the_design_is_sound() {
    let five = Budget { questions: 1, restarts: 0, entries: 0, writes: 0 };
    for model in [
        ASKING,
        WRITING,
        ALL_WRONG,
        Clocks { members: 1, wrong: 0, budget: ALONE, flaw: None },
        Clocks { members: 1, wrong: 1, budget: Budget { writes: 0, ..ALONE }, flaw: None },
        Clocks { members: 5, wrong: 2, budget: five, flaw: None },
    ] {
        search(model, 4).assert_sound();
    }
}

#[test]
fn first_guesses_are_refuted() {
    for (flaw, model, broken) in [
        (Flaw::OneReplicaTellsTheTime, ASKING, EARLY),
        (Flaw::OneNumber, ASKING, LATE),
        (Flaw::NoHorizon, ASKING, JUMP),
        (Flaw::LeaderLogsItsOwnEstimate, ASKING, JUMP),
        (Flaw::LeaderLogsLatest, ASKING, JUMP),
        (Flaw::StartForgetsHorizon, ALL_WRONG, BACK),
        (Flaw::LifetimeStartsAtEarliest, WRITING, SHORT),
        (Flaw::InheritsTheLogsTime, WRITING, SHORT),
        (Flaw::PublishedIsInTime, WRITING, SHORT),
        (
            Flaw::DeadlineByTheLogsTime,
            WRITING,
            "only a wrong replica lets in a request that came after its deadline",
        ),
        (Flaw::LateIsFinal, WRITING, "a write with no effect is not in the chain"),
        (Flaw::TellsAnUnstoredStart, WRITING, "a key goes no earlier than a client was told"),
    ] {
        search(Clocks { flaw: Some(flaw), ..model }, 1).assert_breaks(broken);
    }
}

/// A known bug, and so expected to fail: see `journal/bugs/B44-late-write-past-a-stopped-clock.md`.
#[test]
#[should_panic(expected = "lets in a request that came after its deadline")]
fn no_replica_lets_in_a_request_that_came_after_its_deadline() {
    search(Clocks { flaw: Some(Flaw::NoExcuse), ..WRITING }, 1).assert_sound();
}
