//! Up to when a shard has every write of every living tenant.

use std::collections::BTreeMap;

use crate::format::Key;

/// Its times are the ledger's, each from before a round asked the hosts.
#[derive(Default)]
pub(super) struct Coverage {
    /// The last round that knew of every living tenant.
    counted_at: Option<u64>,
    /// Up to when the shard has each tenant, where that is not `counted_at`.
    others: BTreeMap<Key, Option<u64>>,
    /// When each unfinished copy began. Its host holds the version of then, however long it takes.
    copies: BTreeMap<Key, u64>,
}

impl Coverage {
    /// The round of `at` asks for the tenant's bytes.
    pub fn note_copy(&mut self, key: &Key, is_resumed: bool, at: u64) {
        if !is_resumed || !self.copies.contains_key(key) {
            self.copies.insert(key.clone(), at);
        }
    }

    pub fn note_point(&mut self, key: &Key) {
        let began = self.copies.remove(key);
        self.others.insert(key.clone(), began.max(self.of(key)));
    }

    /// These are all the living tenants that the shard does not have as they were in the round of `at`.
    pub fn count<'a>(&mut self, lacking: impl Iterator<Item = &'a Key>, at: u64) {
        self.others = lacking.map(|key| (key.clone(), self.of(key))).collect();
        self.copies.retain(|key, _| self.others.contains_key(key));
        self.counted_at = Some(at);
    }

    pub fn whole_at(&self) -> Option<u64> {
        self.others.values().copied().fold(self.counted_at, Option::min)
    }

    fn of(&self, key: &Key) -> Option<u64> {
        self.others.get(key).copied().unwrap_or(self.counted_at)
    }
}

#[test]
fn overlapping_copies_count_from_their_starts() {
    let [a, b] = ["a", "b"].map(|name| (name.parse().unwrap(), keelbox_chain::TenantId([0; 16])));
    let mut coverage = Coverage::default();
    // Each round's copies, with whether they go on and whether they end, and what the shard then has. Both keep changing.
    let rounds = [
        (vec![(&a, false, true)], None),
        (vec![(&a, false, false), (&b, false, true)], Some(0)),
        (vec![(&a, true, false), (&b, false, false)], Some(0)),
        (vec![(&a, true, true), (&b, true, false)], Some(1)),
        (vec![(&a, false, true), (&b, true, true)], Some(2)),
        (vec![(&a, false, true), (&b, false, true)], Some(5)),
    ];
    for (at, (copies, whole_at)) in (0..).zip(rounds) {
        for (key, is_resumed, ends) in copies {
            coverage.note_copy(key, is_resumed, at);
            if ends {
                coverage.note_point(key);
            }
        }
        coverage.count([&a, &b].into_iter(), at);
        assert_eq!(coverage.whole_at(), whole_at, "round {at}");
    }
}
