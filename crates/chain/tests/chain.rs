//! What may follow a head, and the bytes of a record.

use bytes::Bytes;
use keelbox_chain::{
    Credential, Descriptor, Digest, Era, FenceKind, Grants, Head, Invalid, Lineage, MAX_CREDENTIALS,
    MAX_NAME_BYTES, Origin, Owner, Record, Rejection, RunId, SegmentId, SigningKey, Slot, TenantId,
    TenantLimits, TenantName, Terms, Version,
};
use keelbox_machine::level::Level;

fn key() -> SigningKey {
    SigningKey::from_seed(&[1; 32])
}

fn descriptor() -> Descriptor {
    Descriptor {
        name: "alice".parse().unwrap(),
        sealed_key: Bytes::from_static(b"key"),
        sealed_secret: Bytes::from_static(b"secret"),
        public_key: key().public_key(),
        quota_bytes: 1 << 34,
        owner: Owner {
            host: "host-0".parse().unwrap(),
            address: "10.0.0.1:7000".into(),
            run: RunId([2; 16]),
        },
        mirrors: vec!["host-1".parse().unwrap()],
        former: vec!["host-2".parse().unwrap()],
        placement: Default::default(),
        grants: Default::default(),
        origin: None,
    }
}

fn created() -> Head {
    Head::start(Record::create(TenantId([3; 16]), descriptor(), [4; 16], &key())).unwrap()
}

fn version(number: u64) -> Version {
    let segment = SegmentId { generation: 1, random: [5; 16] };
    Version { number, segment, offset: 1 << 20, len: 700, digest: Digest([6; 32]) }
}

fn fence(head: &Head, kind: FenceKind, boot_id: u8) -> Record {
    head.next_fence(kind, descriptor(), [boot_id; 16], &key())
}

fn then(mut head: Head, record: Record) -> Head {
    assert_eq!(head.admits(&record), Ok(()));
    head.advance(record);
    assert_eq!(head.verify(), Ok(()));
    head
}

#[test]
fn an_anchor_and_a_fence_race_for_one_slot() {
    let head = created();
    let (anchor, takeover) = (head.anchor(version(1), &key()), fence(&head, FenceKind::Boot, 0));
    let (anchored, fenced) = (then(head.clone(), anchor.clone()), then(head.clone(), takeover.clone()));
    assert_eq!(anchored.admits(&takeover), Err(Rejection::SlotTaken));
    assert_eq!(fenced.admits(&anchor), Err(Rejection::SlotTaken));

    let pipelined = anchored.anchor(version(2), &key());
    assert_eq!(head.admits(&pipelined), Err(Rejection::SlotAhead));
    assert_eq!(fenced.admits(&pipelined), Err(Rejection::WrongPrevious));
    let successor = then(anchored.clone(), fence(&anchored, FenceKind::Boot, 0));
    assert_eq!(
        (successor.slot(), successor.generation().number, successor.version()),
        (Slot(2), 2, version(1))
    );
}

#[test]
fn two_clones_with_one_generation_number_differ() {
    let [winner, loser] = [0, 1].map(|boot_id| then(created(), fence(&created(), FenceKind::Boot, boot_id)));
    assert_eq!(winner.generation().number, loser.generation().number);
    let confused = Head { fence: loser.fence, last: winner.last.clone() };
    assert_eq!(winner.admits(&confused.anchor(version(1), &key())), Err(Rejection::WrongGeneration));
    assert_eq!(confused.verify(), Err(Invalid::Unrelated));
    assert!(postcard::from_bytes::<Head>(&postcard::to_stdvec(&confused).unwrap()).is_err());
}

#[test]
fn only_a_restore_names_another_version() {
    let head = then(created(), created().anchor(version(2), &key()));
    let restore = head.restore(version(1), Digest::ZERO, descriptor(), [0; 16], &key());
    assert_eq!(then(head.clone(), restore).version(), version(1));

    let mut bytes = fence(&head, FenceKind::Boot, 0).bytes().to_vec();
    let digest = bytes.windows(32).position(|window| window == [6; 32]).unwrap();
    bytes[digest] ^= 1;
    let forged = Record::parse(bytes.into()).unwrap();
    assert_eq!(head.admits(&forged), Err(Rejection::WrongVersion));
    assert_eq!(forged.verify(&key().public_key()), Err(Invalid::Signature));
}

#[test]
fn a_chain_keeps_its_name_and_key_and_ends_at_a_tombstone() {
    let head = created();
    let other_key = SigningKey::from_seed(&[9; 32]);
    for changed in [
        Descriptor { name: "bob".parse().unwrap(), ..descriptor() },
        Descriptor { public_key: other_key.public_key(), ..descriptor() },
    ] {
        let record = head.next_fence(FenceKind::Boot, changed, [0; 16], &other_key);
        assert_eq!(head.admits(&record), Err(Rejection::WrongTenant));
    }
    let second_creation = fence(&head, FenceKind::Create, 0);
    assert_eq!(head.admits(&second_creation), Err(Rejection::MisplacedCreation));
    assert_eq!(Head::start(second_creation), Err(Rejection::MisplacedCreation));

    let deleted = then(head.clone(), fence(&head, FenceKind::Tombstone, 0));
    assert_eq!(deleted.admits(&fence(&deleted, FenceKind::Boot, 0)), Err(Rejection::Deleted));
}

#[test]
fn other_formats_and_trailing_bytes_are_refused() {
    let bytes = created().fence.bytes().to_vec();
    assert_eq!(Record::parse([&[99], &bytes[1..]].concat().into()), Err(Invalid::Format(99)));
    assert_eq!(Record::parse([&[2], &bytes[1..]].concat().into()), Err(Invalid::Malformed));
    let boot = fence(&created(), FenceKind::Boot, 0).bytes().to_vec();
    assert_eq!(Record::parse([&[1], &boot[1..]].concat().into()), Err(Invalid::Malformed));
    assert_eq!(Record::parse([&boot[..], &[0]].concat().into()), Err(Invalid::Malformed));
    assert_eq!(Record::parse([&bytes[..], &[0]].concat().into()), Err(Invalid::Malformed));
}

#[test]
fn names_are_safe_as_path_parts() {
    for bad in ["", ".", "..", "-a", "a/b", "a b", "a\n", "é", &"a".repeat(64)] {
        assert!(bad.parse::<TenantName>().is_err(), "{bad:?}");
    }
    assert_eq!("A.b_c-9".parse::<TenantName>().unwrap().as_str(), "A.b_c-9");
}

/// Appends an anchor for each `a`, a restore for each `r`, and a boot for each digit, which is its boot id.
fn grown(head: &Head, steps: &str) -> Head {
    steps.bytes().fold(head.clone(), |head, step| {
        let record = match step {
            b'a' => head.anchor(version(head.version().number + 1), &key()),
            b'r' => head.restore(Version::EMPTY, Digest([8; 32]), descriptor(), [9; 16], &key()),
            _ => fence(&head, FenceKind::Boot, step),
        };
        then(head, record)
    })
}

fn reinstated(in_ledger: &Head, kept: &Head, era: u64, generation: u64) -> Record {
    Head::reinstate(Some(in_ledger), &Lineage::of(kept), (Era(era), generation), [11; 16], &key())
}

#[test]
fn descent_is_told_by_hashes_and_not_by_numbers() {
    let fork = grown(&created(), "a1a");
    let (written, booted) = (grown(&fork, "aa"), grown(&fork, "222"));
    assert!(booted.slot() > written.slot() && booted.rank() > written.rank());
    let has = |head: &Head, other: &Head| Lineage::of(head).has(&other.last);
    assert_eq!([has(&booted, &fork), has(&written, &fork), has(&booted, &booted)], [Some(true); 3]);
    assert_eq!([has(&booted, &written), has(&written, &booted), has(&fork, &written)], [Some(false); 3]);
    assert_eq!(has(&booted, &grown(&fork, "3")), Some(false));

    let has_writes = |head: &Head, other: &Head| Lineage::of(head).has_writes_of(&Lineage::of(other));
    assert!(has_writes(&written, &booted) && !has_writes(&booted, &written));
    assert!(!has_writes(&written, &grown(&booted, "a1")) && !has_writes(&written, &grown(&fork, "r")));
}

#[test]
fn older_generations_are_proved_by_a_holder_or_by_the_history() {
    let heads: Vec<_> =
        (0..300).scan(created(), |head, _| Some(std::mem::replace(head, grown(head, "a1")))).collect();
    let (first, last) = (&heads[0].last, &heads[299]);
    assert_eq!(Lineage::of(last).has(first), None);
    let mut read = Lineage::read(heads.iter().map(|head| &head.fence), last);
    assert_eq!(read.has(first), Some(true));
    assert_eq!(read.has(&grown(&heads[0], "aa").last), Some(false));
    assert_eq!(Lineage::read(heads[9..].iter().map(|head| &head.fence), last).has(first), None);

    let kept = heads.iter().step_by(4).chain([last]).map(Lineage::of).reduce(|older, mut newer| {
        newer.learn_from(&older);
        newer
    });
    assert_eq!(kept.as_ref(), Some(&read));
    let carried = Head::reinstate(None, &read, (Era(1), 301), [0; 16], &key());
    assert!(Record::parse(carried.bytes().clone()).is_ok());
    read.trim();
    assert!(read.spans().eq(carried.ancestors().iter().copied()));
}

#[test]
fn only_a_reinstatement_raises_the_era() {
    let old = grown(&created(), "a");
    let (lost, rival) = (grown(&old, "a1a"), grown(&old, "2a22"));
    assert_eq!(rival.admits(&reinstated(&rival, &lost, 0, 9)), Err(Rejection::WrongEra));
    assert_eq!(rival.admits(&reinstated(&rival, &lost, 1, 4)), Err(Rejection::WrongGeneration));
    assert_eq!(grown(&rival, "a").admits(&reinstated(&rival, &lost, 1, 9)), Err(Rejection::SlotTaken));

    let head = grown(&then(rival.clone(), reinstated(&rival, &lost, 1, 9)), "1");
    assert_eq!((head.rank(), head.version()), ((Era(1), 10), lost.version()));
    assert_eq!(
        [&old, &lost, &rival].map(|it| Lineage::of(&head).has(&it.last)),
        [true, true, false].map(Some)
    );

    let tombstone = then(lost.clone(), fence(&lost, FenceKind::Tombstone, 0));
    assert!(then(old.clone(), reinstated(&old, &tombstone, 1, 9)).is_deleted());
    let anew = Head::reinstate(None, &Lineage::of(&lost), (Era(1), 3), [0; 16], &key());
    assert_eq!(Head::start(anew).map(|head| head.version()), Ok(lost.version()));
    assert_eq!(Head::start(reinstated(&old, &lost, 1, 3)), Err(Rejection::NoChain));
}

/// One record in hex on each line.
fn golden(text: &str) -> Vec<Record> {
    text.lines().map(|line| Record::parse(hex::decode(line).unwrap().into()).unwrap()).collect()
}

/// A creation, an anchor, a boot, a restore and a tombstone.
#[test]
fn a_released_chain_keeps_its_bytes_and_is_of_era_0() {
    let stored = golden(include_str!("golden/v1.hex"));
    assert_eq!(stored[..2], [created().last, grown(&created(), "a").last]);
    assert_eq!(stored[1].bytes().len(), 203);
    let follow = |records: &[Record]| records.iter().cloned().fold(created(), then);
    let (restored, deleted) = (follow(&stored[1..4]), follow(&stored[1..]));
    assert!(deleted.is_deleted() && deleted.era() == Era(0));
    assert_eq!(Lineage::of(&deleted).has(&stored[1]), None);
    let mut child = Lineage::of(&restored);
    child.learn_from(&Lineage::of(&follow(&stored[1..3])));
    assert_eq!([&stored[1], &stored[2]].map(|record| child.has(record)), [None, Some(true)]);
    let upgraded = grown(&restored, "a1");
    let lineage = Lineage::read(&stored[..4], &upgraded);
    assert!(stored[..4].iter().all(|record| lineage.has(record) == Some(true)));
    assert_eq!(lineage.has(&stored[4]), Some(false));
}

/// A creation, an anchor, a boot, a restore, a reinstatement and a tombstone.
#[test]
fn the_golden_chain_is_what_this_release_writes() {
    let mut records = ["", "a", "a1", "a1r"].map(|steps| grown(&created(), steps).last).to_vec();
    let old = grown(&created(), "a1r");
    let head = then(old.clone(), reinstated(&old, &grown(&old, "a2a"), 1, 7));
    records.extend([head.last.clone(), fence(&head, FenceKind::Tombstone, 10)]);
    let stored = golden(include_str!("golden/v2.hex"));
    assert_eq!(stored, records);
    for (stored, written) in stored.iter().zip(&records) {
        assert_eq!((stored.fence(), stored.ancestors()), (written.fence(), written.ancestors()));
    }
    assert_eq!(stored[1..].iter().cloned().fold(created(), then).rank(), (Era(1), 8));
}

/// A reinstatement that gives writes up, a boot, and a reinstatement that gives none up.
#[test]
fn the_time_at_which_writes_were_given_up_is_passed_on() {
    let (old, time) = (grown(&created(), "a"), Some(1_800_000_000_000));
    let terms = Terms { descriptor: descriptor(), undone_at: time, version: None };
    let undoing = Head::reinstate_as(terms, Some(&old), &Lineage::of(&old), (Era(1), 7), [11; 16], &key());
    let booted = grown(&then(old.clone(), undoing.clone()), "1");
    let records = [undoing, booted.last.clone(), reinstated(&booted, &old, 2, 9)];
    let stored = golden(include_str!("golden/v3.hex"));
    assert_eq!(stored, records);
    stored.into_iter().fold(old, |head, record| {
        let head = then(head, record);
        assert_eq!(head.undone_at(), time);
        head
    });
}

/// A creation at level 7, a boot at level 300, and a reinstatement of a head of the first level.
#[test]
fn a_level_is_signed_and_passed_on_and_never_falls() {
    let first = Head::start(created().fence.at_level(Level(7), &key())).unwrap();
    let later = then(first.clone(), fence(&first, FenceKind::Boot, 1).at_level(Level(300), &key()));
    let reinstatement = reinstated(&later, &created(), 1, 3).at_level(Level(7), &key());
    let records = [first.fence.clone(), later.fence.clone(), reinstatement];
    assert_eq!(golden(include_str!("golden/v4.hex")), records);
    assert_eq!(records.each_ref().map(|it| it.level().0), [7, 300, 300]);
    assert_eq!(grown(&later, "a1").fence.level(), Level(300));
    assert_eq!(later.verify(), Ok(()));

    let relabelled =
        |record: &Record, level| Record::parse([&[4, level], &record.bytes()[..]].concat().into());
    assert!(relabelled(&created().fence, 7).unwrap().verify(&descriptor().public_key).is_err());
    assert_eq!(relabelled(&created().fence, 6), Err(Invalid::Malformed));
    assert_eq!(relabelled(&grown(&created(), "a").last, 7), Err(Invalid::Malformed));
}

/// Two reinstatements that take a version from the holders, the second giving writes up, and a boot.
#[test]
fn a_departure_is_marked_in_its_own_fence_and_counts_as_writes() {
    let (old, ahead) = (grown(&created(), "a"), grown(&created(), "aaa").version());
    let departed = |from: &Head, era, undone_at, is_unbroken| {
        let terms = Terms { undone_at, version: Some((ahead, is_unbroken)), ..Terms::of(from) };
        let (kept, rank) = (Lineage::of(from), (Era(era), 6 + era));
        then(from.clone(), Head::reinstate_as(terms, Some(from), &kept, rank, [11; 16], &key()))
    };
    let first = departed(&old, 1, None, true);
    let second = departed(&first, 2, Some(1_800_000_000_000), false);
    let records = [first.last.clone(), second.last.clone(), grown(&second, "1").last];
    let stored = golden(include_str!("golden/v5.hex"));
    assert_eq!(stored, records);
    let marks = Vec::from_iter(
        stored.iter().map(|it| (it.bytes()[0], it.departure().map(|it| (it.from, it.is_unbroken)))),
    );
    assert_eq!(marks, [(5, Some((1, true))), (5, Some((3, false))), (3, None)]);
    let plain = then(old.clone(), reinstated(&old, &old, 1, 7));
    assert!(!Lineage::of(&plain).covers(&Lineage::of(&first)));
}

fn with_a_tail_kept(old: &Head, level: Level) -> Head {
    let terms = Terms { version: Some((version(3), true)), ..Terms::of(old) };
    let fence = Head::reinstate_as(terms, Some(old), &Lineage::of(old), (Era(1), 7), [11; 16], &key());
    then(old.clone(), fence.at_level(level, &key()))
}

/// B3043
#[test]
fn kept_commits_are_proved_after_later_writes_and_other_fences() {
    let (old, segment) = (grown(&created(), "a"), SegmentId { generation: 7, random: [7; 16] });
    let kept = with_a_tail_kept(&old, Level::TEN);
    let written = then(kept.clone(), kept.anchor(Version { segment, ..version(4) }, &key()));
    let booted = grown(&written, "121212");
    let again = then(booted.clone(), reinstated(&booted, &booted, 2, 99));
    for Head { fence, .. } in [grown(&written, "1"), booted, again] {
        let fence = Record::parse(fence.bytes().clone()).unwrap();
        let later = Lineage::of(&Head::join(fence.clone(), fence).unwrap());
        let covers = |steps| later.covers(&Lineage::of(&grown(&old, steps)));
        assert_eq!(["a", "aa", "aaa"].map(covers), [true, true, false]);
    }
}

/// What is left of B3043. No record says that the later segment goes on from that commit.
#[test]
#[should_panic(expected = "it looks like a fork")]
fn kept_commits_that_went_on_in_a_new_segment_are_proved() {
    let (old, segment) = (grown(&created(), "a"), SegmentId { generation: 1, random: [6; 16] });
    let terms = Terms { version: Some((Version { segment, ..version(3) }, true)), ..Terms::of(&old) };
    let fence = Head::reinstate_as(terms, Some(&old), &Lineage::of(&old), (Era(1), 7), [11; 16], &key());
    let kept = Lineage::of(&then(old.clone(), fence.at_level(Level::TEN, &key())));
    assert!(kept.covers(&Lineage::of(&grown(&old, "a"))), "it looks like a fork");
}

/// B3043
#[test]
fn a_reinstatement_has_the_writes_of_the_later_anchors_whose_commits_it_has_kept() {
    let old = grown(&created(), "a");
    for level in [Level::FIRST, Level::NINE, Level::TEN] {
        let kept = Lineage::of(&grown(&with_a_tail_kept(&old, level), "1aa"));
        let covers = |head: &Head| kept.covers(&Lineage::of(head));
        assert_eq!(
            ["a", "aa", "aa2", "aaa"].map(|steps| covers(&grown(&old, steps))),
            [true, true, true, false]
        );
        let segment = SegmentId { generation: 1, random: [6; 16] };
        assert!(!covers(&then(old.clone(), old.anchor(Version { segment, ..version(2) }, &key()))));
    }
}

/// A creation with an origin, a change with two credentials and a suspension, and a boot that nobody ordered.
#[test]
fn grants_and_the_origin_are_passed_on_and_who_asked_is_not() {
    let origin = Origin { request: Digest([12; 32]), first_secret: Digest::of(b"secret") };
    let first = Descriptor { origin: Some(origin), ..descriptor() };
    let creation =
        Record::create(TenantId([3; 16]), first.clone(), [4; 16], &key()).at_level(Level(7), &key());
    let made = Head::start(creation.on_behalf_of("signups".parse().unwrap(), &key())).unwrap();
    let credentials = [("web", false), ("reports", true)].map(|(label, is_read_only)| Credential {
        label: label.parse().unwrap(),
        is_read_only,
        since: 2,
        sealed_secret: label.into(),
    });
    let changed = Descriptor {
        grants: Grants { suspended_since: Some(2), credentials: credentials.into(), ..Grants::default() },
        ..first
    };
    let change = made.next_fence(FenceKind::Boot, changed.clone(), [1; 16], &key());
    let head = then(made.clone(), change.on_behalf_of("billing".parse().unwrap(), &key()));
    let boot = head.next_fence(FenceKind::Boot, head.descriptor().clone(), [2; 16], &key());

    let stored = golden(include_str!("golden/v6.hex"));
    assert_eq!(stored, [made.fence, head.fence.clone(), boot]);
    let askers = Vec::from_iter(stored.iter().map(|it| (it.level().0, it.asked_by().map(|it| it.as_str()))));
    assert_eq!(askers, [(7, Some("signups")), (7, Some("billing")), (7, None)]);
    assert_eq!(*then(head, stored[2].clone()).descriptor(), changed);
    assert!(changed.has_first_secret());
    assert!(!Descriptor { sealed_secret: "new".into(), ..changed }.has_first_secret());

    let annexed = |annex: &[u8], record: &Record| Record::parse([annex, &record.bytes()[..]].concat().into());
    let suspension = [6, 0, 0, 1, 1, 0];
    assert!(annexed(&suspension, &created().fence).unwrap().verify(&key().public_key()).is_err());
    assert_eq!(annexed(&suspension, &grown(&created(), "a").last), Err(Invalid::Malformed));
    assert_eq!(annexed(&[6, 0, 0, 0, 0], &created().fence), Err(Invalid::Malformed));
}

#[test]
fn a_reinstatement_has_room_for_the_most_credentials() {
    let label = "x".repeat(MAX_NAME_BYTES).parse().unwrap();
    let credential =
        Credential { label, is_read_only: true, since: u64::MAX, sealed_secret: vec![0; 128].into() };
    let most = Some(std::num::NonZero::<u64>::MAX);
    let limits =
        TenantLimits { requests_per_second: most, traffic_bytes_per_second: most, connections: most };
    let grants = Grants { suspended_since: None, credentials: vec![credential; MAX_CREDENTIALS], limits };
    let (mut head, mut records) = (created(), vec![created().fence]);
    for _ in 0..200 {
        head = grown(&head, "a1");
        records.push(head.fence.clone());
    }
    let terms = Terms { descriptor: Descriptor { grants, ..descriptor() }, ..Terms::of(&head) };
    let fence =
        Head::reinstate_as(terms, None, &Lineage::read(&records, &head), (Era(1), 999), [0; 16], &key());
    assert_eq!(fence.ancestors().len(), 128);
    // Each ancestor's three numbers may come to take seven bytes more.
    assert!(fence.bytes().len() + 128 * 3 * 7 < keelbox_chain::MAX_RECORD_BYTES);
}

#[test]
fn a_fence_repeats_the_last_eight_orders() {
    let mut head = created();
    for quota_bytes in 1..=10 {
        let fence =
            head.next_fence(FenceKind::Boot, Descriptor { quota_bytes, ..descriptor() }, [1; 16], &key());
        let fence =
            fence.on_behalf_of("billing".parse().unwrap(), &key()).with_orders(Some(&head.fence), &key());
        head = then(head, fence.at_level(Level(8), &key()));
    }
    let stored = golden(include_str!("golden/v7.hex"));
    assert_eq!(stored, std::slice::from_ref(&head.fence), "{}", hex::encode(head.fence.bytes()));
    let changes = stored[0].orders().iter().map(|it| it.change.clone());
    assert!(changes.eq((3..=10).map(|bytes| keelbox_chain::Change::SetQuota { bytes })));
}

/// A creation with limits, a boot that nobody ordered, and an order that lifts them.
#[test]
fn limits_are_passed_on_until_an_order_lifts_them() {
    let limits = TenantLimits {
        requests_per_second: 1000.try_into().ok(),
        traffic_bytes_per_second: None,
        connections: 20.try_into().ok(),
    };
    let limited = Descriptor { grants: Grants { limits, ..Grants::default() }, ..descriptor() };
    let creation = Record::create(TenantId([3; 16]), limited, [4; 16], &key()).at_level(Level(9), &key());
    let made = Head::start(creation).unwrap();
    let boot = made.next_fence(FenceKind::Boot, made.descriptor().clone(), [1; 16], &key());
    let booted = then(made.clone(), boot.clone());
    let lifting = booted.next_fence(FenceKind::Boot, descriptor(), [2; 16], &key());
    let lifting = lifting.on_behalf_of("billing".parse().unwrap(), &key()).with_orders(Some(&boot), &key());

    let records = [made.fence.clone(), boot, lifting];
    let text = Vec::from_iter(records.iter().map(|it| hex::encode(it.bytes()))).join("\n");
    let stored = golden(include_str!("golden/v8.hex"));
    assert_eq!(stored, records, "{text}");
    let kept = stored.iter().map(|it| it.fence().unwrap().descriptor.grants.limits);
    assert!(kept.eq([limits, limits, TenantLimits::default()]));
    assert_eq!(stored[2].orders()[0].change, keelbox_chain::Change::SetLimits(TenantLimits::default()));

    let no_limits = [&[8, 0, 0, 0, 0, 0, 0, 0, 0], &created().fence.bytes()[..]].concat();
    assert_eq!(Record::parse(no_limits.into()), Err(Invalid::Malformed));
}
