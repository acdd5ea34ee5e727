//! The log's limits: on memory while it hangs, and on files while folders fail.

use std::{path::Path, time::Duration};

use keelbox_chain::{RunId, SegmentId, TenantId};
use keelbox_machine::{Disk, Open, memory::MemoryDisk};
use keelbox_seal::{Keyring, TenantKey};
use keelbox_store::{Chunk, Config, Folder, Log, Persister, Store};
use tokio::time::{sleep, timeout};

const LOG: &str = "/disk/log";
const COMMIT_BYTES: u64 = 2048;
/// Long enough for the log to move on to another file.
const ROTATION: Duration = Duration::from_secs(3);

fn start(disk: &MemoryDisk) -> Log {
    let config = Config {
        reserve_bytes: 0,
        ballast_bytes: 0,
        note_bytes: (u64::MAX, u64::MAX),
        note_interval: Duration::MAX,
        sync_bytes: 64 << 10,
    };
    disk.create_dir(Path::new("/disk/tenants")).unwrap();
    let store = Store::new(disk.machine(), Path::new("/disk"), config);
    store.check_space();
    Log::new(store, Keyring::generate(&disk.machine()), RunId([1; 16]))
}

fn folder(log: &Log, tenant: u8) -> Folder {
    let name = format!("t{tenant}").parse().unwrap();
    log.store().folder(&name, TenantId([tenant; 16]), &TenantKey::from_bytes([tenant; 32]))
}

fn commit(persister: &mut Persister<()>, folder: &Folder, number: u64) {
    let bytes = vec![7; COMMIT_BYTES as usize].into();
    let chunk = Chunk { segment: SegmentId::default(), offset: number * COMMIT_BYTES, bytes };
    persister.push(folder.buffer(vec![chunk]), &"key".into(), ());
    persister.submit();
}

/// Two mirrors let an owner go on sealing, and its folders keep their buffers empty, so nothing else holds it back.
#[tokio::test]
async fn commits_do_not_pile_up_behind_a_log_that_hangs() {
    let disk = MemoryDisk::new(0);
    let (log, _held) = (start(&disk), disk.hold_syncs(Path::new(LOG)));
    let (folder, mut persister, mut ended) = (folder(&log, 0), Persister::new(log.clone()), Vec::new());
    for number in 0..=log.store().config().buffer_bytes() / COMMIT_BYTES {
        commit(&mut persister, &folder, number);
        folder.sync().unwrap();
    }
    let went_round = timeout(Duration::from_secs(30), persister.next(&mut ended)).await;
    assert!(went_round.is_ok(), "the log has queued every commit");
    assert!(ended.iter().all(|((), outcome)| outcome.is_ok()));
    assert_eq!(log.stats().syncs, 0);
}

/// Each folder fails only after the log has taken its commit, and so has one more file kept.
#[tokio::test(start_paused = true)]
async fn folders_that_fail_in_turn_do_not_fill_the_disk_with_kept_files() {
    let disk = MemoryDisk::new(0);
    let log = start(&disk);
    tokio::spawn(log.clone().run());
    let (mut persister, mut ended, mut most) = (Persister::new(log.clone()), Vec::new(), 0);
    let obstacles: Vec<_> =
        (0..20).map(|tenant| Path::new("/disk/tenants").join(format!("t{tenant}"))).collect();
    for (tenant, obstacle) in (0..).zip(&obstacles) {
        disk.open(obstacle, Open::OrCreate).unwrap();
        commit(&mut persister, &folder(&log, tenant), 0);
        let mut outcome = Vec::new();
        persister.next(&mut outcome).await;
        ended.extend(outcome);
        sleep(ROTATION).await;
        most = most.max(disk.files(Path::new(LOG)).len());
    }
    assert!((4..=7).contains(&most), "{most} files");

    obstacles.iter().for_each(|obstacle| disk.remove(obstacle).unwrap());
    sleep(3 * ROTATION).await;
    let acknowledged = obstacles.iter().zip(&ended).filter(|(_, ((), outcome))| outcome.is_ok());
    assert!(acknowledged.map(|(dir, _)| dir).all(|dir| !disk.files(dir).is_empty()));
    assert!(disk.files(Path::new(LOG)).len() <= 2);
    let syncs = log.stats().syncs;
    commit(&mut persister, &folder(&log, 20), 0);
    persister.next(&mut Vec::new()).await;
    assert_eq!(log.stats().syncs, syncs + 1, "the log takes commits again");
}

/// With other copies, a folder's sync may wait for several of the log's files. Its bytes may not.
#[tokio::test(start_paused = true)]
async fn an_owners_folders_are_written_at_once_and_synced_in_turn() {
    let disk = MemoryDisk::new(0);
    let log = start(&disk);
    tokio::spawn(log.clone().run());
    let (mut persister, folders) = (Persister::new(log.clone()), [0, 1, 2, 3].map(|it| folder(&log, it)));
    folders.iter().for_each(|folder| folder.set_has_other_copies(true));
    let file_bytes =
        |folder: &Folder| folder.existing(SegmentId::default()).unwrap().unwrap().size().unwrap();
    // Just before the log moves on, and so after the end of a sweep.
    sleep(Duration::from_millis(1900)).await;
    for round in 0..12 {
        folders.iter().for_each(|folder| commit(&mut persister, folder, round));
        let mut ended = Vec::new();
        while ended.len() < folders.len() {
            let mut more = Vec::new();
            persister.next(&mut more).await;
            ended.extend(more);
        }
        sleep(Duration::from_secs(2)).await;
        assert!(folders.iter().all(|folder| file_bytes(folder) == (round + 1) * COMMIT_BYTES));
        let synced = folders.iter().filter(|folder| folder.buffered_bytes() == 0).count();
        assert_eq!(synced, 1, "in round {round}");
    }
    assert_eq!((log.stats().failures, disk.files(Path::new(LOG)).len() <= 6), (0, true));
    sleep(4 * ROTATION).await;
    assert_eq!((log.store().buffered_bytes(), disk.files(Path::new(LOG)).len() <= 2), (0, true));
}

/// B909.
#[tokio::test]
async fn a_commit_that_is_too_large_for_the_log_is_timed_too() {
    let log = start(&MemoryDisk::new(0));
    let (folder, mut persister) = (folder(&log, 0), Persister::new(log.clone()));
    let chunk = Chunk { segment: SegmentId::default(), offset: 0, bytes: vec![7; 100_000].into() };
    persister.push(folder.buffer(vec![chunk]), &"key".into(), ());
    persister.next(&mut Vec::new()).await;
    assert_eq!(log.stats().syncs, 0);
    assert!(log.lag().measured_at.is_some());
}
