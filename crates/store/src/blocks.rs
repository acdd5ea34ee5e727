//! Reading and writing where the disk has bad blocks: a bad sector, or a checksum of the filesystem's own that fails.
//!
//! Such a block reads as zeros. Every byte is authenticated above this, so it is then damage like any other, which is
//! healed or refused, and never an error to retry for good.

use std::{
    cell::Cell,
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use keelbox_machine::{File, is_bad_block};

/// The least that a filesystem loses at once.
const BLOCK_BYTES: u64 = 4096;
/// The most that the system reads in order to change a part of it.
const MAX_PAGE_BYTES: u64 = 64 << 10;

static BAD_READS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static BAD_READS_HERE: Cell<u64> = const { Cell::new(0) };
}

/// Blocking. Says whether `read` has met a bad block, for a caller that draws a conclusion from what it does not find.
pub fn noting_bad_blocks<T>(read: impl FnOnce() -> T) -> (T, bool) {
    let before = BAD_READS_HERE.get();
    (read(), BAD_READS_HERE.get() != before)
}

/// How many of this process's reads have met a bad block.
pub fn bad_block_reads() -> u64 {
    BAD_READS.load(Relaxed)
}

/// Blocking. `None` if the file ends first. The caller bounds `len`, and must authenticate what it gets.
pub fn read_exact(file: &dyn File, offset: u64, len: usize) -> io::Result<Option<Vec<u8>>> {
    // Not `vec![0; len]`: jemalloc zeroes a large buffer by giving its pages back, and each must then be faulted in.
    let mut bytes = std::hint::black_box(Vec::with_capacity(len));
    bytes.resize(len, 0);
    let result = file.read_at(&mut bytes, offset).or_else(|error| {
        if !is_bad_block(&error) {
            return Err(error);
        }
        BAD_READS_HERE.set(BAD_READS_HERE.get() + 1);
        // A disk that is failing could fill the log.
        if (BAD_READS.fetch_add(1, Relaxed) + 1).is_power_of_two() {
            tracing::warn!(%error, reads = bad_block_reads(), "the disk has bad blocks");
        }
        let (first, rest) = bytes.split_at_mut(len.min((BLOCK_BYTES - offset % BLOCK_BYTES) as usize));
        let mut at = offset;
        for block in std::iter::once(first).chain(rest.chunks_mut(BLOCK_BYTES as usize)) {
            if is_bad(file, block, at)? {
                block.fill(0);
            }
            at += block.len() as u64;
        }
        Ok(())
    });
    match result {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        result => result.map(|()| Some(bytes)),
    }
}

/// Blocking. Syncs files, each of which has so many unsynced bytes. The longest goes first while the disk writes the
/// others, so one commit of the filesystem's journal usually does for all.
pub fn sync_together<T, E>(
    mut files: Vec<(T, u64)>,
    start: impl Fn(&T),
    sync: impl Fn(&T) -> Result<(), E>,
) -> Result<(), E> {
    files.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
    files.iter().skip(1).for_each(|(file, _)| start(file));
    files.iter().try_for_each(|(file, _)| sync(file))
}

fn is_bad(file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
    match file.read_at(buffer, offset) {
        Err(error) if is_bad_block(&error) => Ok(true),
        result => result.map(|()| false),
    }
}

/// Blocking. Writes bytes that other copies have too, even over bad blocks. Says whether it met any before `offset`.
///
/// The system must read a block to change a part of it, so a bad one at either end is first replaced whole, by zeros.
/// A block that is unreadable only for now is lost by that, which is why an only copy is never written this way.
pub fn write_over(file: &dyn File, bytes: &[u8], offset: u64) -> io::Result<bool> {
    match file.write_at(bytes, offset) {
        Err(error) if is_bad_block(&error) => {}
        result => return result.map(|()| false),
    }
    let lost_before = clear(file, offset)?;
    clear(file, offset + bytes.len() as u64)?;
    file.write_at(bytes, offset).map(|()| lost_before)
}

/// Replaces the run of bad blocks that `offset` cuts, as far as a page can reach. Says whether there was one.
fn clear(file: &dyn File, offset: u64) -> io::Result<bool> {
    let (page, size) = (offset - offset % MAX_PAGE_BYTES, file.size()?);
    let is_lost = |start: u64| io::Result::Ok(start < size && is_bad(file, &mut [0], start)?);
    let mut start = offset - offset % BLOCK_BYTES;
    if !is_lost(start)? {
        return Ok(false);
    }
    let mut end = start + BLOCK_BYTES;
    while start > page && is_lost(start - BLOCK_BYTES)? {
        start -= BLOCK_BYTES;
    }
    while end < page + MAX_PAGE_BYTES && is_lost(end)? {
        end += BLOCK_BYTES;
    }
    // The file's last block too is written whole, though that makes the file longer.
    file.write_at(&vec![0; (end - start) as usize], start)?;
    Ok(start < offset)
}

#[cfg(test)]
mod tests;
