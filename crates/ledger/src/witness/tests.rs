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
