//! Values that several keys share stay shared, and hide no dead bytes from a full disk.

use keelbox_region::{Config, Error, Space};
use rand::{SeedableRng, rngs::SmallRng};

use crate::{
    full_disk::small_disk_config,
    rig::{self, Rig, transact},
};

const VALUE_BYTES: usize = 3000;

/// Puts value `number`, and has `copies` more keys share it. Those sort far apart.
fn put_with_copies(rig: &mut Rig, number: usize, copies: usize) -> Result<(), Error> {
    let (key, mut rng) = (format!("value {number}"), SmallRng::seed_from_u64(number as u64));
    let value = rig::random_bytes(&mut rng, VALUE_BYTES);
    rig.try_put(&key, value.clone())?;
    // A disk that is about full is cleaned in many small rounds.
    assert!((0..1000).any(|_| !rig.run_chore(false)), "the chores never end");
    for copy in (0..copies).map(|copy| format!("copy {copy} of {number}")) {
        transact(&rig.region, |txn| {
            let blob = txn.blob(Space::Records, key.as_bytes())?.expect("it was just put");
            txn.put_blob(Space::Records, copy.as_bytes(), blob)
        })?;
        rig.expected.insert((Space::Records, copy.into()), value.clone());
    }
    Ok(())
}

#[test]
fn cleaning_keeps_copies_shared() {
    let mut rig = Rig::new(Config { sync_bytes: 64 << 10, busy_bytes: 64 << 10, ..small_disk_config() });
    for number in 0..60 {
        put_with_copies(&mut rig, number, 20).unwrap();
        // Each generation leaves a small segment, and those are merged.
        rig.settle(true);
        rig.reboot(u64::MAX);
    }
    rig.assert_intact();
    assert!(rig.region.stats().disk_bytes < 3 * 60 * VALUE_BYTES as u64, "{:?}", rig.region.stats());
}

#[test]
fn a_restore_keeps_copies_shared() {
    let mut rig = Rig::new(small_disk_config());
    (0..60).for_each(|number| put_with_copies(&mut rig, number, 20).unwrap());
    rig.commit();
    let target = Rig::new(small_disk_config());
    let backup = rig::folder(&rig::store(&rig.disk, &rig.config)).open(&rig.anchored).unwrap();
    let version = backup.copy_into(target.region.folder(), 2).finish(0, 0).unwrap();
    let mut restored = rig::read_back(&target.disk, &target.config, &version).unwrap();
    restored.retain(|(space, _), _| *space != Space::System);
    assert!(restored == rig.expected);
    assert!(target.disk.used_bytes() < 3 * 60 * VALUE_BYTES as u64, "{}", target.disk.used_bytes());
}

#[test]
fn deletes_beside_copies_make_room_even_after_a_restart() {
    for (copies, deleted_every) in [(2, 2), (20, 2), (1, 10), (0, 16)] {
        let mut rig = Rig::new(small_disk_config());
        rig.disk.set_capacity(Some(6 << 20));
        rig.store.check_space();
        let is_doomed = |number: &usize| number.is_multiple_of(deleted_every);
        let fits = |number: &usize| {
            put_with_copies(&mut rig, *number, if is_doomed(number) { 0 } else { copies }).is_ok()
        };
        let count = (0..).take_while(fits).count();
        (0..count).filter(is_doomed).for_each(|number| rig.delete(&format!("value {number}")));
        rig.commit();
        rig.reboot(u64::MAX);
        let is_stored = |number: &usize| {
            (0..1000).any(|_| {
                rig.store.check_space();
                rig.run_chore(true);
                rig.try_put(&format!("new {number}"), vec![1; VALUE_BYTES].into()).is_ok()
            })
        };
        let (added, deleted) = ((0..).take_while(is_stored).count(), count.div_ceil(deleted_every));
        // The ballast of a tree of many copies takes some of the room, but what was deleted must be gone.
        let (stats, least_added) = (rig.region.stats(), deleted / if copies < 20 { 2 } else { 4 });
        let kept_bytes = (count - deleted + added) * (VALUE_BYTES + 20) + rig.expected.len() * 60;
        assert!(added >= least_added, "{copies} copies, {added} for {deleted}: {stats:?}");
        assert!(stats.disk_bytes < kept_bytes as u64 / 10 * 11, "{copies} copies, {kept_bytes}: {stats:?}");
        rig.commit();
        rig.assert_intact();
    }
}
