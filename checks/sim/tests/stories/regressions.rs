//! Bugs that the simulator found. A seed stops reproducing one as soon as the code changes, and a story does not.

use std::time::Duration;

use keelbox_enclave::Error;
use keelbox_machine::memory::{Faults, Loss, Snapshot};
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{
    creation::{create, delete},
    gag, insist, one_host, play,
};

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

#[test]
fn bytes_that_were_healed_before_a_kill_are_durable_though_an_old_note_comes_back() {
    heal_and_put_an_old_note_back(false);
}

/// An old note covers the bytes, so the copy passes for whole while they are still in the page cache (B730).
#[test]
fn a_copy_whose_sync_failed_in_healing_is_healed_once_that_shows() {
    heal_and_put_an_old_note_back(true);
}

fn heal_and_put_an_old_note_back(fails_syncs: bool) {
    for healed in 1..=4 {
        let mut fleet = Fleet::start(0, Shape { hosts: 2, copies: 2, tenants: 1, ..Shape::default() });
        let host = fleet.hosts[0];
        (0..60).for_each(|write| insist(&mut fleet, host, Request::Put(write % 23)));
        fleet.run_for(20_000);
        fleet.world.kill(host);
        let (disk, tenants) = (fleet.world.disk(host).clone(), "/disk/tenants".as_ref());
        let before = disk.snapshot();
        let note =
            disk.files(tenants).into_iter().find(|it| it.to_string_lossy().ends_with("-held")).unwrap();
        disk.rewind(&Snapshot::default(), tenants);
        // The segments then arrive one by one.
        fleet.world.net.throttle(Some(200_000));
        fleet.restart(host);
        assert!(
            fleet.run_until(|_| disk.files(tenants).iter().filter(|file| **file != note).count() >= healed)
        );
        if fails_syncs {
            disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
            fleet.run_for(2000);
            disk.set_faults(Faults::default());
        }
        fleet.world.kill(host);
        fleet.world.net.throttle(None);
        disk.rewind(&before, &note);
        fleet.restart(host);
        fleet.run_for(10_000);
        if fails_syncs {
            fleet.world.cut_power(host, Loss::All);
            fleet.restart(host);
            // The failing disk has made it a mirror, whose scrub begins after 10 to 30 s.
            fleet.run_for(32_000);
        }
        let head = fleet.head(0).unwrap();
        assert_eq!(fleet.check_copy(host, &head), Ok(()), "after {healed} segments");
    }
}

/// Fills the tenant, and restarts its two hosts: one with bad dead blocks, and one with an empty disk.
/// Returns how many blocks are bad. If cleaning has left none to damage, neither disk is changed.
fn mar_one_and_empty_the_other(fleet: &mut Fleet, marred: Site, emptied: Site) -> usize {
    (0..60).for_each(|write| insist(fleet, fleet.hosts[0], Request::Put(write * write % 23)));
    // A mirror's newest bytes are in its log until that has turned.
    fleet.run_for(if marred == fleet.hosts[0] { 0 } else { 6000 });
    let tenants = "/disk/tenants".as_ref();
    [marred, emptied].into_iter().for_each(|site| fleet.world.kill(site));
    // A copy is checked as a power cut would leave it, which can bring back a log that the host has given up.
    fleet.world.cut_power(marred, Loss::All);
    fleet.run_for(100);
    let (disk, head) = (fleet.world.disk(marred).clone(), fleet.head(0).unwrap());
    // The copy is judged as a power cut would leave it, which could bring back a log file that the restart will not find.
    disk.rewind(&disk.snapshot(), "/".as_ref());
    let mut damaged = 0;
    for file in disk.files(tenants).iter().filter(|file| file.extension().is_some()) {
        let flip = |at: usize| disk.tamper(file, |bytes| bytes[at] ^= 1).unwrap();
        let is_dead = |&at: &usize| {
            flip(at);
            fleet.check_copy(marred, &head).inspect_err(|_| flip(at)).is_ok()
        };
        damaged +=
            (0..disk.snapshot().0[file].as_ref().unwrap().len()).step_by(97).find(is_dead).iter().count();
    }
    if damaged > 0 {
        fleet.world.disk(emptied).rewind(&Snapshot([("/disk".into(), None)].into()), "/disk".as_ref());
    }
    fleet.start_all();
    damaged
}

#[test]
fn a_bad_dead_block_does_not_keep_a_mirror_from_being_refilled() {
    play(Shape { hosts: 2, copies: 2, tenants: 1, ..Shape::default() }, |fleet, host| {
        assert!(mar_one_and_empty_the_other(fleet, host, fleet.hosts[1]) > 1);
        fleet.start_load();
        insist(fleet, host, Request::Put(0));
    });
}

#[test]
fn writes_that_a_bad_dead_block_holds_up_do_not_wait_for_the_tenant_to_be_idle() {
    write_behind_bad_dead_blocks(20_000);
}

/// B245 is open.
#[test]
#[should_panic(expected = " ms")]
fn a_bad_dead_block_holds_no_write_up_for_longer_than_a_stock_client_waits() {
    write_behind_bad_dead_blocks(5000);
}

fn write_behind_bad_dead_blocks(limit_millis: u64) {
    let mut shape = Shape { hosts: 2, copies: 2, tenants: 1, ..Shape::default() };
    shape.limits.idle = Duration::from_secs(60);
    play(shape, |fleet, host| {
        assert!(mar_one_and_empty_the_other(fleet, host, fleet.hosts[1]) > 1);
        let began = fleet.world.now();
        insist(fleet, host, Request::Put(0));
        let millis = fleet.world.now() - began;
        assert!(millis < limit_millis, "{millis} ms");
    });
}

#[test]
fn generations_that_stall_within_their_first_second_do_not_keep_a_mirror_from_being_refilled() {
    let mut shape = Shape { hosts: 2, copies: 2, tenants: 1, ..Shape::default() };
    shape.limits.stall = std::time::Duration::from_millis(700);
    play(shape, |fleet, host| {
        assert!(mar_one_and_empty_the_other(fleet, host, fleet.hosts[1]) > 1);
        fleet.start_load();
        insist(fleet, host, Request::Put(0));
    });
}

#[test]
fn a_bad_dead_block_on_the_only_mirror_does_not_refuse_an_emptied_owners_tenant() {
    play(Shape { hosts: 2, copies: 2, tenants: 1, ..Shape::default() }, |fleet, host| {
        let mirror = fleet.hosts[1];
        assert!(
            (0..20).any(|_| mar_one_and_empty_the_other(fleet, mirror, host) > 0),
            "no dead block was left"
        );
        for _ in 0..100 {
            let answer = fleet.ask(host, 0, Request::Get(0));
            assert!(!matches!(answer, Err(Error::Refused(_))), "{answer:?}");
            fleet.run_for(50);
        }
    });
}

#[test]
fn a_slow_clone_does_not_remove_a_tenant_that_has_come_back_to_its_disk() {
    play(Shape { hosts: 2, copies: 1, tenants: 1, ..Shape::default() }, |fleet, host| {
        let move_to = |fleet: &mut Fleet, site| {
            let (name, to) = (fleet.names[0].clone(), fleet.host_name(site));
            let moved = fleet.administer(async move |admin| admin.move_tenant(&name, &to).await);
            fleet.wait(moved).unwrap().unwrap();
        };
        move_to(fleet, fleet.hosts[1]);
        // The host decides to remove its copy, and sleeps before its disk has done so.
        fleet.world.set_disk_delay(host, 30_000);
        assert!(fleet.run_until(|fleet| fleet.head(0).unwrap().descriptor().former.is_empty()));
        fleet.run_for(1500);
        fleet.world.pause(host);
        assert!(!fleet.world.disk(host).files("/disk/tenants".as_ref()).is_empty());

        let clone = fleet.start_clone(host, None);
        fleet.run_for(3000);
        move_to(fleet, host);
        insist(fleet, clone, Request::Put(1));
        assert!(fleet.run_until(|fleet| fleet.head(0).unwrap().descriptor().former.is_empty()));
        fleet.run_for(3000);
        fleet.world.set_disk_delay(host, 0);
        fleet.world.resume(host, true);
        fleet.run_for(35_000);
        insist(fleet, clone, Request::Get(0));
    });
}

/// A host starts with a deleted tenant's files in the folder of a reused name. `hinder` spoils its first look at them.
fn leftovers_go_after(hinder: impl Fn(&mut Fleet, Site)) {
    play(one_host(), |fleet, host| {
        let (disk, tenants) = (fleet.world.disk(host).clone(), "/disk/tenants".as_ref());
        assert!(fleet.run_until(|_| !disk.files(tenants).is_empty()));
        let (leftovers, before) = (disk.files(tenants), disk.snapshot());
        delete(fleet);
        let created = create(fleet, host);
        fleet.wait(created).unwrap().unwrap();
        insist(fleet, host, Request::Put(0));
        fleet.world.kill(host);
        leftovers.iter().for_each(|file| disk.rewind(&before, file));
        let any_left = || disk.files(tenants).iter().any(|file| leftovers.contains(file));

        hinder(fleet, host);
        fleet.restart(host);
        fleet.run_for(25_000);
        assert!(any_left());
        disk.set_faults(Faults::default());
        fleet.world.net.mend_all();
        assert!(fleet.run_until(|_| !any_left()));
    });
}

#[test]
fn leftovers_beside_a_tenant_that_was_booting_are_soon_looked_at_again() {
    leftovers_go_after(|fleet, host| {
        fleet.world.disk(host).set_faults(Faults { read: 1.0, ..Faults::default() })
    });
}

#[test]
fn leftovers_that_met_no_ledger_are_soon_looked_at_again() {
    leftovers_go_after(gag);
}

/// Until it has read the fences that it missed, a mirror cannot tell the owner's head from another branch's.
#[test]
fn a_mirror_that_is_asked_before_it_has_checked_the_owners_head_is_asked_again() {
    play(Shape { hosts: 3, copies: 3, tenants: 1, ..Shape::default() }, |fleet, host| {
        fleet.run_for(6000);
        let (away, name) = (fleet.hosts[2], fleet.names[0].clone());
        fleet.world.kill(away);
        let changed = fleet.administer(async move |admin| {
            for bytes in 1..10 {
                admin.set_quota(&name, bytes << 30).await.unwrap();
            }
        });
        fleet.wait(changed).unwrap();
        insist(fleet, host, Request::Put(1));
        gag(fleet, away);
        fleet.restart(away);
        fleet.run_for(2000);
        fleet.world.net.mend_all();
        fleet.run_for(10_000);
        let head = fleet.head(0).unwrap();
        assert_eq!(fleet.check_copy(away, &head), Ok(()));
    });
}
