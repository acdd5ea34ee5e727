//! Where a file's bytes are kept.
//!
//! A file has two layers of extents. The base has large ones, which make streams fast. A small write leaves
//! the base alone and adds a patch over it, so it costs a small commit. Once a window of the file has gathered
//! many patches they are folded into the base, which bounds the work of a read and the space that they hide.
//!
//! A file can have millions of extents, more than one transaction should delete. So a truncation may leave a
//! mark instead: all that lies from its offset on is garbage. It reads as zeros, and is deleted by a write that
//! needs the place, or by [`super::Files::collect_garbage`].

use std::ops::Range;

use bytes::Bytes;
use keelbox_region::{Space, Txn};

use super::{
    Content, FileError, View,
    content::{Extent, Layers},
    layer::Layer,
};

/// The largest extent.
pub const EXTENT_BYTES: usize = 1 << 20;
/// Extents of this size are as quick to stream as the largest, and a small read from one costs an eighth.
pub const RANGED_EXTENT_BYTES: usize = 128 << 10;
/// The largest patch, and so the most that a small write rewrites on each side of itself.
const PATCH_BYTES: usize = 16 << 10;
/// A window is folded once it has a patch for each block of this size, or patches over half of it.
const BLOCK_BYTES: usize = 4 << 10;
const LEAST_FOLDED_PATCHES: usize = 16;
/// A fold fills a hole up to this size with zeros, which cost about as much as keeping two extents apart.
const FILLED_HOLE_BYTES: u64 = 64;
/// A truncation deletes this many small extents at once. Large ones are few, and all go at once.
const TRUNCATED_EXTENTS: usize = 256;
const LARGE_EXTENT_BYTES: u64 = RANGED_EXTENT_BYTES as u64;
/// A transaction that has done this much work, such as by removing many large files, deletes no more extents.
const MAX_DELETING_WORK: u64 = 256 * crate::SLICE_WORK;

/// Starts the key of a garbage mark, which goes on with its file's prefix. No file's prefix starts like this.
pub(super) const MARKS: [u8; 8] = [0; 8];

/// The bytes of one file, with no name and no length. What was never written reads as zeros, and takes no space.
///
/// [`super::FileTxn`] adds names and lengths. Other kinds of file system can add their own.
pub struct Extents<'a, 'txn> {
    txn: &'a mut Txn<'txn>,
    base: Layer,
    /// `None` for a file that is known to have none.
    patches: Option<Layer>,
    extent_bytes: usize,
    mark: Vec<u8>,
    garbage_from: Option<u64>,
}

impl<'a, 'txn> Extents<'a, 'txn> {
    /// The file whose keys in `Space::Extents` start with `prefix`. No prefix may start with another, and those
    /// that start with a byte below `0x80` belong to [`super::Files`].
    ///
    /// Writes make extents of up to `extent_bytes`. A read fetches whole extents, so small ones suit random reads.
    pub fn open(txn: &'a mut Txn<'txn>, prefix: &[u8], extent_bytes: usize) -> Result<Self, FileError> {
        assert!((1..=EXTENT_BYTES).contains(&extent_bytes));
        let unedited = Self::unedited(txn, prefix);
        let read = |mark: Bytes| mark[..].try_into().map(u64::from_be_bytes);
        let mark = unedited.txn.get(Space::Extents, &unedited.mark)?;
        let garbage_from = mark.map(read).transpose().map_err(|_| FileError::UnknownFormat)?;
        Ok(Self { patches: Some(Layer::patches(prefix)), extent_bytes, garbage_from, ..unedited })
    }

    /// Saves looking for patches and garbage in a file that was written in one piece. It cannot be written to.
    pub(super) fn unedited(txn: &'a mut Txn<'txn>, prefix: &[u8]) -> Self {
        let (base, mark) = (Layer::base(prefix), [&MARKS, prefix].concat());
        Self { txn, base, patches: None, extent_bytes: EXTENT_BYTES, mark, garbage_from: None }
    }

    /// `range` as it is now, to be streamed after the transaction by [`super::Files::reader`].
    pub fn view(&mut self, range: Range<u64>) -> Result<View, FileError> {
        let live = range.start..range.end.min(self.garbage_from.unwrap_or(u64::MAX));
        let base = self.base.find(self.txn, &live)?;
        let patches = self.patches.as_ref().map(|patches| patches.find(self.txn, &live)).transpose()?;
        Ok(View { range, layers: Layers { base, patches: patches.unwrap_or_default() }, origin: None })
    }

    /// The bytes of `range`, which the caller keeps small.
    pub fn read(&mut self, range: Range<u64>) -> Result<Bytes, FileError> {
        self.view(range)?.compose(|extent| extent.load(self.txn))
    }

    /// The offset of the first byte that is stored at or after `from`.
    pub fn next_data(&mut self, from: u64) -> Result<Option<u64>, FileError> {
        let live = from..self.garbage_from.unwrap_or(u64::MAX);
        if live.is_empty() {
            return Ok(None);
        }
        let mut firsts = Vec::new();
        for layer in std::iter::once(&self.base).chain(&self.patches) {
            firsts.extend(layer.next(self.txn, &live, 1)?);
        }
        Ok(firsts.iter().map(|extent| extent.range.start.max(from)).min())
    }

    /// The parts of `range` in which nothing is stored, in order. The work grows with the extents in it.
    pub fn holes(&mut self, range: Range<u64>) -> Result<Vec<Range<u64>>, FileError> {
        let Layers { base, patches } = self.view(range.clone())?.layers;
        let mut stored = Vec::from_iter(base.iter().chain(&patches).map(|it| it.range.clone()));
        stored.sort_unstable_by_key(|it| it.start);
        let (mut holes, mut from) = (Vec::new(), range.start);
        for data in stored.into_iter().chain(std::iter::once(range.end..range.end)) {
            holes.extend((from < data.start).then_some(from..data.start));
            from = from.max(data.end);
        }
        Ok(holes)
    }

    /// Writes bytes that travel in the commit.
    pub fn write(&mut self, offset: u64, data: &Bytes) -> Result<(), FileError> {
        let range = offset..offset + data.len() as u64;
        if range.is_empty() {
            return Ok(());
        }
        self.reclaim(range.end)?;
        // Trimming the neighbours of a write this large costs a small multiple of it.
        if data.len() >= self.extent_bytes / 4 {
            return self.write_base(offset, data.clone());
        }
        let patches = self.patches.as_ref().expect("the file was opened for writing");
        patches.punch(self.txn, &range)?;
        patches.insert(self.txn, offset, data.clone(), PATCH_BYTES)?;
        let window_bytes = self.extent_bytes as u64;
        (range.start / window_bytes..range.end.div_ceil(window_bytes))
            .try_for_each(|number| self.fold_if_due(number * window_bytes..(number + 1) * window_bytes))
    }

    /// Writes bytes by reference: those of a [`super::Writer`], or of another file.
    pub fn write_content(&mut self, offset: u64, content: &Content) -> Result<(), FileError> {
        self.reclaim(offset + content.len)?;
        self.clear(&(offset..offset + content.len))?;
        self.fill(offset, content)
    }

    /// Puts `content` where the file has nothing.
    pub(super) fn fill(&mut self, offset: u64, content: &Content) -> Result<(), FileError> {
        for extent in &content.layers.base {
            self.base.put(self.txn, offset + extent.range.end, &extent.source)?;
        }
        for extent in &content.layers.patches {
            let patches = self.patches.as_ref().expect("the file was opened for writing");
            patches.put(self.txn, offset + extent.range.end, &extent.source)?;
        }
        Ok(())
    }

    /// Frees `range`. The work grows with the extents in it, unlike that of [`Extents::truncate`].
    pub fn clear(&mut self, range: &Range<u64>) -> Result<(), FileError> {
        let live = range.start..range.end.min(self.garbage_from.unwrap_or(u64::MAX));
        std::iter::once(&self.base).chain(&self.patches).try_for_each(|layer| layer.punch(self.txn, &live))
    }

    /// Frees all from `len` on. Returns whether garbage is left, which counts toward the quota until
    /// [`super::Files::collect_garbage`] has been called.
    pub fn truncate(&mut self, len: u64) -> Result<bool, FileError> {
        if self.garbage_from.is_some_and(|from| from <= len) {
            return Ok(true);
        }
        for layer in std::iter::once(&self.base).chain(&self.patches).filter(|_| len > 0) {
            for extent in layer.next(self.txn, &(len..len), 1)? {
                layer.trim(self.txn, &extent, &(len..u64::MAX))?;
            }
        }
        self.collect_from(len, TRUNCATED_EXTENTS)?;
        Ok(self.garbage_from.is_some())
    }

    /// Frees all of a file that is `len` bytes long, and returns what [`Extents::truncate`] does.
    pub(super) fn remove(&mut self, len: u64) -> Result<bool, FileError> {
        match self.base.ending_with(self.txn, &(0..len))?.filter(|_| self.patches.is_none()) {
            Some(only) => self.base.delete(self.txn, &only).map(|()| false),
            None => self.truncate(0),
        }
    }

    /// Deletes about `limit` extents of garbage.
    pub(super) fn collect(&mut self, limit: usize) -> Result<(), FileError> {
        self.garbage_from.map_or(Ok(()), |from| self.collect_from(from, limit))
    }

    fn collect_from(&mut self, from: u64, limit: usize) -> Result<(), FileError> {
        let mut left_from = None;
        for layer in std::iter::once(&self.base).chain(&self.patches) {
            let (mut after, mut small) = (from, 0);
            loop {
                let extents = layer.next(self.txn, &(after..u64::MAX), limit)?;
                for extent in &extents {
                    layer.delete(self.txn, extent)?;
                    small += usize::from(extent.range.end - extent.range.start < LARGE_EXTENT_BYTES);
                    after = extent.range.end;
                }
                if extents.len() < limit {
                    break;
                } else if small >= limit / 2 || self.txn.work() > MAX_DELETING_WORK {
                    left_from = Some(after.min(left_from.unwrap_or(u64::MAX)));
                    break;
                }
            }
        }
        self.set_mark(left_from)
    }

    /// Deletes the garbage that starts before `end`.
    fn reclaim(&mut self, end: u64) -> Result<(), FileError> {
        let Some(from) = self.garbage_from.filter(|from| *from < end) else { return Ok(()) };
        for layer in std::iter::once(&self.base).chain(&self.patches) {
            layer.find(self.txn, &(from..end))?.iter().try_for_each(|it| layer.delete(self.txn, it))?;
        }
        self.set_mark(Some(end))
    }

    fn set_mark(&mut self, garbage_from: Option<u64>) -> Result<(), FileError> {
        match (std::mem::replace(&mut self.garbage_from, garbage_from), garbage_from) {
            (_, Some(from)) => {
                self.txn.put(Space::Extents, &self.mark, from.to_be_bytes().to_vec().into())?
            }
            (Some(_), None) => drop(self.txn.delete(Space::Extents, &self.mark)?),
            (None, None) => {}
        }
        Ok(())
    }

    fn write_base(&mut self, offset: u64, data: Bytes) -> Result<(), FileError> {
        self.clear(&(offset..offset + data.len() as u64))?;
        self.base.insert(self.txn, offset, data, self.extent_bytes)
    }

    fn fold_if_due(&mut self, window: Range<u64>) -> Result<(), FileError> {
        let window = window.start..window.end.min(self.garbage_from.unwrap_or(u64::MAX));
        let Some(patches) = &self.patches else { return Ok(()) };
        let patches = patches.find(self.txn, &window)?;
        let patched_bytes: u64 = patches.iter().map(|patch| patch.range.end - patch.range.start).sum();
        let most_patches = (self.extent_bytes / BLOCK_BYTES).max(LEAST_FOLDED_PATCHES);
        if patches.len() < most_patches && patched_bytes < self.extent_bytes as u64 / 2 {
            return Ok(());
        }
        let base = self.base.find(self.txn, &window)?;
        for run in patched_runs(&window, &base, &patches) {
            let folded = self.read(run.clone())?;
            self.write_base(run.start, folded)?;
        }
        Ok(())
    }
}

/// The runs of written bytes in `window` that have a patch. The holes between them stay holes.
fn patched_runs(window: &Range<u64>, base: &[Extent], patches: &[Extent]) -> Vec<Range<u64>> {
    let clip = |extent: &Extent| extent.range.start.max(window.start)..extent.range.end.min(window.end);
    let mut pieces: Vec<_> = base.iter().map(|extent| (clip(extent), false)).collect();
    pieces.extend(patches.iter().map(|patch| (clip(patch), true)));
    pieces.sort_by_key(|(range, _)| range.start);
    let mut runs: Vec<(Range<u64>, bool)> = Vec::new();
    for (range, is_patch) in pieces {
        match runs.last_mut().filter(|(run, _)| range.start <= run.end + FILLED_HOLE_BYTES) {
            Some((run, is_patched)) => {
                (run.end, *is_patched) = (run.end.max(range.end), *is_patched | is_patch)
            }
            None => runs.push((range, is_patch)),
        }
    }
    runs.into_iter().filter_map(|(run, is_patched)| is_patched.then_some(run)).collect()
}
