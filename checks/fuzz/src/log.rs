//! The host's log, edited by a hostile host: a replay gives only authentic bytes, and damage hides only its own record.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::LazyLock,
    time::Duration,
};

use bytes::Bytes;
use keelbox_chain::{RunId, TenantId, TenantName, Version};
use keelbox_machine::{Disk, memory::MemoryDisk};
use keelbox_region::{Error, Space};
use keelbox_seal::{Keyring, TenantKey};
use keelbox_store::{Chunk, Config, Folder, Log, Persister, Store};

use crate::{edits, segments::transact};

const DIR: &str = "/disk/log";
const FILE_HEADER_BYTES: usize = 9;
const RECORD_HEADER_BYTES: usize = 12;

struct Good {
    disk: MemoryDisk,
    keys: Keyring,
    file: PathBuf,
    /// Each tenant's only chunk, and where its record lies in the file.
    records: Vec<(Chunk, Range<usize>)>,
}

/// A disk with four tenants' commits in its log, and nothing in their folders.
static GOOD: LazyLock<Good> = LazyLock::new(|| {
    let disk = MemoryDisk::new(0);
    disk.create_dir(Path::new("/disk/tenants")).expect("the disk works");
    let keys = Keyring::generate(&disk.machine());
    let log = Log::new(store(&disk), keys.clone(), RunId([1; 16]));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime");
    let _entered = runtime.enter();
    let (mut persister, mut records, mut start) =
        (Persister::new(log.clone()), Vec::new(), FILE_HEADER_BYTES);
    for index in 0..4 {
        let (chunk, (_, id, key)) = (first_commit(index).expect("the disk works"), tenant(index));
        let buffered = folder(log.store(), index).buffer(vec![chunk.clone()]);
        let before = log.stats().written_bytes;
        persister.push(buffered, &keys.seal_key(&disk.machine(), id, &key), ());
        persister.submit();
        runtime.block_on(persister.next(&mut Vec::new()));
        let end = start + RECORD_HEADER_BYTES + (log.stats().written_bytes - before) as usize;
        records.push((chunk, start..end));
        start = end;
    }
    let [file] = disk.files(Path::new("/disk")).try_into().expect("the log is the only file");
    Good { disk: disk.copy(), keys, file, records }
});

pub(crate) fn store(disk: &MemoryDisk) -> Store {
    let config = Config {
        reserve_bytes: 0,
        ballast_bytes: 0,
        note_bytes: (u64::MAX, u64::MAX),
        note_interval: Duration::MAX,
        sync_bytes: 8 << 10,
    };
    let store = Store::new(disk.machine(), Path::new("/disk"), config);
    store.check_space();
    store
}

fn tenant(index: u8) -> (TenantName, TenantId, TenantKey) {
    let name = format!("tenant-{index}").parse().expect("a valid name");
    (name, TenantId([index; 16]), TenantKey::from_bytes([index; 32]))
}

fn folder(store: &Store, index: u8) -> Folder {
    let (name, id, key) = tenant(index);
    store.folder(&name, id, &key)
}

fn first_commit(index: u8) -> Result<Chunk, Error> {
    let (name, id, key) = tenant(index);
    let config = keelbox_region::Config::tiny();
    let store = keelbox_region::Store::new(MemoryDisk::new(0).machine(), Path::new("/disk"), config);
    let folder = store.folder(&name, id, &key);
    let region = folder.open(&Version::EMPTY)?.begin(1, u64::MAX);
    transact(&region, |txn| txn.put(Space::Records, &[index], Bytes::from_static(b"value")))?;
    let sealed = region.seal().expect("there is a write");
    let segment = sealed.version.segment;
    region.persist(&[sealed])?;
    Ok(folder.read(segment, 0, usize::MAX)?)
}

pub fn examples() -> Vec<Vec<u8>> {
    edits::examples()
}

/// The input is a list of edits.
pub fn check(input: &[u8]) {
    let Good { disk, keys, file, records } = &*GOOD;
    let (disk, original) = (disk.copy(), edits::read(disk, file));
    edits::apply(&disk, Path::new(DIR), input);
    let edited = edits::read(&disk, file);
    // More than this can make one record swallow the next.
    let is_damage_slight = original.iter().zip(&edited).filter(|(old, new)| old != new).count() <= 1;

    Log::new(store(&disk), keys.clone(), RunId([2; 16])).replay_into_folders();

    let store = store(&disk);
    for (index, (chunk, place)) in (0..).zip(records) {
        let folder = folder(&store, index);
        let is_untouched = edited.get(place.clone()) == original.get(place.clone());
        match folder.read(chunk.segment, 0, usize::MAX) {
            Ok(replayed) => assert_eq!(replayed.bytes, chunk.bytes),
            Err(error) => assert!(!(is_untouched && is_damage_slight), "record {index} is lost: {error}"),
        }
    }
    // A read authenticates again, so it would hide bytes that the replay should have refused.
    for path in disk.files(Path::new("/disk/tenants")) {
        let bytes = edits::read(&disk, &path);
        assert!(records.iter().any(|(chunk, _)| chunk.bytes == bytes), "{path:?} has other bytes");
    }
}
