//! What is known of a volume's rows: some keys, and some gaps in which there are no others.
//!
//! There is one writer, so all that it knows is current. Knowing gaps is what answers "no such file", lists a
//! directory and makes a new file without asking the owner.
//!
//! A fetch may be older than writes that were made while it was under way. So it only fills in what is unknown,
//! and what has been written since the oldest such fetch began is never evicted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Included, Unbounded},
};

use bytes::Bytes;

/// What a slot takes besides its key and value.
const SLOT_BYTES: usize = 192;
/// Slots that the clock's hand may pass for each one added.
const SWEEP_SLOTS: usize = 16;

pub struct RowCache {
    slots: BTreeMap<Bytes, Slot>,
    bytes: usize,
    limit_bytes: usize,
    hand: Bytes,
    fetches_begun: u64,
    fetches: BTreeSet<u64>,
}

struct Slot {
    /// `None` if the key is known to be absent.
    value: Option<Bytes>,
    /// There is no row between this and the next slot, or the end.
    is_gap_known: bool,
    was_used: bool,
    /// How many fetches had begun when it was last written.
    written: u64,
}

/// The rows from this key on must be fetched.
#[derive(Debug, PartialEq, Eq)]
pub struct Miss(pub Bytes);

impl RowCache {
    pub fn new(limit_bytes: usize) -> Self {
        let (slots, hand, fetches) = Default::default();
        Self { slots, bytes: 0, limit_bytes, hand, fetches_begun: 0, fetches }
    }

    pub fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Miss> {
        match self.at_or_before(key) {
            Some((found, slot)) if found == key || slot.is_gap_known => {
                slot.was_used = true;
                Ok(slot.value.clone().filter(|_| found == key))
            }
            _ => Err(Miss(Bytes::copy_from_slice(key))),
        }
    }

    /// The first row in `from..until`.
    pub fn first(&mut self, from: &[u8], until: &[u8]) -> Result<Option<(Bytes, Bytes)>, Miss> {
        let start = match self.at_or_before(from) {
            Some((found, slot)) if found == from || slot.is_gap_known => found.clone(),
            _ => return Err(Miss(Bytes::copy_from_slice(from))),
        };
        let (mut found, mut implied) = (Ok(None), Vec::new());
        let slots = self.slots.range_mut(start..).take_while(|(key, _)| *key < until);
        for (passed, (key, slot)) in slots.enumerate() {
            slot.was_used = true;
            match &slot.value {
                Some(value) if key >= from => found = Ok(Some((key.clone(), value.clone()))),
                _ if !slot.is_gap_known => found = Err(Miss(key.clone())),
                // The gaps on both its sides say as much, and the next walk need not pass it.
                None if passed > 0 && !slot.is_pinned(&self.fetches) => implied.push(key.clone()),
                _ => {}
            }
            if found != Ok(None) {
                break;
            }
        }
        implied.iter().for_each(|key| self.remove(key));
        found
    }

    /// Notes a write, and says whether the key is known to have been absent.
    pub fn set(&mut self, key: &Bytes, value: Option<Bytes>) -> bool {
        let (was_absent, is_gap_known) = match self.at_or_before(key) {
            Some((found, slot)) if found == key => (slot.value.is_none(), slot.is_gap_known),
            Some((_, slot)) => (slot.is_gap_known, slot.is_gap_known),
            None => (false, false),
        };
        let is_implied =
            value.is_none() && is_gap_known && self.before(key).is_some_and(|it| it.is_gap_known);
        if is_implied && self.fetches.is_empty() {
            self.remove(key);
        } else {
            self.insert(
                key.clone(),
                Slot { value, is_gap_known, was_used: true, written: self.fetches_begun },
            );
        }
        self.evict(1);
        was_absent
    }

    /// Notes that no row lies in `from..=last`, as none has ever been written there.
    pub fn set_empty(&mut self, from: Bytes, last: Bytes) {
        self.learn(from, Vec::new(), Some(last));
    }

    pub fn begin_fetch(&mut self) -> u64 {
        self.fetches_begun += 1;
        self.fetches.insert(self.fetches_begun);
        self.fetches_begun
    }

    pub fn end_fetch(&mut self, fetch: u64, from: Bytes, rows: Vec<(Bytes, Bytes)>, is_end: bool) {
        let last = (!is_end).then(|| rows.last().map_or(&from, |(key, _)| key).clone());
        self.learn(from, rows, last);
        self.fetches.remove(&fetch);
    }

    /// `rows` are all that there were from `from` to `last`, or to the end.
    fn learn(&mut self, from: Bytes, rows: Vec<(Bytes, Bytes)>, last: Option<Bytes>) {
        // Evicting first leaves the new rows for the call that waits for them.
        self.evict(rows.len() + 2);
        let ends = [Some(from.clone()), last.clone()].into_iter().flatten().map(|key| (key, None));
        for (key, value) in rows.into_iter().map(|(key, value)| (key, Some(value))).chain(ends) {
            if self.get(&key).is_err() {
                self.insert(key, Slot { value, is_gap_known: false, was_used: true, written: 0 });
            }
        }
        let range = (Included(from), last.map_or(Unbounded, Excluded));
        self.slots.range_mut(range).for_each(|(_, slot)| slot.is_gap_known = true);
    }

    fn evict(&mut self, added: usize) {
        for _ in 0..added * SWEEP_SLOTS {
            if self.bytes <= self.limit_bytes {
                return;
            }
            let Some((key, slot)) =
                self.slots.range_mut::<Bytes, _>((Excluded(&self.hand), Unbounded)).next()
            else {
                self.hand = Bytes::new();
                continue;
            };
            self.hand = key.clone();
            if !std::mem::take(&mut slot.was_used) && !slot.is_pinned(&self.fetches) {
                let key = self.hand.clone();
                self.remove(&key);
                if let Some(before) = self.before(&key) {
                    before.is_gap_known = false;
                }
            }
        }
    }

    fn at_or_before(&mut self, key: &[u8]) -> Option<(&Bytes, &mut Slot)> {
        self.slots.range_mut::<[u8], _>((Unbounded, Included(key))).next_back()
    }

    fn before(&mut self, key: &[u8]) -> Option<&mut Slot> {
        self.slots.range_mut::<[u8], _>((Unbounded, Excluded(key))).next_back().map(|(_, slot)| slot)
    }

    fn insert(&mut self, key: Bytes, slot: Slot) {
        let key_bytes = key.len();
        self.bytes += slot.bytes(key_bytes);
        self.bytes -= self.slots.insert(key, slot).map_or(0, |old| old.bytes(key_bytes));
    }

    fn remove(&mut self, key: &[u8]) {
        self.bytes -= self.slots.remove(key).map_or(0, |old| old.bytes(key.len()));
    }
}

impl Slot {
    /// Whether it was written after one of these fetches began.
    fn is_pinned(&self, fetches: &BTreeSet<u64>) -> bool {
        fetches.first().is_some_and(|oldest| self.written >= *oldest)
    }

    fn bytes(&self, key_bytes: usize) -> usize {
        SLOT_BYTES + key_bytes + self.value.as_ref().map_or(0, Bytes::len)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    /// B1810.
    #[test]
    fn a_walk_passes_a_deleted_row_only_once() {
        let (mut cache, key) =
            (RowCache::new(usize::MAX), |number: u32| Bytes::from(number.to_be_bytes().to_vec()));
        let fetch = cache.begin_fetch();
        (1..1000).for_each(|number| assert!(!cache.set(&key(number), None)));
        cache.end_fetch(fetch, key(0), (1..=1000).map(|number| (key(number), key(number))).collect(), true);
        assert_eq!(cache.first(&key(0), &key(2000)), Ok(Some((key(1000), key(1000)))));
        assert_eq!(cache.slots.len(), 2);
    }

    /// Fetches are answered from the state at any moment after they began, and arrive late and out of order.
    #[test]
    fn whatever_it_knows_is_current() {
        let (mut hits, mut most_bytes) = (0, 0);
        for seed in 0..200 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let key = |rng: &mut SmallRng| Bytes::from(vec![rng.random_range(1..60_u8)]);
            let mut truth: BTreeMap<_, _> = (0..30).map(|_| (key(rng), key(rng))).collect();
            let mut cache = RowCache::new(20 * SLOT_BYTES);
            let (mut asked, mut answered) = (Vec::new(), Vec::new());
            for _ in 0..1000 {
                let (from, until) = (key(rng), key(rng));
                let result = match rng.random_range(0..8) {
                    0 => {
                        let value = rng.random_bool(0.5).then_some(until);
                        assert!(!cache.set(&from, value.clone()) || !truth.contains_key(&from));
                        truth.remove(&from);
                        truth.extend(value.map(|value| (from, value)));
                        continue;
                    }
                    1 => cache.get(&from).map(|found| assert_eq!(found.as_ref(), truth.get(&from))),
                    2 if from < until => cache.first(&from, &until).map(|found| {
                        let expected = truth.range(from..until).next();
                        assert_eq!(found.as_ref().map(|(key, value)| (key, value)), expected);
                    }),
                    3..6 if !asked.is_empty() => {
                        let (fetch, from): (u64, Bytes) = asked.swap_remove(rng.random_range(0..asked.len()));
                        let rows = truth.range(from.clone()..).take(5).map(|(k, v)| (k.clone(), v.clone()));
                        answered.push((fetch, from, rows.collect::<Vec<_>>()));
                        continue;
                    }
                    6..8 if !answered.is_empty() => {
                        let (fetch, from, rows) = answered.swap_remove(rng.random_range(0..answered.len()));
                        let is_end = rows.len() < 5;
                        cache.end_fetch(fetch, from, rows, is_end);
                        continue;
                    }
                    _ => continue,
                };
                match result {
                    Ok(()) => hits += 1,
                    Err(Miss(from)) => asked.push((cache.begin_fetch(), from)),
                }
                most_bytes = most_bytes.max(cache.bytes);
            }
        }
        assert!(hits > 10_000 && most_bytes < 30 * SLOT_BYTES, "{hits} hits, {most_bytes} bytes");
    }
}
