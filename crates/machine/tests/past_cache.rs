//! Files that are opened for paced reading, past the page cache.
#![allow(clippy::disallowed_methods)]

use std::{io::ErrorKind, sync::Arc};

use keelbox_machine::{Gauge, Open, Os};

/// What this thread has had a drive read.
fn fetched_bytes() -> u64 {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap()
}

#[test]
fn their_bytes_come_from_the_drive_and_are_no_load_that_excuses_slowness() {
    let (dir, gauge) = (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), Arc::<Gauge>::default());
    let (disk, path) = (gauge.watch(Arc::new(Os)), dir.path().join("file"));
    let bytes = Vec::from_iter((0..100_001).map(|it| (it % 251) as u8));
    let file = disk.open(&path, Open::New).unwrap();
    file.write_at(&bytes, 0).and_then(|()| file.sync()).unwrap();
    let read = |how| {
        let (mut buffer, load, fetched) = (vec![0; 100_000], gauge.load(), fetched_bytes());
        let file = disk.open(&path, how).unwrap();
        file.read_at(&mut buffer, 1).unwrap();
        assert!(buffer == bytes[1..]);
        let counts = (gauge.load().bytes_since(load), fetched_bytes() - fetched >= 100_000);
        assert_eq!(file.read_at(&mut buffer, 2).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        counts
    };
    rustix::fs::fadvise(std::fs::File::open(&path).unwrap(), 0, None, rustix::fs::Advice::DontNeed).unwrap();
    // This brings the file into the cache, and shows whether the filesystem has a drive at all.
    let (load_bytes, has_drive) = read(Open::ToRead);
    assert_eq!((load_bytes, read(Open::PastCache)), (100_000, (0, has_drive)));
}
