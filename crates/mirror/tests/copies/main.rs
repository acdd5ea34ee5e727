//! Shipping, catching up and healing between three hosts.

mod pairs;
mod races;
mod support;

use std::{path::Path, time::Duration};

use keelbox_chain::{FenceKind, Version};
use keelbox_machine::{
    Open,
    memory::{Faults, MemoryDisk, Snapshot},
};
use keelbox_mirror::HealError;
use keelbox_region::{Config, Error, Store, Want};
use keelbox_seal::{Keyring, TenantKey};
use support::{DISK, Fleet, KEY, TENANT, Writer, name};
use tokio::time::sleep;

const A_WHILE: Duration = Duration::from_secs(15);
/// After this long, what the log held is in the folders alone.
const LOG_LEAD: Duration = Duration::from_secs(5);

/// A tenant of a few dozen segments, whole on all three hosts.
async fn filled() -> (Fleet, Writer) {
    let mut fleet = Fleet::start(Config::tiny()).await;
    let writer = fleet.begin();
    for key in 0..200 {
        fleet.write(&writer, key, 200).await;
    }
    sleep(Duration::from_secs(1)).await;
    assert!((0..3).all(|host| fleet.survives_on(host)));
    sleep(LOG_LEAD).await;
    (fleet, writer)
}

fn wipe(fleet: &Fleet, host: usize) {
    fleet.disks[host].rewind(&Snapshot::default(), &Path::new(DISK).join("tenants"));
    fleet.disks[host].rewind(&Snapshot::default(), &Path::new(DISK).join("log"));
}

/// Restarts a host on an empty disk, so that nothing is left in its memory either.
async fn lose_disk(fleet: &mut Fleet, host: usize) {
    fleet.cut_power(host).await;
    wipe(fleet, host);
    fleet.boot(host).await;
}

#[tokio::test(start_paused = true)]
async fn every_durable_commit_survives_a_power_cut_on_a_mirror_and_dead_segments_go() {
    let mut fleet = Fleet::start(Config::tiny()).await;
    let writer = fleet.begin();
    for round in 0..300 {
        fleet.write(&writer, round % 7, 150).await;
        assert!(fleet.survives_on(1) || fleet.survives_on(2), "round {round}");
    }
    sleep(A_WHILE).await;
    assert!(fleet.segments(0).len() < 20);
    assert_eq!([fleet.segments(1), fleet.segments(2)], [fleet.segments(0), fleet.segments(0)]);
}

#[tokio::test(start_paused = true)]
async fn a_large_commit_and_the_small_one_behind_it_become_durable_on_the_mirrors_alone() {
    let mut fleet = Fleet::start(Config::default()).await;
    let writer = fleet.begin();
    fleet.write(&writer, 0, 10).await;
    // The first fits the tenant's room on the bulk link, and the second is left to catching up.
    for mebibytes in [2, 17] {
        (0..mebibytes).for_each(|key| writer.put(key, 1 << 20));
        writer.ship().unwrap();
        writer.put(100, 10);
        let small = writer.ship().unwrap();
        fleet.anchor_when_mirrored(&writer, small.version).await;
        assert!(fleet.survives_on(1) && fleet.survives_on(2), "{mebibytes} MiB");
    }
}

#[tokio::test(start_paused = true)]
async fn one_mirror_is_enough_and_with_none_nothing_is_durable() {
    let (mut fleet, writer) = filled().await;
    fleet.cut_power(1).await;
    fleet.write(&writer, 0, 10).await;
    assert!(fleet.survives_on(2));

    fleet.cut_power(2).await;
    writer.put(1, 10);
    let version = writer.commit().await.unwrap();
    sleep(A_WHILE).await;
    let progress = writer.shipper.progress().borrow().clone();
    assert!(!writer.is_durable(version) && !progress.writable && progress.whole.is_empty());

    fleet.boot(1).await;
    writer.until_durable(version).await;
    writer.until(|progress| progress.writable).await;
}

#[tokio::test(start_paused = true)]
async fn a_returning_mirror_is_sent_only_what_it_missed_and_drops_what_was_released() {
    let (mut fleet, writer) = filled().await;
    fleet.cut_power(1).await;
    let (before, shipped) = (fleet.segments(1), fleet.host(0).counter("shipped_bytes"));
    for round in 0..400 {
        fleet.write(&writer, round % 100, 200).await;
    }
    let missed = fleet.host(0).counter("shipped_bytes") - shipped;
    let caught_up = fleet.host(0).counter("caught_up_bytes");
    fleet.boot(1).await;
    sleep(A_WHILE).await;
    assert!(fleet.survives_on(1));
    assert_eq!(fleet.segments(1), fleet.segments(0));
    assert!(before.iter().any(|segment| !fleet.segments(1).contains(segment)));
    assert!(fleet.host(0).counter("caught_up_bytes") - caught_up <= missed);

    let caught_up = fleet.host(0).counter("caught_up_bytes");
    fleet.cut_power(1).await;
    fleet.boot(1).await;
    sleep(A_WHILE).await;
    assert_eq!(fleet.host(0).counter("caught_up_bytes"), caught_up);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_with_the_right_lengths_and_a_hole_is_not_whole() {
    let (mut fleet, writer) = filled().await;
    fleet.cut_power(1).await;
    fleet.cut_power(2).await;
    for file in fleet.disks[1].files(&Path::new(DISK).join("tenants")) {
        fleet.disks[1].tamper(&file, |bytes| bytes.iter_mut().take(64).for_each(|byte| *byte = 0)).unwrap();
    }
    fleet.boot(1).await;
    fleet.write(&writer, 0, 10).await;
    assert!(fleet.survives_on(1));
}

#[tokio::test(start_paused = true)]
async fn a_mirror_notices_its_disk_being_emptied_rewound_or_damaged_while_it_runs() {
    let (mut fleet, writer) = filled().await;
    wipe(&fleet, 1);
    sleep(A_WHILE).await;
    assert!(fleet.survives_on(1));

    // The next commit makes the rewound file long enough again.
    fleet.cut_power(2).await;
    for round in 0..20 {
        let earlier = fleet.disks[1].snapshot();
        fleet.write(&writer, round, 10).await;
        fleet.disks[1].rewind(&earlier, Path::new(DISK));
        fleet.write(&writer, round, 10).await;
        sleep(A_WHILE).await;
        assert!(fleet.survives_on(1), "round {round}");
    }

    for segment in fleet.segments(1).iter().step_by(3) {
        fleet.disks[1].tamper(segment, |bytes| bytes[40] ^= 1).unwrap();
    }
    assert!(!fleet.survives_on(1));
    sleep(10 * A_WHILE).await;
    assert!(fleet.survives_on(1));
}

#[tokio::test(start_paused = true)]
async fn a_mirror_whose_sync_failed_counts_only_after_the_bytes_are_written_again() {
    let (mut fleet, writer) = filled().await;
    fleet.cut_power(2).await;
    fleet.disks[1].set_faults(Faults { sync: 1.0, ..Faults::default() });
    writer.put(0, 10);
    let version = writer.commit().await.unwrap();
    sleep(A_WHILE).await;
    let progress = writer.shipper.progress().borrow().clone();
    assert!(!writer.is_durable(version) && !progress.writable);
    fleet.disks[1].set_faults(Faults::default());
    fleet.write(&writer, 1, 10).await;
    assert!(fleet.survives_on(1));
}

#[tokio::test(start_paused = true)]
async fn healing_takes_each_piece_from_whoever_has_it() {
    let (mut fleet, writer) = filled().await;
    drop(writer);
    sleep(Duration::from_secs(1)).await;
    lose_disk(&mut fleet, 0).await;
    for (number, segment) in fleet.segments(1).iter().enumerate() {
        fleet.disks[1 + number % 2].tamper(segment, |bytes| bytes[40] ^= 1).unwrap();
    }
    assert!(!(0..3).any(|host| fleet.survives_on(host)));
    fleet.heal(0).await.unwrap();
    assert!(fleet.survives_on(0));
}

#[tokio::test(start_paused = true)]
async fn a_rewound_owner_fetches_only_what_it_lost() {
    let (mut fleet, writer) = filled().await;
    let (earlier, shipped) = (fleet.disks[0].snapshot(), fleet.host(0).counter("shipped_bytes"));
    for key in 200..210 {
        fleet.write(&writer, key, 200).await;
    }
    sleep(Duration::from_secs(1)).await;
    let lost = (fleet.host(0).counter("shipped_bytes") - shipped) / 2;
    drop(writer);
    fleet.cut_power(0).await;
    fleet.disks[0].rewind(&earlier, Path::new(DISK));
    fleet.boot(0).await;
    fleet.heal(0).await.unwrap();
    assert!(fleet.survives_on(0));
    assert!((1..=lost).contains(&fleet.host(0).counter("healed_bytes")));
}

#[tokio::test(start_paused = true)]
async fn nobody_has_it_only_when_every_holder_has_said_so() {
    let (mut fleet, writer) = filled().await;
    drop(writer);
    fleet.cut_power(2).await;
    (0..3).for_each(|host| wipe(&fleet, host));
    assert_eq!(fleet.heal(0).await, Err(HealError::Unreachable));
    fleet.boot(2).await;
    assert_eq!(fleet.heal(0).await, Err(HealError::NobodyHasIt));
}

#[tokio::test(start_paused = true)]
async fn a_large_loss_is_left_to_a_mirror_and_fetched_if_none_takes_over() {
    let mut fleet = Fleet::start(Config::default()).await;
    let writer = fleet.begin();
    for key in 0..24 {
        fleet.write(&writer, key, 1 << 20).await;
    }
    drop(writer);
    lose_disk(&mut fleet, 0).await;
    assert_eq!(fleet.heal(0).await, Err(HealError::Large));
    assert_eq!(fleet.host(0).mirrors.better_elsewhere(), [fleet.head.clone()]);
    sleep(A_WHILE).await;
    fleet.heal(0).await.unwrap();
    assert!(fleet.survives_on(0));
}

#[tokio::test(start_paused = true)]
async fn a_copy_goes_only_for_a_newer_head_that_does_not_want_it() {
    let (mut fleet, writer) = filled().await;
    drop(writer);
    fleet.fence(FenceKind::Boot, |descriptor| descriptor.mirrors = vec![name(2)]);
    let without = fleet.head.clone();
    fleet.fence(FenceKind::Boot, |descriptor| descriptor.former = vec![name(1)]);
    let writer = fleet.begin();
    writer.until(|progress| progress.whole.len() == 2).await;
    fleet.host(1).mirrors.hold(&without);
    sleep(Duration::from_millis(1)).await;
    assert!(fleet.survives_on(1));

    fleet.fence(FenceKind::Tombstone, |_| ());
    (0..3).for_each(|host| fleet.host(host).mirrors.hold(&fleet.head));
    sleep(A_WHILE).await;
    assert!(fleet.disks.iter().all(|disk| disk.files(&Path::new(DISK).join("tenants")).is_empty()));
    assert!(fleet.host(0).mirrors.successors().contains(&fleet.head));
}

/// Only the log of host 1 has the last commits durably.
async fn logged() -> (Fleet, Writer) {
    let mut fleet = Fleet::start(Config::default()).await;
    fleet.cut_power(2).await;
    let writer = fleet.begin();
    writer.until(|progress| progress.whole == [name(1)]).await;
    for key in 0..50 {
        fleet.write(&writer, key, 100).await;
    }
    (fleet, writer)
}

fn log_files(fleet: &Fleet) -> Vec<std::path::PathBuf> {
    fleet.disks[1].files(&Path::new(DISK).join("log"))
}

#[tokio::test(start_paused = true)]
async fn a_mirror_replays_its_log_before_it_answers_and_is_rid_of_it_when_idle() {
    let (mut fleet, writer) = logged().await;
    drop(writer);
    fleet.cut_power(1).await;
    assert!(fleet.segments(1).is_empty());
    lose_disk(&mut fleet, 0).await;
    fleet.boot(1).await;
    fleet.heal(0).await.unwrap();

    let writer = fleet.begin();
    for key in 0..50 {
        fleet.write(&writer, key, 100).await;
        sleep(Duration::from_millis(500)).await;
        assert!(fleet.survives_on(1) && log_files(&fleet).len() <= 2, "key {key}");
    }
    sleep(2 * A_WHILE).await;
    let left = fleet.disks[1].snapshot().0;
    assert!(log_files(&fleet).iter().all(|file| left[file].as_ref().unwrap().is_empty()));
    assert!(fleet.survives_on(1));
}

#[tokio::test(start_paused = true)]
async fn a_mirror_whose_log_a_clone_has_taken_over_still_acknowledges_only_what_is_durable() {
    let (mut fleet, writer) = logged().await;
    fleet.replay_on(&fleet.disks[1]);
    assert!(log_files(&fleet).is_empty());
    for key in 0..30 {
        fleet.write(&writer, key, 100).await;
        assert!(fleet.survives_on(1), "key {key}");
        sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_log_costs_only_a_catching_up() {
    for at in (0..120).chain((120..6000).step_by(397)) {
        let (mut fleet, writer) = logged().await;
        fleet.cut_power(1).await;
        fleet.disks[1].tamper(&log_files(&fleet)[0], |bytes| bytes[at] ^= 0x81).unwrap();
        fleet.boot(1).await;
        fleet.write(&writer, 0, 100).await;
        assert!(fleet.survives_on(1), "byte {at}");
    }
}

#[tokio::test(start_paused = true)]
async fn healing_goes_on_past_a_range_that_nobody_has() {
    let (mut fleet, writer) = filled().await;
    drop(writer);
    lose_disk(&mut fleet, 0).await;
    let owner = fleet.host(0);
    let Err(Error::Mismatch(mut mismatch)) = owner.folder.open(&fleet.head.version()) else {
        panic!("it opens")
    };
    mismatch.wants.insert(0, Want { segment: Default::default(), offset: 0, end: 100 });
    assert_eq!(owner.mirrors.heal(&fleet.head, &owner.folder, &mismatch).await, Ok(()));
    assert!(owner.counter("healed_bytes") > 0);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_is_always_a_little_behind_counts_but_is_not_level_at_the_close() {
    let (mut fleet, writer) = filled().await;
    fleet.cut_power(1).await;
    fleet.disk_delays[1] = Duration::from_millis(30);
    fleet.boot(1).await;
    for key in 0..600 {
        sleep(Duration::from_millis(10)).await;
        fleet.write(&writer, key, 10).await;
    }
    let progress = writer.shipper.progress();
    assert_eq!(progress.borrow().whole, [name(1), name(2)]);
    writer.shipper.close();
    assert_eq!(progress.borrow().whole, [name(2)]);
}

/// The journal of a mirror that lost its power, with the fleet's key and the last version in it.
#[test]
fn a_journal_of_version_1_replays() {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/journal-1");
    let (keys, version, journal): ([u8; 32], Version, Vec<u8>) =
        postcard::from_bytes(&std::fs::read(golden).unwrap()).unwrap();
    let machine = MemoryDisk::new(0).machine();
    machine.disk.create_dir(Path::new("/disk/journal")).unwrap();
    machine.disk.open(Path::new("/disk/journal/any"), Open::OrCreate).unwrap().write_at(&journal, 0).unwrap();
    let store = Store::new(machine.clone(), Path::new(DISK), Config::default());
    store.check_space();
    keelbox_store::Log::new(store.files(), Keyring::from_bytes(keys, "host"), Default::default())
        .replay_into_folders();
    let folder = store.folder(&"tenant".parse().unwrap(), TENANT, &TenantKey::from_bytes(KEY));
    assert_eq!(version.number, 50);
    folder.open(&version).unwrap().verify_all().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_could_not_replay_its_log_does_not_deny_having_the_bytes() {
    let (mut fleet, writer) = logged().await;
    drop(writer);
    fleet.cut_power(1).await;
    lose_disk(&mut fleet, 0).await;
    fleet.boot(2).await;
    fleet.disks[1].set_faults(Faults { read: 1.0, ..Faults::default() });
    fleet.boot(1).await;
    sleep(Duration::from_millis(100)).await;
    fleet.disks[1].set_faults(Faults::default());
    assert_eq!(fleet.heal(0).await, Err(HealError::Unreachable));
    sleep(A_WHILE).await;
    fleet.heal(0).await.unwrap();
}

/// The folder's sync fails, at the log's turn or before it. The owner is gone, so nothing is sent again.
#[tokio::test(start_paused = true)]
async fn a_log_file_is_kept_until_what_a_failed_sync_lost_is_durable_in_its_folder() {
    for fails_at_the_turn in [true, false] {
        let (mut fleet, writer) = logged().await;
        drop(writer);
        fleet.disks[1].set_faults(Faults { sync: 1.0, ..Faults::default() });
        if fails_at_the_turn {
            sleep(A_WHILE).await;
        } else {
            // A comparison starts over and fails too, after which a sync succeeds with nothing to write.
            assert!(fleet.host(1).folder.sync().is_err());
            let _writer = fleet.begin();
            sleep(Duration::from_millis(100)).await;
        }
        fleet.disks[1].set_faults(Faults::default());
        for _ in 0..60 {
            sleep(Duration::from_millis(500)).await;
            assert!(fleet.survives_on(1), "fails at the turn: {fails_at_the_turn}");
        }

        let _writer = fleet.begin();
        sleep(2 * A_WHILE).await;
        let left = fleet.disks[1].snapshot().0;
        assert!(log_files(&fleet).iter().all(|file| left[file].as_ref().unwrap().is_empty()));
        assert!(fleet.survives_on(1));
    }
}

/// A boot that began on an old head can heal a folder just after its tenant's tombstone has emptied it.
#[tokio::test(start_paused = true)]
async fn files_that_are_healed_after_a_copy_was_removed_go_when_the_head_is_seen_again() {
    let (mut fleet, writer) = filled().await;
    drop(writer);
    let mut tombstone = fleet.head.clone();
    fleet.fence(FenceKind::Tombstone, |_| ());
    std::mem::swap(&mut fleet.head, &mut tombstone);
    for _ in 0..2 {
        fleet.heal(0).await.unwrap();
        assert!(!fleet.segments(0).is_empty());
        fleet.host(0).mirrors.hold(&tombstone);
        sleep(Duration::from_millis(1)).await;
        assert!(fleet.segments(0).is_empty());
    }
}

/// The disk works for each comparison and commit, and fails at each turn, which so has one more file to keep.
#[tokio::test(start_paused = true)]
async fn a_disk_whose_syncs_keep_failing_does_not_fill_with_kept_log_files() {
    let (mut fleet, mut writer) = logged().await;
    let mut most = 0;
    for key in 0..30 {
        drop(writer);
        for sync in [1.0, 0.0] {
            fleet.disks[1].set_faults(Faults { sync, ..Faults::default() });
            sleep(A_WHILE).await;
            most = most.max(log_files(&fleet).len());
        }
        writer = fleet.begin();
        writer.until(|progress| progress.whole == [name(1)]).await;
        fleet.write(&writer, key, 100).await;
        assert!(fleet.survives_on(1), "key {key}");
    }
    assert!(most <= 7, "{most} files");

    sleep(2 * A_WHILE).await;
    assert!(log_files(&fleet).len() <= 2 && fleet.survives_on(1));
    fleet.write(&writer, 0, 100).await;
    let files = fleet.disks[1].snapshot().0;
    let is_used = |file| !files[file].as_ref().unwrap().is_empty();
    assert!(log_files(&fleet).iter().any(is_used), "the log takes commits again");
}

/// The folder has all earlier commits, so the harm itself loses nothing. Only the log has the later ones.
#[tokio::test(start_paused = true)]
async fn harm_to_a_log_file_in_use_does_not_hide_the_records_that_follow() {
    #[derive(Clone, Copy, Debug)]
    enum Harm {
        Rewind,
        Cut(usize),
        Flip(usize),
    }
    // The file's header, then the first record's, then the tenant's id, name and key, and then chunks.
    let flips = [0, 4, 10, 17, 18, 20, 21, 25, 40, 60, 300, 2000].map(Harm::Flip);
    for harm in [Harm::Rewind, Harm::Cut(0), Harm::Cut(1000)].into_iter().chain(flips) {
        let (mut fleet, writer) = logged().await;
        let (disk, files) = (fleet.disks[1].clone(), log_files(&fleet));
        let earlier = disk.snapshot();
        fleet.write(&writer, 50, 100).await;
        fleet.host(1).folder.sync().unwrap();
        match harm {
            Harm::Rewind => disk.rewind(&earlier, &files[0]),
            Harm::Cut(len) => disk.tamper(&files[0], |bytes| bytes.truncate(len)).unwrap(),
            Harm::Flip(at) => disk.tamper(&files[0], |bytes| bytes[at] ^= 1).unwrap(),
        }
        for key in 51..54 {
            fleet.write(&writer, key, 100).await;
            assert!(fleet.survives_on(1), "{harm:?}, key {key}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_is_not_failed_by_the_loss_of_a_segment_that_its_version_does_not_need() {
    let (mut fleet, writer) = filled().await;
    drop(writer);
    let (needed, unanchored) = (fleet.segments(0), fleet.begin());
    unanchored.put(0, 100);
    unanchored.commit().await;
    fleet.host(0).folder.files().sync().unwrap();
    drop(unanchored);
    // As a predecessor on the same disk may, with what it has left behind.
    let strays = Vec::from_iter(fleet.segments(0).into_iter().filter(|file| !needed.contains(file)));
    assert!(!strays.is_empty());
    strays.iter().for_each(|file| fleet.disks[0].machine().disk.remove(file).unwrap());
    let writer = fleet.begin();
    tokio::time::sleep(Duration::from_secs(1)).await;
    writer.shipper.check_faults().unwrap();
}
