//! A host has heard an entry that the ledger has lost, which forces the group.

use std::path::Path;

use keelbox_enclave::{AWAITS_HOLDERS, Error, LEDGER_WENT_BACK};
use keelbox_sim::{Fleet, Request, Shape};

use crate::{
    creation::{create, delete},
    insist, play,
    rewound_ledger::{SAVED, assert_served, copy_ledger, forcings, mirrored, put_back, reinstate},
};

fn elect_another(fleet: &mut Fleet) {
    let leader = fleet.leader().unwrap();
    fleet.restart(leader);
    fleet.run_for(SAVED);
}

#[test]
fn no_old_disk_of_a_host_forces_a_second_time() {
    play(mirrored(), |fleet, host| {
        fleet.run_for(SAVED);
        let (old, liar) = (copy_ledger(fleet), fleet.hosts[1]);
        // Each has saved an entry of another leader.
        let disks = [(); 2].map(|()| {
            elect_another(fleet);
            fleet.drain(liar);
            assert!(fleet.run_until(|fleet| !fleet.world.is_up(liar)));
            let disk = fleet.world.disk(liar).snapshot();
            fleet.restart(liar);
            disk
        });
        elect_another(fleet);
        assert_eq!(forcings(fleet), 0);
        put_back(fleet, &old);
        fleet.run_for(SAVED);
        assert_eq!(forcings(fleet), 1);
        for disk in &disks {
            fleet.world.kill(liar);
            fleet.world.disk(liar).rewind(disk, Path::new("/disk/heads"));
            fleet.restart(liar);
            fleet.run_for(2000);
        }
        assert_eq!(forcings(fleet), 1);
        insist(fleet, host, Request::Put(1));
    });
}

#[test]
fn a_second_rewind_forces_again() {
    play(mirrored(), |fleet, host| {
        for rewinds in 1..=2 {
            fleet.run_for(SAVED);
            let old = copy_ledger(fleet);
            fleet.run_for(2000);
            put_back(fleet, &old);
            fleet.run_for(SAVED);
            assert_eq!(forcings(fleet), rewinds);
            // It has lost nothing, so it needs no operator.
            insist(fleet, host, Request::Put(1));
        }
    });
}

#[test]
fn a_keeper_that_is_cut_off_from_the_ledger_is_not_heard() {
    play(Shape { hosts: 2, copies: 1, tenants: 1, ..Shape::default() }, |fleet, keeper| {
        delete(fleet);
        let (old, other) = (copy_ledger(fleet), fleet.hosts[1]);
        let created = create(fleet, keeper);
        fleet.wait(created).unwrap().unwrap();
        fleet.run_for(SAVED);
        fleet.replicas.iter().for_each(|&replica| fleet.world.net.cut(keeper, replica));
        put_back(fleet, &old);
        fleet.run_for(2 * SAVED);
        let answer = fleet.ask(other, 0, Request::Get(0));
        assert!(matches!(&answer, Err(Error::TryAgain(why)) if why.contains(AWAITS_HOLDERS)), "{answer:?}");
        fleet.world.net.mend_all();
        fleet.run_for(2 * SAVED);
        let answer = fleet.ask(other, 0, Request::Get(0));
        assert!(matches!(&answer, Err(Error::Refused(why)) if why.contains(LEDGER_WENT_BACK)), "{answer:?}");
        reinstate(fleet).unwrap();
        assert_served(fleet);
    });
}
