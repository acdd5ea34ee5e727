//! The bytes of regular files. Nothing is stored past a file's size, so growing it leaves a hole.

use std::ops::Range;

use bytes::Bytes;
use keelbox_volume::protocol::{MAX_FETCHED_HOLES, MAX_FILE_BYTES, MAX_RUN_BYTES, Usage};
use rustix::{fs::FileType, io::Errno};

use super::{
    Tree,
    format::{Inode, Part, VOLUME, decode, key},
    holes::without,
};
use crate::volume::store::{MAX_CALL_PUNCH_BYTES, Stop};

/// The unit of `st_blocks` and `df`. As on a disk, a store needs room only if it falls in a block that had no data.
pub const BLOCK_BYTES: u64 = 4096;
/// A file up to this size is fetched along with its neighbours.
const SMALL_FILE_BYTES: u64 = 64 << 10;

static ZEROS: [u8; MAX_RUN_BYTES] = [0; _];

/// An `fallocate` under way. It is done when `range` is empty.
pub struct Allocate {
    pub range: Range<u64>,
    /// The range is to read as zeros.
    pub punches: bool,
    keeps_size: bool,
    has_asked_usage: bool,
}

impl Allocate {
    pub fn new(range: Range<u64>, punches: bool, keeps_size: bool) -> Self {
        Self { range, punches, keeps_size, has_asked_usage: false }
    }
}

impl Tree<'_> {
    /// Up to `len` bytes, which is at most [`MAX_RUN_BYTES`]. Fewer only at the end of the file.
    pub fn read(&mut self, number: u64, offset: u64, len: usize) -> Result<Vec<Bytes>, Stop> {
        let inode = self.inode(number)?;
        let range = offset..inode.size.min(offset.saturating_add(len as u64));
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let parts = self.gather(number, &inode, range.clone());
        let data_end = inode.holes.next(range.end).map_or(inode.size, |hole| hole.start);
        for ahead in self.store.read_ahead.note(number, &range, data_end) {
            self.store.prefetch(number, ahead);
        }
        if parts.is_err() && inode.size <= SMALL_FILE_BYTES {
            self.prefetch_neighbours(number);
        }
        parts
    }

    /// Reads for the page cache. Also says whether the file has thereby come to hide stores in its holes.
    pub fn read_pages(&mut self, number: u64, offset: u64, len: usize) -> Result<(Vec<Bytes>, bool), Stop> {
        let (parts, pages) = (self.read(number, offset, len)?, offset..offset.saturating_add(len as u64));
        let Inode { holes, size, .. } = self.inode(number)?;
        // Whole pages past our end lie in a hole that a write under way is making.
        let has_hole = holes.bytes_within(&pages) > 0
            || pages.end > size.next_multiple_of(rustix::param::page_size() as u64);
        let handles = &mut self.mounted.handles;
        let hid_stores = handles.may_hide_stores(number);
        if has_hole {
            handles.note_read(number, &pages);
        }
        Ok((parts, handles.may_hide_stores(number) && !hid_stores))
    }

    /// Takes at most [`MAX_RUN_BYTES`] of the kernel's pages. Says whether the file has more blocks, which the
    /// kernel may not notice by itself.
    ///
    /// A write has been admitted before it began. A store has not, so it alone can find no room here.
    pub fn write(&mut self, number: u64, offset: u64, bytes: &Bytes) -> Result<bool, Stop> {
        assert!(bytes.len() <= MAX_RUN_BYTES);
        let mut inode = self.inode(number)?;
        let range = offset..within_limit(offset.saturating_add(bytes.len() as u64))?;
        let old_blocks = data_blocks(&inode);
        let may_be_store = self.mounted.handles.is_mappable(number);
        self.store.admit_shown(if may_be_store { empty_block_bytes(&inode, &range) } else { 0 })?;
        self.mounted.handles.edges.note_write(number, &range);
        // A write's pages can arrive after it has let go of the file's lock.
        self.mounted.handles.unextended.entry(number).and_modify(|size| *size = range.end.max(*size));
        let punched = self.mounted.handles.punched(number).unwrap_or_default();
        for piece in without(&[range], &punched) {
            let within = (piece.start - offset) as usize..(piece.end - offset) as usize;
            self.store_piece(number, &mut inode, piece.start, bytes.slice(within));
        }
        self.store_written(number, &inode);
        Ok(data_blocks(&inode) != old_blocks)
    }

    /// Does a bounded part of an `fallocate`.
    ///
    /// It takes room by storing zeros, which can then be rewritten at the quota. Past the file's size nothing can be
    /// stored, so there it only checks for room.
    pub fn allocate(&mut self, number: u64, job: &mut Allocate) -> Result<(), Stop> {
        let mut inode = self.inode(number)?;
        let Range { start, end } = job.range;
        within_limit(end)?;
        let needed = inode.holes.bytes_within(&job.range) + end.saturating_sub(start.max(inode.size));
        if !job.punches && needed > 0 && !self.store.has_room_for(needed) {
            let Usage { used_bytes, quota_bytes } = self.store.swept_usage(&mut job.has_asked_usage)?;
            if needed > quota_bytes.saturating_sub(used_bytes) {
                return Err(Errno::NOSPC.into());
            }
        }
        self.store.admit(0)?;
        let within = next_data(&inode, start)..end.min(inode.size);
        job.range.start = if job.punches && !within.is_empty() {
            self.punch_some(number, &mut inode, within)?
        } else if !job.punches {
            self.fill_some(number, &mut inode, job)?
        } else {
            end
        };
        // The kernel takes the new size only if the call succeeds.
        if job.range.is_empty() && !job.keeps_size && end > inode.size {
            self.resize(number, &mut inode, end);
        }
        self.store_written(number, &inode);
        Ok(())
    }

    /// Stores zeros in the first hole of the job's range, and says how far it has come.
    fn fill_some(&mut self, number: u64, inode: &mut Inode, job: &Allocate) -> Result<u64, Stop> {
        // The whole size comes first, so that a crash cannot leave one that no call has asked for.
        if !job.keeps_size && job.range.end > inode.size {
            self.mounted.handles.unextended.insert(number, inode.size);
            self.resize(number, inode, job.range.end);
            return Ok(job.range.start);
        }
        let end = job.range.end.min(inode.size);
        // The inode may have no place for the hole that this has made.
        let added = self.mounted.handles.unextended.get(&number).map_or(inode.size, |size| *size)..u64::MAX;
        let hole = inode.holes.next(job.range.start).filter(|hole| hole.start < added.start).unwrap_or(added);
        let start = hole.start.max(job.range.start);
        let unknown = job.range.start..start.min(end);
        if !unknown.is_empty()
            && self.store.may_ask_more
            && let Some(reached) = self.fill_forgotten(number, inode, unknown)?
        {
            return Ok(reached);
        }
        if start >= end {
            return Ok(job.range.end);
        }
        let piece = start..hole.end.min(end).min(start + ZEROS.len() as u64);
        let len = (piece.end - piece.start) as usize;
        self.store.admit(len)?;
        self.store_piece(number, inode, start, Bytes::from_static(&ZEROS[..len]));
        Ok(piece.end)
    }

    /// Stores zeros in the first holes of a range in which the inode remembers none, and says how far it has come. Gives
    /// `None` if the range has none at all.
    fn fill_forgotten(
        &mut self,
        number: u64,
        inode: &mut Inode,
        range: Range<u64>,
    ) -> Result<Option<u64>, Stop> {
        let mut reached = range.end.min(range.start + MAX_CALL_PUNCH_BYTES);
        let holes = self.store.holes(number, range.start..reached)?;
        if holes.is_empty() {
            return Ok((reached < range.end).then_some(reached));
        }
        let (mut pieces, mut left_bytes) = (Vec::new(), ZEROS.len());
        for hole in holes.iter().take(MAX_FETCHED_HOLES) {
            let len = left_bytes.min((hole.end - hole.start) as usize);
            pieces.push((hole.start, len));
            (reached, left_bytes) = (hole.start + len as u64, left_bytes - len);
            if left_bytes == 0 {
                break;
            }
        }
        self.store.admit(ZEROS.len() - left_bytes)?;
        for (start, len) in pieces {
            self.store_piece(number, inode, start, Bytes::from_static(&ZEROS[..len]));
        }
        Ok(Some(reached))
    }

    /// Ends an `fallocate`. If it has failed, the kernel has kept the file's old size.
    pub fn end_allocation(&mut self, number: u64, has_failed: bool) -> Result<(), Stop> {
        if has_failed && let Some(&size) = self.mounted.handles.unextended.get(&number) {
            let mut inode = self.inode(number)?;
            self.store.admit(0)?;
            self.resize(number, &mut inode, size);
            self.store_written(number, &inode);
        }
        self.mounted.handles.unextended.remove(&number);
        Ok(())
    }

    /// Whether every byte of `range` is stored, as far as the inode knows.
    pub fn has_data(&mut self, number: u64, range: &Range<u64>) -> Result<bool, Stop> {
        let inode = self.inode(number)?;
        Ok(range.end <= inode.size && inode.holes.bytes_within(range) == 0)
    }

    fn store_piece(&mut self, number: u64, inode: &mut Inode, offset: u64, bytes: Bytes) {
        let piece = offset..offset + bytes.len() as u64;
        self.store.write(number, offset, bytes, inode.size);
        inode.holes.add(inode.size..piece.start);
        inode.holes.fill(&piece);
        inode.size = inode.size.max(piece.end);
    }

    /// Punches from the start of `range`, and says how far it has come.
    fn punch_some(&mut self, number: u64, inode: &mut Inode, range: Range<u64>) -> Result<u64, Stop> {
        // A long range may be mostly holes that the inode does not remember. Only the owner can skip those.
        let is_long = range.end - range.start > MAX_CALL_PUNCH_BYTES;
        let data = if is_long { self.store.next_data(number, range.start)? } else { range.start };
        let end = range.end.min(data.saturating_add(MAX_CALL_PUNCH_BYTES));
        if data < end {
            self.store.punch(number, data..end);
        }
        inode.holes.add(range.start..end);
        self.mounted.handles.note_punch(number, range.start..end);
        Ok(end)
    }

    /// `SEEK_DATA`, or `SEEK_HOLE`.
    pub fn seek(&mut self, number: u64, offset: u64, wants_data: bool) -> Result<u64, Stop> {
        let mut inode = self.inode(number)?;
        self.mounted.handles.keep_certain(number, &mut inode.holes, inode.size);
        let data = next_data(&inode, offset);
        match wants_data {
            true if data < inode.size => Ok(data),
            false if offset < inode.size => {
                Ok(inode.holes.next(offset).map_or(inode.size, |hole| hole.start.max(offset)))
            }
            _ => Err(Errno::NXIO.into()),
        }
    }

    /// See [`crate::volume::store::Store::usage`].
    pub fn usage(&mut self, has_asked: &mut bool) -> Result<Usage, Stop> {
        self.store.usage(has_asked)
    }

    pub(super) fn resize(&mut self, number: u64, inode: &mut Inode, size: u64) {
        self.mounted.handles.edges.cut(number, size);
        if size < inode.size {
            self.store.truncate(number, size);
            inode.holes.fill(&(size..u64::MAX));
        }
        inode.holes.add(inode.size..size);
        inode.size = size;
    }

    fn prefetch_neighbours(&mut self, number: u64) {
        for other in self.store.read_ahead.note_small(number).filter(|other| *other != VOLUME) {
            if let Some(row) = self.store.cached(&key(other, Part::Inode, &[]))
                && let Ok(inode) = decode::<Inode>(&row)
                && inode.kind() == FileType::RegularFile
                && (1..=SMALL_FILE_BYTES).contains(&inode.size)
            {
                self.store.prefetch(other, 0..inode.size);
            }
        }
    }

    fn gather(&mut self, number: u64, inode: &Inode, mut range: Range<u64>) -> Result<Vec<Bytes>, Stop> {
        let mut parts = Vec::new();
        while !range.is_empty() {
            let hole = inode.holes.next(range.start).unwrap_or(range.end..range.end);
            let end = if hole.start > range.start {
                self.store.read(number, range.start..hole.start.min(range.end), range.end, &mut parts)?;
                hole.start
            } else {
                let end = hole.end.min(range.end).min(range.start + ZEROS.len() as u64);
                parts.push(Bytes::from_static(&ZEROS[..(end - range.start) as usize]));
                end
            };
            range.start = end;
        }
        Ok(parts)
    }
}

pub fn data_blocks(inode: &Inode) -> u64 {
    (inode.size - inode.holes.bytes_within(&(0..inode.size))).div_ceil(BLOCK_BYTES)
}

fn empty_block_bytes(inode: &Inode, range: &Range<u64>) -> usize {
    let is_empty = |start: &u64| {
        let block = *start..range.end.min(start + BLOCK_BYTES);
        inode.holes.bytes_within(&block) == block.end - block.start
    };
    range.clone().step_by(BLOCK_BYTES as usize).filter(is_empty).count() * BLOCK_BYTES as usize
}

fn next_data(inode: &Inode, offset: u64) -> u64 {
    inode.holes.next(offset).filter(|hole| hole.start <= offset).map_or(offset, |hole| hole.end)
}

pub(super) fn within_limit(size: u64) -> Result<u64, Errno> {
    if size <= MAX_FILE_BYTES { Ok(size) } else { Err(Errno::FBIG) }
}
