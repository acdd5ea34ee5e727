//! The parts of pages at either end of a punch, until they are known to match the kernel's.
//!
//! The kernel zeroes them after our answer, and does not make them dirty. So a store that is written back just before
//! that would be kept, though the page shows zeros. An edge that has been written to is therefore read back.
//! From before our answer until then its page is pinned, since it alone knows what the program has seen.

use std::{collections::BTreeMap, ops::Range};

use crate::sandbox::flusher::Pin;

/// The inode, and a number that is never used again.
pub type EdgeId = (u64, u64);

#[derive(Clone, PartialEq, Eq)]
pub struct Edge {
    pub inode: u64,
    pub range: Range<u64>,
    /// How many times it has been written to since the punch began.
    pub writes: u64,
}

#[derive(Default)]
pub struct Edges {
    by_id: BTreeMap<EdgeId, Edge>,
    pins: BTreeMap<EdgeId, Pin>,
    last: u64,
}

impl Edges {
    pub fn note_punch(&mut self, inode: u64, &Range { start, end }: &Range<u64>) {
        let page_bytes = rustix::param::page_size() as u64;
        let head = start..start.next_multiple_of(page_bytes).min(end);
        let tail = (end - end % page_bytes).max(head.end)..end;
        for range in [head, tail].into_iter().filter(|range| !range.is_empty()) {
            self.last += 1;
            self.by_id.insert((inode, self.last), Edge { inode, range, writes: 0 });
        }
    }

    pub(super) fn note_write(&mut self, inode: u64, range: &Range<u64>) {
        for (_, edge) in self.by_id.range_mut((inode, 0)..=(inode, u64::MAX)) {
            edge.writes += u64::from(edge.range.start < range.end && range.start < edge.range.end);
        }
    }

    /// Drops those that reach past `size`.
    pub(super) fn cut(&mut self, inode: u64, size: u64) {
        for id in self.of(inode) {
            if self.by_id[&id].range.end > size {
                self.remove(id);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn all(&self) -> Vec<EdgeId> {
        self.by_id.keys().copied().collect()
    }

    pub fn of(&self, inode: u64) -> Vec<EdgeId> {
        self.by_id.range((inode, 0)..=(inode, u64::MAX)).map(|(id, _)| *id).collect()
    }

    /// Each with its first byte.
    pub fn starts(&self, inode: u64) -> Vec<(EdgeId, u64)> {
        self.of(inode).into_iter().map(|id| (id, self.by_id[&id].range.start)).collect()
    }

    pub fn pin(&mut self, id: EdgeId, pin: Pin) {
        if self.by_id.contains_key(&id) {
            self.pins.insert(id, pin);
        }
    }

    pub fn pins(&self) -> usize {
        self.pins.len()
    }

    pub fn get(&self, id: EdgeId) -> Option<&Edge> {
        self.by_id.get(&id)
    }

    pub fn remove(&mut self, id: EdgeId) {
        self.by_id.remove(&id);
        self.pins.remove(&id);
    }
}
