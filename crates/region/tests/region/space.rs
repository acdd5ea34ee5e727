//! Bounds on disk space, memory and work.

use std::path::Path;

use bytes::Bytes;
use keelbox_machine::{Disk, Open};
use keelbox_region::{Config, Error, MAX_KEY_BYTES, Space};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::rig::{self, DISK, Rig, transact};

/// The default sizes, with no allowance for being busy.
fn quiet() -> Config {
    Config { busy_window: std::time::Duration::ZERO, ..Config::default() }
}

fn fill(rig: &mut Rig, keys: u32, value_bytes: usize) {
    let mut rng = SmallRng::seed_from_u64(0);
    for key in 0..keys {
        rig.put(&format!("key:{key:012}"), rig::random_bytes(&mut rng, value_bytes));
        if key % 200 == 0 {
            rig.settle(false);
        }
    }
    rig.settle(false);
    rig.shipped.clear();
}

#[test]
fn a_small_commit_is_one_write_and_one_sync() {
    let mut rig = Rig::new(quiet());
    fill(&mut rig, 100, 256);
    let before = rig.disk.counts();
    rig.put("key:000000000001", vec![1; 256].into());
    rig.commit();
    let after = rig.disk.counts();
    assert_eq!((after.steps - before.steps, after.syncs - before.syncs), (2, 1));
    assert_eq!(after.read_bytes, before.read_bytes);
    assert!(after.written_bytes - before.written_bytes < 256 + 16 + 128);
}

#[test]
fn a_tenant_far_larger_than_the_cache_works_and_opens_with_little_reading() {
    let mut rig = Rig::new(Config { cache_bytes: 128 << 10, open_files: 2, ..quiet() });
    fill(&mut rig, 40_000, 300);
    let before = rig.disk.counts().read_bytes;
    rig.reboot(u64::MAX);
    assert!(rig.disk.counts().read_bytes - before < rig.config.checkpoint_bytes + (64 << 10));
    rig.assert_intact();
    let stats = rig.store.stats();
    assert!(stats.cache_bytes <= 128 << 10 && stats.open_files <= 2, "{stats:?}");
}

#[test]
fn overwrites_and_deletes_keep_the_disk_under_twice_the_live_data() {
    let (mut rig, mut rng) = (Rig::new(quiet()), SmallRng::seed_from_u64(1));
    fill(&mut rig, 20_000, 700);
    for _ in 0..300 {
        for _ in 0..200 {
            let key = format!("key:{:012}", rng.random_range(0..20_000));
            if rng.random_bool(0.1) {
                rig.delete(&key)
            } else {
                rig.put(&key, rig::random_bytes(&mut rng, 700))
            }
        }
        rig.settle(false);
        rig.shipped.clear();
        assert!(rig.disk.used_bytes() < 2 * rig::used_bytes(&rig.expected) + (1 << 20));
    }
    rig.assert_intact();
}

#[test]
fn an_idle_tenant_shrinks_to_almost_nothing_and_then_stays_quiet() {
    let mut rig = Rig::new(Config::default());
    fill(&mut rig, 20, 1 << 20);
    rig.settle(true);
    // Blind writes, so the tail cannot know how much they have freed.
    (0..20).for_each(|key| rig.put(&format!("key:{key:012}"), vec![1; 100].into()));
    rig.settle(true);
    assert!(rig.disk.used_bytes() < 24 << 10, "{}", rig.disk.used_bytes());
    assert!(rig.store.stats().unfolded_bytes < 1 << 10);
    rig.reboot(u64::MAX);
    assert!(rig.region.chore(true).is_none() && !rig.region.is_dirty());
    rig.assert_intact();
}

#[test]
fn reboots_do_not_pile_up_segments() {
    let mut rig = Rig::new(Config::default());
    for generation in 0..200 {
        rig.put(&format!("key {generation}"), vec![1; 100].into());
        rig.settle(false);
        rig.reboot(u64::MAX);
        assert!(rig::segment_files(&rig.disk).len() <= 9);
    }
    rig.assert_intact();
}

#[test]
fn an_upload_keeps_its_space_until_it_is_named_or_given_up() {
    let mut rig = Rig::new(Config::tiny());
    let stage =
        |rig: &Rig| (0..20).map(|it| rig.region.stage(vec![it; 1000].into()).unwrap().0).collect::<Vec<_>>();
    drop(stage(&rig));
    rig.commit();
    assert!(rig::segment_files(&rig.disk).is_empty());

    let blobs = stage(&rig);
    fill(&mut rig, 1000, 50);
    rig.settle(true);
    for (blob, number) in blobs.into_iter().zip(0..) {
        transact(&rig.region, |txn| txn.put_blob(Space::Extents, &[number], blob.clone())).unwrap();
        rig.expected.insert((Space::Extents, vec![number]), vec![number; 1000].into());
    }
    rig.commit();
    rig.assert_intact();
}

#[test]
fn a_hold_keeps_a_version_through_cleaning() {
    let mut rig = Rig::new(Config::tiny());
    fill(&mut rig, 100, 100);
    let (hold, version, contents) = (rig.region.hold(), rig.anchored, rig.expected.clone());
    fill(&mut rig, 100, 90);
    rig.settle(true);
    assert!(rig::read_back(&rig.disk, &rig.config, &version).unwrap() == contents);
    drop(hold);
    rig.commit();
    assert!(rig::read_back(&rig.disk, &rig.config, &version).is_err());
}

/// Deletes two keys in three, and checks that the disk takes writes again.
fn recover_by_deleting(rig: &mut Rig) {
    assert_eq!(rig.try_put("new", Bytes::new()), Err(Error::DiskFull));
    assert!(matches!(rig.region.stage(Bytes::new()), Err(Error::DiskFull)));
    rig.reboot(u64::MAX);
    rig.store.check_space();
    rig.assert_intact();
    let keys: Vec<_> = rig.expected.keys().map(|(_, key)| String::from_utf8(key.clone()).unwrap()).collect();
    for (index, key) in keys.iter().enumerate().filter(|(index, _)| index % 3 > 0) {
        rig.delete(key);
        if index % 10 == 0 {
            rig.settle(false);
        }
    }
    rig.settle(false);
    rig.put("new", Bytes::new());
    rig.commit();
    rig.assert_intact();
}

#[test]
fn a_disk_that_its_tenant_filled_still_reads_deletes_cleans_and_restarts() {
    let mut rig = Rig::new(Config::tiny());
    rig.disk.set_capacity(Some(1 << 20));
    for key in 0.. {
        if rig.try_put(&format!("key {key}"), vec![1; 500].into()).is_err() {
            break;
        }
        rig.settle(false);
    }
    recover_by_deleting(&mut rig);
}

#[test]
fn a_disk_that_the_host_filled_does_too() {
    let mut rig = Rig::new(Config::tiny());
    rig.disk.set_capacity(Some(1 << 20));
    fill(&mut rig, 1000, 500);
    rig.store.check_space();
    let filler = rig.disk.open(&Path::new(DISK).join("filler"), Open::OrCreate).unwrap();
    filler.allocate((1 << 20) - rig.disk.used_bytes()).unwrap();

    rig.put("key:000000000000", rig.expected[&(Space::Records, b"key:000000000000".into())].clone());
    assert!(matches!(rig.region.persist(rig.region.seal().as_slice()), Err(Error::Io(_))));
    recover_by_deleting(&mut rig);
}

#[test]
fn writers_are_held_only_while_a_late_chore_is_out() {
    let mut rig = Rig::new(Config::tiny());
    let write = |rig: &mut Rig| {
        (0..3000).for_each(|key| rig.put(&format!("key {key}"), Bytes::new()));
        rig.commit();
    };
    write(&mut rig);
    let mut chore = rig.region.chore(false).unwrap();
    assert!(!rig.region.holds_writers());
    write(&mut rig);
    assert!(rig.region.holds_writers());
    while !chore.step().unwrap().done {}
    rig.region.finish(chore);
    assert!(!rig.region.holds_writers());
}

#[test]
fn long_keys_in_falling_order_leave_the_tree_shallow() {
    for key_bytes in [1400, MAX_KEY_BYTES] {
        let mut rig = Rig::new(Config { checkpoint_bytes: 1, verify_at_open_bytes: 0, ..quiet() });
        let key = |number: u32| format!("{number:0key_bytes$}");
        for number in (0..300).rev() {
            rig.put(&key(number), Bytes::new());
            rig.settle(false);
            rig.shipped.clear();
        }
        rig.assert_intact();
        rig.reboot(u64::MAX);
        let before = rig.disk.counts().read_bytes;
        assert!(
            transact(&rig.region, |txn| txn.get(Space::Records, key(0).as_bytes())).unwrap().value.is_some()
        );
        // Nodes of two or three entries make at most 8 levels of 300 keys.
        assert!(rig.disk.counts().read_bytes - before < 8 * 3 * (key_bytes as u64 + 64));
    }
}
