//! Tree nodes. A branch has one entry for each child, under the least key below that child.
//!
//! The entry that points at a leaf holds a filter of that leaf's keys after the pointer. A sorted run is a tree too,
//! whose leaves may hold deletions. Format 1 has neither.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    entry::{self, Entry, POINTER_BYTES, Payload},
    filter::{self, KeyHash},
    frame::Place,
};

/// Set in a node's first byte, whose other bits are its height.
const FORMAT_2: u8 = 0x80;

/// Appends to `parent` the entry for a node that has this height and these entries, and lies at `place`.
pub fn link(height: u8, entries: &[u8], place: Place, parent: &mut Vec<u8>) {
    let key = Entry::key_at(entries, 0);
    if height == 0 {
        let keys: SmallVec<[_; 128]> =
            entry::entries(entries).map(|(_, entry)| KeyHash::of(entry.key)).collect();
        let mut payload = entry::encode_pointer(&place).to_vec();
        filter::build(&keys, &mut payload);
        entry::push(parent, key, Payload::Inline(&payload));
    } else {
        entry::push(parent, key, Payload::Pointer(place));
    }
}

/// Whether a node that starts with this byte may hold the entry.
fn admits(first: u8, entry: Entry<'_>) -> bool {
    match (first & !FORMAT_2, entry.is_pointer()) {
        (_, true) => true,
        (0, false) => first == FORMAT_2 || !entry.is_deletion(),
        _ => first == FORMAT_2 | 1 && entry.payload_bytes().len() >= POINTER_BYTES,
    }
}

/// Where a branch's entry points.
pub fn child(entry: Entry<'_>) -> Place {
    entry::decode_pointer(entry.payload_bytes().first_chunk().expect("a branch holds only pointers"))
}

pub struct Node {
    /// Leaves are at 0.
    pub height: u8,
    pub entries: Bytes,
    starts: Box<[u32]>,
}

impl Node {
    pub fn encode(height: u8, entries: &[u8], body: &mut Vec<u8>) {
        assert!(height < FORMAT_2, "each level of nodes takes twice the writes");
        body.clear();
        body.push(height | FORMAT_2);
        body.extend_from_slice(entries);
    }

    pub fn parse(body: Bytes) -> Option<Self> {
        let first = *body.first()?;
        let (height, entries) = (first & !FORMAT_2, body.slice(1..));
        let (mut starts, mut end) = (Vec::with_capacity(entries.len() / 40), 0);
        for (at, entry) in entry::entries(&entries) {
            if !(admits(first, entry) && entry.is_valid()) {
                return None;
            }
            starts.push(at);
            end += entry.raw.len();
        }
        (end == entries.len() && end > 0).then(|| Self { height, entries, starts: starts.into() })
    }

    pub fn is_leaf(&self) -> bool {
        self.height == 0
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
        key.passes(self.filter(index))
    }

    /// Of a child's keys. It is empty unless the child is a leaf.
    pub fn filter(&self, index: usize) -> &[u8] {
        &self.entry(index).payload_bytes()[POINTER_BYTES..]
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
