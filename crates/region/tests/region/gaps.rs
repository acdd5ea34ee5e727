//! Scans remember where they have found only deleted keys. That must save work, and change no answer.

use std::collections::BTreeSet;

use keelbox_region::{Config, Error, KEY_WORK, Space::Fields, Txn};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::rig::{Rig, transact};

fn put(txn: &mut Txn, mut keys: impl Iterator<Item = u16>) -> Result<(), Error> {
    keys.try_for_each(|key| txn.put(Fields, &key.to_be_bytes(), "v".into()))
}

fn scan(txn: &mut Txn, from: u16, limit: usize) -> Result<Vec<u16>, Error> {
    let rows = txn.scan(Fields, &from.to_be_bytes(), limit)?;
    Ok(rows.iter().map(|(key, _)| u16::from_be_bytes([key[0], key[1]])).collect())
}

#[test]
fn taking_the_first_key_costs_no_more_behind_many_deletions() {
    let mut rig = Rig::new(Config::default());
    transact(&rig.region, |txn| put(txn, 0..5000)).unwrap();
    for first in 0..5000 {
        let take = |txn: &mut Txn| {
            assert_eq!(scan(txn, 0, 1)?, [first]);
            txn.delete(Fields, &first.to_be_bytes()).map(|_| txn.work())
        };
        let work = transact(&rig.region, take).unwrap().value;
        assert!(work < 64 * KEY_WORK, "key {first} took {work}");
        if first % 50 == 0 {
            rig.run_chore(first % 2000 == 0);
        }
    }
}

#[test]
fn a_scan_that_skips_deletions_waits_for_their_commit() {
    let mut rig = Rig::new(Config::default());
    transact(&rig.region, |txn| put(txn, 0..200)).unwrap();
    rig.commit();
    let deleted = transact(&rig.region, |txn| txn.delete_range(Fields, b"", &[0, 100], 100)).unwrap();
    rig.commit();
    for _ in 0..2 {
        let found = transact(&rig.region, |txn| scan(txn, 0, 1)).unwrap();
        assert_eq!((found.value, found.basis), (vec![100], deleted.saw));
    }
}

#[test]
fn scans_find_every_key_among_runs_of_deletions_that_are_undone_and_refilled() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let (mut rig, mut stored) = (Rig::new(Config::tiny()), BTreeSet::new());
    for _ in 0..3000 {
        let (start, is_undone) = (rng.random_range(0..3000_u16), rng.random_ratio(1, 4));
        let (end, from) = (start + rng.random_range(1..150), start.saturating_sub(rng.random_range(0..200)));
        let (step, limit) = ([0, 0, 1, 40][rng.random_range(0..4)], [1, 3, 500][rng.random_range(0..3)]);
        let mut changed = stored.clone();
        match step {
            0 => changed.retain(|key| !(start..end).contains(key)),
            _ => changed.extend((start..end).step_by(step)),
        }
        let change = |txn: &mut Txn| {
            let before = scan(txn, from, limit)?;
            match step {
                0 => _ = txn.delete_range(Fields, &start.to_be_bytes(), &end.to_be_bytes(), usize::MAX)?,
                _ => put(txn, (start..end).step_by(step))?,
            }
            let after = scan(txn, from, limit)?;
            if is_undone {
                txn.rollback();
            }
            Ok([before, after])
        };
        let expected =
            [&stored, &changed].map(|keys| Vec::from_iter(keys.range(from..).copied().take(limit)));
        assert_eq!(transact(&rig.region, change).unwrap().value, expected);
        stored = if is_undone { stored } else { changed };
        if rng.random_ratio(1, 30) {
            rig.run_chore(false);
        }
    }
}
