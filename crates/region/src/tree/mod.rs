//! Reading a checkpoint: the base tree, and the sorted runs above it.
//!
//! A key's entry is the one in the newest level that has it. The entries that it hides may point at values that are
//! gone, so only the newest entry's pointer is ever followed.

pub mod cursor;
mod sieve;
mod source;

use std::hint::black_box;

use bytes::Bytes;
use smallvec::SmallVec;

use self::cursor::Merged;
pub use self::{
    sieve::Sieve,
    source::{Pins, Segments, Source},
};
use crate::{
    Blob, Error,
    format::{
        commit::Summary,
        entry::{Entry, Key},
        filter::KeyHash,
        frame::Place,
    },
};

const CACHE_LINE_BYTES: usize = 64;

/// Keys in order, each with its value or `None` for a deletion.
pub type Rows = Vec<(Bytes, Option<Blob>)>;

/// The deleted keys that a scan had to pass.
#[derive(Default)]
pub struct Skipped {
    pub bytes: u64,
    pub last: Key,
}

/// One checkpoint's levels. They never change.
#[derive(Clone)]
pub struct Tree {
    /// Newest first.
    roots: SmallVec<[Place; 4]>,
    segments: Segments,
}

impl Tree {
    pub fn new(summary: &Summary, segments: Segments) -> Self {
        Self { roots: summary.roots().collect(), segments }
    }

    pub fn get(&self, source: &mut Source<'_>, key: &[u8]) -> Result<Option<Blob>, Error> {
        let hash = KeyHash::of(key);
        for (older_levels, root) in (0..self.roots.len()).rev().zip(&self.roots) {
            let mut node = source.node(&self.segments, root)?;
            while !node.is_leaf() {
                let index = node.route(key);
                let (child, has_sieve) = (node.child(index), older_levels > 0 && node.height == 2);
                if !node.child_may_hold(index, hash)
                    || has_sieve && !source.sieve(&self.segments, &child)?.may_hold(key, hash)
                {
                    break;
                }
                node = source.node(&self.segments, &child)?;
            }
            if node.is_leaf() {
                // A search waits for memory at each step in turn. Asking for all of it at once is quicker.
                black_box(node.entries.iter().step_by(CACHE_LINE_BYTES).fold(0, |sum, byte| sum ^ byte));
                if let Ok(index) = node.search(key) {
                    return self.segments.blob(node.entry(index));
                }
            }
        }
        Ok(None)
    }

    /// Up to `limit` rows at or after `from` and before `to`. None is a deletion.
    pub fn scan(
        &self,
        source: &mut Source<'_>,
        from: &[u8],
        to: &[u8],
        limit: usize,
        skipped: &mut Skipped,
    ) -> Result<Rows, Error> {
        let nodes = &mut |place: &Place| source.node(&self.segments, place);
        let (mut merged, mut rows) = (Merged::seek(nodes, self.roots.iter().copied(), from)?, Vec::new());
        while rows.len() < limit {
            let take = |entry: Entry<'_>, hidden_bytes: usize| {
                if entry.is_deletion() {
                    skipped.bytes += (entry.raw.len() + hidden_bytes) as u64;
                    skipped.last = Key::from_slice(entry.key);
                } else {
                    // What is spread thinly among the rows costs a scan little.
                    skipped.bytes = skipped.bytes.saturating_sub(entry.raw.len() as u64);
                    rows.push((Bytes::copy_from_slice(entry.key), self.segments.blob(entry)?));
                }
                Ok(())
            };
            if merged.next(nodes, Some(to), take)?.is_none() {
                break;
            }
        }
        Ok(rows)
    }

    /// Blocking. Calls `visit` with the entry of every key that has a value, reading each node from the disk.
    pub fn walk(
        &self,
        mut on_node: impl FnMut(&Place),
        visit: &mut impl FnMut(Entry<'_>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let nodes = &mut |place: &Place| {
            on_node(place);
            self.segments.get(place)?.read_node(place)
        };
        let mut merged = Merged::seek(nodes, self.roots.iter().copied(), &[])?;
        let mut visit = |entry: Entry<'_>, _| if entry.is_deletion() { Ok(()) } else { visit(entry) };
        while merged.next(nodes, None, &mut visit)?.is_some() {}
        Ok(())
    }
}
