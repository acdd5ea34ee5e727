//! Databases, and the shelves that they are on.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use keelbox_region::{
    Config, DATABASES,
    Space::{Flush, KeyMeta, Records},
};

use crate::rig::{Rig, transact};

fn value_and_count(rig: &Rig, database: u8) -> (Option<Bytes>, u64) {
    let read = transact(&rig.region, |txn| {
        txn.select(database);
        Ok((txn.get(Records, b"key")?, txn.count(Records)?))
    });
    read.unwrap().value
}

#[test]
fn a_blind_write_that_the_first_swap_overtakes_lands_in_its_own_database() {
    let (rig, has_swapped) = (Rig::new(Config::tiny()), AtomicBool::new(false));
    transact(&rig.region, |txn| {
        txn.put(Records, b"key", "new".into())?;
        if !has_swapped.swap(true, Relaxed) {
            transact(&rig.region, |txn| txn.swap(0, 5))?;
        }
        Ok(())
    })
    .unwrap();
    assert_eq!([0, 5].map(|it| value_and_count(&rig, it)), [(Some("new".into()), 1), (None, 0)]);
}

#[test]
fn a_read_of_a_swapped_database_waits_for_the_swap() {
    let rig = Rig::new(Config::tiny());
    let swap = transact(&rig.region, |txn| txn.swap(0, DATABASES)).unwrap();
    assert_eq!(transact(&rig.region, |txn| txn.get(Records, b"key")).unwrap().basis, swap.basis);
}

#[test]
fn an_earlier_releases_unfinished_flush_opens_in_the_first_spare() {
    for is_folded in [false, true] {
        let mut rig = Rig::new(Config::tiny());
        transact(&rig.region, |txn| {
            txn.put(Records, b"key", vec![0; 5000].into())?;
            txn.put(Flush, b"", vec![3].into())
        })
        .unwrap();
        if is_folded {
            rig.settle(true)
        } else {
            rig.commit()
        }
        rig.reboot(u64::MAX);
        assert_eq!([0, DATABASES].map(|it| value_and_count(&rig, it).1), [0, 1]);
    }
}

#[test]
fn a_meta_that_is_asked_for_again_follows_writes_rollbacks_and_swaps() {
    let rig = Rig::new(Config::tiny());
    transact(&rig.region, |txn| txn.put(KeyMeta, b"key", "old".into())).unwrap();
    let answers = transact(&rig.region, |txn| {
        let mut answers = vec![txn.get(KeyMeta, b"key")?, txn.get(KeyMeta, b"key")?];
        txn.put(KeyMeta, b"key", "new".into())?;
        answers.push(txn.get(KeyMeta, b"key")?);
        txn.rollback();
        answers.push(txn.get(KeyMeta, b"key")?);
        txn.swap(0, 5)?;
        for database in [0, 5] {
            txn.select(database);
            answers.push(txn.get(KeyMeta, b"key")?);
        }
        Ok(answers)
    });
    let expected = [Some("old"), Some("old"), Some("new"), Some("old"), None, Some("old")];
    assert_eq!(answers.unwrap().value, expected.map(|it| it.map(Bytes::from)));
}
