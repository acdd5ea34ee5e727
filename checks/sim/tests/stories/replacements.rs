//! A replica moves to a later machine under load, and its old one keeps coming back.

use std::path::Path;

use keelbox_ledger_client::ReplicaState;
use keelbox_machine::memory::Loss;
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{insist, play, rewound_ledger::mirrored};

fn await_votes(fleet: &mut Fleet, members: &[Site]) {
    let votes = |fleet: &Fleet, site| {
        matches!(fleet.status(site).state, ReplicaState::Follower | ReplicaState::Leader)
    };
    assert!(fleet.run_until(|fleet| members.iter().all(|&site| votes(fleet, site))));
}

/// The old machine exits, and no member has had to start again.
#[track_caller]
fn assert_shut_out(fleet: &mut Fleet, old: Site, members: &[Site]) {
    await_votes(fleet, members);
    let starts = |fleet: &Fleet| Vec::from_iter(members.iter().map(|&site| fleet.status(site).start));
    let before = starts(fleet);
    fleet.restart(old);
    fleet.run_for(1500);
    assert!(!fleet.world.is_up(old));
    assert_eq!(starts(fleet), before);
}

#[test]
fn the_old_machine_is_shut_out_through_restarts_and_old_disks() {
    for (replicas, groups, is_running) in [(3, 1, true), (3, 2, false), (5, 1, true)] {
        play(Shape { replicas, groups, clients: 1, think: 300, ..mirrored() }, |fleet, host| {
            fleet.start_load();
            let (old, peer) = (fleet.replicas[0], fleet.replicas[1]);
            let before = fleet.world.disk(peer).snapshot();
            if !is_running {
                fleet.world.cut_power(old, Loss::All);
            }
            let new = fleet.replace_replica(old);
            let members = fleet.replicas[..replicas].to_vec();
            await_votes(fleet, &members);
            fleet.run_for(1500);
            assert!(!fleet.world.is_up(old));
            assert_shut_out(fleet, old, &members);

            // Only the disks know of the new machine now, and one of them has forgotten.
            fleet.sites().into_iter().for_each(|site| fleet.world.cut_power(site, Loss::All));
            fleet.world.disk(peer).rewind(&before, Path::new("/"));
            fleet.sites().into_iter().filter(|&site| site != new).for_each(|site| fleet.restart(site));
            fleet.run_for(1500);
            assert!(!fleet.world.is_up(old));
            fleet.restart(new);
            assert_shut_out(fleet, old, &members);

            // The hosts' bundles have the old address, and they need the new machine for a majority.
            members[1..=replicas / 2].iter().for_each(|&site| fleet.world.kill(site));
            insist(fleet, host, Request::Put(1));
        });
    }
}

#[test]
fn hosts_leave_an_old_machine_that_no_peer_can_reach() {
    play(mirrored(), |fleet, host| {
        let (old, peers) = (fleet.replicas[0], fleet.replicas[1..].to_vec());
        peers.iter().for_each(|&peer| {
            [(old, peer), (peer, old)].into_iter().for_each(|(a, b)| fleet.world.net.cut(a, b))
        });
        let new = fleet.replace_replica(old);
        await_votes(fleet, &[new]);
        fleet.run_for(1500);
        fleet.world.kill(peers[0]);
        insist(fleet, host, Request::Put(1));
        assert!(fleet.world.is_up(old));
    });
}
