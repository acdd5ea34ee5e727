//! The in-memory disk keeps what an honest disk promises, and no more.

use std::{collections::BTreeSet, io::ErrorKind, path::Path, sync::Arc};

use keelbox_machine::{
    Disk, File, Open, is_bad_block, is_out_of_space,
    memory::{Faults, Loss, MemoryDisk, Snapshot},
};

fn path(text: &str) -> &Path {
    Path::new(text)
}

fn read(disk: &MemoryDisk, name: &str) -> Option<Vec<u8>> {
    let file = disk.open(path(name), Open::Existing).ok()?;
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    Some(bytes)
}

/// A disk with `/d/f`, which durably holds `old`.
fn disk_with_file(seed: u64) -> (MemoryDisk, Arc<dyn File>) {
    let disk = MemoryDisk::new(seed);
    disk.create_dir(path("/d")).unwrap();
    let file = disk.open(path("/d/f"), Open::OrCreate).unwrap();
    file.write_at(b"old", 0).unwrap();
    file.sync().unwrap();
    disk.sync_dir(path("/d")).unwrap();
    disk.sync_dir(path("/")).unwrap();
    (disk, file)
}

#[test]
fn a_power_cut_drops_tears_and_reorders_only_what_is_unsynced() {
    let after_cut = |seed| {
        let (disk, file) = disk_with_file(seed);
        file.write_at(&[1; 200], 3).unwrap();
        file.write_at(&[2; 10], 203).unwrap();
        disk.power_cut(Loss::Random);
        assert!(file.write_at(b"x", 0).is_err());
        read(&disk, "/d/f").unwrap()
    };
    let outcomes: BTreeSet<_> = (0..200).map(after_cut).collect();
    let ones = |bytes: &[u8]| bytes.iter().filter(|byte| **byte == 1).count();
    assert!(outcomes.iter().all(|bytes| bytes.starts_with(b"old")));
    assert!(outcomes.contains(&b"old"[..]));
    assert!(outcomes.iter().any(|bytes| (1..200).contains(&ones(bytes))));
    assert!(outcomes.iter().any(|bytes| ones(bytes) == 0 && bytes.ends_with(&[2; 10])));
    assert_eq!(outcomes, (0..200).map(after_cut).collect());
}

#[test]
fn a_name_needs_its_folder_synced_and_a_rename_is_atomic() {
    let outcomes: BTreeSet<_> = (0..50)
        .map(|seed| {
            let (disk, _) = disk_with_file(seed);
            let file = disk.open(path("/d/next"), Open::OrCreate).unwrap();
            file.write_at(b"new", 0).unwrap();
            file.sync().unwrap();
            assert_eq!(read(&disk.copy_after_power_cut(Loss::All), "/d/next"), None);
            disk.rename(path("/d/next"), path("/d/f")).unwrap();
            disk.power_cut(Loss::Random);
            read(&disk, "/d/f").unwrap()
        })
        .collect();
    assert_eq!(outcomes, [b"new".to_vec(), b"old".to_vec()].into());
}

#[test]
fn a_retried_sync_does_not_save_what_a_failed_one_dropped() {
    let lost = (0..20).filter(|seed| {
        let (disk, file) = disk_with_file(*seed);
        file.write_at(b"new", 0).unwrap();
        disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
        assert!(file.sync().is_err());
        disk.set_faults(Faults::default());
        file.sync().unwrap();
        assert_eq!(read(&disk, "/d/f").unwrap(), b"new");
        read(&disk.copy_after_power_cut(Loss::All), "/d/f").unwrap() == b"old"
    });
    assert!(lost.count() > 0);
}

#[test]
fn a_disk_fills_and_stops() {
    let (disk, file) = disk_with_file(0);
    disk.set_capacity(Some(5));
    assert_eq!(file.write_at(b"abc", 3).unwrap_err().kind(), ErrorKind::StorageFull);
    disk.stop_after(1);
    file.write_at(b"ab", 3).unwrap();
    assert_eq!(disk.space(path("/d")).unwrap().free_bytes, 0);
    assert!(file.sync().is_err() && disk.has_stopped());
    disk.power_cut(Loss::All);
    assert_eq!(read(&disk, "/d/f").unwrap(), b"old");
}

#[test]
fn a_rewind_is_durable_and_reaches_open_files() {
    let (disk, file) = disk_with_file(0);
    let before = disk.snapshot();
    file.write_at(b"newer", 0).unwrap();
    disk.open(path("/d/g"), Open::OrCreate).unwrap();
    disk.rewind(&before, path("/d"));
    assert_eq!(file.size().unwrap(), 3);
    assert_eq!(disk.copy_after_power_cut(Loss::Random).snapshot(), before);
    assert_eq!(disk.copy().snapshot(), before);
    disk.rewind(&Snapshot::default(), path("/"));
    assert!(disk.list(path("/")).unwrap().is_empty());
}

#[test]
fn a_bad_block_stays_bad_until_all_of_it_is_written() {
    let (disk, file) = disk_with_file(0);
    file.write_at(&[1; 10_000], 0).and_then(|()| file.sync()).unwrap();
    disk.spoil(path("/d/f"), 5000..5001).unwrap();
    disk.power_cut(Loss::All);
    let file = disk.open(path("/d/f"), Open::Existing).unwrap();
    file.read_at(&mut [0; 4096], 0).unwrap();
    assert!(is_bad_block(&file.read_at(&mut [0; 2], 4095).unwrap_err()));
    assert!(is_bad_block(&file.write_at(&[2; 4095], 4096).unwrap_err()));
    file.write_at(&[2; 4096], 4096).unwrap();
    assert_eq!(read(&disk, "/d/f").unwrap()[4095..4097], [1, 2]);
}

#[test]
fn a_quota_stops_writes_and_does_not_show_in_the_free_space() {
    let (disk, file) = disk_with_file(0);
    disk.set_quota(Some(5));
    assert!(is_out_of_space(&file.write_at(b"abc", 3).unwrap_err()));
    assert!(disk.space(path("/d")).unwrap().free_bytes > 1 << 30);
}

#[test]
fn a_failed_sync_is_heard_by_each_file_that_was_open_and_by_no_other() {
    let (disk, first) = disk_with_file(0);
    let open = || disk.open(path("/d/f"), Open::Existing).unwrap();
    let second = open();
    disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
    first.sync().unwrap_err();
    disk.set_faults(Faults::default());
    assert_eq!(
        [&first, &second, &second, &open()].map(|file| file.sync().is_ok()),
        [true, false, true, true]
    );
}

#[test]
fn bytes_that_are_unsynced_at_the_last_close_can_be_lost_in_silence() {
    let (disk, file) = disk_with_file(0);
    disk.lose_unsynced_on_close();
    file.write_at(b"new", 0).unwrap();
    drop(file);
    disk.open(path("/d/f"), Open::Existing).unwrap().sync().unwrap();
    assert_eq!(read(&disk.copy_after_power_cut(Loss::All), "/d/f").unwrap(), b"old");
}
