//! The writes of one transaction, or of one commit that is not on disk yet.

use std::{
    collections::{BTreeMap, btree_map},
    ops::Bound,
    sync::Arc,
};

use bytes::Bytes;

use crate::{
    Blob,
    blob::Location,
    format::entry::{Key, Size, Totals},
    segment::Segment,
    tree::Rows,
};

/// About what a write takes on disk besides its key and value.
const WRITE_OVERHEAD_BYTES: usize = 56;

pub struct Change {
    /// `None` deletes the key.
    pub value: Option<Blob>,
    /// The size of what these changes replace. `None` after a blind write, which did not look.
    pub replaced: Option<Size>,
}

pub fn size(value: &Option<Blob>) -> Size {
    value.as_ref().map(|value| value.len() as u32)
}

#[derive(Default)]
pub struct Changes {
    pub map: BTreeMap<Key, Change>,
    /// The change in the totals, as if every blind write had made a new key.
    pub growth: Totals,
    pub blind_writes: usize,
    /// At least what the commit will write.
    pub bytes: u64,
    /// The prefixes that linked values lie in, by segment number.
    pub links: BTreeMap<u32, (Arc<Segment>, u64)>,
}

impl Changes {
    pub fn insert(&mut self, key: Key, change: Change) {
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
            btree_map::Entry::Occupied(mut earlier) => {
                self.growth.replace(earlier.key(), size(&earlier.get().value), size(&change.value));
                earlier.get_mut().value = change.value;
            }
            btree_map::Entry::Vacant(slot) => {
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
        let rows = self.map.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let rows = rows.take_while(|(key, _)| key[0] == from[0]).take(limit);
        rows.map(|(key, change)| (Bytes::copy_from_slice(key), change.value.clone())).collect()
    }
}
