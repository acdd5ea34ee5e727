//! Commits that are on disk but not yet in the tree.
//!
//! Their entries are kept as they were written, under a hash index, so a write costs one insertion. Key order
//! and exact totals cost more, and are worked out only when somebody asks. Order is worked out a space at a time.

use std::{
    collections::{BTreeMap, VecDeque},
    hint::black_box,
    ops::Bound,
};

use bytes::Bytes;
use hashbrown::{HashTable, hash_table};

use crate::{
    Error,
    format::{
        entry::{self, Entry, Size, Totals},
        shelf::space_of,
        space::SPACES,
    },
    tree::{Rows, Segments},
};

/// The index, the queue of blind writes and the allocator's share, for each entry and each commit.
const ENTRY_OVERHEAD_BYTES: u64 = 32;
const COMMIT_OVERHEAD_BYTES: u64 = 128;

/// A tail that gets this many keys will probably get as many as the one before.
const BUSY_KEYS: usize = 2048;

/// More would leave the processor's cache before they were used.
const PREFETCHED_KEYS: usize = 8192;
/// Putting an entry in order takes about as long as passing over this many.
const PASSES_PER_INSERT: usize = 32;

/// Where an entry is in a list of runs.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub run: u32,
    pub at: u32,
}

impl Position {
    pub fn entry(self, runs: &[Bytes]) -> Entry<'_> {
        Entry::at(&runs[self.run as usize], self.at)
    }
}

struct Slot {
    /// Kept so that growing the index touches no key.
    hash: u32,
    newest: Position,
}

/// What is left to put in order, for one space.
#[derive(Clone, Copy, Default)]
struct Unordered {
    first: Position,
    /// Those before `first`, in any space.
    passed_entries: usize,
    /// Those from `first` on, in this space.
    own_entries: usize,
}

pub struct Tail {
    /// One for each commit that has entries, oldest first.
    pub runs: Vec<Bytes>,
    /// The number of each run's commit.
    commits: Vec<u64>,
    /// The entries whose basis is older than their commit, in order.
    tidied: Vec<(Position, u64)>,
    hasher: ahash::RandomState,
    index: HashTable<Slot>,
    expected_keys: usize,
    /// Keys whose earlier value nobody has looked up.
    blind: VecDeque<Position>,
    /// Each key with the newest of its entries that have been put in order.
    order: BTreeMap<Bytes, Position>,
    unordered: [Unordered; SPACES],
    entries: usize,
    /// The change in the totals, as if every blind write had made a new key.
    pub growth: Totals,
    /// The size of the values that are known to have been replaced.
    pub freed_bytes: u64,
    pub entry_bytes: u64,
    /// What the commits wrote or linked.
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

impl Tail {
    pub fn new(hasher: ahash::RandomState) -> Self {
        Self {
            runs: Vec::new(),
            commits: Vec::new(),
            tidied: Vec::new(),
            hasher,
            index: HashTable::new(),
            expected_keys: 0,
            blind: VecDeque::new(),
            order: BTreeMap::new(),
            unordered: Default::default(),
            entries: 0,
            growth: Totals::default(),
            freed_bytes: 0,
            entry_bytes: 0,
            disk_bytes: 0,
            memory_bytes: 0,
        }
    }

    /// The empty tail that follows this one.
    pub fn successor(&self) -> Self {
        Self { expected_keys: self.index.len(), ..Self::new(self.hasher.clone()) }
    }

    /// Counts a commit's changes to the docket, which a boot must read and hold until a checkpoint has replaced them.
    pub fn count_docket(&mut self, bytes: usize) {
        self.disk_bytes += bytes as u64;
        self.memory_bytes += bytes as u64;
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Adds the next commit. `known` has, for each of its entries, what it replaced unless it was blind, and its basis.
    pub fn push(&mut self, commit: u64, run: Bytes, known: impl Iterator<Item = (Option<Size>, u64)>) {
        if run.is_empty() {
            return;
        }
        if self.index.len() >= BUSY_KEYS {
            // Growing a large index would stall the tenant for milliseconds.
            let more = std::mem::take(&mut self.expected_keys).saturating_sub(self.index.len());
            self.index.reserve(more, |slot| widen(slot.hash));
            self.blind.reserve(more);
        }
        self.entry_bytes += run.len() as u64;
        self.disk_bytes += run.len() as u64 + COMMIT_OVERHEAD_BYTES;
        self.memory_bytes += run.len() as u64 + COMMIT_OVERHEAD_BYTES;
        let hashes: Vec<_> = entry::entries(&run).map(|(_, entry)| self.hash(entry.key)).collect();
        self.index.reserve(hashes.len(), |slot| widen(slot.hash));
        self.prefetch(&hashes[..hashes.len().min(PREFETCHED_KEYS)]);
        let number = self.runs.len() as u32;
        self.runs.push(run);
        self.commits.push(commit);
        let runs = &self.runs;
        for (((at, entry), (replaced, basis)), hash) in
            entry::entries(&runs[number as usize]).zip(known).zip(hashes)
        {
            let newest = Position { run: number, at };
            if basis < commit {
                self.tidied.push((newest, basis));
                self.memory_bytes += size_of::<(Position, u64)>() as u64;
            }
            let is_same = |slot: &Slot| slot.hash == hash && slot.newest.entry(runs).key == entry.key;
            let replaced = match self.index.entry(widen(hash), is_same, |slot| widen(slot.hash)) {
                hash_table::Entry::Occupied(mut slot) => {
                    std::mem::replace(&mut slot.get_mut().newest, newest).entry(runs).size()
                }
                hash_table::Entry::Vacant(slot) => {
                    slot.insert(Slot { hash, newest });
                    self.blind.extend(replaced.is_none().then_some(newest));
                    replaced.flatten()
                }
            };
            self.growth.replace(entry.key, replaced, entry.size());
            self.freed_bytes += u64::from(replaced.unwrap_or(0));
            self.disk_bytes += entry.pointer().map_or(0, |place| place.frame_bytes());
            self.memory_bytes += ENTRY_OVERHEAD_BYTES;
            self.unordered[space_of(entry.key[0])].own_entries += 1;
            self.entries += 1;
        }
    }

    fn hash(&self, key: &[u8]) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    /// Reads what adding these keys will. In such short loops the processor waits for many places at once.
    fn prefetch(&self, hashes: &[u32]) {
        let slots: Vec<_> = hashes.iter().map(|&hash| self.index.iter_hash(widen(hash))).collect();
        let earlier: Vec<_> = slots.into_iter().filter_map(|mut slots| Some(slots.next()?.newest)).collect();
        self.touch(&earlier);
    }

    /// Brings entries that lie all over the memory into the processor's cache, many at once.
    fn touch(&self, positions: &[Position]) {
        black_box(positions.iter().fold(0, |sum, it| sum ^ self.runs[it.run as usize][it.at as usize]));
    }

    /// The newest entry for `key`, after its basis.
    pub fn get(&self, key: &[u8]) -> Option<(u64, Entry<'_>)> {
        let hash = self.hash(key);
        let is_same = |slot: &Slot| slot.hash == hash && slot.newest.entry(&self.runs).key == key;
        let newest = self.index.find(widen(hash), is_same)?.newest;
        Some((self.basis(newest), newest.entry(&self.runs)))
    }

    fn basis(&self, position: Position) -> u64 {
        match self.tidied.binary_search_by_key(&position, |(position, _)| *position) {
            Ok(index) => self.tidied[index].1,
            Err(_) => self.commits[position.run as usize],
        }
    }

    /// The newest entry of each key, in the order in which they were written.
    pub fn newest_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let all = self.runs.iter().flat_map(|run| entry::entries(run)).map(|(_, entry)| entry);
        all.filter(|entry| self.get(entry.key).is_some_and(|(_, newest)| std::ptr::eq(newest.raw, entry.raw)))
    }

    pub fn blind_keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.blind.iter().map(|position| position.entry(&self.runs).key)
    }

    /// Looks up what the next `limit` blind writes replaced. What it has learned stays, even after an error.
    pub fn settle(
        &mut self,
        limit: usize,
        mut below: impl FnMut(&[u8]) -> Result<Size, Error>,
    ) -> Result<(), Error> {
        for _ in 0..limit.min(self.blind.len()) {
            let key = self.blind[0].entry(&self.runs).key;
            let replaced = below(key)?;
            self.growth.replace(key, replaced, None);
            self.freed_bytes += u64::from(replaced.unwrap_or(0));
            self.blind.pop_front();
        }
        Ok(())
    }

    /// Puts the keys of about `limit` more entries of a space in order, and returns about how many are left. Another
    /// space's entries, which are only passed over, count for a fraction.
    pub fn order(&mut self, space: u8, limit: usize) -> usize {
        let (unordered, mut passes) = (&mut self.unordered[space_of(space)], limit * PASSES_PER_INSERT);
        while unordered.own_entries > 0 && passes > 0 {
            let (Position { run, at }, entry) = (unordered.first, unordered.first.entry(&self.runs));
            let (bytes, at) = (&self.runs[run as usize], at + entry.raw.len() as u32);
            if space_of(entry.key[0]) == space_of(space) {
                if self.order.insert(bytes.slice_ref(entry.key), unordered.first).is_none() {
                    self.memory_bytes += 3 * size_of::<(Bytes, Position)>() as u64 / 2;
                }
                unordered.own_entries -= 1;
                passes = passes.saturating_sub(PASSES_PER_INSERT - 1);
            }
            unordered.first = if at as usize == bytes.len() {
                Position { run: run + 1, at: 0 }
            } else {
                Position { run, at }
            };
            unordered.passed_entries += 1;
            passes = passes.saturating_sub(1);
        }
        if unordered.own_entries == 0 {
            unordered.first = Position { run: self.runs.len() as u32, at: 0 };
            unordered.passed_entries = self.entries;
        }
        let others = self.entries - unordered.passed_entries - unordered.own_entries;
        unordered.own_entries + others.div_ceil(PASSES_PER_INSERT)
    }

    /// Up to `limit` rows at or after `from` and before `to`, among the entries that are in order. Also their newest basis.
    pub fn scan(
        &self,
        segments: &Segments,
        from: &[u8],
        to: &[u8],
        limit: usize,
    ) -> Result<(Rows, u64), Error> {
        let keys = self.order.range::<[u8], _>((Bound::Included(from), Bound::Excluded(to.max(from))));
        let positions: Vec<Position> = keys.take(limit).map(|(_, position)| *position).collect();
        self.touch(&positions);
        let row = |position: Position| {
            let entry = position.entry(&self.runs);
            Ok((Bytes::copy_from_slice(entry.key), segments.blob(entry)?))
        };
        let basis = positions.iter().map(|&position| self.basis(position)).max().unwrap_or(0);
        Ok((positions.into_iter().map(row).collect::<Result<_, Error>>()?, basis))
    }
}

/// The table takes its bucket from the low bits and its tag from the high ones.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
