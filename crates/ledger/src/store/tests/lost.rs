//! Which disks are marked as lost, and that no repair hides a loss.

use super::{witnessed::Keeper, *};

/// A disk with several files of log and of witnessed anchors, and a copy of it from before the last frame of each.
async fn used_disk() -> (MemoryDisk, MemoryDisk) {
    let (disk, mut writer) = (formatted(0), witnessed::writer("a"));
    let store = Store::open(folder(&disk), 3, 2 * VOLUME_BYTES, Histogram::new([])).unwrap();
    let mut keeper = Keeper::of(&store);
    for index in 1..=30 {
        append(&store, entry(TERM, index, vec![7; 60])).await.unwrap();
    }
    keeper.keep(&[writer.anchor()]).await.unwrap();
    let before = disk.copy();
    store.log.note_committed(Position { term: TERM, index: 30 });
    append(&store, entry(TERM, 31, vec![7; 20])).await.unwrap();
    keeper.keep(&[writer.anchor()]).await.unwrap();
    store.folder.close().await;
    (disk.copy(), before)
}

fn is_lost(disk: &MemoryDisk) -> bool {
    open(disk).unwrap().report().is_lost
}

#[tokio::test]
async fn any_damaged_byte_before_the_last_frame_marks_the_disk() {
    let (disk, before) = used_disk().await;
    assert!(!is_lost(&disk.copy()) && !is_lost(&formatted(0)) && is_lost(&MemoryDisk::new(0)));
    // A note holds no data.
    for name in folder(&before).prepare().unwrap().into_iter().filter(|it| it != "extent" && it != "synced") {
        let (bytes, path) = (folder(&before).read(&name).unwrap(), Path::new("/disk/group-0").join(&name));
        // Witnessed anchors are found without their file's header.
        let first =
            if name.starts_with("witnessed") { folder(&disk).frames(&name).header().len() } else { 0 };
        for byte in first..=bytes.iter().rposition(|&byte| byte != 0).unwrap() {
            let damaged = disk.copy();
            damaged.tamper(&path, |bytes| bytes[byte] ^= 0x10).unwrap();
            assert!(is_lost(&damaged), "{name} at {byte}");
        }
    }
}

#[tokio::test]
async fn a_disk_that_was_copied_back_without_a_sync_outlasts_a_power_cut_after_its_start() {
    let ((backup, _), disk) = (used_disk().await, MemoryDisk::new(0));
    folder(&disk).prepare().unwrap();
    for name in folder(&backup).prepare().unwrap() {
        let file = folder(&disk).open(&name, keelbox_machine::Open::New).unwrap();
        file.write_at(&folder(&backup).read(&name).unwrap(), 0).unwrap();
    }
    assert!(!is_lost(&disk));
    let store = open(&disk.copy_after_power_cut(Loss::All)).unwrap();
    assert!(!store.report().is_lost);
    assert_eq!(positions(&store).await, positions(&open(&backup).unwrap()).await);
}

#[tokio::test]
async fn missing_files_mark_the_disk() {
    let (disk, _) = used_disk().await;
    for missing in ["snapshot", "log", "log-0000000000", "log-0000000001", "witnessed"] {
        let damaged = disk.copy();
        let names = folder(&damaged).prepare().unwrap();
        names.iter().filter(|it| it.starts_with(missing)).for_each(|it| folder(&damaged).remove(it).unwrap());
        assert!(is_lost(&damaged), "{missing}");
    }
}

#[tokio::test]
async fn files_that_have_lost_their_ends_mark_the_disk_until_it_is_repaired() {
    let (disk, _) = used_disk().await;
    let logs = folder(&disk).prepare().unwrap().into_iter().filter(|it| it.starts_with("log"));
    for name in [logs.max().unwrap(), "witnessed-0000000000".to_owned()] {
        let (bytes, path) = (folder(&disk).read(&name).unwrap(), Path::new("/disk/group-0").join(&name));
        for end in 0..=bytes.iter().rposition(|&byte| byte != 0).unwrap() {
            let damaged = disk.copy();
            let cut =
                |bytes: &mut Vec<u8>| if end % 2 == 0 { bytes.truncate(end) } else { bytes[end..].fill(0) };
            damaged.tamper(&path, cut).unwrap();
            let store = open(&damaged).unwrap();
            assert!(store.report().is_lost, "{name} from {end}");
            Keeper::of(&store).keep(&[]).await.unwrap();
            store.lost.clear().unwrap();
            assert!(!is_lost(&damaged.copy_after_power_cut(Loss::All)), "{name} from {end}");
        }
    }
}

#[tokio::test]
async fn witnessed_files_with_no_frame_mark_the_disk_with_no_note() {
    let (disk, _) = used_disk().await;
    disk.tamper("/disk/group-0/witnessed-0000000000".as_ref(), |bytes| bytes.fill(0)).unwrap();
    folder(&disk).remove("synced").unwrap();
    assert!(is_lost(&disk));
}

#[tokio::test]
async fn the_mark_outlasts_a_power_cut_at_any_step_of_the_repair_until_it_is_cleared() {
    let (disk, _) = used_disk().await;
    for name in ["log-0000000001", "witnessed-0000000000"] {
        for steps in 0.. {
            let damaged = disk.copy();
            damaged.tamper(&Path::new("/disk/group-0").join(name), |bytes| bytes[99] ^= 1).unwrap();
            damaged.stop_after(steps);
            if let Ok(store) = open(&damaged) {
                drop(Keeper::of(&store).keep(&[]).await);
            }
            let after = damaged.copy_after_power_cut(Loss::Random);
            assert!(is_lost(&after) && is_lost(&after), "{name} after {steps} steps");
            if !damaged.has_stopped() {
                open(&after).unwrap().lost.clear().unwrap();
                assert!(!is_lost(&after.copy_after_power_cut(Loss::All)));
                break;
            }
        }
    }
}

/// B1002.
#[tokio::test]
async fn a_mark_that_could_not_be_written_is_written_by_the_next_call() {
    let (disk, _) = used_disk().await;
    let store = open(&disk).unwrap();
    disk.stop_after(0);
    assert!(store.lost.set().is_err() && store.lost.set().is_err());
    disk.carry_on();
    store.lost.set().unwrap();
    assert!(is_lost(&disk.copy_after_power_cut(Loss::All)));
}
