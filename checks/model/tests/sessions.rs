//! A relayed write runs once through any failover, and each planted flaw is found to break that.

use keelbox_model::{
    search,
    sessions::{
        Budget, Flaw, NO_NEEDLESS_DOUBT, REFUSALS_ARE_TRUE, REPLIES_ARE_TRUE, RUNS_ONCE, Sessions, spurs,
    },
};

const NO_FAULTS: Budget =
    Budget { losses: 0, fences: 0, rewinds: 0, forgettings: 0, refusals: 0, has_long_read: false, hosts: 2 };

fn assert_needs(budget: Budget, flaws: &[(Flaw, &str)]) {
    search(Sessions { budget, flaw: None }, 1).assert_sound();
    for &(flaw, property) in flaws {
        println!("{flaw:?}");
        search(Sessions { budget, flaw: Some(flaw) }, 1).assert_breaks(property);
    }
}

#[test]
fn clones_and_two_failovers_in_a_row_cost_no_error_and_repeat_no_write() {
    let flaws = [
        (Flaw::CheckpointDropsDocket, RUNS_ONCE),
        (Flaw::StoredReplySkipsGate, REPLIES_ARE_TRUE),
        (Flaw::ReadRunsAgain, REPLIES_ARE_TRUE),
        (Flaw::ReadsOutliveGeneration, REPLIES_ARE_TRUE),
        (Flaw::ReadsAreNotStored, NO_NEEDLESS_DOUBT),
    ];
    assert_needs(Budget { losses: 2, fences: 2, ..NO_FAULTS }, &flaws);
}

#[test]
fn a_write_of_a_forgotten_session_is_unknown_and_never_starts_later() {
    let flaws =
        [Flaw::ForgetsWithoutTrace, Flaw::ResendTakesNewDate, Flaw::OldTunnelLasts, Flaw::OldTunnelIsTrusted];
    let budget = Budget { losses: 1, fences: 2, forgettings: 1, ..NO_FAULTS };
    assert_needs(budget, &flaws.map(|flaw| (flaw, RUNS_ONCE)));
    assert_needs(Budget { losses: 2, fences: 0, ..budget }, &[(Flaw::LastWordEndsDoubt, RUNS_ONCE)]);
}

#[test]
fn no_write_runs_again_after_a_restore_or_a_reinstatement() {
    let flaws = [Flaw::RelayIgnoresHistory, Flaw::OwnerIgnoresHistory, Flaw::LoginIsUnconfirmed];
    let budget = Budget { losses: 1, fences: 1, rewinds: 1, ..NO_FAULTS };
    assert_needs(budget, &flaws.map(|flaw| (flaw, RUNS_ONCE)));
}

/// B2442
#[test]
fn a_limit_refuses_only_what_has_not_run_and_leaves_nothing_in_doubt() {
    let flaws =
        [(Flaw::RefusesBeforeLooking, REFUSALS_ARE_TRUE), (Flaw::RefusalsAreNotStored, NO_NEEDLESS_DOUBT)];
    assert_needs(Budget { losses: 2, fences: 1, refusals: 1, ..NO_FAULTS }, &flaws);
}

#[test]
fn a_preview_is_shown_only_for_the_run_that_the_docket_names() {
    let flaws = [(Flaw::AnyPreviewWillDo, REPLIES_ARE_TRUE), (Flaw::PreviewIsNotSent, NO_NEEDLESS_DOUBT)];
    assert_needs(Budget { losses: 2, fences: 1, refusals: 1, has_long_read: true, ..NO_FAULTS }, &flaws);
}

#[test]
fn no_write_that_connect_has_given_up_lands_after_a_later_one_of_any_connection() {
    use spurs::{FAILURE_IS_FINAL, Flaw::*, IN_ORDER, Spurs};
    let budget = spurs::Budget { spurs: 1, losses: 1, fences: 2, hosts: 2 };
    search(Spurs { budget, flaw: None }, 1).assert_sound();
    for (flaw, property) in [
        (CloseIsNotAwaited, IN_ORDER),
        (GivingUpIsNotTold, IN_ORDER),
        (NewSpurLeavesOld, IN_ORDER),
        (LeashIsAskedBeforeLock, IN_ORDER),
        (OldTunnelIsTrusted, FAILURE_IS_FINAL),
        (AnySpursLoginCounts, FAILURE_IS_FINAL),
    ] {
        println!("{flaw:?}");
        search(Spurs { budget, flaw: Some(flaw) }, 1).assert_breaks(property);
    }
}
