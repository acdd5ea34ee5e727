//! The bytes that were written or fetched last.
//!
//! The kernel's page cache keeps what is hot. This one holds what has been read ahead, and the written pages that the
//! kernel does not keep because only a part of them was written. So the oldest bytes go first.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;

use super::runs::Runs;

/// What a run takes besides its bytes, if it is the only one of its file.
const RUN_BYTES: u64 = 512;

pub struct ByteCache {
    files: BTreeMap<u64, Runs>,
    /// Each buffer counts in full until its turn comes, as a slice of it may be left.
    added: VecDeque<(u64, Range<u64>)>,
    bytes: u64,
    limit_bytes: u64,
}

impl ByteCache {
    pub fn new(limit_bytes: u64) -> Self {
        Self { files: BTreeMap::new(), added: VecDeque::new(), bytes: 0, limit_bytes }
    }

    pub fn insert(&mut self, file: u64, offset: u64, bytes: Bytes) {
        let len = bytes.len() as u64;
        self.bytes += RUN_BYTES + len;
        while self.bytes > self.limit_bytes
            && let Some((file, range)) = self.added.pop_front()
        {
            self.bytes -= RUN_BYTES + (range.end - range.start);
            self.remove(file, range);
        }
        self.added.push_back((file, offset..offset + len));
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
