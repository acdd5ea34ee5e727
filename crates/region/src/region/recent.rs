//! What the tree last said of a few keys.
//!
//! Every command on a collection asks for its kind, and a script for those of all its keys. Those are seldom
//! written, so each would take a search of the tree while its tenant's other writes wait.

use crate::{Blob, format::entry::Key};

const SLOTS: usize = 32;
/// With this, and only keys that need no allocation, it never takes over 5 KiB. No tenant is charged for it.
const MAX_VALUE_BYTES: usize = 64;

type Slot = Option<(Key, Option<Blob>)>;

#[derive(Default)]
pub struct RecentLookups {
    /// The newest commit in the tree that gave them. Nothing else changes a short value, or whether a key has one.
    folded: u64,
    slots: Option<Box<[Slot; SLOTS]>>,
}

fn slot_of(key: &[u8]) -> usize {
    xxhash_rust::xxh3::xxh3_64(key) as usize % SLOTS
}

impl RecentLookups {
    pub fn get(&mut self, folded: u64, key: &[u8]) -> Option<Option<Blob>> {
        self.slots.take_if(|_| self.folded != folded);
        let (known, value) = self.slots.as_ref()?[slot_of(key)].as_ref()?;
        (known[..] == *key).then(|| value.clone())
    }

    /// Call it under the same hold of the lock as the [`get`](Self::get) that found nothing.
    pub fn note(&mut self, folded: u64, key: &[u8], value: &Option<Blob>) {
        let is_short = |value: &Blob| !value.is_on_disk() && value.len() <= MAX_VALUE_BYTES;
        if key.len() <= Key::new().inline_size() && value.as_ref().is_none_or(is_short) {
            self.folded = folded;
            self.slots.get_or_insert_default()[slot_of(key)] = Some((key.into(), value.clone()));
        }
    }
}
