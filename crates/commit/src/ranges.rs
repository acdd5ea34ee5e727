//! A set of bytes of each segment.

use std::{collections::BTreeMap, ops::Range};

use keelbox_chain::{Extent, SegmentId};
use rangemap::RangeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ranges(BTreeMap<SegmentId, Held>);

/// Bytes nearly always come in order, and then only move one number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Held {
    prefix: u64,
    /// Those after a gap.
    beyond: RangeSet<u64>,
}

impl Held {
    fn add(&mut self, range: Range<u64>) {
        if range.start > self.prefix {
            return self.beyond.insert(range);
        }
        self.prefix = self.prefix.max(range.end);
        while let Some(joined) = self.beyond.first().filter(|next| next.start <= self.prefix).cloned() {
            self.prefix = self.prefix.max(joined.end);
            self.beyond.remove(joined);
        }
    }
}

impl Ranges {
    pub fn add(&mut self, segment: SegmentId, range: Range<u64>) {
        if !range.is_empty() {
            self.0.entry(segment).or_default().add(range);
        }
    }

    /// The first bytes that are missing from a prefix.
    pub fn gap(&self, segment: SegmentId, len: u64) -> Option<Range<u64>> {
        let held = self.0.get(&segment);
        let start = held.map_or(0, |held| held.prefix);
        let end = || held.and_then(|held| held.beyond.first()).map_or(len, |next| next.start.min(len));
        (start < len).then(|| start..end())
    }

    /// How many bytes are missing from a prefix.
    pub fn missing(&self, segment: SegmentId, len: u64) -> u64 {
        let Some(held) = self.0.get(&segment) else { return len };
        held.beyond.gaps(&(held.prefix.min(len)..len)).map(|gap| gap.end - gap.start).sum()
    }

    pub fn covers(&self, segment: SegmentId, len: u64) -> bool {
        self.gap(segment, len).is_none()
    }

    /// As much of a segment as is there from its start, with no gap.
    pub fn prefix(&self, segment: SegmentId) -> Extent {
        Extent { segment, len: self.0.get(&segment).map_or(0, |held| held.prefix) }
    }

    pub fn prefixes(&self) -> Vec<Extent> {
        self.0.keys().map(|&segment| self.prefix(segment)).filter(|prefix| prefix.len > 0).collect()
    }

    pub fn remove(&mut self, segment: SegmentId) {
        self.0.remove(&segment);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_plain_set_after_any_three_ranges() {
        let segment = SegmentId { generation: 1, random: [0; 16] };
        let all: Vec<_> = (0..7).flat_map(|start| (start + 1..7).map(move |end| start..end)).collect();
        for choice in 0..all.len().pow(3) {
            let (mut ranges, mut plain) = (Ranges::default(), RangeSet::new());
            for range in (0..3).map(|place| &all[choice / all.len().pow(place) % all.len()]) {
                ranges.add(segment, range.clone());
                plain.insert(range.clone());
                for len in 0..8 {
                    assert_eq!(ranges.gap(segment, len), plain.gaps(&(0..len)).next());
                    assert_eq!(ranges.missing(segment, len), plain.gaps(&(0..len)).flatten().count() as u64);
                }
            }
        }
    }
}
