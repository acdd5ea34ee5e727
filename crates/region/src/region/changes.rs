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
    format::{
        entry::{Key, Size, Totals},
        shelf::space_of,
        space::SPACES,
    },
    segment::Segment,
    tree::Rows,
};

/// About what a write takes on disk besides its key and value.
const WRITE_OVERHEAD_BYTES: usize = 56;
/// What a key takes in the order, besides any bytes that are not inline.
const ORDER_BYTES: u64 = 3 * size_of::<(Key, usize)>() as u64 / 2;
const MAX_EXPECTED_KEYS: usize = 4096;

/// The basis of a write that does more than tidy.
pub const WRITTEN: u64 = u64::MAX;
/// A basis that stands for the commit that holds the change, whose number may not be known yet.
pub const OWN_COMMIT: u64 = WRITTEN - 1;

pub struct Change {
    /// `None` deletes the key.
    pub value: Option<Blob>,
    /// The size of what these changes replace. `None` after a blind write, which did not look.
    pub replaced: Option<Size>,
    /// The commit that its readers wait for, unless its own is older.
    pub basis: u64,
}

pub fn size(value: &Option<Blob>) -> Size {
    value.as_ref().map(|value| value.len() as u32)
}

/// A run of keys, by their indices.
#[derive(Clone, Copy)]
struct Span {
    end: usize,
    least: usize,
    greatest: usize,
}

pub struct Changes {
    /// In the order of each key's first write. No key is ever removed.
    pub map: IndexMap<Key, Change, ahash::RandomState>,
    /// The first keys of `map`, each with its index there.
    order: Mutex<BTreeMap<Key, usize>>,
    /// The keys after those, as far as [`Changes::order_range`] has looked.
    span: Option<Span>,
    /// The memory that [`Changes::order_range`] has taken.
    pub order_bytes: u64,
    /// Room for this many keys is made at the first write.
    expected_keys: usize,
    /// The change in the totals, as if every blind write had made a new key.
    pub growth: Totals,
    pub blind_writes: usize,
    /// The newest basis in each space.
    pub bases: [u64; SPACES],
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
            span: None,
            order_bytes: 0,
            expected_keys: 0,
            growth: Totals::default(),
            blind_writes: 0,
            bases: [0; SPACES],
            bytes: 0,
            links: BTreeMap::new(),
            deadline: None,
        }
    }

    /// What the entries of `map` take in memory, beyond what `bytes` counts for them.
    pub fn table_bytes(&self) -> u64 {
        (self.map.len() * size_of::<(u64, Key, Change)>().saturating_sub(WRITE_OVERHEAD_BYTES)) as u64
    }

    pub fn tighten_deadline(&mut self, deadline: Option<u64>) {
        self.deadline = self.deadline.into_iter().chain(deadline).min();
    }

    /// Leaves an empty successor, which will probably get as many keys.
    pub fn take(&mut self) -> Self {
        let expected_keys = self.map.len().min(MAX_EXPECTED_KEYS);
        mem::replace(self, Self { expected_keys, ..Self::new(self.map.hasher().clone()) })
    }

    /// Returns the bytes that the change adds, before those of an earlier one of its key are taken off.
    pub fn insert(&mut self, key: Key, change: Change) -> u64 {
        let before = self.bytes;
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
        let added_bytes = self.bytes - before;
        let newest = &mut self.bases[space_of(key[0])];
        *newest = change.basis.max(*newest);
        match self.map.entry(key) {
            Entry::Occupied(mut earlier) => {
                self.growth.replace(earlier.key(), size(&earlier.get().value), size(&change.value));
                earlier.get_mut().basis = change.basis.max(earlier.get().basis);
                let replaced_bytes = match mem::replace(&mut earlier.get_mut().value, change.value) {
                    Some(Blob(Location::Memory(value, _))) => value.len(),
                    _ => 0,
                };
                self.bytes -= (earlier.key().len() + WRITE_OVERHEAD_BYTES + replaced_bytes) as u64;
            }
            Entry::Vacant(slot) => {
                self.growth.replace(slot.key(), change.replaced.flatten(), size(&change.value));
                self.blind_writes += usize::from(change.replaced.is_none());
                slot.insert(change);
            }
        }
        added_bytes
    }

    /// Takes over later changes. If there are no others, that is as quick for a million as for one.
    pub fn absorb(&mut self, later: &mut Self) {
        if self.map.is_empty() && later.map.len() > self.expected_keys {
            mem::swap(self, later);
        }
        self.tighten_deadline(later.deadline);
        for (key, change) in later.map.drain(..) {
            self.insert(key, change);
        }
    }

    /// The keys whose earlier value nobody has looked up. The search starts at the newest, since a count settles all before it.
    pub fn blind_keys(&self) -> impl Iterator<Item = &Key> {
        let blind = self.map.iter().rev().filter(|(_, change)| change.replaced.is_none());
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

    /// Puts up to `limit` more keys in order, and returns how many are left.
    pub fn order(&self, limit: usize) -> usize {
        let order = &mut *self.order.lock();
        let ordered = order.len();
        order.extend(self.map[ordered..].keys().cloned().zip(ordered..).take(limit));
        self.map.len() - order.len()
    }

    /// Puts all the keys in order, unless those that are not lie to one side of the range. So a transaction that
    /// copies one range to another sorts nothing.
    pub fn order_range(&mut self, from: &[u8], to: &[u8]) {
        let ordered = self.order.get_mut().len();
        if ordered == self.map.len() {
            return;
        }
        let key = |index: &usize| &self.map.get_index(*index).expect("no key is removed").0[..];
        let seen = self.span.take().unwrap_or(Span { end: ordered, least: ordered, greatest: ordered });
        let end = self.map.len();
        let least = (seen.end..end).chain([seen.least]).min_by_key(key).expect("there is a key");
        let greatest = (seen.end..end).chain([seen.greatest]).max_by_key(key).expect("there is a key");
        if key(&greatest) < from || to <= key(&least) {
            self.span = Some(Span { end, least, greatest });
            return;
        }
        let spilled = self.map[ordered..].keys().filter(|key| key.spilled()).map(|key| key.len() as u64);
        self.order_bytes += spilled.sum::<u64>() + (end - ordered) as u64 * ORDER_BYTES;
        self.order(usize::MAX);
    }

    /// Up to `limit` rows at or after `from` and before `to`, among the keys that are in order. Also their newest basis.
    pub fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> (Rows, u64) {
        let order = self.order.lock();
        let rows = order.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let rows = rows.take_while(|(key, _)| key[..] < *to).take(limit);
        let mut basis = 0;
        let row = |(key, &index): (&Key, &usize)| {
            basis = self.map[index].basis.max(basis);
            (Bytes::copy_from_slice(key), self.map[index].value.clone())
        };
        (rows.map(row).collect(), basis)
    }
}
