//! An archive in which one value is forged, with every digest above it made to fit. Readers yield only the signed point.

use std::sync::{Arc, LazyLock};

use futures::StreamExt;
use keelbox_archive::{
    Archive, Verified,
    format::{self, Entry, Manifest, PackId, Page, Piece, Root, Run, Span},
};
use keelbox_chain::{Extent, Head, Point, Record, SegmentId, SigningKey, TenantId, Version};
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};

use crate::records::descriptor;

/// A page, a run, a manifest and the root.
const LEVELS: u8 = 4;
const PIECE: &[u8] = b"ciphertext";

static POINT: LazyLock<Point> = LazyLock::new(|| {
    let key = SigningKey::from_seed(&[1; 32]);
    let head = Head::start(Record::create(TenantId([2; 16]), descriptor(&key), [3; 16], &key));
    let needs = vec![Extent { segment: SegmentId::default(), len: PIECE.len() as u64 }];
    Point::sign(head.expect("a creation"), Version::EMPTY, needs, [1000, 1030], &key)
});

/// The objects of an archive. `edit` is given each level's value.
fn build(mut edit: impl FnMut(u8, &[u8]) -> Vec<u8>) -> Vec<(Path, Vec<u8>)> {
    let (id, mut pack) = (PackId { manifest: 1, random: 0 }, Vec::new());
    let mut add = |bytes: Vec<u8>| {
        let span = Span {
            pack: id,
            offset: pack.len() as u32,
            len: bytes.len() as u32,
            digest: format::digest(&bytes),
        };
        pack.extend(bytes);
        span
    };
    let pieces = vec![Piece { segment: SegmentId::default(), offset: 0, span: add(PIECE.into()) }];
    let page =
        add(edit(0, &format::encode(&Page { points: vec![POINT.clone()], pieces, ..Page::default() })));
    let key = (POINT.head.descriptor().name.clone(), POINT.head.tenant());
    let run = Run::from([(key, Some(Entry { page, newest: None, is_partial: false, deleted_at: None }))]);
    let manifest =
        Manifest { number: 1, runs: vec![add(edit(1, &format::encode(&run)))], ..Manifest::default() };
    let mut wrap = |level, value: &[u8]| {
        let bytes = [&b"keelbox archive 1\n"[..], &edit(level, value)].concat();
        [&bytes[..], &format::digest(&bytes)].concat()
    };
    vec![
        (id.path(0), pack),
        (manifest.path(), wrap(2, &format::encode(&manifest))),
        ("keelbox-archive".into(), wrap(3, &format::encode(&Root { shards: 1, ..Root::default() }))),
    ]
}

/// How many points it has read.
fn read(objects: Vec<(Path, Vec<u8>)>) -> Option<usize> {
    tokio::runtime::Builder::new_current_thread().build().expect("a runtime starts").block_on(async {
        let store = Arc::new(InMemory::new());
        for (path, bytes) in objects {
            store.put(&path, bytes.into()).await.expect("memory works");
        }
        let shard = Archive::open_in(store).await.ok()??.shard(0).await.ok()?;
        shard.clone().verify(None, &mut Verified::default()).await.ok()?;
        let found = shard.find(&POINT.head.descriptor().name).await.ok()?;
        for point in found.points() {
            found.contents(point).ok()?.chunks.count().await;
            assert_eq!(*point, *POINT);
        }
        Some(found.points().len())
    })
}

pub fn examples() -> Vec<Vec<u8>> {
    let mut examples = Vec::new();
    let good = build(|level, value| {
        examples.push([&[level], value].concat());
        value.to_vec()
    });
    assert_eq!(read(good), Some(1));
    examples
}

/// The input is a level, and its forged value.
pub fn check(input: &[u8]) {
    let Some((chosen, forged)) = input.split_first() else { return };
    read(build(|level, value| if level == chosen % LEVELS { forged } else { value }.to_vec()));
}
