//! Faults that neighbouring systems shipped.

use std::{path::Path, time::Duration};

use keelbox_enclave::{Error, State};
use keelbox_machine::memory::{Faults, Loss, Snapshot};
use keelbox_sim::{Fleet, Request, Shape};

use crate::{deafen, gag, generation, insist, is_fenced, one_host, play, take_over};

#[test]
fn a_copy_taken_at_any_step_of_a_commit_holds_every_acknowledged_write() {
    play(Shape { clients: 2000, think: 20_000, records: 2400, ..one_host() }, |fleet, host| {
        fleet.start_load();
        for step in 0..12 {
            let disk = fleet.world.disk(host).clone();
            disk.stop_after(step);
            assert!(fleet.run_until(|fleet| !fleet.world.is_up(host)));
            fleet.world.cut_power(host, Loss::Random);
            fleet.restart(host);
            insist(fleet, host, Request::Put(0));
        }
    });
}

#[test]
fn the_anchored_version_opens_after_a_crash_far_ahead_of_it() {
    play(Shape { clients: 10, ..one_host() }, |fleet, host| {
        fleet.start_load();
        fleet.run_for(300);
        gag(fleet, host);
        let before = fleet.world.disk(host).counts().written_bytes;
        for record in 0..300 {
            fleet.send(host, 0, Request::Put(record % 4));
            fleet.run_for(3);
        }
        assert!(
            fleet.world.disk(host).counts().written_bytes > before + 10 * fleet.shape.region.checkpoint_bytes
        );
        fleet.world.cut_power(host, Loss::Random);
    });
}

#[test]
fn nothing_acknowledged_is_lost_when_every_machine_drops_its_unsynced_writes() {
    for copies in [1, 3] {
        play(Shape { copies, ..Shape::default() }, |fleet, host| {
            fleet.start_load();
            for _ in 0..3 {
                insist(fleet, host, Request::Put(1));
                fleet.sites().into_iter().for_each(|site| fleet.world.cut_power(site, Loss::All));
                fleet.start_all();
            }
        });
    }
}

#[test]
fn a_late_answer_to_a_head_check_confirms_no_later_read() {
    play(one_host(), |fleet, host| {
        deafen(fleet, host);
        fleet.send(host, 0, Request::Get(0));
        fleet.run_for(30);
        take_over(fleet, host);
        let later = fleet.send(host, 0, Request::Get(0));
        fleet.run_for(5);
        fleet.world.net.mend_all();
        assert!(is_fenced(fleet.answer(later)));
    });
}

#[test]
fn an_acknowledged_key_is_never_absent_during_a_boot() {
    play(one_host(), |fleet, host| {
        fleet.restart(host);
        fleet.world.set_disk_delay(host, 40);
        let mut read = || {
            fleet.tick();
            fleet.send(host, 0, Request::Get(0))
        };
        let reads: Vec<_> = (0..300).map(|_| read()).collect();
        assert!(reads.into_iter().all(|read| fleet.answer(read).is_ok()));
    });
}

#[test]
fn a_writer_paused_past_retention_cannot_win_its_slot() {
    let mut shape = Shape { volume_bytes: 2 << 10, ..one_host() };
    shape.retention.anchors = Duration::from_secs(1);
    play(shape, |fleet, host| {
        gag(fleet, host);
        let stalled = fleet.send(host, 0, Request::Put(0));
        fleet.run_for(30);
        fleet.world.pause(host);
        let (slot, clone) = (fleet.head(0).unwrap().slot(), take_over(fleet, host));
        let has_expired = fleet.run_until(|fleet| {
            (0..20).for_each(|record| insist(fleet, clone, Request::Put(record)));
            let name = fleet.names[0].clone();
            let audit = fleet.administer(async move |admin| admin.audit(&name, None, |_| ()).await);
            fleet
                .wait(audit)
                .unwrap()
                .is_ok_and(|found| found.expired.iter().any(|gap| gap.last > slot.next()))
        });
        assert!(has_expired);
        fleet.world.net.mend_all();
        fleet.world.resume(host, false);
        assert!(is_fenced(fleet.answer(stalled)));
    });
}

#[test]
fn a_boot_that_stalls_before_its_fence_does_not_undo_later_writes() {
    play(Shape { clients: 6, ..one_host() }, |fleet, host| {
        fleet.start_load();
        let clone = fleet.start_clone(host, None);
        fleet.world.set_disk_delay(clone, 600);
        let before = fleet.head(0).unwrap().slot();
        fleet.run_for(2000);
        assert!(fleet.head(0).unwrap().slot().0 > before.0 + 10);
    });
}

#[test]
fn a_writer_knows_its_own_anchor_when_the_reply_is_lost() {
    play(one_host(), |fleet, host| {
        let before = fleet.head(0).unwrap();
        deafen(fleet, host);
        let write = fleet.send(host, 0, Request::Put(0));
        assert!(fleet.run_until(|fleet| fleet.head(0).unwrap().slot() > before.slot()));
        fleet.world.net.reset(host);
        fleet.world.net.mend_all();
        assert_eq!(fleet.answer(write), Ok(()));
        assert_eq!(generation(fleet), before.generation().number);
    });
}

#[test]
fn an_old_generation_deletes_nothing_that_its_successor_needs() {
    play(Shape { clients: 10, ..one_host() }, |fleet, host| {
        fleet.start_load();
        fleet.run_for(500);
        deafen(fleet, host);
        fleet.run_for(300);
        take_over(fleet, host);
        fleet.world.net.mend_all();
        fleet.run_for(1000);
    });
}

#[test]
fn reads_deletes_and_a_restart_work_on_a_full_disk() {
    play(one_host(), |fleet, host| {
        (1..8).for_each(|record| insist(fleet, host, Request::Put(record)));
        fleet.run_for(1500);
        let disk = fleet.world.disk(host).clone();
        disk.set_capacity(Some(disk.used_bytes()));
        fleet.run_for(1500);
        // The enclave gives up its ballast, so some writes still fit.
        let full = (100..1000).find_map(|record| fleet.ask(host, 0, Request::Put(record)).err());
        assert!(matches!(full, Some(Error::TryAgain(_))), "{full:?}");
        assert_eq!(fleet.ask(host, 0, Request::Get(1)), Ok(()));
        assert_eq!(fleet.ask(host, 0, Request::Delete(1)), Ok(()));
        fleet.restart(host);
        insist(fleet, host, Request::Get(2));
        insist(fleet, host, Request::Delete(2));
        disk.set_capacity(None);
    });
}

#[test]
fn a_blank_disk_is_refused_and_changes_nothing() {
    // Just after a write it is in the log, and a few seconds later in the tenant's folder alone.
    blank_is_refused(0, &["/disk/tenants", "/disk/log"]);
    blank_is_refused(6000, &["/disk/tenants"]);
}

fn blank_is_refused(age_millis: u64, blanked: &[&str]) {
    play(one_host(), |fleet, host| {
        fleet.run_for(age_millis);
        fleet.world.kill(host);
        let (disk, root) = (fleet.world.disk(host).clone(), Path::new("/disk/tenants"));
        fleet.run_for(100);
        let (good, head) = (disk.snapshot(), fleet.head(0));
        blanked.iter().for_each(|path| disk.rewind(&Snapshot::default(), Path::new(path)));
        fleet.exposed.extend(fleet.names.clone());
        fleet.restart(host);
        assert!(matches!(fleet.ask(host, 0, Request::Get(0)), Err(Error::Refused(_))));
        fleet.run_for(2000);
        assert_eq!((fleet.head(0), disk.files(root)), (head, vec![]));
        blanked.iter().for_each(|path| disk.rewind(&good, Path::new(path)));
        insist(fleet, host, Request::Get(0));
    });
}

#[test]
fn a_tenant_comes_back_by_itself_after_a_passing_fault() {
    play(one_host(), |fleet, host| {
        let disk = fleet.world.disk(host).clone();
        disk.set_faults(Faults { read: 1.0, write: 1.0, sync: 1.0 });
        // No disk can record that the first has failed.
        assert!(matches!(fleet.ask(host, 0, Request::Put(0)), Err(Error::Unknown(_))));
        fleet.run_for(3000);
        disk.set_faults(Faults::default());
        insist(fleet, host, Request::Put(0));
    });
}

#[test]
fn a_tenant_with_a_waiting_client_boots_first() {
    const TENANTS: usize = 30;
    let mut shape = Shape { tenants: TENANTS, ..one_host() };
    shape.limits.boots_at_once = 1;
    play(shape, |fleet: &mut Fleet, host| {
        fleet.restart(host);
        fleet.world.set_disk_delay(host, 200);
        // The last name in the order of the boot.
        assert_eq!(fleet.ask(host, 9, Request::Get(0)), Ok(()));
        let served = fleet.in_enclave(host, async |enclave| {
            enclave.report().iter().filter(|report| report.state == State::Serving).count()
        });
        assert!(fleet.wait(served).flatten().unwrap() < TENANTS / 2);
    });
}
