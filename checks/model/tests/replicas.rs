//! A ledger group loses nothing to one bad disk at a time or to a replica that runs twice, and each flaw is found.

use keelbox_machine::planted::Bug;
use keelbox_model::{
    replicas::{Budget, Flaw, Replicas},
    search, walk,
};

const SMALL: Budget = Budget {
    campaigns: 1,
    entries: 1,
    restarts: 2,
    twins: 0,
    late_probes: 0,
    other_histories: 0,
    copies: 0,
    wipes: false,
};
const TWINS: Budget = Budget { restarts: 1, twins: 1, ..SMALL };
const HISTORIES: Budget = Budget { other_histories: 1, ..SMALL };
const WIPES: Budget = Budget { wipes: true, ..SMALL };
const READS: &str = "a leader that can confirm a read has every committed entry";

#[test]
fn the_design_is_sound() {
    search(Replicas { budget: SMALL, flaw: None }, 2).assert_sound();
}

#[test]
fn the_planted_bug_and_the_first_guesses_are_found() {
    for flaw in [
        Flaw::Planted(Bug::ReplicaTrustsItsDisk),
        Flaw::OnlyVotesWait,
        Flaw::ResumesOwnVote,
        Flaw::NoFloor,
        Flaw::AsksAMajority,
    ] {
        search(Replicas { budget: SMALL, flaw: Some(flaw) }, 1).assert_breaks(READS);
    }
}

#[test]
fn a_replica_may_run_beside_its_replacement() {
    search(Replicas { budget: TWINS, flaw: None }, 2).assert_sound();
}

#[test]
fn both_shortcuts_of_a_start_are_found() {
    for bug in [Bug::OneRound, Bug::NoAgreement] {
        search(Replicas { budget: TWINS, flaw: Some(Flaw::Planted(bug)) }, 1).assert_breaks(READS);
    }
}

#[test]
fn a_disk_of_another_history_changes_nothing_that_is_committed() {
    search(Replicas { budget: HISTORIES, flaw: None }, 2).assert_sound();
}

#[test]
fn a_start_that_compared_no_histories_is_found() {
    let flaw = Some(Flaw::Planted(Bug::HistoriesAlwaysMatch));
    search(Replicas { budget: HISTORIES, flaw }, 1).assert_breaks("the committed log never forks");
}

#[test]
fn longer_stories_with_other_histories_are_sound() {
    let budget = Budget { campaigns: 3, entries: 3, restarts: 3, other_histories: 2, ..SMALL };
    walk(Replicas { budget, flaw: None }, 0..20_000).assert_sound();
}

#[test]
fn empty_disks_lose_nothing_however_many_they_are() {
    search(Replicas { budget: WIPES, flaw: None }, 2).assert_sound();
    let budget = Budget { campaigns: 3, entries: 3, restarts: 4, ..WIPES };
    walk(Replicas { budget, flaw: None }, 0..20_000).assert_sound();
}

#[test]
#[ignore = "takes minutes"]
fn copying_a_stranded_peers_log_loses_nothing() {
    search(Replicas { budget: Budget { copies: 1, ..HISTORIES }, flaw: None }, 2).assert_sound();
}

#[test]
fn longer_stories_with_copies_of_stranded_logs_are_sound() {
    let long = Budget { campaigns: 3, entries: 3, restarts: 3, copies: 3, ..SMALL };
    walk(Replicas { budget: Budget { other_histories: 2, ..long }, flaw: None }, 0..10_000).assert_sound();
    walk(Replicas { budget: Budget { wipes: true, ..long }, flaw: None }, 0..5_000).assert_sound();
}

#[test]
fn a_group_that_does_not_count_its_lost_disks_is_found() {
    let flaw = Some(Flaw::Planted(Bug::LostDisksAreNotCounted));
    search(Replicas { budget: WIPES, flaw }, 2).assert_breaks(READS);
}

#[test]
#[ignore = "takes minutes"]
fn a_restart_that_forgets_a_lost_disk_is_found() {
    let budget = Budget { restarts: 3, ..WIPES };
    search(Replicas { budget, flaw: Some(Flaw::LostInMemory) }, 2).assert_breaks(READS);
}
