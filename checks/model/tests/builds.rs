//! A clone has all its files or leaves none, and each planted flaw is found to break that.

use keelbox_model::{
    builds::{Building, CREATED_IS_WHOLE, Flaw, NOTHING_IS_STRANDED, Rewind, SEEN_IS_KEPT},
    search,
};

fn assert_needs(rewind: Option<Rewind>, flaws: &[(Flaw, &str)]) {
    search(Building { rewind, flaw: None }, 1).assert_sound();
    for &(flaw, property) in flaws {
        search(Building { rewind, flaw: Some(flaw) }, 1).assert_breaks(property);
    }
}

/// B1515.
#[test]
fn a_build_ends_in_a_whole_tenant_or_in_a_proof_for_every_holder() {
    let flaws = [
        (Flaw::WritesBeforeTheAnswer, NOTHING_IS_STRANDED),
        (Flaw::AbandonmentLeavesNoRecord, NOTHING_IS_STRANDED),
        (Flaw::RemovesOnceStale, CREATED_IS_WHOLE),
        (Flaw::RemovesWhatIsUnknown, CREATED_IS_WHOLE),
        (Flaw::CreationIgnoresAbandonment, CREATED_IS_WHOLE),
        (Flaw::LateReservationRevives, CREATED_IS_WHOLE),
    ];
    assert_needs(None, &flaws);
}

#[test]
fn a_forced_ledger_costs_no_tenant_its_files() {
    let flaws = [Flaw::ForcingKeepsReservations, Flaw::CreationNeedsNoReservation];
    assert_needs(Some(Rewind::Forced), &flaws.map(|flaw| (flaw, CREATED_IS_WHOLE)));
}

#[test]
fn a_host_that_has_seen_the_tenant_does_not_believe_an_old_ledger() {
    assert_needs(Some(Rewind::Unnoticed), &[(Flaw::HostIgnoresWhatItSaw, SEEN_IS_KEPT)]);
}
