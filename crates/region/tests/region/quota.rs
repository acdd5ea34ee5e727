//! A quota on the filesystem, which its free space does not show.

use std::path::Path;

use keelbox_machine::{Disk, Open};
use keelbox_region::{Config, Error};

use crate::rig::{DISK, Rig};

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
            rig.disk.set_quota(Some(rig.disk.used_bytes() + (100 << 10)));
            rig.reboot(u64::MAX);
        }
        (0..30).for_each(|_| rig.store.check_space());
        assert!(rig.disk.size(&ballast).is_err());
        assert!(matches!(rig.try_put("new", vec![2; 100].into()), Err(Error::DiskFull)));
        rig.delete("old");
        rig.settle(true);
    }

    rig.disk.set_quota(None);
    (0..30).for_each(|_| rig.store.check_space());
    assert!(rig.disk.size(&ballast).is_ok());
    rig.put("new", vec![2; 100].into());
    rig.commit();
    rig.assert_intact();
}
