//! Ranges in which scans have found only deleted keys, so that the next scan need not pass those again.
//!
//! A deletion stays in the way until a chore clears it. A client that keeps taking the first key of a range, and deleting it,
//! would pass all its earlier deletions each time. Gaps are only in memory, and forgetting one costs one more pass.

use std::{collections::BTreeMap, ops::Bound};

use crate::{format::entry::Key, region::changes::Changes};

/// A new gap pushes out the longest unused beyond this many. Writes may split them into twice as many.
const KEPT_GAPS: usize = 32;
/// All their ends together, since no tenant is charged for them.
const KEPT_KEY_BYTES: usize = 16 << 10;

#[derive(Clone)]
struct Gap {
    end: Key,
    /// It has been empty since this commit.
    basis: u64,
    last_use: u64,
}

/// No two overlap, and no key in one has a value.
#[derive(Default)]
pub struct Gaps {
    by_start: BTreeMap<Key, Gap>,
    uses: u64,
}

impl Gaps {
    fn around(&mut self, key: &[u8]) -> Option<(&Key, &mut Gap)> {
        let before = self.by_start.range_mut::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back();
        before.filter(|(_, gap)| *key < gap.end[..])
    }

    /// Where a scan from `key` may as well begin, and the basis of that.
    pub(super) fn skip(&mut self, key: &[u8]) -> Option<(Key, u64)> {
        self.uses += 1;
        let (uses, (_, gap)) = (self.uses, self.around(key)?);
        gap.last_use = uses;
        Some((gap.end.clone(), gap.basis))
    }

    pub(super) fn add(&mut self, mut start: Key, end: Key, basis: u64) {
        let mut new = Gap { end, basis, last_use: self.uses + 1 };
        let until = new.end.clone();
        let touching: Vec<_> = self.by_start.extract_if(..=until, |_, gap| gap.end >= start).collect();
        for (other_start, other) in touching {
            (start, new.end, new.basis) =
                (start.min(other_start), new.end.max(other.end), new.basis.max(other.basis));
        }
        self.by_start.insert(start, new);
        while self.exceed(1) {
            let unused = self.by_start.iter().min_by_key(|(_, gap)| gap.last_use).expect("there are many");
            self.by_start.remove(&unused.0.clone());
        }
    }

    /// Whether there is more than so many times what is kept.
    fn exceed(&self, times: usize) -> bool {
        let key_bytes = self.by_start.iter().map(|(start, gap)| start.len() + gap.end.len());
        self.by_start.len() > times * KEPT_GAPS || key_bytes.sum::<usize>() > times * KEPT_KEY_BYTES
    }

    /// Takes out the keys that are being given values.
    pub(super) fn note_all(&mut self, writes: &Changes) {
        if self.by_start.is_empty() {
            return;
        }
        for (key, _) in writes.map.iter().filter(|(_, change)| change.value.is_some()) {
            let Some((start, gap)) = self.around(key) else { continue };
            let (start, rest) = (start.clone(), gap.clone());
            gap.end = key.clone();
            if start == *key || self.exceed(2) {
                self.by_start.remove(&start);
            }
            let next = after(key);
            if next < rest.end {
                self.by_start.insert(next, rest);
            }
        }
    }
}

/// The first key after this one.
pub(super) fn after(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}
