//! Where a file's bytes are kept.
//!
//! A file has two layers of extents. The base has large ones, which make streams fast. A small write leaves
//! the base alone and adds a patch over it, so it costs a small commit. Once a window of the file has gathered
//! many patches they are folded into the base, which bounds the work of a read and the space that they hide.
//!
//! An extent's key is its file's id, its layer and the offset of its *end*, so a forward scan from any offset
//! starts at the extent that covers it. No extent reaches past the file's length.

use std::ops::Range;

use bytes::Bytes;
use keelbox_region::{Space, Txn};

use super::{
    FileError,
    content::{Extent, Layers, Source, compose},
};

/// The largest extent, and the window over which patches are counted.
pub const EXTENT_BYTES: usize = 1 << 20;
/// A write this large goes straight to the base: trimming its neighbours costs a small multiple of it.
const BASE_WRITE_BYTES: usize = 256 << 10;
/// The largest patch, and so the most that a small write rewrites on each side of itself.
const PATCH_BYTES: usize = 16 << 10;
/// A window is folded once it has this many patches, or patches over half of it.
const FOLD_PATCHES: usize = 256;
const MAX_SCAN_EXTENTS: usize = 256;

#[derive(Clone, Copy)]
enum Layer {
    Base = 0,
    Patches = 1,
}

/// The extents of one file.
pub(super) struct Extents<'a, 'txn> {
    pub txn: &'a mut Txn<'txn>,
    pub file: u64,
    pub may_have_patches: bool,
}

impl Extents<'_, '_> {
    /// The extents that overlap `range`.
    pub fn layers(&mut self, range: &Range<u64>) -> Result<Layers, FileError> {
        Ok(Layers { base: self.find(Layer::Base, range)?, patches: self.find(Layer::Patches, range)? })
    }

    pub fn read(&mut self, range: Range<u64>) -> Result<Bytes, FileError> {
        let mut pieces = Vec::new();
        for layer in [Layer::Base, Layer::Patches] {
            for extent in self.find(layer, &range)? {
                pieces.push((extent.range.start, self.load(extent)?));
            }
        }
        Ok(compose(range, &pieces))
    }

    /// Gives a file that has no extents these.
    pub fn fill(&mut self, layers: &Layers) -> Result<(), FileError> {
        for (layer, extents) in [(Layer::Base, &layers.base), (Layer::Patches, &layers.patches)] {
            for extent in extents {
                let key = self.key(layer, extent.range.end);
                match &extent.source {
                    Source::Stored(blob) => self.txn.put_blob(Space::Extents, &key, blob.clone())?,
                    Source::Memory(bytes) => self.txn.put(Space::Extents, &key, bytes.clone())?,
                }
            }
        }
        Ok(())
    }

    /// Writes `data`, which is not empty, into a file whose length is then `file_len`.
    pub fn write(&mut self, offset: u64, data: &Bytes, file_len: u64) -> Result<(), FileError> {
        if data.len() >= BASE_WRITE_BYTES {
            return self.write_base(offset, data);
        }
        let range = offset..offset + data.len() as u64;
        self.punch(Layer::Patches, &range)?;
        self.insert(Layer::Patches, offset, data, PATCH_BYTES)?;
        let window_bytes = EXTENT_BYTES as u64;
        for number in range.start / window_bytes..range.end.div_ceil(window_bytes) {
            let window = number * window_bytes..file_len.min((number + 1) * window_bytes);
            let patches = self.find(Layer::Patches, &window)?;
            let patched_bytes: u64 = patches.iter().map(|patch| patch.range.end - patch.range.start).sum();
            if patches.len() >= FOLD_PATCHES || patched_bytes >= window_bytes / 2 {
                let folded = self.read(window.clone())?;
                self.write_base(window.start, &folded)?;
            }
        }
        Ok(())
    }

    /// Frees `range`, which then reads as zeros.
    pub fn clear(&mut self, range: &Range<u64>) -> Result<(), FileError> {
        self.punch(Layer::Base, range)?;
        self.punch(Layer::Patches, range)
    }

    fn write_base(&mut self, offset: u64, data: &Bytes) -> Result<(), FileError> {
        self.clear(&(offset..offset + data.len() as u64))?;
        self.insert(Layer::Base, offset, data, EXTENT_BYTES)
    }

    /// Removes `range` from one layer, keeping the parts of its extents that lie outside.
    fn punch(&mut self, layer: Layer, range: &Range<u64>) -> Result<(), FileError> {
        for extent in self.find(layer, range)? {
            let Range { start, end } = extent.range;
            let is_cut = start < range.start || end > range.end;
            let bytes = if is_cut { self.load(extent)? } else { Bytes::new() };
            self.txn.delete(Space::Extents, &self.key(layer, end))?;
            // Copies, since a slice would keep the whole of the old extent in memory.
            if start < range.start {
                let head = Bytes::copy_from_slice(&bytes[..(range.start - start) as usize]);
                self.insert(layer, start, &head, EXTENT_BYTES)?;
            }
            if end > range.end {
                let tail = Bytes::copy_from_slice(&bytes[(range.end - start) as usize..]);
                self.insert(layer, range.end, &tail, EXTENT_BYTES)?;
            }
        }
        Ok(())
    }

    fn insert(
        &mut self,
        layer: Layer,
        offset: u64,
        data: &Bytes,
        each_bytes: usize,
    ) -> Result<(), FileError> {
        let mut end = offset;
        for piece in data.chunks(each_bytes) {
            end += piece.len() as u64;
            self.txn.put(Space::Extents, &self.key(layer, end), data.slice_ref(piece))?;
        }
        Ok(())
    }

    /// The extents of one layer that overlap `range`, in order.
    fn find(&mut self, layer: Layer, range: &Range<u64>) -> Result<Vec<Extent>, FileError> {
        let mut found = Vec::new();
        if range.is_empty() || (matches!(layer, Layer::Patches) && !self.may_have_patches) {
            return Ok(found);
        }
        // Most files are one extent, and a lookup is much cheaper than a scan.
        if let Some(blob) = self.txn.blob(Space::Extents, &self.key(layer, range.end))?
            && let Some(start) =
                range.end.checked_sub(blob.len() as u64).filter(|start| *start <= range.start)
        {
            return Ok(vec![Extent { range: start..range.end, source: Source::Stored(blob) }]);
        }
        let (mut after, mut least) = (range.start, 1);
        while after < range.end {
            // A scan that runs past the file walks over its neighbours, deleted ones too. So ask for no more
            // than the fewest extents that could cover the rest, unless they keep turning out small.
            let fewest = (range.end - after).div_ceil(EXTENT_BYTES as u64) as usize;
            let batch = fewest.max(least / 4).min(MAX_SCAN_EXTENTS);
            let from = self.key(layer, after + 1);
            let entries = self.txn.scan(Space::Extents, &from, batch)?;
            let is_last = entries.len() < batch;
            for (key, blob) in entries {
                let Some(end) = key.strip_prefix(&from[..9]) else { return Ok(found) };
                after = u64::from_be_bytes(end.try_into().map_err(|_| FileError::UnknownFormat)?);
                let start = after.checked_sub(blob.len() as u64).ok_or(FileError::UnknownFormat)?;
                if start >= range.end {
                    return Ok(found);
                }
                found.push(Extent { range: start..after, source: Source::Stored(blob) });
            }
            if is_last {
                break;
            }
            least = least.saturating_mul(2);
        }
        Ok(found)
    }

    fn load(&mut self, extent: Extent) -> Result<Bytes, FileError> {
        match extent.source {
            Source::Stored(blob) => Ok(self.txn.read(&blob)?),
            Source::Memory(bytes) => Ok(bytes),
        }
    }

    fn key(&self, layer: Layer, end: u64) -> [u8; 17] {
        let mut key = [0; 17];
        key[..8].copy_from_slice(&self.file.to_be_bytes());
        key[8] = layer as u8;
        key[9..].copy_from_slice(&end.to_be_bytes());
        key
    }
}
