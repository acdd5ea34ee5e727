//! One layer of a file's extents, as entries of the region.
//!
//! An extent's key is its file's prefix, its layer and the offset of its *end*, so a forward scan from any offset
//! starts at the extent that covers it. The extents of a layer never overlap.

use std::ops::Range;

use bytes::Bytes;
use keelbox_region::{Space, Txn};

use super::{
    EXTENT_BYTES, FileError,
    content::{Extent, Source},
};

const MAX_SCAN_EXTENTS: usize = 256;

/// The start of the layer's keys.
pub(super) struct Layer(Vec<u8>);

impl Layer {
    pub fn base(prefix: &[u8]) -> Self {
        Self([prefix, &[0]].concat())
    }

    pub fn patches(prefix: &[u8]) -> Self {
        Self([prefix, &[1]].concat())
    }

    /// The extents that overlap `range`, in order.
    pub fn find(&self, txn: &mut Txn, range: &Range<u64>) -> Result<Vec<Extent>, FileError> {
        let mut found = Vec::new();
        if range.is_empty() {
            return Ok(found);
        }
        if let Some(extent) = self.ending_with(txn, range)? {
            return Ok(vec![extent]);
        }
        let (mut after, mut batch) = (range.start, 4);
        while after < range.end {
            let next = self.next(txn, &(after..range.end), batch)?;
            after = next.last().filter(|_| next.len() == batch).map_or(range.end, |last| last.range.end);
            found.extend(next);
            batch = (batch * 4).min(MAX_SCAN_EXTENTS);
        }
        Ok(found)
    }

    /// The extent that covers all of `range` and ends there. Most files are one extent, and a lookup is much
    /// cheaper than a scan.
    pub fn ending_with(&self, txn: &mut Txn, range: &Range<u64>) -> Result<Option<Extent>, FileError> {
        let Some(blob) = txn.blob(Space::Extents, &self.key(range.end))? else { return Ok(None) };
        let start = range.end.checked_sub(blob.len() as u64).filter(|start| *start <= range.start);
        Ok(start.map(|start| Extent { range: start..range.end, source: Source::Stored(blob) }))
    }

    /// The first extents that overlap `range`. Fewer than `limit` only if there are no more.
    pub fn next(&self, txn: &mut Txn, range: &Range<u64>, limit: usize) -> Result<Vec<Extent>, FileError> {
        let from = self.key(range.start.saturating_add(1));
        let until = self.key(range.end.saturating_add(EXTENT_BYTES as u64));
        let mut found = Vec::new();
        for (key, blob) in txn.scan_range(Space::Extents, &from, Some(&until), limit)? {
            let end = key[self.0.len()..].try_into().map_err(|_| FileError::UnknownFormat)?;
            let end = u64::from_be_bytes(end);
            let start = end.checked_sub(blob.len() as u64).ok_or(FileError::UnknownFormat)?;
            if start >= range.end {
                break;
            }
            found.push(Extent { range: start..end, source: Source::Stored(blob) });
        }
        Ok(found)
    }

    /// Adds an extent where the layer has none.
    pub fn put(&self, txn: &mut Txn, end: u64, source: &Source) -> Result<(), FileError> {
        let blob = match source {
            Source::Stored(blob) => blob.clone(),
            Source::Memory(bytes) => bytes.clone().into(),
        };
        Ok(txn.put_blob(Space::Extents, &self.key(end), blob)?)
    }

    /// Adds `data` where the layer has nothing, cut at every multiple of `each_bytes`. A later write of such a
    /// block then replaces one extent, and cuts none.
    pub fn insert(
        &self,
        txn: &mut Txn,
        mut offset: u64,
        mut data: Bytes,
        each_bytes: usize,
    ) -> Result<(), FileError> {
        while !data.is_empty() {
            let room_bytes = each_bytes - (offset % each_bytes as u64) as usize;
            let piece = data.split_to(room_bytes.min(data.len()));
            offset += piece.len() as u64;
            self.put(txn, offset, &Source::Memory(piece))?;
        }
        Ok(())
    }

    pub fn delete(&self, txn: &mut Txn, extent: &Extent) -> Result<(), FileError> {
        txn.delete(Space::Extents, &self.key(extent.range.end))?;
        Ok(())
    }

    /// Removes `range`, keeping the parts of the extents that lie outside it.
    pub fn punch(&self, txn: &mut Txn, range: &Range<u64>) -> Result<(), FileError> {
        self.find(txn, range)?.iter().try_for_each(|extent| self.trim(txn, extent, range))
    }

    /// Removes what lies in `range` of an extent that overlaps it.
    pub fn trim(&self, txn: &mut Txn, extent: &Extent, range: &Range<u64>) -> Result<(), FileError> {
        let Range { start, end } = extent.range;
        let is_cut = start < range.start || end > range.end;
        let bytes = if is_cut { extent.load(txn)? } else { Bytes::new() };
        self.delete(txn, extent)?;
        // Copies, since a slice would keep the whole of the old extent in memory.
        let copy = |part: &[u8]| Source::Memory(Bytes::copy_from_slice(part));
        if start < range.start {
            self.put(txn, range.start, &copy(&bytes[..(range.start - start) as usize]))?;
        }
        if end > range.end {
            self.put(txn, end, &copy(&bytes[(range.end - start) as usize..]))?;
        }
        Ok(())
    }

    fn key(&self, end: u64) -> Vec<u8> {
        [&self.0[..], &end.to_be_bytes()].concat()
    }
}
