//! Which slots an audit has seen, and whether their records agree. The replicas' trails give those in no order.

use std::collections::BTreeMap;

use keelbox_chain::{Digest, Record, Slot};

use super::Slots;

/// For each slot, the start of its record's hash, and whether that record was seen or only named by the next.
///
/// Eight bytes are enough, since only the tenant's key could sign a second record that shares them.
#[derive(Default)]
pub(super) struct Hashes(BTreeMap<u64, ([u8; 8], bool)>);

fn start_of(hash: Digest) -> [u8; 8] {
    *hash.0.first_chunk().expect("a hash is longer")
}

impl Hashes {
    pub fn has(&self, record: &Record) -> bool {
        self.0.get(&record.slot().0) == Some(&(start_of(record.hash()), true))
    }

    /// Whether nothing that has been seen puts another record in its slot, or in the one before.
    pub fn allows(&self, record: &Record) -> bool {
        named_by(record).all(|(slot, hash)| self.0.get(&slot).is_none_or(|(known, _)| *known == hash))
    }

    pub fn add(&mut self, record: &Record) {
        for (slot, hash) in named_by(record) {
            self.0.entry(slot).or_insert((hash, false)).1 |= slot == record.slot().0;
        }
    }

    /// The runs of slots, below the last that was seen, whose records were not.
    pub fn unseen(&self) -> impl Iterator<Item = Slots> {
        let mut next = 0;
        self.0.iter().filter(|(_, (_, is_seen))| *is_seen).filter_map(move |(&slot, _)| {
            let first = std::mem::replace(&mut next, slot.saturating_add(1));
            (first < slot).then(|| Slots { first: Slot(first), last: Slot(slot - 1) })
        })
    }
}

fn named_by(record: &Record) -> impl Iterator<Item = (u64, [u8; 8])> {
    let before = record.slot().0.checked_sub(1).map(|slot| (slot, start_of(record.previous())));
    before.into_iter().chain([(record.slot().0, start_of(record.hash()))])
}
