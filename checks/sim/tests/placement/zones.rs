//! A lost zone takes only one copy of anything.

use keelbox_machine::memory::Faults;
use keelbox_sim::{Fleet, Shape, world::Site};

use crate::{SECOND, play_shape, until, zoned};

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
