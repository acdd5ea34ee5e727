//! The tally against a model that keeps every byte.

use std::collections::BTreeSet;

use keelbox_chain::{Extent, SegmentId};
use keelbox_commit::{Quorum, Tally};
use proptest::prelude::*;

#[derive(Clone, Debug)]
enum Event {
    Commit(Vec<(u8, u64)>),
    Synced { holder: usize, segment: u8, start: u64, len: u64 },
    Forget(usize),
    Release(u8),
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        4 => prop::collection::vec((0..3_u8, 0..8_u64), 0..3).prop_map(Event::Commit),
        30 => (0..3_usize, 0..3_u8, 0..6_u64, 0..8_u64)
            .prop_map(|(holder, segment, start, len)| Event::Synced { holder, segment, start, len }),
        1 => (0..3_usize).prop_map(Event::Forget),
        1 => (0..3_u8).prop_map(Event::Release),
    ]
}

fn id(segment: u8) -> SegmentId {
    SegmentId { generation: 1, random: [segment; 16] }
}

proptest! {
    #[test]
    fn a_commit_is_durable_exactly_when_a_quorum_has_had_all_of_it(mirrors in 0..3_usize, events in prop::collection::vec(event(), 0..80)) {
        let mut tally = Tally::new(0, &[Extent { segment: id(0), len: 2 }], 2, Quorum::with_mirrors(mirrors));
        // The bytes that each version needs, with those of the versions before it.
        let mut needs = vec![BTreeSet::from([(0, 0), (0, 1)])];
        let (mut held, mut released, mut durable) = ([(); 3].map(|()| BTreeSet::new()), BTreeSet::new(), 0);
        for event in events {
            match event {
                Event::Commit(extents) => {
                    let mut bytes = needs[needs.len() - 1].clone();
                    bytes.extend(extents.iter().flat_map(|&(segment, len)| (0..len).map(move |at| (segment, at))));
                    let extents: Vec<_> = extents.iter().map(|&(segment, len)| Extent { segment: id(segment), len }).collect();
                    tally.commit(needs.len() as u64, &extents, &[]);
                    needs.push(bytes);
                }
                Event::Synced { holder, segment, start, len } => {
                    held[holder].extend((start..start + len).map(|at| (segment, at)));
                    tally.synced(holder, [(id(segment), start..start + len)]);
                }
                Event::Forget(holder) => {
                    held[holder].clear();
                    tally.forget(holder);
                }
                Event::Release(segment) => {
                    released.insert(segment);
                    tally.release(id(segment));
                }
            }
            let has = |holder: usize, version: usize| {
                needs[version].iter().all(|byte| released.contains(&byte.0) || held[holder].contains(byte))
            };
            let is_durable = |&version: &usize| {
                let (owner, others) = (has(2, version), (0..2).filter(|&other| has(other, version)).count());
                [owner, owner && others > 0, others == 2 || (owner && others > 0)][mirrors]
            };
            durable = (durable..needs.len()).rfind(is_durable).unwrap_or(durable);
            prop_assert_eq!(tally.durable().number(), durable as u64);
            for holder in 0..3 {
                prop_assert_eq!(tally.is_whole(holder), has(holder, durable));
                prop_assert_eq!(tally.gap(holder).is_none(), has(holder, needs.len() - 1));
            }
        }
    }
}

#[test]
fn only_the_commit_that_drops_a_segment_is_durable_without_it() {
    let [kept, bad] = [0, 1].map(|segment| Extent { segment: id(segment), len: 4 });
    let mut tally = Tally::new(0, &[bad, kept], 1, Quorum::OwnerAndAnother);
    tally.synced(tally.owner(), [(kept.segment, 0..4), (bad.segment, 0..4)]);
    assert_eq!(tally.put_off(0, bad.segment), None);
    tally.synced(0, [(kept.segment, 0..4)]);
    assert_eq!(tally.put_off(0, bad.segment), Some(vec![bad.segment]));

    let mut behind_another = tally.clone();
    behind_another.commit(1, &[], &[]);
    behind_another.commit(2, &[], &[bad.segment]);
    assert_eq!(behind_another.durable().number(), 0);

    tally.commit(1, &[], &[bad.segment]);
    tally.commit(2, &[bad], &[]);
    assert_eq!(tally.durable().number(), 1);
    assert!(tally.needs().contains(&bad), "the anchored version still needs it");
}

#[test]
fn staged_bytes_that_are_split_between_the_mirrors_are_sent_to_each() {
    let staged = [0, 1].map(|segment| Extent { segment: id(segment), len: 4 });
    let mut tally = Tally::new(0, &[], 2, Quorum::AnyTwo);
    staged.into_iter().for_each(|extent| tally.stage(extent));
    for (mirror, extent) in staged.iter().enumerate() {
        tally.synced(mirror, [(extent.segment, 0..4)]);
    }
    assert_eq!([tally.gap(0), tally.gap(1)], [Some((id(1), 0..4)), Some((id(0), 0..4))]);

    tally.synced(tally.owner(), staged.map(|extent| (extent.segment, 0..4)));
    tally.synced(0, [(id(1), 0..4)]);
    tally.commit(1, &staged, &[]);
    assert_eq!((tally.staged(), tally.gap(1)), (Vec::new(), Some((id(0), 0..4))));
}
