//! A set of bytes of each segment.

use std::{collections::BTreeMap, ops::Range};

use keelbox_chain::{Extent, SegmentId};
use rangemap::RangeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ranges(BTreeMap<SegmentId, RangeSet<u64>>);

impl Ranges {
    pub fn add(&mut self, segment: SegmentId, range: Range<u64>) {
        if !range.is_empty() {
            self.0.entry(segment).or_default().insert(range);
        }
    }

    /// The first bytes that are missing from a prefix.
    pub fn gap(&self, segment: SegmentId, len: u64) -> Option<Range<u64>> {
        match self.0.get(&segment) {
            Some(ranges) => ranges.gaps(&(0..len)).next(),
            None => (len > 0).then_some(0..len),
        }
    }

    pub fn covers(&self, segment: SegmentId, len: u64) -> bool {
        self.gap(segment, len).is_none()
    }

    /// As much of a segment as is there from its start, with no gap.
    pub fn prefix(&self, segment: SegmentId) -> Extent {
        Extent { segment, len: self.gap(segment, u64::MAX).map_or(u64::MAX, |gap| gap.start) }
    }

    pub fn prefixes(&self) -> Vec<Extent> {
        self.0.keys().map(|&segment| self.prefix(segment)).filter(|prefix| prefix.len > 0).collect()
    }

    pub fn remove(&mut self, segment: SegmentId) {
        self.0.remove(&segment);
    }
}
