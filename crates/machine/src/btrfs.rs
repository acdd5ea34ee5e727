//! Makes btrfs tell of its free space, and give it back, as other filesystems do.
//!
//! Until its next commit, it shows what has been written as free, even once that is synced, and what has been removed
//! as used. And it frees an extent only once no byte of it is left in any file.
#![allow(clippy::disallowed_methods, reason = "this is part of the real disk")]

use std::{
    fs, io,
    os::fd::{AsFd, AsRawFd, BorrowedFd},
    path::PathBuf,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatfs, fstatvfs};

const MAGIC: u32 = 0x9123_683e;
/// A file that is allocated in pieces of this size can be given back in them.
const EXTENT_BYTES: u64 = 128 << 10;
/// With more free space than this, or than a quarter of the disk, nobody waits for what has been removed.
const ROOMY_BYTES: u64 = 4 << 30;
/// Between two commits that we ask for, at least. It is also four times as long as the last one took.
const COMMIT_REST: Duration = Duration::from_millis(200);

static NEXT_COMMIT: Mutex<Option<Instant>> = Mutex::new(None);

pub(crate) fn holds(file: impl AsFd) -> bool {
    fstatfs(file).is_ok_and(|it| it.f_type as u32 == MAGIC)
}

pub(crate) fn free_bytes(folder: BorrowedFd) -> io::Result<u64> {
    let (counts, stat) = (counts_of(folder), fstatvfs(folder)?);
    let count = |name| fs::read_to_string(counts.as_ref()?.join(name)).ok()?.trim().parse::<u64>().ok();
    let written =
        || ["bytes_may_use", "bytes_reserved"].into_iter().filter_map(count).fold(0, u64::saturating_add);
    let look = || -> io::Result<u64> {
        // What a commit counts in between must not be taken off twice.
        let (before, stat, after) = (written(), fstatvfs(folder)?, written());
        Ok((stat.f_bavail * stat.f_frsize).saturating_sub(before.min(after)))
    };
    let free_bytes = look()?;
    let is_short = free_bytes < ROOMY_BYTES.min(stat.f_blocks * stat.f_frsize / 4);
    let Some(mut next) = NEXT_COMMIT.try_lock().filter(|next| is_short && **next < Some(Instant::now()))
    else {
        return Ok(free_bytes);
    };
    let began = Instant::now();
    let _ = fs::File::open(format!("/proc/self/fd/{}", folder.as_raw_fd())).map(rustix::fs::syncfs);
    *next = Some(Instant::now() + COMMIT_REST.max(4 * began.elapsed()));
    look()
}

/// The folder of `/sys` with the counts of the filesystem's data.
fn counts_of(file: BorrowedFd) -> Option<PathBuf> {
    // The first word of its id is made of the first and third of its UUID.
    let word = fstatvfs(file).ok()?.f_fsid as u32;
    fs::read_dir("/sys/fs/btrfs").ok()?.flatten().find_map(|entry| {
        let uuid = u128::from_str_radix(&entry.file_name().to_str()?.replace('-', ""), 16).ok()?;
        (((uuid >> 96) ^ (uuid >> 32)) as u32 == word).then(|| entry.path().join("allocation/data"))
    })
}

pub(crate) fn allocate(file: &fs::File, size: u64) -> io::Result<()> {
    let piece =
        |start: u64| fallocate(file.as_fd(), FallocateFlags::empty(), start, EXTENT_BYTES.min(size - start));
    Ok((file.metadata()?.len()..size).step_by(EXTENT_BYTES as usize).try_for_each(piece)?)
}

/// Whoever cuts a file short looks next for the room that this has made.
pub(crate) fn note_truncation() {
    *NEXT_COMMIT.lock() = None;
}
