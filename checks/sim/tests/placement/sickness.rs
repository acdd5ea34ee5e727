//! Hosts that are short of processor time, or whose trouble comes back.

use keelbox_sim::{
    Fleet,
    world::{Millis, Site},
};

use crate::{SECOND, generations, loses_its_tenants, owned_by, play_in_zones, until};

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
