//! A host holds only so many tenants, and that never stops a failover.

use futures::future::join_all;
use keelbox_sim::{Fleet, Shape, world::Site};

use crate::{SECOND, heads, loses_its_tenants, move_to, owner, sizes::try_move, until, write};

fn start(hosts: usize, copies: usize, tenants: usize, copies_per_host: usize) -> (Fleet, Vec<Site>) {
    let mut shape =
        Shape { hosts, copies, tenants, has_zones: true, clients: 1, think: 400, ..Shape::default() };
    shape.limits.copies_per_host = copies_per_host;
    let mut fleet = Fleet::start(1, shape);
    fleet.start_load();
    fleet.run_for(SECOND);
    let hosts = fleet.hosts.clone();
    (fleet, hosts)
}

fn finish(fleet: Fleet) {
    let run = fleet.finish();
    assert!(run.report.passed(), "{}", run.report);
}

/// Creates all the `names` at once, and returns the refusals.
fn create(fleet: &mut Fleet, names: &'static [&str], host: Option<Site>) -> Vec<String> {
    let (host, began) = (host.map(|host| fleet.host_name(host)), fleet.world.now());
    let created = fleet.administer(async move |admin| {
        let names = Vec::from_iter(names.iter().map(|name| name.parse().unwrap()));
        let outcomes = join_all(names.iter().map(|name| admin.create(name, 1 << 20, host.as_ref()))).await;
        Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(it.err()?.to_string())))
    });
    let refusals = fleet.wait(created).unwrap();
    assert!(fleet.world.now() - began < 2 * SECOND);
    assert!(refusals.iter().all(|it| it.contains("at its limit of")), "{refusals:?}");
    refusals
}

#[test]
fn creations_at_once_fill_a_host_exactly_and_a_deletion_makes_room() {
    let (mut fleet, hosts) = start(3, 3, 2, 5);
    assert_eq!(create(&mut fleet, &["u0", "u1", "u2", "u3", "u4", "u5", "u6"], Some(hosts[0])).len(), 4);
    assert_eq!(heads(&mut fleet).len(), 5);
    fleet.run_for(SECOND);
    assert_eq!(create(&mut fleet, &["v"], None).len(), 1);

    let last = heads(&mut fleet).pop().unwrap().descriptor().name.clone();
    let deleted = fleet.administer(async move |admin| admin.delete(&last).await);
    fleet.wait(deleted).unwrap().unwrap();
    fleet.run_for(SECOND);
    assert!(create(&mut fleet, &["v"], None).is_empty());
}

#[test]
fn a_new_tenant_passes_over_a_host_that_owns_nothing_and_mirrors_too_much() {
    let (mut fleet, hosts) = start(6, 3, 0, 4);
    assert!(create(&mut fleet, &["u0", "u1", "u2", "u3"], Some(hosts[0])).is_empty());
    for (name, &host) in [&["v0"], &["v1"], &["v2"]].into_iter().zip(&hosts[3..]) {
        assert!(create(&mut fleet, name, Some(host)).is_empty());
    }
    fleet.run_for(SECOND);
    assert!(create(&mut fleet, &["w"], None).is_empty());
}

#[test]
fn a_full_host_refuses_a_move_and_takes_part_in_a_failover() {
    let (mut fleet, hosts) = start(6, 3, 6, 3);
    let refusal = try_move(&mut fleet, 0, hosts[3]).unwrap_err();
    assert!(refusal.contains("host-3 is at its limit of 3 tenants"), "{refusal}");
    assert_eq!(owner(&mut fleet, 0), hosts[0]);
    move_to(&mut fleet, 1, hosts[2]);

    fleet.world.kill(hosts[0]);
    assert!(loses_its_tenants(&mut fleet, hosts[0]) < 3 * SECOND);
    let lost = fleet.host_name(hosts[0]);
    until(&mut fleet, |fleet| heads(fleet).iter().all(|it| it.descriptor().holders().all(|it| *it != lost)));
    assert!(heads(&mut fleet).iter().all(|head| head.descriptor().mirrors.len() == 2));
    write(&mut fleet, 0);
    finish(fleet);
}
