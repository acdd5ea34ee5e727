//! A ledger group loses nothing to one bad disk at a time, and each flaw is found.

use keelbox_model::{
    replicas::{Budget, Flaw, Replicas},
    search,
};

const SMALL: Budget = Budget { campaigns: 1, entries: 1, restarts: 2 };

#[test]
fn the_design_is_sound() {
    search(Replicas { budget: SMALL, flaw: None }, 2).assert_sound();
}

#[test]
fn the_planted_bug_and_the_first_guesses_are_found() {
    for flaw in
        [Flaw::TrustsItsDisk, Flaw::OnlyVotesWait, Flaw::ResumesOwnVote, Flaw::NoFloor, Flaw::AsksAMajority]
    {
        search(Replicas { budget: SMALL, flaw: Some(flaw) }, 1)
            .assert_breaks("a leader that can confirm a read has every committed entry");
    }
}
