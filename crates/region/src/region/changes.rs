//! The writes of one transaction, or of one commit that is not on disk yet.
//!
//! They are kept as they came, under a hash index, since a tenant's writes are added one at a time under its
//! lock. Key order is worked out only when somebody asks.

use std::{collections::BTreeMap, mem, ops::Bound, sync::Arc};

use bytes::Bytes;
use indexmap::{IndexMap, map::Entry};
use parking_lot::Mutex;

use crate::{
    Blob,
    blob::Location,
    format::entry::{Key, Size, Totals},
    segment::Segment,
    tree::Rows,
};

/// About what a write takes on disk besides its key and value.
const WRITE_OVERHEAD_BYTES: usize = 56;
const MAX_EXPECTED_KEYS: usize = 4096;

pub struct Change {
    /// `None` deletes the key.
    pub value: Option<Blob>,
    /// The size of what these changes replace. `None` after a blind write, which did not look.
    pub replaced: Option<Size>,
}

pub fn size(value: &Option<Blob>) -> Size {
    value.as_ref().map(|value| value.len() as u32)
}

pub struct Changes {
    /// In the order of each key's first write. No key is ever removed.
    pub map: IndexMap<Key, Change, ahash::RandomState>,
    /// The first keys of `map`, each with its index there.
    order: Mutex<BTreeMap<Key, usize>>,
    /// Room for this many keys is made at the first write.
    expected_keys: usize,
    /// The change in the totals, as if every blind write had made a new key.
    pub growth: Totals,
    pub blind_writes: usize,
    /// At least what the commit will write.
    pub bytes: u64,
    /// The prefixes that linked values lie in, by segment number.
    pub links: BTreeMap<u32, (Arc<Segment>, u64)>,
    /// The ledger's time, in milliseconds, by which they must be anchored.
    pub deadline: Option<u64>,
}

impl Changes {
    pub fn new(hasher: ahash::RandomState) -> Self {
        Self {
            map: IndexMap::with_hasher(hasher),
            order: Mutex::default(),
            expected_keys: 0,
            growth: Totals::default(),
            blind_writes: 0,
            bytes: 0,
            links: BTreeMap::new(),
            deadline: None,
        }
    }

    pub fn tighten_deadline(&mut self, deadline: Option<u64>) {
        self.deadline = self.deadline.into_iter().chain(deadline).min();
    }

    /// Leaves an empty successor, which will probably get as many keys.
    pub fn take(&mut self) -> Self {
        let expected_keys = self.map.len().min(MAX_EXPECTED_KEYS);
        mem::replace(self, Self { expected_keys, ..Self::new(self.map.hasher().clone()) })
    }

    pub fn insert(&mut self, key: Key, change: Change) {
        self.map.reserve(mem::take(&mut self.expected_keys));
        self.bytes += (key.len() + WRITE_OVERHEAD_BYTES) as u64;
        match change.value.as_ref().map(|value| &value.0) {
            Some(Location::Memory(value, _)) => self.bytes += value.len() as u64,
            Some(Location::Disk(segment, place)) => {
                let (_, len) = self.links.entry(segment.number).or_insert_with(|| (segment.clone(), 0));
                *len = place.end().max(*len);
            }
            None => {}
        }
        match self.map.entry(key) {
            Entry::Occupied(mut earlier) => {
                self.growth.replace(earlier.key(), size(&earlier.get().value), size(&change.value));
                earlier.get_mut().value = change.value;
            }
            Entry::Vacant(slot) => {
                self.growth.replace(slot.key(), change.replaced.flatten(), size(&change.value));
                self.blind_writes += usize::from(change.replaced.is_none());
                slot.insert(change);
            }
        }
    }

    /// The keys whose earlier value nobody has looked up.
    pub fn blind_keys(&self) -> impl Iterator<Item = &Key> {
        let blind = self.map.iter().filter(|(_, change)| change.replaced.is_none());
        blind.map(|(key, _)| key).take(self.blind_writes)
    }

    /// Records what a blind write replaced.
    pub fn settle(&mut self, key: &[u8], replaced: Size) {
        if let Some(change) = self.map.get_mut(key).filter(|change| change.replaced.is_none()) {
            change.replaced = Some(replaced);
            self.growth.replace(key, replaced, None);
            self.blind_writes -= 1;
        }
    }

    /// Up to `limit` rows at or after `from`, in the same space.
    pub fn scan(&self, from: &[u8], limit: usize) -> Rows {
        let order = &mut *self.order.lock();
        let ordered = order.len();
        order.extend(self.map[ordered..].keys().cloned().zip(ordered..));
        let rows = order.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let rows = rows.take_while(|(key, _)| key[0] == from[0]).take(limit);
        rows.map(|(key, &index)| (Bytes::copy_from_slice(key), self.map[index].value.clone())).collect()
    }
}
