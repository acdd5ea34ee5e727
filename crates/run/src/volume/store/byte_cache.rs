//! The bytes that were written or fetched last.
//!
//! For most files the kernel's page cache keeps what is hot, and this one only holds what has just been written or read
//! ahead. A handle that both reads and writes gets no help from the page cache, so the files that have had one share
//! a larger part of their own. In each part the oldest bytes go first.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;

use super::runs::Runs;

/// What a run takes besides its bytes, if it is the only one of its file.
const RUN_BYTES: u64 = 512;
/// A shorter list of buffers is not worth pruning.
const LEAST_PRUNED_BUFFERS: usize = 4096;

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
    /// The length of `added` after it was last pruned.
    pruned_len: usize,
}

impl ByteCache {
    pub fn new(limit_bytes: u64, direct_limit_bytes: u64) -> Self {
        let part = |limit_bytes| Part { added: VecDeque::new(), bytes: 0, limit_bytes, pruned_len: 0 };
        let (direct, others) = (part(direct_limit_bytes), part(limit_bytes));
        Self { files: BTreeMap::new(), direct_files: BTreeSet::new(), direct, others }
    }

    pub fn insert(&mut self, file: u64, offset: u64, bytes: Bytes) {
        let part = if self.direct_files.contains(&file) { &mut self.direct } else { &mut self.others };
        part.prune_if_due(&self.files);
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

    /// Stops counting buffers that have been written over or deleted. Or a small database's commits would fill the
    /// list up to the limit, and push out the pages that are only read.
    fn prune_if_due(&mut self, files: &BTreeMap<u64, Runs>) {
        if self.added.len() < LEAST_PRUNED_BUFFERS.max(2 * self.pruned_len) {
            return;
        }
        let mut newer = HashSet::new();
        for (file, range) in std::mem::take(&mut self.added).into_iter().rev() {
            if files.get(&file).is_some_and(|runs| runs.overlaps(&range))
                && newer.insert((file, range.clone()))
            {
                self.added.push_front((file, range));
            } else {
                self.bytes -= cost(&range);
            }
        }
        self.pruned_len = self.added.len();
    }
}

fn cost(range: &Range<u64>) -> u64 {
    RUN_BYTES + (range.end - range.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: Bytes = Bytes::from_static(&[1; 4096]);

    fn cache() -> ByteCache {
        let mut cache = ByteCache::new(1 << 20, 64 << 20);
        cache.direct_files.insert(1);
        cache.insert(1, 0, PAGE);
        cache
    }

    #[test]
    fn a_direct_file_outlasts_other_files_and_its_own_overwrites() {
        let mut cache = cache();
        for number in 0..100_000 {
            cache.insert(1, 4096 + number % 100 * 4096, PAGE);
            cache.insert(2, number * 4096, PAGE);
        }
        assert_eq!(cache.first(1, &(0..4096)), Some(PAGE));
        assert_eq!(cache.first(2, &(0..4096)), None);
    }

    #[test]
    fn direct_files_keep_to_their_limit() {
        let mut cache = cache();
        let pages = (0..100_000).map(|number| number * 4096..(number + 1) * 4096);
        pages.clone().for_each(|page| cache.insert(1, page.start, PAGE));
        let kept = pages.filter_map(|page| cache.first(1, &page)).map(|page| page.len()).sum();
        assert!((48 << 20..=64 << 20).contains::<usize>(&kept), "{kept}");
    }
}
