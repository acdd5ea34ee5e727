//! Holes in the first draft of this design.

use std::cell::Cell;

use keelbox_enclave::Error;
use keelbox_machine::memory::{Faults, Loss, Snapshot};
use keelbox_sim::{Request, Shape};

use crate::{deafen, gag, generation, insist, is_fenced, one_host, play, take_over};

#[test]
fn a_clone_that_misses_its_rejection_does_not_take_the_winners_generation_for_its_own() {
    // One of these delays falls between the loser's reading of the head and its fence.
    let races_lost = Cell::new(0);
    for delay in (10..130).step_by(20) {
        play(one_host(), |fleet, host| {
            fleet.world.kill(host);
            let before = generation(fleet);
            let loser = fleet.start_clone(host, None);
            fleet.world.set_disk_delay(loser, 100);
            fleet.run_for(delay);
            gag(fleet, loser);
            take_over(fleet, host);
            let had_won_first = generation(fleet) > before + 1;
            deafen(fleet, loser);
            fleet.replicas.iter().for_each(|replica| fleet.world.net.mend(loser, *replica));
            fleet.run_for(50);
            fleet.world.net.reset(loser);
            fleet.world.net.mend_all();
            // It boots again and reads the winner's write, unless it had won first and so has been fenced.
            let read = fleet.ask(loser, 0, Request::Get(0));
            if had_won_first {
                assert!(read.is_ok() || is_fenced(read));
            } else {
                assert_eq!(read, Ok(()));
                races_lost.set(races_lost.get() + 1);
            }
        });
    }
    assert!(races_lost.get() > 0);
}

#[test]
fn an_anchor_sent_before_a_read_arrived_does_not_confirm_it() {
    play(one_host(), |fleet, host| {
        let before = fleet.head(0).unwrap().slot();
        deafen(fleet, host);
        fleet.send(host, 0, Request::Put(0));
        assert!(fleet.run_until(|fleet| fleet.head(0).unwrap().slot() > before));
        take_over(fleet, host);
        let read = fleet.send(host, 0, Request::Get(0));
        fleet.run_for(5);
        fleet.world.net.mend_all();
        assert!(is_fenced(fleet.answer(read)));
    });
}

#[test]
fn a_resend_after_later_fences_is_never_called_not_applied() {
    play(one_host(), |fleet, host| {
        let before = fleet.head(0).unwrap().slot();
        deafen(fleet, host);
        let write = fleet.send(host, 0, Request::Put(1));
        assert!(fleet.run_until(|fleet| fleet.head(0).unwrap().slot() > before));
        take_over(fleet, host);
        take_over(fleet, host);
        fleet.world.net.reset(host);
        fleet.world.net.mend_all();
        assert!(matches!(fleet.answer(write), Ok(()) | Err(Error::Unknown(_))));
    });
}

#[test]
fn a_boot_that_loses_to_its_dead_predecessors_fence_tries_again() {
    play(one_host(), |fleet, host| {
        fleet.replicas.clone().into_iter().for_each(|replica| fleet.world.set_disk_delay(replica, 150));
        for lifetime in (20..400).step_by(20) {
            fleet.restart(host);
            fleet.run_for(lifetime);
            fleet.restart(host);
            insist(fleet, host, Request::Get(0));
        }
    });
}

#[test]
fn cleaning_spares_an_upload_that_no_version_names_yet() {
    play(Shape { clients: 6, ..one_host() }, |fleet, host| {
        fleet.start_load();
        // Beyond the records and files that the load overwrites.
        let uploads =
            [Request::Stage(100, 2000), Request::Upload(100, 700)].map(|upload| fleet.send(host, 0, upload));
        assert_eq!(uploads.map(|upload| fleet.answer(upload)), [Ok(()), Ok(())]);
        fleet.restart(host);
        insist(fleet, host, Request::Get(100));
        insist(fleet, host, Request::Download(100, 0));
    });
}

#[test]
fn a_sleeper_does_not_delete_the_files_of_a_new_tenant_with_its_name() {
    // One of these delays falls between the sleeper's fence and its removal of strays.
    for delay in [0, 30, 100, 300] {
        play(one_host(), |fleet, host| {
            for _ in 0..3 {
                fleet.restart(host);
                insist(fleet, host, Request::Put(0));
            }
            let before = generation(fleet);
            fleet.restart(host);
            fleet.world.set_disk_delay(host, 100);
            assert!(fleet.run_until(|fleet| generation(fleet) > before));
            fleet.run_for(delay);
            fleet.world.pause(host);

            let (clone, name) = (take_over(fleet, host), fleet.names[0].clone());
            let recreated = fleet.administer(async move |admin| {
                admin.delete(&name).await?;
                admin.create(&name, 1 << 20, None).await
            });
            fleet.wait(recreated).unwrap().unwrap();
            insist(fleet, clone, Request::Put(0));
            fleet.world.resume(host, false);
            fleet.run_for(2000);
        });
    }
}

#[test]
fn a_mirror_with_a_hole_from_a_power_cut_is_not_whole() {
    for step in [1, 3, 6] {
        play(Shape { copies: 3, tenants: 1, ..Shape::default() }, |fleet, owner| {
            let (mirror, other) = (fleet.hosts[1], fleet.hosts[2]);
            fleet.start_load();
            fleet.world.kill(mirror);
            fleet.run_for(500);
            fleet.restart(mirror);
            fleet.run_for(30);
            fleet.world.disk(mirror).stop_after(step * 3);
            assert!(fleet.run_until(|fleet| !fleet.world.is_up(mirror)));
            fleet.world.cut_power(mirror, Loss::Random);
            fleet.restart(mirror);

            // This write shows that the owner counts the mirror as whole. Then it is the only copy in reach.
            fleet.world.kill(other);
            fleet.run_for(100);
            insist(fleet, owner, Request::Put(0));
            fleet.world.kill(owner);
            for host in [owner, other] {
                fleet.world.disk(host).rewind(&Snapshot::default(), "/disk/tenants".as_ref());
            }
        });
    }
}

#[test]
fn a_full_disk_does_not_loop_on_fences() {
    play(one_host(), |fleet, host| {
        let (disk, before) = (fleet.world.disk(host).clone(), generation(fleet));
        disk.set_capacity(Some(0));
        fleet.start_load();
        fleet.run_for(10_000);
        assert!(generation(fleet) <= before + 15, "{} fences", generation(fleet) - before);
        disk.set_capacity(None);
    });
}

#[test]
fn a_fenced_enclave_whose_disk_fails_does_not_evict_its_successor() {
    play(one_host(), |fleet, host| {
        let clone = fleet.start_clone(host, Some(fleet.world.disk(host).copy()));
        insist(fleet, clone, Request::Get(0));
        let (disk, successor) = (fleet.world.disk(host).clone(), generation(fleet));
        disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
        assert!(fleet.ask(host, 0, Request::Put(0)).is_err());
        disk.set_faults(Faults::default());
        fleet.run_for(12_000);
        assert_eq!(generation(fleet), successor);
    });
}
