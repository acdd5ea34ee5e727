//! The bytes that were written or fetched last. The oldest go first.
//!
//! The kernel's page cache keeps what is hot, so this only holds what has just been written or read ahead.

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
        let range = offset..offset + bytes.len() as u64;
        self.bytes += cost(&range);
        while self.bytes > self.limit_bytes
            && let Some((file, oldest)) = self.added.pop_front()
        {
            self.bytes -= cost(&oldest);
            self.remove(file, oldest);
        }
        self.added.push_back((file, range));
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

fn cost(range: &Range<u64>) -> u64 {
    RUN_BYTES + (range.end - range.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_newest_bytes_up_to_its_limit() {
        let mut cache = ByteCache::new(64 << 20);
        let pages = (0..100_000).map(|number| number * 4096..(number + 1) * 4096);
        pages.clone().for_each(|page| cache.insert(1, page.start, Bytes::from_static(&[1; 4096])));
        let newest: usize = pages.rev().map_while(|page| cache.first(1, &page)).map(|page| page.len()).sum();
        assert!((48 << 20..=64 << 20).contains(&newest), "{newest}");
    }
}
