//! What may follow a head, and the bytes of a record.

use bytes::Bytes;
use keelbox_chain::{
    Descriptor, Digest, FenceKind, Head, Invalid, Owner, Record, Rejection, RunId, SegmentId, SigningKey,
    Slot, TenantId, TenantName, Version,
};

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
    assert_eq!(Record::parse([&[2], &bytes[1..]].concat().into()), Err(Invalid::Format(2)));
    assert_eq!(Record::parse([&bytes[..], &[0]].concat().into()), Err(Invalid::Malformed));
}

#[test]
fn names_are_safe_as_path_parts() {
    for bad in ["", ".", "..", "-a", "a/b", "a b", "a\n", "é", &"a".repeat(64)] {
        assert!(bad.parse::<TenantName>().is_err(), "{bad:?}");
    }
    assert_eq!("A.b_c-9".parse::<TenantName>().unwrap().as_str(), "A.b_c-9");
}

/// One record in hex on each line: a creation, an anchor, a boot, a restore and a tombstone.
#[test]
fn the_golden_chain_is_what_this_release_writes() {
    let mut head = created();
    let mut records = vec![head.last.clone()];
    for step in 0..4 {
        records.push(match step {
            0 => head.anchor(version(1), &key()),
            1 => fence(&head, FenceKind::Boot, 7),
            2 => head.restore(Version::EMPTY, Digest([8; 32]), descriptor(), [9; 16], &key()),
            _ => fence(&head, FenceKind::Tombstone, 10),
        });
        head = then(head, records[step + 1].clone());
    }
    let stored =
        include_str!("golden/v1.hex").lines().map(|line| Record::parse(hex::decode(line).unwrap().into()));
    let stored: Vec<_> = stored.map(Result::unwrap).collect();
    assert_eq!(stored, records);
    assert_eq!((stored[0].fence(), stored[1].version()), (records[0].fence(), version(1)));
    assert_eq!(stored[1].bytes().len(), 203);
}
