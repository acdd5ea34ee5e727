//! Values that several keys share.
//!
//! A segment's live bytes count a value once for each pointer, so that nothing has to count references. They say when a
//! segment is empty, but with copies they can hide that most of it is dead. A survey of the pointers finds that out.

use std::collections::BTreeMap;

use crate::{Config, format::frame::Place};

/// A survey looks at this many places in each segment.
const POINTS: u64 = 1024;
/// A sweep keeps track of this many values, and prefers the longest.
const MAX_MOVED_VALUES: usize = 1 << 16;

/// A shorter value is copied for each key, since keeping track of it would take about as much memory as it saves disk.
pub fn least_shared_bytes(config: &Config) -> u32 {
    8 * config.inline_bytes as u32
}

/// Where a sweep has put the values that it has moved.
#[derive(Clone, Default)]
pub struct Moved(BTreeMap<(u32, u32, u32), Place>);

impl Moved {
    pub fn get(&self, from: &Place) -> Option<Place> {
        self.0.get(&(from.len, from.segment, from.offset)).copied()
    }

    pub fn insert(&mut self, from: &Place, to: Place) {
        self.0.insert((from.len, from.segment, from.offset), to);
        if self.0.len() > MAX_MOVED_VALUES {
            self.0.pop_first();
        }
    }

    /// Forgets the copies that are not in these segments.
    pub fn keep_in(&mut self, is_kept: impl Fn(u32) -> bool) {
        self.0.retain(|_, to| is_kept(to.segment));
    }
}

/// Which parts of each segment the pointers so far have reached. It takes little memory, however many they are.
#[derive(Clone, Default)]
pub struct Survey(BTreeMap<u32, Sample>);

#[derive(Clone)]
struct Sample {
    len: u64,
    reached: [u64; POINTS as usize / 64],
    /// Counted once for each pointer.
    short_bytes: u64,
    long_bytes: u64,
    has_met_twice: bool,
}

impl Sample {
    fn stride(&self) -> u64 {
        self.len.div_ceil(POINTS).max(1)
    }

    /// One in each stride, and irregular, so that they keep step with no pattern of deletes.
    fn point(&self, index: u64) -> u64 {
        index * self.stride() + (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % self.stride()
    }

    fn is_reached(&self, index: u64) -> bool {
        self.reached[index as usize / 64] >> (index % 64) & 1 == 1
    }

    fn is_shared(&self) -> bool {
        self.has_met_twice || self.long_bytes > self.len
    }
}

impl Survey {
    pub fn note(&mut self, place: &Place, segment_bytes: u64, least_shared_bytes: u32) {
        let sample = self.0.entry(place.segment).or_insert(Sample {
            len: segment_bytes,
            reached: Default::default(),
            short_bytes: 0,
            long_bytes: 0,
            has_met_twice: false,
        });
        if place.len < least_shared_bytes {
            sample.short_bytes += place.frame_bytes();
            return;
        }
        sample.long_bytes += place.frame_bytes();
        let frame = u64::from(place.offset)..place.end();
        for index in frame.start / sample.stride()..frame.end.div_ceil(sample.stride()).min(POINTS) {
            if frame.contains(&sample.point(index)) {
                sample.has_met_twice |= sample.is_reached(index);
                sample.reached[index as usize / 64] |= 1 << (index % 64);
            }
        }
    }

    /// Each segment that has shared values, with about what emptying it would free.
    pub fn dead_bytes(&self) -> impl Iterator<Item = (u32, u64)> {
        self.0.iter().filter(|(_, sample)| sample.is_shared()).map(|(&segment, sample)| {
            let missed = (0..POINTS).filter(|&it| sample.point(it) < sample.len && !sample.is_reached(it));
            // The points that fall on short values are only about as many as their bytes would suggest.
            let short_bytes = sample.short_bytes + sample.short_bytes.min(sample.len / 32);
            (segment, (missed.count() as u64 * sample.stride()).saturating_sub(short_bytes))
        })
    }
}
