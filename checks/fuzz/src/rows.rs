//! A run of anchors, as in a witness's files and messages: it is refused, or each reader finds every row of it.

use bytes::Bytes;
use keelbox_chain::Anchor;
use keelbox_ledger::Anchors;

use crate::records::HEADS;

pub fn examples() -> Vec<Vec<u8>> {
    let run = |rows| Anchors::from(&vec![HEADS[1].last.clone(); rows][..]);
    [1, 3].map(|rows| postcard::from_bytes(&postcard::to_stdvec(&run(rows)).unwrap()).unwrap()).into()
}

pub fn check(input: &[u8]) {
    let Ok(run) = Anchors::try_from(Bytes::copy_from_slice(input)) else { return };
    let again: Anchors =
        postcard::from_bytes(&postcard::to_stdvec(&Anchors::from_iter(run.loaded())).unwrap()).unwrap();
    assert!(again.laden().eq(run.laden()) && again.bytes() <= input.len());
    assert_eq!(run.records().is_empty(), input.is_empty());
    for anchor in run.iter() {
        let tenant = Anchor::tenant_of(anchor.bytes()).unwrap();
        assert!(run.of_tenant(tenant).any(|it| it.bytes() == anchor.bytes()));
    }
}
