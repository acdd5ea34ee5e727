use keelbox_chain::FenceKind;
use keelbox_machine::Machine;

use super::*;
use crate::Writer;

fn command(records: impl IntoIterator<Item = Record>) -> Command {
    Command {
        elapsed: Duration::ZERO,
        has_witnesses: false,
        author: None,
        skips_slots: true,
        forcings: Vec::new(),
        level: Default::default(),
        retention: Retention { anchors: Duration::from_secs(80), fences: Duration::from_secs(800) },
        volume_bytes: 1 << 20,
        full: false,
        time: LedgerTime::default(),
        writes: records.into_iter().map(Write::Append).collect(),
    }
}

fn append(state: &mut State, records: impl IntoIterator<Item = Record>) -> Vec<Answer> {
    state.apply(&command(records)).0
}

fn why(answer: &Answer) -> Option<Rejection> {
    if let Answer::Verdict(Verdict::Rejected { why, .. }) = answer { Some(*why) } else { None }
}

fn writer(name: &str, host: &str) -> Writer {
    Writer::create(&Machine::os(), name.parse().unwrap(), host.parse().unwrap(), Vec::new())
}

fn created(state: &mut State, name: &str, host: &str) -> Writer {
    let writer = writer(name, host);
    assert_eq!(append(state, [writer.head.fence.clone()]), [PUBLISHED]);
    writer
}

fn pass(state: &mut State, seconds: u32, retention: Retention) {
    for _ in 0..seconds {
        state.apply(&Command { elapsed: Duration::from_secs(1), retention, ..command([]) });
    }
}

#[test]
fn an_anchor_is_taken_until_its_deadline_and_never_after_but_its_resend_is_still_known() {
    let mut state = State::default();
    let mut writer = created(&mut state, "a", "h");
    let [timely, late, behind] = [(); 3].map(|()| writer.anchor());
    let mut send = |millis, records: &[&Record]| {
        let dated = |record: &&Record| Write::AppendBy((*record).clone(), LedgerTime::from_millis(100));
        let (time, writes) = (LedgerTime::from_millis(millis), records.iter().map(dated).collect());
        state.apply(&Command { time, writes, ..command([]) }).0
    };
    assert_eq!(send(100, &[&timely]), [PUBLISHED]);
    // The second is an entry that was dated before the first and tried again after it.
    for millis in [101, 99] {
        let answers = send(millis, &[&timely, &late, &behind]);
        assert_eq!(answers[0], PUBLISHED);
        assert_eq!([why(&answers[1]), why(&answers[2])], [Some(Rejection::Late); 2]);
    }
    assert_eq!(state.chain(timely.tenant()).unwrap().head.last, timely);
}

#[test]
fn the_anchors_that_a_reinstatement_brings_in_are_dated_by_its_fence() {
    let mut state = State { now: LedgerTime::from_millis(1000), ..State::default() };
    let mut writer = created(&mut state, "a", "h");
    append(&mut state, [writer.anchor()]);
    let in_ledger = writer.head.clone();
    writer.anchor();
    for (millis, fence) in [(9000, writer.reinstate(&in_ledger)), (20_000, writer.boot())] {
        state.now = LedgerTime::from_millis(millis);
        assert_eq!(append(&mut state, [fence.clone()]), [PUBLISHED]);
        let inherited = state.inherited_time(fence.tenant(), fence.generation()).unwrap();
        assert_eq!(inherited.latest.as_millis(), 9000);
    }
}

#[test]
fn only_a_creation_starts_a_chain_and_a_name_has_one_living_tenant() {
    let mut state = State::default();
    let mut stranger = writer("a", "h");
    let answers = append(&mut state, [stranger.anchor(), stranger.boot()]);
    assert!(answers.iter().all(|answer| why(answer) == Some(Rejection::NoChain)));
    let (mut first, second) = (created(&mut state, "a", "h"), writer("a", "h"));
    let (creation, mut sleeper) = (first.head.fence.clone(), first.clone());
    assert_eq!(why(&append(&mut state, [second.head.fence.clone()])[0]), Some(Rejection::NameTaken));
    let records = [first.fence(FenceKind::Tombstone, |_| ()), second.head.fence.clone(), creation];
    assert_eq!(append(&mut state, records), [PUBLISHED; 3]);
    assert_eq!(why(&append(&mut state, [sleeper.anchor()])[0]), Some(Rejection::Deleted));
    assert_eq!(state.heads(None, None, 9), [second.head]);
}

#[test]
fn the_hosts_index_follows_fences_and_survives_a_snapshot() {
    let mut state = State::default();
    let [mut a, mut b, c] = ["a", "b", "c"].map(|name| created(&mut state, name, "old"));
    let (old, new): (HostName, HostName) = ("old".parse().unwrap(), "new".parse().unwrap());
    append(&mut state, [a.fence(FenceKind::Boot, |descriptor| descriptor.owner.host = new.clone())]);
    append(&mut state, [b.fence(FenceKind::Tombstone, |_| ())]);
    let b = created(&mut state, "b", "new");
    for state in [&State::from(state.stored.clone()), &state] {
        assert_eq!(state.heads(Some(&old), None, 9), std::slice::from_ref(&c.head));
        assert_eq!(state.heads(Some(&new), None, 9), [a.head.clone(), b.head.clone()]);
        assert_eq!(state.heads(Some(&new), Some(a.name()), 9), std::slice::from_ref(&b.head));
        assert_eq!(state.heads(None, None, 1), std::slice::from_ref(&a.head));
    }
}

#[test]
fn an_anchor_skips_slots_of_its_own_generation_but_a_fence_never_does() {
    let mut state = State::default();
    let mut writer = created(&mut state, "a", "h");
    let mut rival = writer.clone();
    let [_, newest] = [(); 2].map(|()| writer.anchor());
    let strays = [writer.clone().boot(), (rival.boot(), rival.anchor()).1];
    assert!(append(&mut state, strays).iter().all(|it| why(it) == Some(Rejection::SlotAhead)));
    let of_format_5 = Command { skips_slots: false, ..command([newest.clone()]) };
    assert_eq!(why(&state.apply(&of_format_5).0[0]), Some(Rejection::SlotAhead));
    assert_eq!(append(&mut state, [newest]), [PUBLISHED]);
    assert_eq!(state.head(writer.name()), Some(&writer.head));
}

#[test]
fn a_full_ledger_takes_fences_and_still_knows_its_own_anchors() {
    let mut state = State::default();
    let mut writer = created(&mut state, "a", "h");
    let published = writer.anchor();
    append(&mut state, [published.clone()]);
    let mut ahead = writer.clone();
    let records = [published, ahead.anchor(), ahead.anchor(), writer.boot()];
    let full = Answer::Verdict(Verdict::Full);
    assert_eq!(
        state.apply(&Command { full: true, ..command(records) }).0,
        [PUBLISHED, full.clone(), full, PUBLISHED]
    );
}

#[test]
fn a_full_ledger_takes_no_creation_from_level_9_on_and_still_knows_those_that_it_has() {
    let mut state = State::default();
    let [earlier, later] = ["a", "b"].map(|name| writer(name, "h").head.fence);
    let mut create = |level, full, fence: &Record| {
        let writes = vec![Write::Create(fence.clone(), None)];
        state.apply(&Command { level, full, writes, ..command([]) }).0.remove(0)
    };
    assert_eq!(create(Level::EIGHT, true, &earlier), PUBLISHED);
    assert_eq!(create(Level::NINE, true, &earlier), PUBLISHED);
    assert_eq!(create(Level::NINE, true, &later), Answer::Verdict(Verdict::Full));
    assert_eq!(create(Level::NINE, false, &later), PUBLISHED);
}

#[test]
fn retention_only_lengthens_and_no_jump_of_a_clock_cuts_it_short() {
    let mut state = State::default();
    let mut writer = created(&mut state, "a", "h");
    state.apply(&Command { volume_bytes: 1, ..command([writer.anchor()]) });
    let retained = |state: &State| Tier::BOTH.map(|tier| state.catalogue(tier).retained().count());
    state.apply(&Command { elapsed: Duration::from_secs(1 << 40), ..command([]) });
    let short = Retention { anchors: Duration::ZERO, fences: Duration::ZERO };
    pass(&mut state, 79, short);
    assert_eq!(retained(&state), [1, 1]);
    pass(&mut state, 20, Retention { anchors: Duration::from_secs(100), ..short });
    assert_eq!(retained(&state), [1, 1]);
    pass(&mut state, 2, short);
    assert_eq!(retained(&state), [0, 1]);
    pass(&mut state, 700, short);
    assert_eq!(retained(&state), [0, 0]);
    assert_eq!(state.head(writer.name()), Some(&writer.head));
}

#[test]
fn a_resend_is_published_if_the_fences_show_that_its_generation_reached_its_slot() {
    let mut state = State::default();
    let mut writer = created(&mut state, "a", "h");
    let [skipped, _, _, last] = [(); 4].map(|()| writer.anchor());
    let mut deposed = writer.clone();
    let [_, _, overtaken] = [(); 3].map(|()| deposed.anchor());
    let (fence, [current, .., newest]) = (writer.boot(), [(); 9].map(|()| writer.anchor()));
    append(&mut state, [last, fence, newest]);
    let resends = [current, skipped, overtaken];
    let answers = state.apply(&Command { volume_bytes: 1, ..command(resends.clone()) }).0;
    assert_eq!((&answers[..2], why(&answers[2])), (&[PUBLISHED; 2][..], Some(Rejection::SlotTaken)));
    // Only the disk has the first fence now.
    let answers = append(&mut state, resends);
    assert_eq!(answers[..2], [PUBLISHED, Answer::Behind(writer.head)]);
    assert_eq!(why(&answers[2]), Some(Rejection::SlotTaken));
}

fn through_a_snapshot(state: &State) -> State {
    postcard::from_bytes::<Stored>(&postcard::to_stdvec(&state.stored).unwrap()).unwrap().into()
}

/// B1515.
#[test]
fn an_abandoned_build_is_never_created_and_a_forcing_forgets_only_the_others() {
    use keelbox_ledger_client::Build;

    let (mut state, run) = (State::default(), Default::default());
    let builds = ["made", "abandoned", "begun"].map(|name| writer(name, "h").head.fence);
    let [made, abandoned, begun] = builds.each_ref().map(Record::tenant);
    let mut writes = Vec::from([made, abandoned, begun].map(|id| Write::Reserve(id, run)));
    writes.extend([Write::Create(builds[0].clone(), None), Write::Abandon(made), Write::Abandon(abandoned)]);
    writes.extend([made, abandoned].map(|id| Write::Reserve(id, run)));
    state.apply(&Command { writes, level: Level::NINE, ..command([]) });

    let mut state = through_a_snapshot(&state);
    let states = |state: &State| [made, abandoned, begun].map(|id| state.stored.builds.get(id));
    assert_eq!(states(&state), [None, Some(Build::Abandoned), Some(Build::Begun(run))]);
    let forcing = Forcing { id: Default::default(), lost: Default::default(), time: Default::default() };
    state.apply(&Command { forcings: vec![forcing], ..command([]) });
    assert_eq!(states(&state), [None, Some(Build::Abandoned), None]);
    assert!(state.chain(made).is_some());
    assert_eq!(why(&append(&mut state, [builds[1].clone()])[0]), Some(Rejection::Abandoned));
}

/// B1800.
#[test]
fn the_tenants_whose_names_are_used_again_are_listed_in_pages() {
    let mut state = State::default();
    let ids = ["b", "a", "b", "a", "b"].map(|name| {
        let mut tenant = created(&mut state, name, "h");
        assert_eq!(append(&mut state, [tenant.fence(FenceKind::Tombstone, |_| ())]), [PUBLISHED]);
        tenant.head.tenant()
    });
    for state in [&state, &through_a_snapshot(&state)] {
        let after = |id| Vec::from_iter(state.forerunners(id).map(Head::tenant));
        assert_eq!((after(None), after(Some(ids[0]))), (ids[..3].to_vec(), ids[1..3].to_vec()));
    }
}
