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
/// With less written since the last commit, or under a quarter of the free space, an estimate will do.
const DOUBT_BYTES: u64 = 16 << 20;
/// Between two commits that we ask for where an estimate would do. It is also four times as long as the last one took.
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
    let shown = || fstatvfs(folder).map(|it| it.f_bavail * it.f_frsize);
    // What a commit counts in between must not be taken off twice.
    let (before, shown_bytes, after) = (written(), shown()?, written());
    let written_bytes = before.min(after);
    let free_bytes = shown_bytes.saturating_sub(written_bytes);
    let is_short = free_bytes < ROOMY_BYTES.min(stat.f_blocks * stat.f_frsize / 4);
    // What was written may only have taken the place of what was removed, and only a commit can tell.
    let is_in_doubt = written_bytes > DOUBT_BYTES.max(shown_bytes / 4);
    let turn = match (is_short, is_in_doubt) {
        (false, _) => None,
        (true, true) => Some(NEXT_COMMIT.lock()),
        (true, false) => NEXT_COMMIT.try_lock().filter(|next| **next < Some(Instant::now())),
    };
    let Some(mut next) = turn else { return Ok(free_bytes) };
    let began = Instant::now();
    let path = format!("/proc/self/fd/{}", folder.as_raw_fd());
    let is_committed = fs::File::open(path).is_ok_and(|folder| rustix::fs::syncfs(folder).is_ok());
    *next = Some(Instant::now() + COMMIT_REST.max(4 * began.elapsed()));
    // This was exact at the commit. Later writes are left for the next look, like later removals.
    Ok(if is_committed { shown()? } else { free_bytes })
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
