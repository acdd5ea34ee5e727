//! The chain, boot, the reply gate and deletion are sound, and each flaw is found.

use keelbox_machine::planted::Bug;
use keelbox_model::{
    chain::{Budget, Chain, Flaw},
    search,
};

const SMALL: Budget = Budget { clones: 1, writes: 2, reads: 1, cleanings: 1, uploads: 0 };
const TWO_CLONES: Budget = Budget { clones: 2, writes: 1, reads: 1, cleanings: 0, uploads: 0 };
const UPLOAD: Budget = Budget { clones: 1, writes: 2, reads: 0, cleanings: 1, uploads: 1 };

const LOST: &str = "an acknowledged write is in the head";
const STALE: &str = "no read is stale";
const UNSYNCED: &str = "the head's version is synced";
const REVIVED: &str = "a write called not applied is never in the head";

#[test]
fn the_design_is_sound() {
    for budget in [SMALL, TWO_CLONES, UPLOAD] {
        search(Chain::new(budget, None), 2).assert_sound();
    }
}

#[test]
fn a_read_may_be_confirmed_before_it_runs() {
    let mut chain = Chain::new(Budget { reads: 2, cleanings: 0, ..SMALL }, None);
    chain.asks_early = true;
    search(chain, 2).assert_sound();
}

#[test]
fn a_read_need_wait_only_for_the_writes_that_it_looks_at() {
    let chain = |flaw| {
        let mut chain = Chain::new(Budget { cleanings: 0, ..SMALL }, flaw);
        (chain.asks_early, chain.reads_one_key) = (true, true);
        chain
    };
    search(chain(None), 2).assert_sound();
    search(chain(Some(Flaw::ReadRestsOnNothing)), 1).assert_breaks("a write that was read is in the head");
}

#[test]
fn the_gate_shows_a_rider_only_once_it_is_durable_and_never_denies_it() {
    let chain = |budget, bug: Option<Bug>| {
        let mut chain = Chain::new(budget, bug.map(Flaw::Planted));
        chain.rides = true;
        chain
    };
    let plain = Budget { cleanings: 0, ..SMALL };
    search(chain(SMALL, None), 2).assert_sound();
    search(chain(plain, Some(Bug::ReplySkipsDurability)), 1)
        .assert_breaks("a write that was shown is durable");
    search(chain(plain, Some(Bug::DeniesWhatRode)), 1).assert_breaks(REVIVED);
}

#[test]
fn planted_bugs_are_found() {
    let writes_only = Budget { reads: 0, ..SMALL };
    for (bug, budget, broken) in [
        (Bug::AckBeforePublication, writes_only, LOST),
        (Bug::AnchorBeforeSync, writes_only, UNSYNCED),
        (Bug::ReplyByWrongAnchor, writes_only, LOST),
        (Bug::ReadSkipsFence, SMALL, STALE),
        (Bug::FenceIgnoresHead, writes_only, LOST),
        (Bug::DeleteBeforePublication, writes_only, UNSYNCED),
        (Bug::RollTailForward, Budget { cleanings: 0, ..writes_only }, REVIVED),
    ] {
        search(Chain::new(budget, Some(Flaw::Planted(bug))), 1).assert_breaks(broken);
    }
}

#[test]
fn first_guesses_are_refuted() {
    for (flaw, budget, broken) in [
        (Flaw::GenerationIsANumber, TWO_CLONES, UNSYNCED),
        (Flaw::AnyAnchorConfirms, SMALL, STALE),
        (Flaw::RejectedResendIsNotApplied, Budget { cleanings: 0, ..SMALL }, REVIVED),
        (Flaw::UploadsAreUnprotected, UPLOAD, UNSYNCED),
    ] {
        search(Chain::new(budget, Some(flaw)), 1).assert_breaks(broken);
    }
}
