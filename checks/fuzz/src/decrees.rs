//! Decrees from a stolen host: a roster takes only those that an operator has signed.

use keelbox_seal::{Decree, Fleet, LedgerId, Roster};

const GOLDEN: &[u8] = include_bytes!("../../../crates/seal/tests/golden/roster-1");

/// A fleet's authority, and all that its operators have signed.
fn signed() -> (Vec<u8>, Vec<Decree>) {
    postcard::from_bytes(GOLDEN).expect("the golden file opens")
}

pub fn examples() -> Vec<Vec<u8>> {
    let decrees = signed().1;
    (1..=decrees.len()).map(|count| postcard::to_stdvec(&decrees[..count]).expect("decrees encode")).collect()
}

pub fn check(input: &[u8]) {
    let Ok(decrees) = postcard::from_bytes::<Vec<Decree>>(input) else { return };
    let ((ca, signed), mut roster) = (signed(), Roster::default());
    roster.learn(&decrees, &Fleet { ca, ledger: LedgerId::default() });
    assert!(roster.decrees().iter().all(|decree| signed.contains(decree)), "a forged decree was taken");
}
