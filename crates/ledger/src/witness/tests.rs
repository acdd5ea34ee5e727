use keelbox_machine::Machine;

use super::*;
use crate::Writer;

/// Whether an anchor is new, and whether it is witnessed.
const WRITTEN: (bool, bool) = (true, true);
const DECLINED: (bool, bool) = (false, false);

fn appended(record: Record) -> Change {
    Change::Appended(record, Cargo::default())
}

fn tenant() -> (Witness, Writer) {
    let writer = Writer::create(&Machine::os(), "a".parse().unwrap(), "host".parse().unwrap(), vec![]);
    let mut witness = Witness::default();
    witness.apply(appended(writer.head.fence.clone()));
    (witness, writer)
}

fn hear(witness: &mut Witness, anchor: &Record) -> (bool, bool) {
    let heard = witness.hear(
        Sender::of("host"),
        &anchor.as_anchor().unwrap(),
        Load::default(),
        LedgerTime::from_millis(anchor.slot().0),
    );
    (heard.is_new, heard.is_witnessed)
}

fn inherit(witness: &mut Witness, anchor: &Record) -> bool {
    witness.inherit(&anchor.as_anchor().unwrap(), Load::default())
}

fn rows(witness: &Witness) -> Vec<Record> {
    let rows = witness.unlogged_in(0, 1).records();
    assert_eq!(rows.len(), witness.count());
    rows
}

#[test]
fn a_row_keeps_the_newest_anchor_in_any_order_until_the_log_has_reached_it() {
    let (mut witness, mut writer) = tenant();
    let [first, second, third] = [(); 3].map(|()| writer.anchor());
    let (rival, newest) = (writer.clone().anchor(), writer.anchor());
    assert!([&second, &newest, &first].iter().all(|it| hear(&mut witness, it) == WRITTEN));
    assert_eq!(hear(&mut witness, &newest), (false, true));
    assert_eq!(hear(&mut witness, &rival), DECLINED);
    witness.apply(appended(third.clone()));
    assert_eq!(rows(&witness), std::slice::from_ref(&newest));
    witness.apply(appended(newest));
    assert_eq!((hear(&mut witness, &third), rows(&witness)), (WRITTEN, vec![]));
    witness.apply(appended(writer.boot()));
    assert_eq!(hear(&mut witness, &first), DECLINED);
}

#[test]
fn an_anchor_that_comes_again_behind_later_ones_is_not_written_again() {
    let (mut witness, mut writer) = tenant();
    let anchors = [(); 70].map(|()| writer.anchor());
    for expected in [WRITTEN, (false, true)] {
        assert!([3, 63, 0, 40].iter().all(|&it| hear(&mut witness, &anchors[it]) == expected));
    }
    // It remembers 64 slots, and the trail must not miss an older one.
    assert!([69, 1, 41].iter().all(|&it| hear(&mut witness, &anchors[it]) == WRITTEN));
    assert_eq!(hear(&mut witness, &anchors[40]), (false, true));
}

#[test]
fn nothing_is_kept_of_a_generation_that_is_unknown_closed_or_barred() {
    let (mut witness, mut writer) = tenant();
    let (stale, fence, [first, second]) =
        (writer.clone().anchor(), writer.boot(), [(); 2].map(|()| writer.anchor()));
    assert_eq!((hear(&mut witness, &stale), hear(&mut witness, &second)), (WRITTEN, DECLINED));
    witness.apply(appended(fence));
    assert_eq!((rows(&witness), hear(&mut witness, &first)), (vec![], WRITTEN));
    let close = Collection { close: Some((CloseId(1), [first.tenant()].into())), ..Collection::default() };
    for _ in 0..2 {
        assert_eq!(witness.collect(&close).anchors.records(), std::slice::from_ref(&first));
        assert_eq!([&first, &second].map(|it| hear(&mut witness, it)), [DECLINED; 2]);
    }
    witness.apply(Change::Barred(first.tenant()));
    assert_eq!((inherit(&mut witness, &second), rows(&witness)), (false, vec![]));
}

#[test]
fn a_successor_learns_when_the_last_anchor_was_heard_unless_this_witness_missed_it() {
    for is_heard in [true, false] {
        let (mut witness, mut writer) = tenant();
        let [first, last] = [(); 2].map(|()| writer.anchor());
        hear(&mut witness, if is_heard { &last } else { &first });
        let records = [last, writer.boot(), writer.boot(), writer.anchor()];
        let inherited_by = |it: &Witness| it.inherited_by(first.tenant(), writer.head.generation());
        assert_eq!(inherited_by(&witness), LedgerTime::MAX, "it has yet to apply the fence");
        records.into_iter().for_each(|record| witness.apply(appended(record)));
        assert_eq!(
            inherited_by(&witness),
            if is_heard { LedgerTime::from_millis(2) } else { LedgerTime::MAX }
        );
    }
}

/// A witness, the fence that its ledger takes next, and anchors of that generation. Then those of a generation with the
/// same number, which the ledger lost by going back.
fn rivals() -> (Witness, Record, [Record; 2], [Record; 3]) {
    let (witness, mut writer) = tenant();
    let mut lost = writer.clone();
    lost.boot();
    (witness, writer.boot(), [(); 2].map(|()| writer.anchor()), [(); 3].map(|()| lost.anchor()))
}

#[test]
fn a_start_takes_over_witnessed_anchors_whichever_strays_come_first() {
    for has_fence in [false, true] {
        let (mut start, fence, [first, second], strays) = rivals();
        let mut fence = Some(appended(fence));
        if has_fence {
            start.apply(fence.take().unwrap());
        }
        for anchor in [&strays[0], &second, &first, &strays[2]] {
            inherit(&mut start, anchor);
        }
        fence.into_iter().for_each(|fence| start.apply(fence));
        assert_eq!((rows(&start), start.kept().count()), (vec![second], 1));
    }
}

#[test]
#[should_panic = "left == right"]
fn a_start_that_went_by_slots_would_keep_a_stray() {
    planted::plant(Some(Bug::NewestBySlot));
    a_start_takes_over_witnessed_anchors_whichever_strays_come_first();
}

#[test]
fn no_page_of_a_take_over_skips_a_rival() {
    let (mut giver, _, witnessed, strays) = rivals();
    assert!(strays.iter().chain(&witnessed).all(|anchor| inherit(&mut giver, anchor)));
    let after = |last| giver.kept_after(last, 1).records().pop();
    let pages =
        Vec::from_iter(std::iter::successors(after(None), |it| after(Some((it.tenant(), it.generation())))));
    assert!(pages.len() == 2 && pages.contains(&witnessed[1]) && pages.contains(&strays[2]));
}

/// Whether a rider's cargo outlasts a resend of the bare anchor before it, and another generation's word.
fn cargo_outlasts_what_is_not_its_word() -> bool {
    let (mut witness, mut writer) = tenant();
    let ([bare, rider], cargo) = ([(); 2].map(|()| writer.anchor()), Cargo::from_iter(["parcel"]));
    assert!(
        witness
            .hear(Sender::of("host"), &rider.as_anchor().unwrap(), cargo.load(), LedgerTime::ZERO)
            .is_witnessed
    );
    assert_eq!(hear(&mut witness, &bare), WRITTEN);
    witness.hear_word(Sender::of("host"), rider.tenant(), writer.boot().generation(), rider.slot());
    witness.apply(appended(bare));
    witness.unlogged_in(0, 1).laden().eq([Laden { anchor: rider, cargo }])
}

#[test]
fn only_its_own_word_frees_cargo() {
    assert!(cargo_outlasts_what_is_not_its_word());
    for bug in [Bug::BareDropsLaterCargo, Bug::WordIgnoresGeneration] {
        planted::plant(Some(bug));
        assert!(!cargo_outlasts_what_is_not_its_word());
    }
}

#[test]
fn pages_name_each_tenant_once_and_an_answer_stops_at_its_size() {
    let (mut witness, parcel) = (Witness::default(), Cargo::from_iter([vec![0; PAGE_BYTES / 4]]));
    let ride = |_| {
        let mut writer = tenant().1;
        [writer.head.fence.clone(), writer.anchor()].into_iter().for_each(|it| witness.apply(appended(it)));
        assert!(witness.inherit(&writer.anchor().as_anchor().unwrap(), parcel.load()));
        writer.head.tenant()
    };
    let all = Vec::from_iter(BTreeSet::from_iter((0..7).map(ride)));
    let of = |closed: &[usize], read: &[usize]| {
        let some = |places: &[usize]| places.iter().map(|&place| all[place]).collect();
        Collection { close: Some((CloseId(1), some(closed))), tenants: some(read) }
    };
    let whole = of(&[0, 2, 3, 6], &[1, 2, 4, 5]);
    assert_eq!(whole.page(None, 3), (of(&[0, 2], &[1, 2]), Some(all[2])));
    assert_eq!(whole.page(Some(all[2]), 4), (of(&[3, 6], &[4, 5]), None));
    let Collected { anchors, cut_after } = witness.collect(&whole);
    assert!(anchors.iter().map(|it| it.tenant()).eq(all[..4].iter().copied()) && cut_after == Some(all[3]));
}
