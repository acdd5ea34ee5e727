//! Lists: each element is named by its position, and the positions have no holes.
//!
//! So an index is one addition, and nothing passes a deleted entry. A change in the middle moves the shorter side, which is
//! no longer than the search that found the place.

use std::ops::Range;

use bytes::Bytes;
use keelbox_enclave::{Blob, Txn};

use super::{
    End, Header, Keyspace, Kind, ROUND_MEMBERS, Result,
    collection::{rounds, unreadable},
};

/// Where a new list begins, with room on both sides.
const MIDDLE: u64 = 1 << 63;

/// Its header has the first element's position.
pub struct List(pub Header<1>);

impl List {
    /// An empty one if the key is missing.
    pub fn open(keys: &mut Keyspace, key: &[u8]) -> Result<Self> {
        keys.open(key, Kind::List).map(Self)
    }

    fn name(&self, index: u64) -> [u8; 8] {
        (self.0.own[0] + index).to_be_bytes()
    }

    /// An element, which must be there, and is not read.
    pub fn get(&self, txn: &mut Txn, index: u64) -> Result<Blob> {
        self.0.entries.blob(txn, &self.name(index))?.ok_or_else(unreadable)
    }

    /// The same for one of the [`rounds`].
    pub fn range(&self, txn: &mut Txn, indexes: Range<u64>) -> Result<Vec<Blob>> {
        let count = (indexes.end - indexes.start) as usize;
        if count == 1 {
            return Ok(vec![self.get(txn, indexes.start)?]);
        }
        let rows =
            self.0.entries.scan(txn, &self.name(indexes.start), Some(&self.name(indexes.end)), count)?;
        if rows.len() == count {
            Ok(rows.into_iter().map(|(_, value)| value).collect())
        } else {
            Err(unreadable())
        }
    }

    pub fn set(&mut self, txn: &mut Txn, index: u64, value: Bytes) -> Result<()> {
        let (old, name) = (self.get(txn, index)?, self.name(index));
        self.0.entries.put(txn, &name, Some(old.len()), Blob::prepare(value))
    }

    pub fn push(&mut self, txn: &mut Txn, end: End, value: Blob) -> Result<()> {
        self.0.own[0] = if self.0.len == 0 { MIDDLE } else { self.0.own[0] - u64::from(end == End::Low) };
        self.0.len += 1;
        let name = self.name(end.of(self.0.len, 1).start);
        self.0.entries.put(txn, &name, None, value)
    }

    /// Takes up to `count` off an end, and returns them outermost first.
    pub fn pop(&mut self, txn: &mut Txn, end: End, count: u64) -> Result<Vec<Blob>> {
        let mut popped = Vec::new();
        for round in rounds(0..count.min(self.0.len), End::Low, ROUND_MEMBERS) {
            let values = end.order(self.range(txn, end.of(self.0.len, round.end - round.start))?);
            self.pop_known(txn, end, values.iter().map(Blob::len))?;
            popped.extend(values);
        }
        Ok(popped)
    }

    /// Takes off the elements at an end that have just been found to have these lengths, outermost first.
    pub fn pop_known(
        &mut self,
        txn: &mut Txn,
        end: End,
        lens: impl IntoIterator<Item = usize>,
    ) -> Result<()> {
        for len in lens {
            self.0.entries.delete(txn, &self.name(end.of(self.0.len, 1).start), len)?;
            self.0.own[0] += u64::from(end == End::Low);
            self.0.len -= 1;
        }
        Ok(())
    }

    /// The end from which it is the shorter way past all these indexes, and how many elements that is.
    fn shorter_side(&self, indexes: Range<u64>) -> (End, u64) {
        let from_high = self.0.len - indexes.start;
        if indexes.end <= from_high { (End::Low, indexes.end) } else { (End::High, from_high) }
    }

    pub fn insert(&mut self, txn: &mut Txn, index: u64, value: Bytes) -> Result<()> {
        let (end, count) = self.shorter_side(index..index);
        let moved = self.pop(txn, end, count)?.into_iter().chain([Blob::prepare(value)]);
        moved.rev().try_for_each(|value| self.push(txn, end, value))
    }

    /// `indexes` must rise.
    pub fn remove(&mut self, txn: &mut Txn, indexes: &[u64]) -> Result<()> {
        // The longest run of elements between two of them stays where it is.
        let start_of = |run: usize| run.checked_sub(1).map_or(0, |before| indexes[before] + 1);
        let len = self.0.len;
        let runs = (0..=indexes.len()).map(|run| start_of(run)..indexes.get(run).copied().unwrap_or(len));
        let staying = runs.max_by_key(|run| run.end - run.start).expect("there is one more than the indexes");
        for (end, count) in [(End::Low, staying.start), (End::High, len - staying.end)] {
            for (depth, value) in self.pop(txn, end, count)?.into_iter().enumerate().rev() {
                let index = if end == End::Low { depth as u64 } else { len - 1 - depth as u64 };
                if indexes.binary_search(&index).is_err() {
                    self.push(txn, end, value)?;
                }
            }
        }
        Ok(())
    }

    pub fn trim(&mut self, keys: &mut Keyspace, kept: Range<u64>) -> Result<()> {
        let count = kept.end - kept.start;
        if !keys.should_copy(Kind::List, count, self.0.len - count)? {
            self.pop(keys.txn, End::High, self.0.len - kept.end)?;
            return self.pop(keys.txn, End::Low, kept.start).map(drop);
        }
        let old = Self(self.0.take());
        for round in rounds(kept, End::Low, ROUND_MEMBERS) {
            old.range(keys.txn, round)?
                .into_iter()
                .try_for_each(|value| self.push(keys.txn, End::High, value))?;
        }
        keys.discard(old.0)
    }
}
