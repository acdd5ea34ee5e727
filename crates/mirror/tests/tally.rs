//! The tally against a model that keeps every byte.

use std::collections::BTreeSet;

use keelbox_chain::SegmentId;
use keelbox_mirror::Tally;
use keelbox_region::Extent;
use proptest::prelude::*;

#[derive(Clone, Debug)]
enum Event {
    Commit(Vec<(u8, u64)>),
    Synced { mirror: usize, segment: u8, start: u64, len: u64 },
    Forget(usize),
    Release(u8),
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        4 => prop::collection::vec((0..3_u8, 0..8_u64), 0..3).prop_map(Event::Commit),
        20 => (0..2_usize, 0..3_u8, 0..6_u64, 0..8_u64)
            .prop_map(|(mirror, segment, start, len)| Event::Synced { mirror, segment, start, len }),
        1 => (0..2_usize).prop_map(Event::Forget),
        1 => (0..3_u8).prop_map(Event::Release),
    ]
}

fn id(segment: u8) -> SegmentId {
    SegmentId { generation: 1, random: [segment; 16] }
}

proptest! {
    #[test]
    fn a_commit_is_durable_exactly_when_one_mirror_has_had_all_of_it(events in prop::collection::vec(event(), 0..80)) {
        let mut tally = Tally::new(0, &[Extent { segment: id(0), len: 2 }], 2, true);
        // The bytes that each version needs, with those of the versions before it.
        let mut needs = vec![BTreeSet::from([(0, 0), (0, 1)])];
        let (mut held, mut released, mut durable) = ([BTreeSet::new(), BTreeSet::new()], BTreeSet::new(), 0);
        for event in events {
            match event {
                Event::Commit(extents) => {
                    let mut bytes = needs[needs.len() - 1].clone();
                    bytes.extend(extents.iter().flat_map(|&(segment, len)| (0..len).map(move |at| (segment, at))));
                    let extents: Vec<_> = extents.iter().map(|&(segment, len)| Extent { segment: id(segment), len }).collect();
                    tally.commit(needs.len() as u64, &extents, &[]);
                    needs.push(bytes);
                }
                Event::Synced { mirror, segment, start, len } => {
                    held[mirror].extend((start..start + len).map(|at| (segment, at)));
                    tally.synced(mirror, [(id(segment), start..start + len)]);
                }
                Event::Forget(mirror) => {
                    held[mirror].clear();
                    tally.forget(mirror);
                }
                Event::Release(segment) => {
                    released.insert(segment);
                    tally.release(id(segment));
                }
            }
            let has = |mirror: usize, version: usize| {
                needs[version].iter().all(|byte| released.contains(&byte.0) || held[mirror].contains(byte))
            };
            durable = (durable..needs.len()).rfind(|&version| has(0, version) || has(1, version)).unwrap_or(durable);
            prop_assert_eq!(tally.durable(), durable as u64);
            for mirror in 0..2 {
                prop_assert_eq!(tally.is_whole(mirror), has(mirror, durable));
                prop_assert_eq!(tally.gap(mirror).is_none(), has(mirror, needs.len() - 1));
            }
        }
    }
}

#[test]
fn only_the_commit_that_drops_a_segment_is_durable_without_it() {
    let [kept, bad] = [0, 1].map(|segment| Extent { segment: id(segment), len: 4 });
    let mut tally = Tally::new(0, &[bad, kept], 1, true);
    assert_eq!(tally.put_off(0, bad.segment), None);
    tally.synced(0, [(kept.segment, 0..4)]);
    assert_eq!(tally.put_off(0, bad.segment), Some(vec![bad.segment]));

    let mut behind_another = tally.clone();
    behind_another.commit(1, &[], &[]);
    behind_another.commit(2, &[], &[bad.segment]);
    assert_eq!(behind_another.durable(), 0);

    tally.commit(1, &[], &[bad.segment]);
    tally.commit(2, &[bad], &[]);
    assert_eq!(tally.durable(), 1);
    assert!(tally.needs().contains(&bad), "the anchored version still needs it");
}
