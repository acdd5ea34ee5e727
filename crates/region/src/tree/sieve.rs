//! What a lookup needs of a sorted run's lowest branch, to learn that its key is not below that branch.
//!
//! Nearly every lookup learns just that, from every run. A sieve takes half the memory of its branch, so twice as many
//! stay in the cache. It is never stored.

use std::cmp::Ordering;

use crate::format::{filter::KeyHash, node::Node};

pub struct Sieve {
    /// What the least keys of all the leaves begin with.
    prefix: Box<[u8]>,
    /// For each leaf, the next bytes of its least key, and where its filter ends.
    leaves: Box<[(u32, u32)]>,
    filters: Box<[u8]>,
}

impl Sieve {
    pub fn of(branch: &Node) -> Self {
        let (first, last) = (branch.entry(0).key, branch.entry(branch.count() - 1).key);
        let prefix = &first[..first.iter().zip(last).take_while(|(a, b)| a == b).count()];
        let mut filters = Vec::with_capacity(branch.entries.len());
        let add = |index| {
            filters.extend_from_slice(branch.filter(index));
            (first_bytes(&branch.entry(index).key[prefix.len()..]), filters.len() as u32)
        };
        let leaves = (0..branch.count()).map(add).collect();
        Self { prefix: prefix.into(), leaves, filters: filters[..].into() }
    }

    /// False only if no leaf of the branch has the key.
    pub fn may_hold(&self, key: &[u8], hash: KeyHash) -> bool {
        // Only the last leaf can have keys without the prefix.
        let bytes = key.strip_prefix(&*self.prefix).map_or(u32::MAX, first_bytes);
        // A few bytes may not tell the leaves apart. Then each that could have the key is asked.
        let count = |order| self.leaves.partition_point(|leaf| leaf.0.cmp(&bytes) <= order);
        (count(Ordering::Less).saturating_sub(1)..count(Ordering::Equal)).any(|index| {
            let start = index.checked_sub(1).map_or(0, |before| self.leaves[before].1);
            hash.passes(&self.filters[start as usize..self.leaves[index].1 as usize])
        })
    }

    pub fn memory_bytes(&self) -> usize {
        self.prefix.len() + size_of_val(&*self.leaves) + self.filters.len()
    }
}

/// It never falls as the key rises.
fn first_bytes(key: &[u8]) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::format::{
        entry::{self, Payload},
        frame::Place,
        node,
    };

    #[test]
    fn it_passes_every_key_below_its_branch_however_alike_they_are() {
        let mut rng = SmallRng::seed_from_u64(0);
        let mut key =
            || Vec::from_iter((0..rng.random_range(0..12)).map(|_| [0, 255][rng.random_range(0..2)]));
        let keys = Vec::from_iter(BTreeSet::from_iter((0..2000).map(|_| [vec![0], key()].concat())));
        for keys in [1, 7, 30, 200].into_iter().flat_map(|count| keys.windows(count)) {
            let (mut branch, mut body) = (Vec::new(), Vec::new());
            for keys in keys.chunks(3) {
                let mut leaf = Vec::new();
                keys.iter().for_each(|key| entry::push(&mut leaf, key, Payload::Deleted));
                node::link(0, &leaf, Place { segment: 0, offset: 0, len: 0, digest: [0; 16] }, &mut branch);
            }
            Node::encode(1, &branch, &mut body);
            let sieve = Sieve::of(&Node::parse(body.into()).unwrap());
            assert!(keys.iter().all(|key| sieve.may_hold(key, KeyHash::of(key))), "{keys:?}");
        }
    }
}
