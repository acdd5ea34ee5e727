//! Many folders that stay far behind the log: what that costs, and that it loses nothing.

use std::{collections::BTreeSet, path::Path, time::Duration};

use bytes::Bytes;
use keelbox_chain::{RunId, SegmentId, TenantId};
use keelbox_machine::{
    Disk,
    memory::{Faults, Loss, MemoryDisk},
};
use keelbox_seal::{Keyring, TenantKey};
use keelbox_store::{Chunk, Config, Folder, Log, Persister, Store, frame::Kind};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::sleep;

const LOG: &str = "/disk/log";
const FOLDERS: u8 = 48;
const TURN: Duration = Duration::from_millis(500);
/// A segment has this many commits.
const COMMITS: u64 = 30;
/// A sixty-fourth of the product's sizes.
const SYNC_BYTES: u64 = 64 << 10;

fn start(disk: &MemoryDisk, keys: &Keyring, run: u8) -> Log {
    let config = Config {
        reserve_bytes: 0,
        ballast_bytes: 0,
        note_bytes: (SYNC_BYTES / 8, u64::MAX),
        note_interval: Duration::from_secs(1),
        sync_bytes: SYNC_BYTES,
    };
    let store = Store::new(disk.machine(), Path::new("/disk"), config);
    store.check_space();
    Log::new(store, keys.clone(), RunId([run; 16]))
}

fn folder(log: &Log, tenant: u8) -> Folder {
    let name = format!("t{tenant}").parse().unwrap();
    log.store().folder(&name, TenantId([tenant; 16]), &TenantKey::from_bytes([tenant; 32]))
}

fn chunk(folder: &Folder, number: u64, len: usize) -> Chunk {
    let segment = SegmentId { generation: 1, random: [(number / COMMITS) as u8; 16] };
    let (offset, mut bytes) = (number % COMMITS * (len as u64 + 20), Vec::new());
    folder.cipher(segment).seal(Kind::Commit, offset, &vec![7; len], &mut bytes);
    Chunk { segment, offset, bytes: bytes.into() }
}

/// A host that owns a third of its folders, and mirrors the others.
struct Host {
    keys: Keyring,
    log: Log,
    folders: Vec<(Folder, Bytes)>,
    persister: Persister<(u8, Chunk)>,
    turns: u64,
    acknowledged: Vec<(u8, Chunk)>,
}

impl Host {
    fn new(disk: &MemoryDisk) -> Self {
        disk.create_dir(Path::new("/disk/tenants")).unwrap();
        let keys = Keyring::generate(&disk.machine());
        let log = start(disk, &keys, 1);
        tokio::spawn(log.clone().run());
        let open = |tenant| {
            let (folder, key) = (folder(&log, tenant), TenantKey::from_bytes([tenant; 32]));
            folder.set_has_other_copies(true);
            let sealed_key = keys.seal_key(&disk.machine(), folder.id(), &key);
            (folder, sealed_key)
        };
        let (folders, persister) = ((0..FOLDERS).map(open).collect(), Persister::new(log.clone()));
        Self { keys, log, folders, persister, turns: 0, acknowledged: Vec::new() }
    }

    /// Each folder gets one commit of `len` bytes.
    async fn turn(&mut self, len: usize) {
        for (tenant, (folder, sealed_key)) in (0..).zip(&self.folders) {
            let chunk = chunk(folder, self.turns, len);
            let buffered = match tenant % 3 {
                0 => folder.buffer(vec![chunk.clone()]),
                _ => folder.accept(chunk.clone()).unwrap(),
            };
            self.persister.push(buffered, sealed_key, (tenant, chunk));
        }
        self.persister.submit();
        let mut left = self.folders.len();
        while left > 0 {
            let mut ended = Vec::new();
            self.persister.next(&mut ended).await;
            left -= ended.len();
            self.acknowledged.extend(ended.into_iter().filter(|it| it.1.is_ok()).map(|it| it.0));
        }
        self.turns += 1;
        sleep(TURN).await;
    }

    /// Whether a new process on `disk` finds every commit that has been acknowledged.
    fn assert_kept_by(&self, disk: &MemoryDisk, when: &str) {
        let log = start(disk, &self.keys, 2);
        log.replay_into_folders();
        let folders = Vec::from_iter((0..FOLDERS).map(|tenant| folder(&log, tenant)));
        for (tenant, chunk) in &self.acknowledged {
            let found = folders[usize::from(*tenant)].read(chunk.segment, chunk.offset, 0);
            assert_eq!(found.as_ref(), Ok(chunk), "{when}");
        }
    }
}

fn log_bytes(disk: &MemoryDisk) -> u64 {
    disk.files(Path::new(LOG)).iter().map(|file| disk.size(file).unwrap()).sum()
}

#[tokio::test(start_paused = true)]
async fn a_light_load_syncs_each_folder_every_20_s_or_so_and_makes_no_new_log_files() {
    let disk = MemoryDisk::new(0);
    let (mut host, mut files) = (Host::new(&disk), BTreeSet::new());
    for _ in 0..120 {
        host.turn(100).await;
    }
    disk.take_synced();
    for _ in 0..240 {
        host.turn(100).await;
        files.extend(disk.files(Path::new(LOG)));
    }
    let syncs = disk.take_synced().iter().filter(|it| it.extension().is_some_and(|it| it == "seg")).count();
    // In two minutes each folder is synced five times, and begins eight segments.
    assert!(syncs <= usize::from(FOLDERS) * (5 + 8 + 1), "{syncs} syncs");
    assert!(files.len() <= 14, "{} files", files.len());
    assert_eq!(host.log.stats().failures, 0);
}

#[tokio::test(start_paused = true)]
async fn the_replay_and_the_buffers_are_bounded_at_any_load() {
    for len in [100, 1000, 3000] {
        let disk = MemoryDisk::new(0);
        let mut host = Host::new(&disk);
        for _ in 0..100 {
            host.turn(len).await;
            assert!(log_bytes(&disk) <= 4 * 16 * SYNC_BYTES, "{} bytes at {len}", log_bytes(&disk));
            assert!(host.log.store().buffered_bytes() <= host.log.store().config().buffer_bytes());
        }
        assert_eq!(host.log.stats().failures, 0);
    }
}

/// The disk loses what is unsynced when a file is closed, as Linux may after a failure that nobody has heard of.
#[tokio::test(start_paused = true)]
async fn no_power_cut_loses_a_commit_whichever_writes_and_syncs_have_failed() {
    for seed in 0..6 {
        let (disk, mut rng) = (MemoryDisk::new(seed), StdRng::seed_from_u64(seed));
        disk.lose_unsynced_on_close();
        let mut host = Host::new(&disk);
        for turn in 0..130 {
            let chance = if rng.random_ratio(1, 8) { 0.2 } else { 0.0 };
            disk.set_faults(Faults { write: chance / 8.0, sync: chance, read: 0.0 });
            // A mirror is also sent bulk bytes, whose sync may take those of a sweep along.
            drop(host.folders[rng.random_range(0..usize::from(FOLDERS))].0.sync());
            host.turn(100).await;
            if turn % 16 == 0 {
                let after = disk.copy_after_power_cut(if turn % 32 == 0 { Loss::All } else { Loss::Random });
                after.set_faults(Faults::default());
                host.assert_kept_by(&after, &format!("seed {seed}, turn {turn}"));
            }
        }
        assert!(host.acknowledged.len() > 100 * usize::from(FOLDERS));
    }
}
