//! A disk that fails, in whatever way and whatever its host holds, is found out and left alone.

use std::path::Path;

use keelbox_enclave::Condition;
use keelbox_machine::memory::{Faults, Snapshot};
use keelbox_sim::{Fleet, world::Site};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{SECOND, generations, heads, owned_by, play_in_zones, play_seed, until, write};

fn says_failing(fleet: &mut Fleet, host: Site) -> bool {
    let conditions = fleet.in_enclave(host, async |enclave| enclave.conditions());
    fleet.wait(conditions).flatten().unwrap().contains(&Condition::DiskFailing)
}

fn holds_any(fleet: &mut Fleet, host: Site) -> bool {
    let name = fleet.host_name(host);
    heads(fleet).iter().any(|head| head.descriptor().holders().any(|holder| *holder == name))
}

#[test]
fn a_failing_disk_is_named_and_emptied_and_then_the_fleet_rests() {
    for seed in 0..8 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (copies, tenants) = (rng.random_range(2..=3), rng.random_range(1..=4));
        let none = Faults::default();
        let faults = [
            Faults { write: 1.0, ..none },
            Faults { sync: 1.0, ..none },
            Faults { read: 1.0, write: 1.0, sync: 1.0 },
        ];
        let (faults, place) = (*faults.choose(rng).unwrap(), rng.random_range(0..copies));
        println!("seed {seed}: {faults:?} on holder {place} of {copies}, with {tenants} tenants");
        play_seed(seed, copies + 1, copies, tenants, |fleet, hosts| {
            fleet.run_for(12 * SECOND);
            let holder = fleet.head(0).unwrap().descriptor().holders().nth(place).unwrap().clone();
            let sick = fleet.site_of(&holder).unwrap();
            fleet.world.disk(sick).set_faults(faults);
            assert!(until(fleet, |fleet| says_failing(fleet, sick)) < 10 * SECOND);
            (0..tenants).for_each(|tenant| assert!(write(fleet, tenant) < 10 * SECOND));
            until(fleet, |fleet| !holds_any(fleet, sick));
            fleet.run_for(30 * SECOND);
            let at_rest = generations(fleet);
            fleet.run_for(30 * SECOND);
            assert_eq!(generations(fleet), at_rest);
            assert!(hosts.iter().all(|&host| says_failing(fleet, host) == (host == sick)));
            fleet.world.disk(sick).set_faults(none);
            fleet.run_for(2 * SECOND);
            assert!(!says_failing(fleet, sick));
        });
    }
}

#[test]
fn a_disk_that_is_full_or_slow_or_whose_host_is_paused_is_not_failing() {
    play_seed(1, 3, 3, 3, |fleet, hosts| {
        let disk = fleet.world.disk(hosts[0]).clone();
        disk.set_capacity(Some(disk.used_bytes() / 2));
        fleet.world.set_disk_delay(hosts[1], 2 * SECOND);
        for round in 0..40 {
            if round % 10 == 0 {
                fleet.world.pause(hosts[1]);
                fleet.run_for(8 * SECOND);
                fleet.world.resume(hosts[1], true);
            }
            fleet.run_for(SECOND / 4);
            assert!(!hosts.iter().any(|&host| says_failing(fleet, host)));
        }
        disk.set_capacity(None);
        fleet.world.set_disk_delay(hosts[1], 1);
    });
}

#[test]
fn a_dead_disk_loses_its_tenants_to_mirrors_that_have_just_had_other_trouble() {
    for is_restart in [false, true] {
        play_seed(1, 3, 3, 1, |fleet, hosts| {
            crate::sizes::fill(fleet, 0, 256 << 10);
            fleet.run_for(12 * SECOND);
            if is_restart {
                hosts[1..].iter().for_each(|&host| fleet.restart(host));
            } else {
                fleet.replicas.clone().into_iter().for_each(|replica| fleet.world.pause(replica));
                fleet.run_for(3 * SECOND);
                fleet.replicas.clone().into_iter().for_each(|replica| fleet.world.resume(replica, true));
            }
            write(fleet, 0);
            // A tenant that is still served would be handed over, and this one must be offered.
            fleet.world.disk(hosts[0]).set_faults(Faults { read: 1.0, write: 1.0, sync: 1.0 });
            let name = fleet.names[0].clone();
            fleet.in_enclave(hosts[0], async move |enclave| enclave.claim(&name, None, |_, _| Ok(())).await);
            assert!(crate::loses_its_tenants(fleet, hosts[0]) < 3 * SECOND);
            fleet.world.disk(hosts[0]).set_faults(Faults::default());
        });
    }
}

/// B809.
#[test]
fn a_host_without_its_drive_is_given_no_only_copies() {
    play_in_zones(2, 1, 16, |fleet, hosts| {
        fleet.world.kill(hosts[1]);
        let drive = fleet.world.disk(hosts[1]).snapshot();
        fleet.exposed.extend(fleet.names.clone().into_iter().skip(1).step_by(2));
        fleet.world.disk(hosts[1]).rewind(&Snapshot::default(), Path::new("/disk"));
        fleet.restart(hosts[1]);
        fleet.run_for(80 * SECOND);
        assert_eq!(owned_by(fleet, hosts[0]), 8);
        fleet.world.kill(hosts[1]);
        fleet.world.disk(hosts[1]).rewind(&drive, Path::new("/disk"));
        fleet.restart(hosts[1]);
    });
}
