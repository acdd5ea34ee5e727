//! The bytes that were written or fetched last.
//!
//! For most files the kernel's page cache keeps what is hot, and this one only holds what has just been written or read
//! ahead. A file that is read through a handle that can write gets no help from the page cache, so such files share
//! a larger part of their own. In each part the oldest bytes go first.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;

use super::runs::Runs;

/// What a run takes besides its bytes, if it is the only one of its file.
const RUN_BYTES: u64 = 512;

pub struct ByteCache {
    files: BTreeMap<u64, Runs>,
    /// The files that are read past the page cache.
    pub direct_files: BTreeSet<u64>,
    direct: Part,
    others: Part,
}

struct Part {
    /// Each buffer counts in full until its turn comes, as a slice of it may be left.
    added: VecDeque<(u64, Range<u64>)>,
    bytes: u64,
    limit_bytes: u64,
}

impl ByteCache {
    pub fn new(limit_bytes: u64, direct_limit_bytes: u64) -> Self {
        let part = |limit_bytes| Part { added: VecDeque::new(), bytes: 0, limit_bytes };
        let (direct, others) = (part(direct_limit_bytes), part(limit_bytes));
        Self { files: BTreeMap::new(), direct_files: BTreeSet::new(), direct, others }
    }

    pub fn insert(&mut self, file: u64, offset: u64, bytes: Bytes) {
        let part = if self.direct_files.contains(&file) { &mut self.direct } else { &mut self.others };
        for (file, range) in part.add(file, offset..offset + bytes.len() as u64) {
            self.remove(file, range);
        }
        self.files.entry(file).or_default().insert(offset, bytes);
    }

    pub fn remove(&mut self, file: u64, range: Range<u64>) {
        let Some(runs) = self.files.get_mut(&file) else { return };
        runs.remove(range);
        if runs.is_empty() {
            self.files.remove(&file);
        }
    }

    /// Some bytes from the start of `range`.
    pub fn first(&self, file: u64, range: &Range<u64>) -> Option<Bytes> {
        self.files.get(&file)?.first(range)
    }
}

impl Part {
    /// Gives what must go to make room.
    fn add(&mut self, file: u64, range: Range<u64>) -> Vec<(u64, Range<u64>)> {
        let cost = |range: &Range<u64>| RUN_BYTES + (range.end - range.start);
        self.bytes += cost(&range);
        let mut evicted = Vec::new();
        while self.bytes > self.limit_bytes
            && let Some(oldest) = self.added.pop_front()
        {
            self.bytes -= cost(&oldest.1);
            evicted.push(oldest);
        }
        self.added.push_back((file, range));
        evicted
    }
}
