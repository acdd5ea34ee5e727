//! Bugs that the simulator found. A seed stops reproducing one as soon as the code changes, and a story does not.

use std::time::Duration;

use keelbox_machine::memory::{Faults, Snapshot};
use keelbox_sim::{Request, Shape};

use crate::{insist, play};

#[test]
fn losing_bytes_that_no_anchor_needs_refuses_nobody() {
    play(Shape { copies: 3, tenants: 1, clients: 10, ..Shape::default() }, |fleet, host| {
        fleet.start_load();
        for _ in 0..15 {
            fleet.run_for(200);
            fleet.world.disk(host).rewind(&Snapshot::default(), "/disk/tenants".as_ref());
        }
    });
}

#[test]
fn a_lost_mirror_is_replaced_though_the_tenant_keeps_rebooting() {
    let mut shape = Shape { copies: 2, tenants: 1, ..Shape::default() };
    shape.limits.stall = Duration::from_millis(700);
    play(shape, |fleet, host| {
        fleet.start_load();
        let mirror = fleet.head(0).unwrap().descriptor().mirrors[0].clone();
        fleet.destroy(fleet.site_of(&mirror).unwrap());
        insist(fleet, host, Request::Put(0));
    });
}

#[test]
fn bytes_that_a_boot_healed_and_could_not_sync_become_durable() {
    play(Shape { copies: 3, tenants: 1, ..Shape::default() }, |fleet, host| {
        (1..4).for_each(|record| insist(fleet, host, Request::Put(record)));
        fleet.run_for(2000);
        fleet.world.kill(host);
        let disk = fleet.world.disk(host).clone();
        disk.rewind(&Snapshot::default(), "/disk/tenants".as_ref());
        disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
        fleet.restart(host);
        assert!(fleet.run_until(|_| !disk.files("/disk/tenants".as_ref()).is_empty()));
        fleet.run_for(60);
        disk.set_faults(Faults::default());
        fleet.restart(host);
        fleet.run_for(4000);
        let head = fleet.head(0).unwrap();
        assert_eq!(fleet.check_copy(host, &head), Ok(()));
    });
}
