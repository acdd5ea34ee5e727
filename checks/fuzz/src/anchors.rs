//! A tick's claims: any are read or refused cleanly, no row is short of cargo, and an anchor that a trail shortens comes back the same.

use keelbox_chain::{Anchor, Head, MAX_ANCHOR_BYTES, Record, SigningKey, Slot, TenantId, Version};
use keelbox_ledger_client::{Cargo, Claim, Claims, MAX_TENANT_CARGO, witness_protocol::MAX_CLAIMS};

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
    let cargo = Cargo::from_iter([&b"one"[..], b"", b"three"]);
    let claims = records.iter().flat_map(|it| {
        let (tenant, generation, slot) = (it.tenant(), it.generation(), it.slot());
        let anchor = Claim::Anchor(it.bytes(), None, cargo.load().with_last(slot.0 % 4));
        [anchor, Claim::Confirm(tenant, generation), Claim::Word(tenant, generation, slot)]
    });
    postcard::to_stdvec(&Claims::from_iter(claims)).expect("claims serialise")
}

pub fn check(input: &[u8]) {
    let Ok(claims) = postcard::from_bytes::<Claims>(input) else { return };
    let read: Vec<_> = claims.iter().take(MAX_CLAIMS).flatten().collect();
    assert!(Claims::from_iter(read.iter().copied()).iter().eq(read.iter().copied().map(Some)));
    let mut earlier: Vec<Anchor> = Vec::new();
    let (mut newest, mut cargo) = (Slot(0), Cargo::default());
    for claim in read {
        let Claim::Anchor(bytes, _, load) = claim else { continue };
        // A witness acts on the one, and Raft on the other.
        let record = Record::parse(bytes.to_vec().into()).ok().filter(|it| it.fence().is_none());
        let anchor = Anchor::parse(bytes);
        assert_eq!(
            anchor.as_ref().map(|it| (it.tenant(), it.slot(), it.generation())),
            record.map(|it| (it.tenant(), it.slot(), it.generation()))
        );
        let Some(anchor) = anchor else { continue };
        assert!(bytes.len() <= MAX_ANCHOR_BYTES && Anchor::tenant_of(bytes) == Some(anchor.tenant()));
        let word = cargo.word(newest).max(load.word(anchor.slot()));
        if cargo.merge(newest, anchor.slot(), load) {
            newest = newest.max(anchor.slot());
            assert_eq!(cargo.parcels().iter().count() as u64, newest.0 - word.0);
            assert!(cargo.size() <= MAX_TENANT_CARGO);
        }
        for before in &earlier {
            let restored = anchor.as_sequel_to(before).map(|sequel| before.to_record().followed_by(&sequel));
            assert!(restored.is_none_or(|it| it.bytes() == bytes));
        }
        earlier.push(anchor);
    }
}
