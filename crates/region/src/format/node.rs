//! Tree nodes. A branch has one entry for each child, under the least key below that child.
//!
//! A sorted run is a tree too. Its leaves may hold deletions, and the entry that points at a leaf holds a filter of
//! that leaf's keys after the pointer.

use std::ops::Range;

use bytes::Bytes;

use super::{
    entry::{self, Entry, POINTER_BYTES, Payload},
    filter::{self, KeyHash},
    frame::Place,
};

/// Set in a node's first byte, whose other bits are its height. Format 1 has no such nodes.
const IN_RUN: u8 = 0x80;

#[derive(Clone, Copy)]
pub struct Shape {
    /// Leaves are at 0.
    pub height: u8,
    pub in_run: bool,
}

impl Shape {
    pub fn parent(self) -> Self {
        assert!(self.height + 1 < IN_RUN, "each level of nodes takes twice the writes");
        Self { height: self.height + 1, ..self }
    }

    pub fn child(self) -> Self {
        Self { height: self.height - 1, ..self }
    }

    /// Appends to `parent` the entry for a node of this shape, which has these entries and lies at `place`.
    pub fn link(self, entries: &[u8], place: Place, parent: &mut Vec<u8>) {
        let key = Entry::key_at(entries, 0);
        if self.in_run && self.height == 0 {
            let keys: Vec<_> = entry::entries(entries).map(|(_, entry)| KeyHash::of(entry.key)).collect();
            let mut payload = entry::encode_pointer(&place).to_vec();
            filter::build(&keys, &mut payload);
            entry::push(parent, key, Payload::Inline(&payload));
        } else {
            entry::push(parent, key, Payload::Pointer(place));
        }
    }

    fn admits(self, entry: Entry<'_>) -> bool {
        match (self.height, entry.payload()) {
            (0, Payload::Deleted) => self.in_run,
            (0, _) | (_, Payload::Pointer(_)) => true,
            (1, Payload::Inline(payload)) => self.in_run && payload.len() >= POINTER_BYTES,
            _ => false,
        }
    }
}

/// Where a branch's entry points.
pub fn child(entry: Entry<'_>) -> Place {
    entry::decode_pointer(entry.payload_bytes().first_chunk().expect("a branch holds only pointers"))
}

pub struct Node {
    pub shape: Shape,
    pub entries: Bytes,
    starts: Box<[u32]>,
}

impl Node {
    pub fn encode(shape: Shape, entries: &[u8], body: &mut Vec<u8>) {
        body.clear();
        body.push(shape.height | if shape.in_run { IN_RUN } else { 0 });
        body.extend_from_slice(entries);
    }

    pub fn parse(body: Bytes) -> Option<Self> {
        let first = *body.first()?;
        let (shape, entries) =
            (Shape { height: first & !IN_RUN, in_run: first & IN_RUN != 0 }, body.slice(1..));
        let (mut starts, mut end) = (Vec::with_capacity(entries.len() / 40), 0);
        for (at, entry) in entry::entries(&entries) {
            if !(shape.admits(entry) && entry.is_valid()) {
                return None;
            }
            starts.push(at);
            end += entry.raw.len();
        }
        (end == entries.len() && end > 0).then(|| Self { shape, entries, starts: starts.into() })
    }

    pub fn is_leaf(&self) -> bool {
        self.shape.height == 0
    }

    pub fn count(&self) -> usize {
        self.starts.len()
    }

    pub fn entry(&self, index: usize) -> Entry<'_> {
        Entry::at(&self.entries, self.starts[index])
    }

    /// `None` past the last entry.
    pub fn key(&self, index: usize) -> Option<&[u8]> {
        self.starts.get(index).map(|&at| Entry::key_at(&self.entries, at))
    }

    /// The bytes of some of the entries.
    pub fn span(&self, indices: Range<usize>) -> &[u8] {
        let at = |index: usize| self.starts.get(index).map_or(self.entries.len(), |&at| at as usize);
        &self.entries[at(indices.start)..at(indices.end)]
    }

    pub fn child(&self, index: usize) -> Place {
        child(self.entry(index))
    }

    /// False only if the child surely lacks the key.
    pub fn child_may_hold(&self, index: usize, key: KeyHash) -> bool {
        key.passes(&self.entry(index).payload_bytes()[POINTER_BYTES..])
    }

    /// The index of `key`, or of the first entry after it.
    pub fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.starts.binary_search_by(|&at| Entry::key_at(&self.entries, at).cmp(key))
    }

    /// As [`Node::search`], for a key that is not before entry `from`, and probably near it.
    pub fn search_from(&self, from: usize, key: &[u8]) -> Result<usize, usize> {
        let (mut low, mut stride) = (from, 1);
        while self.key(low + stride).is_some_and(|it| it <= key) {
            (low, stride) = (low + stride, 2 * stride);
        }
        let near = &self.starts[low..self.count().min(low + stride)];
        let found = near.binary_search_by(|&at| Entry::key_at(&self.entries, at).cmp(key));
        found.map(|index| low + index).map_err(|index| low + index)
    }

    /// The index of the child that would hold `key`.
    pub fn route(&self, key: &[u8]) -> usize {
        self.search(key).unwrap_or_else(|after| after.saturating_sub(1))
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.len() + 4 * self.starts.len()
    }
}
