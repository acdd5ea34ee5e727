//! A lost zone takes only one copy of anything.

use keelbox_machine::memory::Faults;
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{SECOND, move_to, play_shape, until, write, zoned};

/// Two hosts in each of three zones. The tenant starts on the first three, and host `n + 3` is in the zone of host `n`.
fn play(story: impl Fn(&mut Fleet, &[Site])) {
    play_shape(1, Shape { shared_zones: Some(3), ..zoned(6, 3, 1) }, |fleet, hosts| {
        until(fleet, |fleet| holders(fleet) == [0, 1, 2]);
        fleet.run_for(12 * SECOND);
        story(fleet, hosts);
    });
}

fn holders(fleet: &mut Fleet) -> Vec<usize> {
    let head = fleet.head(0).unwrap();
    let holds =
        |&it: &usize| head.descriptor().holders().any(|name| *name == fleet.host_name(fleet.hosts[it]));
    (0..fleet.hosts.len()).filter(holds).collect()
}

/// B808.
#[test]
fn a_dead_drives_copy_is_rebuilt_in_its_own_zone() {
    play(|fleet, hosts| {
        fleet.world.disk(hosts[2]).set_faults(Faults { read: 1.0, write: 1.0, sync: 1.0 });
        until(fleet, |fleet| !holders(fleet).contains(&2));
        assert_eq!(holders(fleet), [0, 1, 5]);
        fleet.world.disk(hosts[2]).set_faults(Faults::default());
    });
}

/// B1081.
#[test]
fn a_write_amid_a_move_waits_for_a_second_zone_but_not_for_ever() {
    play(|fleet, hosts| {
        // The tenant cannot join its new cell, and so keeps its four holders.
        hosts[4..].iter().chain(&hosts[2..3]).for_each(|&host| fleet.world.kill(host));
        move_to(fleet, 0, hosts[3]);
        write(fleet, 0);
        assert_eq!(holders(fleet), [0, 1, 2, 3]);
        fleet.world.hang_disk(hosts[1], 4 * SECOND);
        let began = fleet.world.now();
        assert_eq!(fleet.ask(hosts[3], 0, Request::Put(0)), Ok(()));
        assert!((SECOND / 2..3 * SECOND).contains(&(fleet.world.now() - began)));
    });
}

/// B1081.
#[test]
fn a_move_to_another_zone_leaves_no_zone_without_a_copy() {
    play(|fleet, hosts| {
        move_to(fleet, 0, hosts[4]);
        until(fleet, |fleet| {
            let holders = holders(fleet);
            assert!((0..3).all(|zone| holders.iter().any(|it| it % 3 == zone)), "{holders:?}");
            holders == [3, 4, 5]
        });
    });
}
