use keelbox_machine::Machine;

use super::*;
use crate::Writer;

fn tenant() -> (Witness, Writer) {
    let writer = Writer::create(&Machine::os(), "a".parse().unwrap(), "host".parse().unwrap(), vec![]);
    let mut witness = Witness::default();
    witness.apply(Change::Appended(writer.head.fence.clone()));
    (witness, writer)
}

#[test]
fn a_leader_is_given_each_anchor_once_and_as_soon_as_the_log_could_take_it() {
    let (mut witness, mut writer) = tenant();
    let [first, second, missed, early] = [(); 4].map(|()| writer.anchor());
    witness.hear(&first);
    witness.lead();
    for anchor in [&second, &second, &early] {
        witness.hear(anchor);
    }
    assert_eq!(witness.take_proposals(), [first.clone(), second.clone()]);
    for anchor in [first, second] {
        witness.apply(Change::Appended(anchor));
        assert!(!witness.has_proposals());
    }
    witness.apply(Change::Appended(missed));
    assert_eq!((witness.take_proposals(), witness.count()), (vec![early], 1));
}

#[test]
fn an_anchor_that_raft_has_overtaken_is_witnessed_but_its_rival_is_not() {
    let (mut witness, mut writer) = tenant();
    let rival = writer.clone().anchor();
    let anchors = [(); 4].map(|()| writer.anchor());
    anchors.iter().for_each(|anchor| witness.apply(Change::Appended(anchor.clone())));
    assert!(anchors.iter().all(|it| witness.hear(it) == Heard { is_new: false, is_witnessed: true }));
    assert_eq!(witness.hear(&rival), Heard::default());
    witness.apply(Change::Appended(writer.boot()));
    assert_eq!(witness.hear(&anchors[0]), Heard::default());
}

#[test]
fn an_anchor_that_comes_before_its_fence_is_witnessed_only_after_it() {
    let (mut witness, mut writer) = tenant();
    let (stale, fence, anchor) = (writer.clone().anchor(), writer.boot(), writer.anchor());
    witness.hear(&stale);
    assert_eq!(witness.hear(&anchor), Heard { is_new: true, is_witnessed: false });
    witness.apply(Change::Appended(fence));
    assert_eq!(witness.hear(&anchor), Heard { is_new: false, is_witnessed: true });
    assert_eq!((witness.count(), witness.collect(&Collection::default())), (1, vec![anchor]));
}

/// A witness, the fence that its ledger takes next, and anchors of that generation. Then those in the same places of a
/// generation that the ledger lost by going back.
fn rivals() -> (Witness, Record, [Record; 2], [Record; 2]) {
    let (witness, mut writer) = tenant();
    let mut lost = writer.clone();
    lost.boot();
    (witness, writer.boot(), [(); 2].map(|()| writer.anchor()), [(); 2].map(|()| lost.anchor()))
}

#[test]
fn a_start_takes_over_witnessed_anchors_whichever_strays_come_first() {
    for has_fence in [false, true] {
        let (mut start, fence, witnessed, strays) = rivals();
        let mut fence = Some(Change::Appended(fence));
        if has_fence {
            start.apply(fence.take().unwrap());
        }
        for anchor in [&strays[0], &witnessed[0], &witnessed[1], &strays[1]] {
            start.inherit(anchor);
        }
        start.apply_all(fence.into_iter().collect());
        assert_eq!((start.collect(&Collection::default()), start.count()), (witnessed.to_vec(), 2));
    }
}

#[test]
fn no_page_of_a_take_over_skips_a_rival() {
    let (mut giver, _, witnessed, strays) = rivals();
    assert!(strays.iter().chain(&witnessed).all(|anchor| giver.inherit(anchor)));
    let pages = std::iter::successors(giver.kept_after(None).next(), |&it| giver.kept_after(Some(it)).next());
    assert_eq!(pages.count(), 4);
}
