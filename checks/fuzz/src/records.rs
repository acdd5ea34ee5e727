//! Chain records and heads: any bytes parse or fail cleanly, and only what was signed verifies.

use std::sync::LazyLock;

use bytes::Bytes;
use keelbox_chain::{
    Descriptor, Digest, Era, FenceKind, Head, Lineage, Owner, Record, RunId, SigningKey, TenantId, Version,
};

/// The head after each record of one chain.
pub(crate) static HEADS: LazyLock<Vec<Head>> = LazyLock::new(|| {
    let key = SigningKey::from_seed(&[1; 32]);
    let descriptor = descriptor(&key);
    let mut head = Head::start(Record::create(TenantId([5; 16]), descriptor.clone(), [6; 16], &key))
        .expect("a creation");
    let mut heads = vec![head.clone()];
    for step in 0..5 {
        head.advance(match step {
            0 => head.anchor(Version { number: 1, offset: 300, len: 70, ..Version::EMPTY }, &key),
            1 => head.next_fence(FenceKind::Boot, descriptor.clone(), [7; 16], &key),
            2 => head.restore(Version::EMPTY, Digest([8; 32]), descriptor.clone(), [9; 16], &key),
            3 => Head::reinstate(Some(&head), &Lineage::of(&heads[2]), (Era(1), 9), [11; 16], &key),
            _ => head.next_fence(FenceKind::Tombstone, descriptor.clone(), [10; 16], &key),
        });
        heads.push(head.clone());
    }
    heads
});

pub(crate) fn descriptor(key: &SigningKey) -> Descriptor {
    let host = |name: &str| name.parse().expect("a valid name");
    Descriptor {
        name: "alice".parse().expect("a valid name"),
        sealed_key: vec![2; 60].into(),
        sealed_secret: vec![3; 68].into(),
        public_key: key.public_key(),
        quota_bytes: 1 << 34,
        owner: Owner { host: host("host-0"), address: "127.0.0.1:1".into(), run: RunId([4; 16]) },
        mirrors: vec![host("host-1"), host("host-2")],
        former: vec![host("host-3")],
        placement: Default::default(),
        grants: Default::default(),
        origin: None,
    }
}

pub fn examples() -> Vec<Vec<u8>> {
    let both =
        |head: &Head| [head.last.bytes().to_vec(), postcard::to_stdvec(head).expect("a head serialises")];
    HEADS.iter().flat_map(both).collect()
}

pub fn check(input: &[u8]) {
    let key = HEADS[0].descriptor().public_key;
    if let Ok(record) = Record::parse(Bytes::copy_from_slice(input)) {
        assert_eq!(record.hash(), Digest::of(input));
        assert_eq!(record.verify(&key).is_ok(), HEADS.iter().any(|head| head.last == record), "{record:?}");
        for head in HEADS.iter().filter(|head| head.admits(&record).is_ok()) {
            assert_eq!((record.slot(), record.previous()), (head.slot().next(), head.last.hash()));
        }
        if let Ok(head) = Head::start(record) {
            let (version, generation) = (head.version(), head.generation().number);
            let is_recovered = version.segment.is_of_restore() && version.segment.generation == generation;
            assert!(version == Version::EMPTY || is_recovered || head.era() > Era(0));
        }
    }
    if let Ok(head) = postcard::from_bytes::<Head>(input)
        && head.descriptor().public_key == key
    {
        assert_eq!(head.verify().is_ok(), HEADS.contains(&head), "{head:?}");
    }
}
