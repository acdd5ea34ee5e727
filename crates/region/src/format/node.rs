//! Tree nodes. A branch has one entry for each child, under the least key below that child.

use bytes::Bytes;

use super::{
    entry::{self, Entry},
    frame::Place,
};

pub struct Node {
    /// Leaves are at 0.
    pub level: u8,
    pub run: Bytes,
    starts: Box<[u32]>,
}

impl Node {
    pub fn encode(level: u8, run: &[u8], body: &mut Vec<u8>) {
        body.clear();
        body.push(level);
        body.extend_from_slice(run);
    }

    pub fn parse(body: Bytes) -> Option<Self> {
        let level = *body.first()?;
        let run = body.slice(1..);
        let (mut starts, mut end) = (Vec::with_capacity(run.len() / 40), 0);
        for (at, entry) in entry::entries(&run) {
            let fits = if level == 0 { entry.size().is_some() } else { entry.pointer().is_some() };
            if !(fits && entry.is_valid()) {
                return None;
            }
            starts.push(at);
            end += entry.raw.len();
        }
        (end == run.len() && end > 0).then(|| Self { level, run, starts: starts.into() })
    }

    pub fn count(&self) -> usize {
        self.starts.len()
    }

    pub fn entry(&self, index: usize) -> Entry<'_> {
        Entry::at(&self.run, self.starts[index])
    }

    pub fn child(&self, index: usize) -> Place {
        self.entry(index).pointer().expect("a branch holds only pointers")
    }

    /// The index of `key`, or of the first entry after it.
    pub fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.starts.binary_search_by(|&at| Entry::at(&self.run, at).key.cmp(key))
    }

    /// The index of the child that would hold `key`.
    pub fn route(&self, key: &[u8]) -> usize {
        self.search(key).unwrap_or_else(|after| after.saturating_sub(1))
    }

    pub fn memory_bytes(&self) -> usize {
        self.run.len() + 4 * self.starts.len()
    }
}
