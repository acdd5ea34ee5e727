//! Hosts that are stuck or short of processor time, or whose trouble comes back.

use keelbox_enclave::{Space, Txn};
use keelbox_sim::{
    Fleet, Shape,
    world::{Millis, Site},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{SECOND, generations, loses_its_tenants, owned_by, play_in_zones, play_shape, until, zoned};

/// Lets the hosts run for a third of each 100 ms, as a quota does.
fn starve(fleet: &mut Fleet, hosts: &[Site], lasts: Millis) {
    for _ in 0..lasts / 100 {
        hosts.iter().for_each(|&host| fleet.world.pause(host));
        fleet.run_for(67);
        hosts.iter().for_each(|&host| fleet.world.resume(host, true));
        fleet.run_for(33);
    }
}

#[test]
fn a_starved_host_fails_its_health_check_and_sheds_its_tenants_until_it_is_well() {
    play_in_zones(3, 3, 6, |fleet, hosts| {
        fleet.run_for(3 * SECOND);
        starve(fleet, &hosts[..1], 5 * SECOND);
        let health = fleet.in_enclave(hosts[0], async |enclave| enclave.health());
        assert_eq!(fleet.wait(health).flatten(), Some(Err("short of processor time")));
        assert_eq!(owned_by(fleet, hosts[0]), 0);
        until(fleet, |fleet| owned_by(fleet, hosts[0]) == 2);
    });
}

#[test]
fn a_starved_cell_sheds_nothing_and_still_takes_over_from_a_dead_host() {
    play_in_zones(3, 3, 6, |fleet, hosts| {
        fleet.run_for(3 * SECOND);
        let before = generations(fleet);
        starve(fleet, hosts, 8 * SECOND);
        assert_eq!(generations(fleet), before);
        fleet.world.kill(hosts[0]);
        starve(fleet, &hosts[1..], 5 * SECOND);
        assert_eq!(owned_by(fleet, hosts[0]), 0);
        fleet.restart(hosts[0]);
    });
}

/// Stops a host for this share of the time, at random, for 20 ms on average. A hypervisor takes time away so.
fn steal(fleet: &mut Fleet, mut percent: impl FnMut(Millis, usize) -> u32, lasts: Millis) {
    let (hosts, mut random) = (fleet.hosts.clone(), SmallRng::seed_from_u64(1));
    let mut is_stopped = vec![false; hosts.len()];
    for at in (0..lasts).step_by(2) {
        for (number, &host) in hosts.iter().enumerate() {
            let stolen = percent(at, number);
            if is_stopped[number] && random.random_ratio(1, 10) {
                is_stopped[number] = false;
                fleet.world.resume(host, true);
            } else if !is_stopped[number] && random.random_ratio(stolen, 10 * (100 - stolen)) {
                is_stopped[number] = true;
                fleet.world.pause(host);
            }
        }
        fleet.run_for(2);
    }
    hosts.iter().for_each(|&host| fleet.world.resume(host, true));
}

/// B3053.
#[test]
fn a_host_with_half_its_time_stolen_sheds_its_tenants_unless_its_cell_has_too() {
    for (others, owned) in [(5, 0), (50, 2)] {
        play_in_zones(3, 3, 6, |fleet, hosts| {
            fleet.run_for(3 * SECOND);
            steal(fleet, |_, host| if host == 0 { 50 } else { others }, 20 * SECOND);
            assert_eq!(owned_by(fleet, hosts[0]), owned);
        });
    }
}

#[test]
fn tenants_do_not_run_from_a_shortage_that_goes_round_their_cell() {
    play_in_zones(3, 3, 6, |fleet, _| {
        fleet.run_for(3 * SECOND);
        let before: u64 = generations(fleet).iter().sum();
        steal(fleet, |at, host| if (at / (10 * SECOND)) as usize % 3 == host { 75 } else { 0 }, 120 * SECOND);
        let moves = generations(fleet).iter().sum::<u64>() - before;
        assert!((2..=18).contains(&moves), "{moves} moves");
    });
}

/// B3051. In the simulator a large commit is sealed by a job, and every job hangs with the disk. So no drain ends.
#[test]
fn a_host_whose_threads_hang_with_large_commits_unsealed_loses_every_tenant() {
    play_shape(1, Shape { think: 4000, ..zoned(3, 3, 120) }, |fleet, hosts| {
        fleet.run_for(3 * SECOND);
        fleet.world.hang_disk(hosts[0], 20 * SECOND);
        for name in fleet.names.clone().into_iter().step_by(3) {
            fleet.in_enclave(hosts[0], async move |enclave| {
                let session = enclave.tenant(&name).await?.session().await?;
                let put = |txn: &mut Txn| {
                    (0..12_u8).try_for_each(|key| txn.put(Space::Extents, &[key], vec![1; 8192].into()))
                };
                session.transact(put).await
            });
        }
        let took = until(fleet, |fleet| owned_by(fleet, hosts[0]) == 0);
        assert!(took < 10 * SECOND, "{took} ms");
        fleet.run_for(20 * SECOND);
    });
}

#[test]
fn tenants_wait_twice_as_long_to_go_home_after_a_relapse() {
    play_in_zones(3, 3, 3, |fleet, hosts| {
        fleet.run_for(10 * SECOND);
        for wait in [10 * SECOND, 20 * SECOND] {
            fleet.world.pause(hosts[0]);
            loses_its_tenants(fleet, hosts[0]);
            fleet.world.resume(hosts[0], true);
            let waited = until(fleet, |fleet| owned_by(fleet, hosts[0]) == 1);
            assert!((wait..wait * 3 / 2).contains(&waited), "{waited} ms");
        }
    });
}
