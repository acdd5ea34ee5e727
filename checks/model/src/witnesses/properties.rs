//! What must always hold, and the situations that each search must reach.

use stateright::Property;

use super::{Bounds, Collection, Fault, Flaw, Read, State, Witnesses};
use crate::Set;

pub(super) fn of(bounds: &Bounds) -> Vec<Property<Witnesses>> {
    let always = Property::<Witnesses>::always;
    let mut properties = vec![
        always("an acknowledged anchor is in the chain before its generation ends", |_, state| {
            state.acknowledged & state.log.ended == 0
        }),
        always("a confirmation asked after a fence fails", |_, state| !state.is_confirmed),
        always(
            "a head read covers what was acknowledged before it",
            |_, state| !matches!(state.read, Read::Answered { missed } if missed != 0),
        ),
        always("nothing from a late anchor on is published", |model, state| {
            let is_final =
                if model.has(Flaw::LateIsFinal) { Set::MAX } else { state.log.ended & !state.log.chained };
            let denied = state.log.late & is_final;
            let published = state.acknowledged | state.log.chained;
            denied == 0 || published < 1 << denied.trailing_zeros()
        }),
        always("a commit that is held past its deadline is never published", |model, state| {
            let held = model.bounds.dated.filter(|_| model.bounds.is_held_back);
            held.is_none_or(|anchor| (state.acknowledged | state.log.chained) & 1 << anchor == 0)
        }),
        always("an anchor is called published just if its generation reached its slot", |_, state| {
            !state.log.has_misjudged
        }),
        always("a barred head stays", |_, state| !state.log.has_moved_since_its_bar()),
        always("the chain can take all that a majority returns", can_take_collected),
    ];
    let mut reaches = |applies: bool, name, condition| {
        if applies {
            properties.push(Property::sometimes(name, condition));
        }
    };
    let (writes, closes) = (bounds.anchors > 0, bounds.closes > 0);
    reaches(writes && closes, "a close finds an acknowledged anchor that Raft lacks", |_, state| {
        gathered(state).any(|it| it.close.is_some() && it.anchors & state.acknowledged != 0)
    });
    reaches(
        writes && closes,
        "a generation ends without an anchor that a witness vouched for",
        |_, state| crate::members(state.log.ended).any(|anchor| !state.testimonies[anchor].is_empty()),
    );
    reaches(closes, "a witness is closed before it has applied the close", |model, state| {
        let (tenant, generation) = (model.logs.tenant(), model.logs.creation.generation());
        state.processes.iter().any(|it| it.applied == 0 && !it.witness.is_open(tenant, generation))
    });
    reaches(writes && bounds.closes > 1, "a second close finds what the first could not", |_, state| {
        let has_found = |it: &Collection| it.anchors & state.acknowledged != 0;
        matches!(gathered(state).map(has_found).collect::<Vec<_>>()[..], [false, true, ..])
    });
    let may_land = bounds.dated.filter(|_| bounds.is_held_back).unwrap_or(bounds.anchors);
    reaches(may_land > 1, "an anchor is in the chain that the log never held", |_, state| {
        state.log.chained != state.log.logged
    });
    reaches(
        bounds.anchors > 1 && !bounds.is_full,
        "a later anchor is acknowledged on one that Raft has",
        |_, state| state.log.chained != 0 && state.acknowledged != 0,
    );
    reaches(bounds.dated.is_some(), "an anchor is late", |_, state| state.log.late != 0);
    reaches(bounds.has_successor, "the second generation's anchor is acknowledged", |model, state| {
        state.acknowledged >> model.bounds.anchors != 0
    });
    reaches(bounds.is_full, "a full ledger takes a witnessed anchor", |_, state| state.log.chained != 0);
    reaches(bounds.confirms, "a witness calls a fenced generation open", |_, state| {
        !state.confirmations.is_empty()
    });
    reaches(bounds.reads_head, "a head read is answered", |_, state| {
        matches!(state.read, Read::Answered { .. })
    });
    reaches(writes && bounds.starts > 0, "a start takes over an acknowledged anchor", |_, state| {
        state
            .processes
            .iter()
            .any(|it| !it.is_witness() && it.has_agreed() && it.synced & state.acknowledged != 0)
    });
    reaches(bounds.faults.contains(&Fault::Twin), "twins are both witnesses", |model, state| {
        state.processes.iter().filter(|it| it.is_witness()).count() > model.bounds.members
    });
    properties
}

fn gathered(state: &State) -> impl Iterator<Item = &Collection> {
    state.collections.iter().filter(|it| it.has_majority)
}

/// Otherwise a close could never be completed, and no boot would get past it.
fn can_take_collected(model: &Witnesses, state: &State) -> bool {
    gathered(state).filter(|it| it.anchors != 0).all(|collection| {
        let longer =
            model.logs.commit(&state.log, super::Entry::Collected(collection.close, collection.anchors));
        let log = longer.as_ref().unwrap_or(&state.log);
        crate::within(collection.anchors, log.chained | log.ended)
    })
}
