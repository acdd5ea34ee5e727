//! A volume has one writer, its changes apply once, and nothing stale passes a barrier. Each flaw is found.

use keelbox_machine::planted::Bug;
use keelbox_model::{
    search,
    volumes::{BARRIER, Budget, EVICTED, FETCH, Flaw, ONCE, Volumes},
};

const RESEND: Budget =
    Budget { programs: 1, reconnects: 1, failovers: 1, writes: 2, fetches: 1, barriers: 1 };
const TAKEOVER: Budget =
    Budget { programs: 2, reconnects: 0, failovers: 1, writes: 1, fetches: 1, barriers: 1 };

#[test]
fn the_design_is_sound() {
    for budget in [RESEND, TAKEOVER] {
        search(Volumes { budget, flaw: None }, 2).assert_sound();
    }
}

#[test]
fn planted_bugs_and_first_guesses_are_refuted() {
    for (flaw, budget, broken) in [
        (Flaw::Planted(Bug::ChangeAppliedTwice), RESEND, ONCE),
        (Flaw::Planted(Bug::StaleOwnerAnswersFetch), RESEND, FETCH),
        (Flaw::Planted(Bug::BarrierSkipsConfirmation), TAKEOVER, BARRIER),
        (Flaw::Planted(Bug::OutputBeforeAnchor), RESEND, BARRIER),
        (Flaw::OpenIsBlind, RESEND, EVICTED),
    ] {
        search(Volumes { budget, flaw: Some(flaw) }, 1).assert_breaks(broken);
    }
}
