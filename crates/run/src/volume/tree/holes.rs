//! The largest holes of a sparse file, for `st_blocks` and `SEEK_HOLE`, and to read them without a fetch.
//!
//! A hole that is left out still takes no room and reads as zeros. It only counts as data, as POSIX allows.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// They are stored in the inode, which every write rewrites.
const MAX_HOLES: usize = 16;

/// In order, with data between any two.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holes(Vec<Range<u64>>);

impl Holes {
    pub fn add(&mut self, mut new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        for old in
            self.0.extract_if(.., |old| old.start <= new.end && new.start <= old.end).collect::<Vec<_>>()
        {
            new = new.start.min(old.start)..new.end.max(old.end);
        }
        self.0.insert(self.0.partition_point(|old| old.start < new.start), new);
        self.trim();
    }

    pub fn fill(&mut self, data: &Range<u64>) {
        self.0 = without(&self.0, data);
        self.trim();
    }

    /// Leaves what is a hole in both. There may then be too many to store.
    pub fn keep_within(&mut self, others: &Self) {
        let common = |hole: Range<u64>| {
            others.0.iter().map(move |other| hole.start.max(other.start)..hole.end.min(other.end))
        };
        self.0 = self.0.drain(..).flat_map(common).filter(|hole| !hole.is_empty()).collect();
    }

    /// Leaves the pages that have no data at all, in a file of this size.
    pub fn keep_whole_pages(&mut self, page_bytes: u64, size: u64) {
        let end = |end: u64| if end == size { end } else { end - end % page_bytes };
        let inner = |hole: Range<u64>| hole.start.next_multiple_of(page_bytes)..end(hole.end);
        self.0 = self.0.drain(..).map(inner).filter(|hole| !hole.is_empty()).collect();
    }

    /// The first hole that ends after `offset`.
    pub fn next(&self, offset: u64) -> Option<Range<u64>> {
        self.0.iter().find(|hole| hole.end > offset).cloned()
    }

    pub fn bytes_within(&self, range: &Range<u64>) -> u64 {
        self.0.iter().map(|hole| hole.end.min(range.end).saturating_sub(hole.start.max(range.start))).sum()
    }

    fn trim(&mut self) {
        if self.0.len() > MAX_HOLES
            && let Some(smallest) =
                (0..self.0.len()).min_by_key(|&index| self.0[index].end - self.0[index].start)
        {
            self.0.remove(smallest);
        }
    }
}

/// What is left of `ranges` outside `cut`.
pub fn without(ranges: &[Range<u64>], cut: &Range<u64>) -> Vec<Range<u64>> {
    let sides = |it: &Range<u64>| [it.start..it.end.min(cut.start), it.start.max(cut.end)..it.end];
    ranges.iter().flat_map(sides).filter(|side| !side.is_empty()).collect()
}
