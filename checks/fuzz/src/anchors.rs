//! The short form of anchors: any claims are restored or refused cleanly, and what is shortened comes back the same.

use keelbox_chain::{Head, Record, SigningKey, TenantId, Version};
use keelbox_ledger_client::{
    Claim, LastAnchors,
    protocol::{Op, Read, Write},
};

use crate::records::{HEADS, descriptor};

/// One link's claims for a chain with fences, and for two tenants that take turns.
pub fn examples() -> Vec<Vec<u8>> {
    let key = SigningKey::from_seed(&[1; 32]);
    let create = |id| Record::create(TenantId([id; 16]), descriptor(&key), [6; 16], &key);
    let mut heads = [1, 2].map(|id| Head::start(create(id)).expect("a creation"));
    let mut anchors = Vec::new();
    for number in 1..4 {
        for head in &mut heads {
            let version = Version { number, offset: number * 70, len: 70, ..Version::EMPTY };
            head.advance(head.anchor(version, &key));
            anchors.push(head.last.clone());
        }
    }
    let chain = HEADS.iter().map(|head| head.last.clone()).collect();
    [anchors, chain].map(|records| claims_for(&records)).into()
}

fn claims_for(records: &[Record]) -> Vec<u8> {
    let (mut sender, mut bytes) = (LastAnchors::default(), Vec::new());
    for record in records {
        let confirm = Op::Read(Read::Confirm(record.tenant(), record.generation()));
        for op in [Op::Write(Write::Append(record.clone())), confirm] {
            bytes.extend(postcard::to_stdvec(&sender.shorten(&op)).expect("a claim serialises"));
        }
    }
    bytes
}

/// The input is a link's claims. Whatever is restored from them then crosses an honest link.
pub fn check(mut input: &[u8]) {
    let [mut witness, mut sender, mut receiver] = <[LastAnchors; 3]>::default();
    while let Ok((claim, rest)) = postcard::take_from_bytes::<Claim>(input) {
        input = rest;
        let Ok(op) = witness.restore(claim) else { continue };
        let whole = postcard::to_stdvec(&op).expect("an operation serialises");
        if let Some(record) = op.record() {
            // The signature covers the bytes, and the ledger acts on the fields.
            let parsed = Record::parse(record.bytes().clone()).expect("a restored record parses");
            assert_eq!(fields(&parsed), fields(record));
        }
        let short = postcard::to_stdvec(&sender.shorten(&op)).expect("a claim serialises");
        let claim = postcard::from_bytes(&short).expect("an honest claim parses");
        let restored = receiver.restore(claim).expect("an honest claim is restored");
        assert_eq!(postcard::to_stdvec(&restored).expect("an operation serialises"), whole, "{op:?}");
    }
}

fn fields(record: &Record) -> impl PartialEq + std::fmt::Debug {
    let place = (record.tenant(), record.slot(), record.generation(), record.previous());
    (place, record.version(), record.hash(), record.fence().is_some())
}
