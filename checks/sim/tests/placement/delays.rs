//! Delays that are no sign of a slow disk, in a fleet so quiet that each append is the last for a while.

use keelbox_sim::{
    Fleet, Request, Shape,
    world::{Millis, Site},
};

use crate::{SECOND, generations, write};

/// This long after a write is sent, its append has begun and not ended.
const INTO_THE_APPEND: Millis = 2;

/// Whether the only tenant is fenced in the course of `story`. The first host owns it.
fn moves(seed: u64, copies: usize, story: impl Fn(&mut Fleet, &[Site])) -> bool {
    let mut shape =
        Shape { hosts: copies, copies, tenants: 1, region: Default::default(), ..Shape::default() };
    shape.limits.idle = std::time::Duration::from_secs(600);
    let mut fleet = Fleet::start(seed, shape);
    let hosts = fleet.hosts.clone();
    hosts.iter().for_each(|&host| fleet.world.steady_disk(host));
    write(&mut fleet, 0);
    fleet.run_for(12 * SECOND);
    let before = generations(&mut fleet);
    story(&mut fleet, &hosts);
    fleet.run_for(4 * SECOND);
    let has_moved = generations(&mut fleet) != before;
    let run = fleet.finish();
    assert!(run.report.passed(), "{}", run.report);
    has_moved
}

#[track_caller]
fn assert_moves(expected: bool, story: impl Fn(&mut Fleet, &[Site])) {
    for (seed, copies) in [(1, 2), (2, 3), (3, 3)] {
        assert_eq!(moves(seed, copies, &story), expected, "seed {seed}, {copies} copies");
    }
}

fn write_and_wait(fleet: &mut Fleet, owner: Site, wait: Millis) {
    fleet.send(owner, 0, Request::Put(0));
    fleet.run_for(wait);
}

#[test]
fn a_few_slow_appends_move_nothing() {
    for (appends, delay) in [(1, 100), (1, SECOND), (3, 150)] {
        assert_moves(false, |fleet, hosts| {
            for _ in 0..appends {
                write_and_wait(fleet, hosts[0], INTO_THE_APPEND);
                fleet.world.hang_disk(hosts[0], delay);
                fleet.run_for(SECOND);
            }
        });
    }
}

#[test]
fn a_brief_pause_in_every_append_moves_nothing() {
    assert_moves(false, |fleet, hosts| {
        for _ in 0..25 {
            write_and_wait(fleet, hosts[0], INTO_THE_APPEND);
            fleet.world.pause(hosts[0]);
            fleet.run_for(200);
            fleet.world.resume(hosts[0], true);
            fleet.run_for(SECOND);
        }
    });
}

#[test]
fn a_shared_disk_that_slows_down_and_recovers_moves_nothing() {
    assert_moves(false, |fleet, hosts| {
        for (delay, gap) in [(200, 300), (1, 300), (200, 2500), (1, 2500), (50, 1000), (1, 1000)] {
            hosts.iter().for_each(|&host| fleet.world.set_disk_delay(host, delay));
            (0..10).for_each(|_| write_and_wait(fleet, hosts[0], gap));
        }
    });
}

#[test]
fn a_disk_that_is_always_slow_loses_a_tenant_that_seldom_writes() {
    for gap in [SECOND / 2, 5 * SECOND] {
        assert_moves(true, |fleet, hosts| {
            fleet.world.set_disk_delay(hosts[0], 200);
            (0..10).for_each(|_| write_and_wait(fleet, hosts[0], gap));
        });
    }
}

#[test]
fn one_append_that_hangs_for_seconds_loses_the_tenant() {
    assert_moves(true, |fleet, hosts| {
        fleet.world.hang_disk(hosts[0], 3 * SECOND);
        write_and_wait(fleet, hosts[0], SECOND);
    });
}
