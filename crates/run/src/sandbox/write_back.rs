//! Finds out what the kernel has in a part of a file. It runs in the sandbox's first process, for the [`super::syncer`].

use super::syncer::{Found, MAX_READ_BYTES, close_later, reopen, sync};
use crate::sys;
use rustix::fs::{self, OFlags};
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::LazyLock;

/// One read covers no more.
const MAX_CALL_BYTES: u64 = 1 << 30;

/// Returns once every page of the range that was dirty has been written back and answered. If it `peeks`, it does that
/// only up to the first page that is in the cache, and gives some bytes from there.
pub fn write_back(file: &OwnedFd, range: Range<u64>, peeks: bool) -> io::Result<Found> {
    let end = range.end.min(fs::fstat(file)?.st_size as u64).max(range.start);
    let at = if peeks { first_cached(file, range.start..end) } else { end };
    if range.start < at {
        sync(|| sys::write_back(file.as_fd(), range.start, at - range.start))?;
        if copies_pages() {
            await_copies(file, range.start.max(at.saturating_sub(MAX_CALL_BYTES))..at)?;
        }
    }
    if at == end {
        return Ok(Found { at: range.end, bytes: Vec::new() });
    }
    let cached = first_missing(file, at..end.min(at + MAX_READ_BYTES as u64));
    Ok(Found { at, bytes: read(reopen(file, OFlags::RDONLY)?, at..cached)? })
}

/// Through the page cache, and with no reading ahead. Gives less at the end of the file.
pub fn read(file: OwnedFd, Range { start, end }: Range<u64>) -> io::Result<Vec<u8>> {
    fs::fadvise(&file, 0, None, fs::Advice::Random)?;
    let mut bytes = vec![0; (end - start) as usize];
    let len = rustix::io::retry_on_intr(|| rustix::io::pread(&file, &mut bytes[..], start))?;
    bytes.truncate(len);
    close_later(file).map(|()| bytes)
}

/// Before 6.16, Linux writes back copies, and counts a page as written once its copy is queued. Allowing for that is safe
/// on any kernel, but is slower, and takes a handle that can read, which breaks a lease.
pub fn copies_pages() -> bool {
    static COPIES: LazyLock<bool> = LazyLock::new(|| {
        let system = rustix::system::uname();
        let release = system.release().to_string_lossy();
        let mut numbers =
            release.split(|it: char| !it.is_ascii_digit()).map(|it| it.parse().unwrap_or(0_u32));
        (numbers.next(), numbers.next()) < (Some(6), Some(16))
    });
    *COPIES
}

/// A direct read first waits for the copies in its range, and takes no lock if there are none.
fn await_copies(file: &OwnedFd, Range { start, end }: Range<u64>) -> io::Result<()> {
    let direct = reopen(file, OFlags::RDONLY | OFlags::DIRECT)?;
    let waited = sync(|| sys::read_into_nowhere(direct.as_fd(), start, end - start));
    close_later(direct).and(waited)
}

/// Gives the range's end if none of it is in the cache.
fn first_cached(file: &OwnedFd, Range { mut start, mut end }: Range<u64>) -> u64 {
    while start < end {
        let middle = start + (end - start) / 2;
        if may_be_cached(file, start, middle + 1 - start) {
            end = middle;
        } else {
            start = middle + 1;
        }
    }
    end
}

/// Gives the range's end if all of it is in the cache.
fn first_missing(file: &OwnedFd, Range { mut start, end }: Range<u64>) -> u64 {
    while start < end && may_be_cached(file, start, 1) {
        start = (start + 1).next_multiple_of(rustix::param::page_size() as u64);
    }
    start.min(end)
}

/// A container may forbid the question. Reading a page that is not there gives the right bytes too, only later.
fn may_be_cached(file: &OwnedFd, start: u64, len: u64) -> bool {
    !sys::cached_pages(file.as_fd(), start, len).is_ok_and(|count| count == 0)
}
