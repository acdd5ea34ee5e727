//! What a hostile host does to a disk, and how the right bytes come back.

use std::path::{Path, PathBuf};

use keelbox_machine::{
    Disk, Open,
    memory::{MemoryDisk, Snapshot},
};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use crate::fleet::DISK;

/// The whole disk, one of its folders or one of its files.
pub fn some_path(disk: &MemoryDisk, rng: &mut SmallRng) -> PathBuf {
    let files = disk.files(Path::new(DISK));
    match (files.choose(rng), rng.random_range(0..3)) {
        (Some(file), 0) => file.clone(),
        (Some(file), 1) => file.parent().expect("a file is in a folder").to_owned(),
        _ => DISK.into(),
    }
}

/// Empties everything at or below `path`, but leaves the drive mounted.
pub fn wipe(disk: &MemoryDisk, path: &Path) {
    disk.rewind(&Snapshot([(DISK.into(), None)].into()), path);
}

/// Flips a bit in, spoils a block of, or truncates, some file that is not empty, and returns its path.
pub fn damage(disk: &MemoryDisk, rng: &mut SmallRng) -> Option<PathBuf> {
    let path = disk.files(Path::new(DISK)).choose(rng)?.clone();
    if rng.random_ratio(1, 4) {
        let at = rng.random_range(0..disk.size(&path).ok()?.max(1));
        return disk.spoil(&path, at..at + 1).ok().map(|()| path);
    }
    let edit = |bytes: &mut Vec<u8>| {
        // Logs end in zeros that hold nothing.
        let written = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let at = rng.random_range(0..=written);
        match bytes.get_mut(at).filter(|_| rng.random_ratio(2, 3)) {
            // A zero is not flipped, since `mend` takes it for a hole. The zeros at the end are cut short instead.
            Some(0) => bytes.truncate(written.midpoint(bytes.len())),
            Some(byte) => *byte ^= 1 << rng.random_range(0..8),
            None => bytes.truncate(at),
        }
    };
    disk.tamper(&path, edit).ok().map(|()| path)
}

/// Lays the bytes of `good` over the disk. Each position of a segment has one legal value, so nothing that was
/// written since is harmed. A log file is used again and again, so it comes back under a name that is not in use.
pub fn mend(disk: &MemoryDisk, good: &Snapshot) {
    let log = Path::new(DISK).join("log");
    let names = (disk.files(&log).len()..).map(|number| log.join(format!("mended-{number}")));
    let mut unused = names.filter(|it| disk.size(it).is_err());
    for (path, good) in &good.0 {
        let path = &(path.parent() == Some(&log)).then(|| unused.next()).flatten().unwrap_or(path.clone());
        let Some(good) = good else {
            disk.create_dir(path).expect("the disk works");
            continue;
        };
        disk.open(path, Open::OrCreate).expect("the disk works");
        let overlay = |bytes: &mut Vec<u8>| {
            bytes.resize(bytes.len().max(good.len()), 0);
            bytes
                .iter_mut()
                .zip(good.iter())
                .filter(|(_, good)| **good != 0)
                .for_each(|(byte, good)| *byte = *good);
        };
        disk.tamper(path, overlay).expect("the file was just opened");
    }
    disk.rewind(&disk.snapshot(), Path::new("/"));
}
