//! A region's files, edited by a hostile host: every read gives the right value or an error.

use std::{path::Path, sync::LazyLock};

use bytes::Bytes;
use keelbox_chain::{TenantId, Version};
use keelbox_machine::memory::MemoryDisk;
use keelbox_region::{Chunk, Config, Error, Folder, Pins, Region, ScrubCursor, Space, Store, Txn};
use keelbox_seal::TenantKey;

use crate::edits;

const KEYS: u8 = 40;

/// A disk with a tree, later commits and values of several sizes, and its anchored version.
static GOOD: LazyLock<(MemoryDisk, Version)> = LazyLock::new(|| {
    let disk = MemoryDisk::new(0);
    let region = folder(&disk).open(&Version::EMPTY).expect("it needs nothing").begin(1, u64::MAX);
    let commit = |key| -> Result<Version, Error> {
        if let Some(mut chore) = region.chore(false) {
            while !chore.step()?.done {}
            region.finish(chore);
        }
        transact(&region, |txn| txn.put(Space::Records, &[key], value(key)))?;
        let sealed = region.seal().expect("there is a write");
        let version = sealed.version;
        region.persist(&[sealed])?;
        region.folder().remove(&region.published(version.number))?;
        Ok::<_, Error>(version)
    };
    let versions = (0..KEYS).map(commit).collect::<Result<Vec<_>, _>>().expect("the disk works");
    (disk, versions[versions.len() - 1])
});

fn folder(disk: &MemoryDisk) -> Folder {
    let store = Store::new(disk.machine(), Path::new("/disk"), Config::tiny());
    store.folder(&"alice".parse().expect("a valid name"), TenantId([1; 16]), &TenantKey::from_bytes([2; 32]))
}

fn value(key: u8) -> Bytes {
    vec![key; usize::from(key % 8) * 12].into()
}

pub(crate) fn transact<T>(region: &Region, body: impl Fn(&mut Txn) -> Result<T, Error>) -> Result<T, Error> {
    let mut pins = Pins::default();
    region.warm(&body, &mut pins)?;
    Ok(region.transact(&pins, &body)?.value)
}

pub fn examples() -> Vec<Vec<u8>> {
    edits::examples()
}

/// The input is a list of edits.
pub fn check(input: &[u8]) {
    let (good, version) = &*GOOD;
    let (disk, before) = (good.copy(), good.snapshot());
    edits::apply(&disk, Path::new("/disk/tenants"), input);
    let is_intact = disk.snapshot() == before;

    let folder = folder(&disk);
    let forged = Chunk { segment: version.segment, offset: 0, bytes: Bytes::copy_from_slice(input) };
    assert!(matches!(folder.put(&forged).map_err(Error::from), Err(Error::Forged)));
    for extent in folder.holdings().expect("the disk works") {
        if let Ok(chunk) = folder.read(extent.segment, 0, usize::MAX) {
            let original =
                self::folder(good).read(extent.segment, 0, usize::MAX).expect("the original is whole");
            assert!(original.bytes.starts_with(&chunk.bytes));
        }
    }
    assert!(folder.scrub(&mut ScrubCursor::default(), u64::MAX).is_ok() || !is_intact);
    let Ok(opened) = folder.open(version) else { return assert!(!is_intact) };
    let is_whole = opened.verify_all().is_ok();
    assert!(is_whole || !is_intact);
    let region = opened.begin(2, u64::MAX);
    for key in 0..=KEYS {
        match transact(&region, |txn| txn.get(Space::Records, &[key])) {
            Ok(found) => assert_eq!(found, (key < KEYS).then(|| value(key))),
            Err(error) => assert!(!is_whole && matches!(error, Error::Mismatch(_)), "{error}"),
        }
    }
}
