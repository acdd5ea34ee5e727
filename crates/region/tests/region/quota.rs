//! Room that something else takes: a quota, which the free space does not show, or another program.

use std::path::Path;

use keelbox_machine::{Disk, Open};
use keelbox_region::{Config, Error, Space};

use crate::rig::{DISK, Rig, transact};

#[test]
fn at_a_quota_writes_stop_and_deletes_go_on_until_it_is_raised() {
    let config = Config { reserve_bytes: 256 << 10, ballast_bytes: 128 << 10, ..Config::default() };
    let (mut rig, ballast) = (Rig::new(config), Path::new(DISK).join("ballast"));
    rig.put("old", vec![1; 100_000].into());
    rig.commit();
    rig.store.check_space();
    let other = rig.disk.open(&Path::new(DISK).join("other"), Open::OrCreate).unwrap();
    other.allocate(8 << 20).unwrap();
    rig.disk.set_quota(Some(rig.disk.used_bytes()));
    assert!(rig.disk.size(&ballast).unwrap() > 0);

    rig.store.headroom().explain(other.write_at(b"x", 8 << 20).unwrap_err());
    // A restart knows nothing of the quota, and finds it when it lays the ballast.
    for restarts in [false, true] {
        if restarts {
            rig.disk.set_quota(Some(rig.disk.used_bytes() + (30 << 10)));
            rig.reboot(u64::MAX);
        }
        (0..30).for_each(|_| rig.store.check_space());
        assert!(rig.disk.size(&ballast).unwrap_or(0) < 128 << 10);
        assert!(matches!(rig.try_put("new", vec![2; 100].into()), Err(Error::DiskFull)));
        rig.delete("old");
        rig.settle(true);
    }

    rig.disk.set_quota(None);
    (0..30).for_each(|_| rig.store.check_space());
    assert!(rig.disk.size(&ballast).unwrap() >= 128 << 10);
    rig.put("new", vec![2; 100].into());
    rig.commit();
    rig.assert_intact();
}

#[test]
fn a_program_that_takes_all_the_room_that_it_finds_does_not_get_the_whole_ballast() {
    let config = Config { reserve_bytes: 256 << 10, ballast_bytes: 128 << 10, ..Config::default() };
    let mut rig = Rig::new(config);
    rig.disk.set_capacity(Some(8 << 20));
    (0..16).for_each(|key| rig.put(&key.to_string(), vec![1; 100].into()));
    rig.commit();
    let other = rig.disk.open(&Path::new(DISK).join("other"), Open::OrCreate).unwrap();
    for key in 0..16 {
        for _ in 0..10 {
            rig.store.check_space();
            other.truncate(other.size().unwrap() + (8 << 20) - rig.disk.used_bytes()).unwrap();
        }
        rig.delete(&key.to_string());
        rig.commit();
    }
    rig.assert_intact();
}

#[test]
fn a_chore_gets_ballast_for_its_new_files_when_the_last_of_a_quota_keeps_being_taken() {
    let config = Config { reserve_bytes: 2 << 20, ballast_bytes: 1 << 20, ..Config::default() };
    let mut rig = Rig::new(config);
    (0..16).for_each(|key| rig.put(&key.to_string(), vec![1; 10_000].into()));
    rig.commit();
    rig.store.check_space();
    let other = rig.disk.open(&Path::new(DISK).join("other"), Open::OrCreate).unwrap();
    other.allocate(32 << 20).unwrap();
    let quota_bytes = rig.disk.used_bytes();
    rig.disk.set_quota(Some(quota_bytes));
    rig.store.headroom().explain(other.write_at(b"x", 32 << 20).unwrap_err());
    let fill =
        |rig: &Rig| other.truncate(other.size().unwrap() + quota_bytes - rig.disk.used_bytes()).unwrap();
    for key in 0..15 {
        fill(&rig);
        rig.delete(&key.to_string());
        rig.commit();
    }
    fill(&rig);
    assert!(rig.run_chore(true));
    rig.settle(true);
    rig.assert_intact();
}

fn nearly_full(free_bytes: u64) -> Rig {
    let mut rig = Rig::new(Config { ballast_bytes: 128 << 10, ..Config::default() });
    rig.disk.set_capacity(Some(8 << 20));
    rig.put("old", vec![1; 100].into());
    rig.commit();
    rig.store.check_space();
    let other = rig.disk.open(&Path::new(DISK).join("other"), Open::OrCreate).unwrap();
    other.truncate((8 << 20) - free_bytes - rig.disk.used_bytes()).unwrap();
    rig.store.check_space();
    rig
}

#[test]
fn a_write_is_admitted_only_if_it_fits_beside_those_before_it() {
    let mut rig = nearly_full(1 << 20);
    assert_eq!(rig.try_put("large", vec![2; 1 << 20].into()), Err(Error::DiskFull));
    rig.put("first", vec![2; 400 << 10].into());
    assert_eq!(rig.try_put("second", vec![2; 400 << 10].into()), Err(Error::DiskFull));
    let sealed = rig.region.seal();
    assert_eq!(rig.try_put("second", vec![2; 400 << 10].into()), Err(Error::DiskFull));
    rig.region.persist(sealed.as_slice()).unwrap();
    rig.delete("old");
    rig.commit();
    rig.assert_intact();
}

#[test]
fn refused_uploads_take_no_ballast() {
    let rig = nearly_full(0);
    assert!(matches!(rig.region.stage(vec![2; 1 << 20].into()), Err(Error::DiskFull)));
    assert!(rig.disk.size(&Path::new(DISK).join("ballast")).unwrap() >= 128 << 10);
}

#[test]
fn bookkeeping_may_add_only_a_little_to_a_full_disk() {
    let mut rig = nearly_full(0);
    let note = |rig: &Rig, key: u8| {
        let noted = transact(&rig.region, |txn| {
            txn.waive_quota();
            txn.put(Space::Records, &[key], vec![0; 1000].into())
        });
        noted.map(drop)
    };
    assert_eq!((0..100).take_while(|&key| note(&rig, key).is_ok()).count(), 8);
    assert_eq!(note(&rig, 0), Ok(()), "an overwrite adds nothing");
    assert_eq!(transact(&rig.region, |txn| Ok(txn.disk_room_bytes(0))).unwrap().value, 0);
    rig.commit();
}

#[test]
fn promised_writes_may_take_a_quarter_of_the_reserve_after_room_has_become_scarce() {
    let mut rig = nearly_full(350 << 10);
    let write = |key: &u8| {
        let written = transact(&rig.region, |txn| {
            txn.waive_quota();
            txn.put(Space::Records, &[*key], vec![0; 30 << 10].into())
        });
        written.is_ok()
    };
    assert_eq!((0..100).take_while(write).count(), 4);
    rig.commit();
}
