//! A power cut empties most of the ledger's disks, and the rest were behind.

use std::path::Path;

use keelbox_machine::memory::{Loss, Snapshot};
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{
    insist, play,
    rewound_ledger::{SAVED, assert_served, copy_ledger, has_noticed, mirrored, reinstate},
};

/// The first replica is left, and the last is among the lost. Returns the disks as they were.
fn lose_most_disks(fleet: &mut Fleet, host: Site, hosts_remember: bool) -> Vec<Snapshot> {
    let replicas = fleet.replicas.clone();
    let (behind, lost) = replicas.split_at(replicas.len() / 2);
    behind.iter().for_each(|&replica| fleet.world.kill(replica));
    insist(fleet, host, Request::Put(1));
    fleet.run_for(if hosts_remember { SAVED } else { 0 });
    fleet.sites().into_iter().for_each(|site| fleet.world.cut_power(site, Loss::All));
    let disks = copy_ledger(fleet);
    lost.iter()
        .for_each(|&replica| fleet.world.disk(replica).rewind(&Snapshot::default(), Path::new("/disk")));
    fleet.start_all();
    fleet.run_for(10_000);
    assert!(fleet.ask(host, 0, Request::Get(1)).is_err());
    assert!(replicas.iter().all(|&replica| fleet.status(replica).lost_disks.len() == lost.len()));
    disks
}

fn give_the_last_replica(fleet: &mut Fleet, disk: &Snapshot) {
    fleet.replicas.clone().into_iter().for_each(|replica| fleet.world.kill(replica));
    fleet.world.disk(*fleet.replicas.last().unwrap()).rewind(disk, Path::new("/disk/group-0"));
    fleet.start_all();
}

#[test]
fn the_fleet_waits_and_loses_nothing_if_one_disk_is_found() {
    for replicas in [3, 5] {
        play(Shape { replicas, ..mirrored() }, |fleet, host| {
            let disks = lose_most_disks(fleet, host, false);
            give_the_last_replica(fleet, disks.last().unwrap());
            assert_served(fleet);
        });
    }
}

#[test]
fn the_runbook_brings_back_what_the_hosts_remember() {
    for replicas in [3, 5] {
        play(Shape { replicas, ..mirrored() }, |fleet, host| {
            let disks = lose_most_disks(fleet, host, true);
            fleet.exposed.extend(fleet.names.clone());
            give_the_last_replica(fleet, &disks[0]);
            assert!(
                fleet.run_until(|fleet| fleet.hosts.clone().into_iter().all(|it| has_noticed(fleet, it)))
            );
            reinstate(fleet).unwrap();
            assert_served(fleet);
        });
    }
}
