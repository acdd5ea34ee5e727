//! Sorted runs: what they save, and what they must not cost.

use std::time::Duration;

use bytes::Bytes;
use keelbox_region::{Config, Space};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::rig::{Rig, transact};

const KEYS: u32 = 60_000;

fn key(number: u32) -> String {
    format!("key:{number:012}")
}

/// A tree of 2 MB, which is folded into every 40 writes or so.
fn large(plain_tree_bytes: u64) -> Rig {
    let sizes =
        Config { plain_tree_bytes, checkpoint_bytes: 1400, cache_bytes: 64 << 10, ..Config::default() };
    let mut rig = Rig::new(Config { busy_window: Duration::ZERO, min_segment_bytes: 64 << 10, ..sizes });
    (0..KEYS).for_each(|number| rig.put(&key(number), vec![0; 12].into()));
    rig.settle(true);
    rig
}

/// Returns the bytes written for each.
fn overwrite(rig: &mut Rig, count: u64) -> u64 {
    let (mut rng, before) = (SmallRng::seed_from_u64(count), rig.disk.counts().written_bytes);
    for write in 1..=count {
        rig.put(&key(rng.random_range(0..KEYS)), vec![write as u8; 12].into());
        if write % 40 == 0 {
            rig.settle(false);
            rig.shipped.clear();
        }
    }
    (rig.disk.counts().written_bytes - before) / count
}

fn read_bytes(rig: &Rig, read: impl FnOnce()) -> u64 {
    let before = rig.disk.counts().read_bytes;
    read();
    rig.disk.counts().read_bytes - before
}

#[test]
fn scattered_writes_cost_a_fraction_of_a_leaf_and_reads_no_extra_leaf() {
    let (mut plain, mut rig) = (large(u64::MAX), large(16 << 10));
    let (plain_bytes, bytes) = (overwrite(&mut plain, 800), overwrite(&mut rig, 12_000));
    assert!(plain_bytes > 4096 && bytes < 2048, "{plain_bytes} against {bytes}");
    assert!(rig.region.stats().runs >= 2);
    let reads = |rig: &Rig| {
        let get = |number| transact(&rig.region, |txn| txn.get(Space::Records, key(number).as_bytes()));
        read_bytes(rig, || (0..1000).for_each(|it| assert!(get(it * 7919 % KEYS).unwrap().value.is_some())))
    };
    assert!(reads(&rig) < reads(&plain) * 5 / 4);
    rig.assert_intact();
}

#[test]
fn writes_and_deletes_in_key_order_bypass_the_runs() {
    let mut rig = large(16 << 10);
    for number in 0..4000 {
        rig.put(&key(KEYS + number), Bytes::new());
        rig.delete(&key(number));
        if number % 100 == 99 {
            rig.settle(false);
        }
    }
    rig.reboot(u64::MAX);
    let first = || transact(&rig.region, |txn| txn.scan(Space::Records, b"", 1)).unwrap().value;
    assert!(read_bytes(&rig, || assert_eq!(first()[0].0, key(4000))) < 6 * 4096);
    rig.assert_intact();
}

#[test]
fn a_scan_has_the_deleted_keys_in_its_way_cleared() {
    let mut rig = large(16 << 10);
    // So few at a time that each is a scattered change.
    for number in 0..1500 {
        rig.delete(&key(number));
        if number % 3 == 2 {
            rig.settle(true);
        }
    }
    let scan = |rig: &mut Rig| {
        rig.reboot(u64::MAX);
        let first = || transact(&rig.region, |txn| txn.scan(Space::Records, b"", 1)).unwrap().value;
        let bytes = read_bytes(rig, || assert_eq!(first()[0].0, key(1500)));
        rig.settle(false);
        bytes
    };
    assert!(scan(&mut rig) > 12 * 4096 && scan(&mut rig) < 6 * 4096);
    rig.assert_intact();
}

#[test]
fn deleting_everything_in_any_order_takes_little_room_and_leaves_nothing() {
    let mut rig = large(16 << 10);
    overwrite(&mut rig, 2000);
    let (mut numbers, before) = (Vec::from_iter(0..KEYS), rig.disk.used_bytes());
    numbers.shuffle(&mut SmallRng::seed_from_u64(0));
    for batch in numbers.chunks(150) {
        batch.iter().for_each(|&number| rig.delete(&key(number)));
        rig.settle(false);
        rig.shipped.clear();
        assert!(rig.disk.used_bytes() < before * 3 / 2);
    }
    rig.settle(true);
    let stats = rig.region.stats();
    assert!(stats.live_bytes == 0 && stats.runs == 0 && rig.disk.used_bytes() < 24 << 10, "{stats:?}");
}

/// A branch, a leaf and the value. The cache is to the tenant as a 133rd of the default is to ten million keys.
#[test]
fn a_cold_get_takes_three_reads_though_the_runs_branches_outgrow_the_cache() {
    let (keys, mut rng) = (300_000, SmallRng::seed_from_u64(0));
    let key = |number: u64| format!("bench:00000000:{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mut rig = Rig::new(Config { busy_window: Duration::ZERO, ..Config::default() });
    (0..keys).for_each(|number| rig.put(&key(number), vec![0; 100].into()));
    rig.settle(true);
    for _ in 0..15 {
        (0..2000).for_each(|_| rig.put(&key(rng.random_range(0..keys)), vec![1; 100].into()));
        rig.settle(true);
    }
    rig.config.cache_bytes = 60_000;
    rig.reboot(u64::MAX);
    assert!(rig.region.stats().runs > 0);
    let [_, reads] = [(); 2].map(|()| {
        let before = rig.disk.counts().reads;
        for key in (0..1000).map(|_| key(rng.random_range(0..keys))) {
            let found = transact(&rig.region, |txn| txn.get(Space::Records, key.as_bytes())).unwrap().value;
            assert_eq!(found.as_ref(), rig.expected.get(&(Space::Records, key.into())));
        }
        rig.disk.counts().reads - before
    });
    assert!(reads < 3100, "{reads}");
}
