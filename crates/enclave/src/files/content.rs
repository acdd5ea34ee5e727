//! Handles on a file's bytes that outlive the transaction that made them.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use keelbox_region::{Blob, Txn, Upload};
use keelbox_shares::Charge;

use super::{EXTENT_BYTES, FileError};

/// The bytes of one extent.
#[derive(Clone)]
pub(super) enum Source {
    Stored(Blob),
    Memory(Bytes),
}

/// A run of a file's bytes.
#[derive(Clone)]
pub(super) struct Extent {
    pub range: Range<u64>,
    pub source: Source,
}

impl Extent {
    pub fn load(&self, txn: &mut Txn) -> Result<Bytes, FileError> {
        match &self.source {
            Source::Stored(blob) => Ok(txn.read(blob)?),
            Source::Memory(bytes) => Ok(bytes.clone()),
        }
    }
}

/// The extents of a file, or of part of one. Each layer is in order and has no overlaps. Patches hide what
/// the base has at their place, and a place that neither covers holds zeros.
#[derive(Clone, Default)]
pub(super) struct Layers {
    pub base: Vec<Extent>,
    pub patches: Vec<Extent>,
}

/// All the bytes of a file, present or future. It holds them by reference, and keeps them from being cleaned.
///
/// If the tenant has booted since, the transaction that names stored bytes first copies them.
#[derive(Clone, Default)]
pub struct Content {
    pub(super) len: u64,
    pub(super) layers: Layers,
    /// For the bytes that it has in memory.
    pub(super) charges: Vec<Arc<Charge>>,
    /// For the bytes that it has staged.
    pub(super) uploads: Vec<Upload>,
}

impl Content {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds `other` at the end, without copying its bytes.
    pub fn append(&mut self, other: Content) {
        let by = self.len;
        let shift =
            |extent: Extent| Extent { range: extent.range.start + by..extent.range.end + by, ..extent };
        self.layers.base.extend(other.layers.base.into_iter().map(shift));
        self.layers.patches.extend(other.layers.patches.into_iter().map(shift));
        self.charges.extend(other.charges);
        self.uploads.extend(other.uploads);
        self.len += other.len;
    }

    /// All of it, for [`super::Files::reader`].
    pub fn view(&self) -> View {
        View { range: 0..self.len, layers: self.layers.clone(), origin: None }
    }

    pub(super) fn push(&mut self, len: usize, source: Source) {
        let range = self.len..self.len + len as u64;
        self.len = range.end;
        self.layers.base.push(Extent { range, source });
    }
}

/// Bytes that travel in the commit itself. More than a few MiB should go through a [`super::Writer`].
impl From<Bytes> for Content {
    fn from(mut bytes: Bytes) -> Self {
        let mut content = Self::default();
        while !bytes.is_empty() {
            let piece = bytes.split_to(bytes.len().min(EXTENT_BYTES));
            content.push(piece.len(), Source::Memory(piece));
        }
        content
    }
}

/// A range of a file as one transaction saw it, for [`super::Files::reader`].
#[derive(Clone, Default)]
pub struct View {
    pub(super) range: Range<u64>,
    pub(super) layers: Layers,
    pub(super) origin: Option<Arc<Origin>>,
}

/// Where the same bytes can be found again.
pub(super) struct Origin {
    pub name: Vec<u8>,
    /// The file's id and revision.
    pub version: (u64, u64),
}

impl View {
    pub fn len(&self) -> u64 {
        self.range.end - self.range.start
    }

    pub fn is_empty(&self) -> bool {
        self.range.is_empty()
    }

    /// The view's first extent if that is longer than `window_bytes`, and otherwise a run of small ones and holes, with the patches
    /// over them.
    pub(super) fn first_window(&self, window_bytes: usize) -> Option<View> {
        let start = self.range.start;
        if self.range.is_empty() {
            return None;
        }
        // A window ends between extents, so that none is read twice.
        let aim = start.saturating_add(window_bytes as u64);
        let end = match self.layers.base.get(self.layers.base.partition_point(|it| it.range.end < aim)) {
            Some(extent) if extent.range.start <= start => extent.range.end,
            Some(extent) if extent.range.end > aim => extent.range.start.min(aim),
            _ => aim,
        };
        let range = start..end.min(self.range.end);
        let layers = Layers {
            base: overlapping(&self.layers.base, &range),
            patches: overlapping(&self.layers.patches, &range),
        };
        Some(View { range, layers, origin: None })
    }

    /// Its bytes, with `load` for each extent's.
    pub(super) fn compose<E>(&self, mut load: impl FnMut(&Extent) -> Result<Bytes, E>) -> Result<Bytes, E> {
        let extents = self.layers.base.iter().chain(&self.layers.patches);
        let pieces: Result<Vec<_>, E> =
            extents.map(|extent| Ok((extent.range.start, load(extent)?))).collect();
        Ok(compose(self.range.clone(), &pieces?))
    }

    /// Goes by the extents' digests, since a restore lets one revision of a file name other bytes.
    pub(super) fn has_same_bytes(&self, other: &View) -> bool {
        let is_same = |one: &Extent, other: &Extent| match (&one.source, &other.source) {
            _ if one.range != other.range => false,
            (Source::Stored(one), Source::Stored(other)) => one.has_same_bytes(other),
            (Source::Memory(one), Source::Memory(other)) => one == other,
            _ => false,
        };
        let is_same = |one: &[Extent], other: &[Extent]| {
            let [one, other] = [one, other].map(|layer| overlapping(layer, &self.range));
            one.len() == other.len() && one.iter().zip(&other).all(|(one, other)| is_same(one, other))
        };
        self.range == other.range
            && is_same(&self.layers.base, &other.layers.base)
            && is_same(&self.layers.patches, &other.layers.patches)
    }

    /// Lets go of what lies before `offset`, now and then.
    pub(super) fn skip_to(&mut self, offset: u64) {
        self.range.start = offset;
        for layer in [&mut self.layers.base, &mut self.layers.patches] {
            let passed = layer.partition_point(|extent| extent.range.end <= offset || self.range.is_empty());
            if passed > layer.len() / 8 {
                layer.drain(..passed);
            }
        }
    }

    /// The memory that reading all of it takes.
    pub(super) fn reading_bytes(&self) -> usize {
        match &self.layers.base[..] {
            [only] if only.range == self.range && self.layers.patches.is_empty() => self.len() as usize,
            _ => self.len() as usize + self.blobs().map(Blob::len).sum::<usize>(),
        }
    }

    pub(super) fn handle_bytes(&self) -> usize {
        (self.layers.base.capacity() + self.layers.patches.capacity()) * size_of::<Extent>()
    }

    pub(super) fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.layers.base.iter().chain(&self.layers.patches).filter_map(|extent| match &extent.source {
            Source::Stored(blob) => Some(blob),
            Source::Memory(_) => None,
        })
    }
}

fn overlapping(layer: &[Extent], range: &Range<u64>) -> Vec<Extent> {
    let first = layer.partition_point(|extent| extent.range.end <= range.start);
    layer[first..].iter().take_while(|extent| extent.range.start < range.end).cloned().collect()
}

/// The bytes of `range`, from pieces that overlap it, each with its offset. Later pieces hide earlier ones.
pub(super) fn compose(range: Range<u64>, pieces: &[(u64, Bytes)]) -> Bytes {
    let len = (range.end - range.start) as usize;
    let clip = |(offset, bytes): &(u64, Bytes)| {
        let (start, end) = (range.start.max(*offset), range.end.min(offset + bytes.len() as u64));
        ((start - range.start) as usize, bytes.slice((start - offset) as usize..(end - offset) as usize))
    };
    // Anything less than a whole piece is copied, since a slice would keep all of it in memory.
    if let Some((_, whole)) =
        pieces.last().filter(|(offset, bytes)| (*offset, bytes.len()) == (range.start, len))
    {
        return whole.clone();
    }
    // jemalloc zeroes a large buffer by giving its pages back, and faulting them in costs more than the copy.
    let mut composed = Vec::with_capacity(len);
    for (at, bytes) in pieces.iter().map(clip) {
        composed.resize(at.max(composed.len()), 0);
        let (over, after) = bytes.split_at(bytes.len().min(composed.len() - at));
        composed[at..at + over.len()].copy_from_slice(over);
        composed.extend_from_slice(after);
    }
    composed.resize(len, 0);
    composed.into()
}
