//! A rekey loses no commit and ends a leak, and each planted flaw is found to break one of those.

use keelbox_model::{
    rekey::{EVERY_COMMIT_OPENS, Flaw::*, NOTHING_IS_LOST, Rekeying, THE_LEAK_HAS_ENDED},
    search,
};

const TWO_COMMITS: Rekeying = Rekeying { fences: 2, commits: 2, flaw: None };
const THREE_FENCES: Rekeying = Rekeying { fences: 3, commits: 1, flaw: None };

#[test]
fn a_rekey_outlasts_a_failover_a_clone_and_a_forced_ledger() {
    search(TWO_COMMITS, 1).assert_sound();
}

#[test]
fn each_rule_of_a_rekey_is_needed() {
    for (flaw, size, property) in [
        (CountsBeforeItSyncs, TWO_COMMITS, NOTHING_IS_LOST),
        (ReportsBeforeHoldersSync, TWO_COMMITS, THE_LEAK_HAS_ENDED),
        (RetryKeepsItsKeys, THREE_FENCES, EVERY_COMMIT_OPENS),
        (TakeoverCopiesTheHeldKeys, TWO_COMMITS, THE_LEAK_HAS_ENDED),
        (ReinstatementKeepsTheKey, THREE_FENCES, THE_LEAK_HAS_ENDED),
        (ReinstatementTakesTheLedgersKeys, TWO_COMMITS, EVERY_COMMIT_OPENS),
    ] {
        search(Rekeying { flaw: Some(flaw), ..size }, 1).assert_breaks(property);
    }
}
