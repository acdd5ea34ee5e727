//! A starting host reads few of the ledger's groups, and still finds all its tenants.

use std::{collections::BTreeSet, path::Path};

use keelbox_enclave::{Condition, Error, State};
use keelbox_machine::memory::Snapshot;
use keelbox_sim::{Fleet, Request, Shape, world::Site};

use crate::{SECOND, play, until, write};

const GROUPS: usize = 24;

fn start(hosts: usize, copies: usize, tenants: usize) -> Fleet {
    let shape = Shape {
        hosts,
        copies,
        tenants,
        groups: GROUPS,
        replicas: 1,
        clients: 1,
        think: 400,
        ..Shape::default()
    };
    let mut fleet = Fleet::start(1, shape);
    (0..tenants).for_each(|tenant| _ = write(&mut fleet, tenant));
    fleet
}

fn dials(fleet: &Fleet, host: Site) -> usize {
    fleet.world.net.dials(host, fleet.replicas[0])
}

/// How many tenants `host` has a generation of, by a look that asks for none of them.
fn served(fleet: &mut Fleet, host: Site) -> usize {
    let count = fleet.in_enclave(host, async |enclave| {
        enclave.report().iter().filter(|it| matches!(it.state, State::Serving | State::Healing)).count()
    });
    fleet.wait(count).flatten().unwrap()
}

#[test]
fn a_restart_under_load_attends_the_tenants_group_at_once_and_the_others_one_by_one() {
    let mut fleet = start(1, 1, 1);
    let host = fleet.hosts[0];
    fleet.start_load();
    let before = dials(&fleet, host);
    fleet.restart(host);
    fleet.run_for(2 * SECOND);
    let health = fleet.in_enclave(host, async |enclave| enclave.health());
    assert_eq!((served(&mut fleet, host), fleet.wait(health).flatten()), (1, Some(Ok(()))));
    let (mut attended, mut counts) = (BTreeSet::new(), Vec::new());
    for _ in 0..=20 {
        let now = fleet.in_enclave(host, async |enclave| {
            Vec::from_iter((0..GROUPS).filter(|&group| enclave.env().ledger.attends(group)))
        });
        attended.extend(fleet.wait(now).flatten().unwrap());
        counts.push(attended.len());
        fleet.run_for(2 * SECOND);
    }
    // One link to each group, which it keeps, and one to the tenant's witness.
    assert!(dials(&fleet, host) - before <= GROUPS + 1);
    // The first group and the tenant's.
    assert!(counts[0] <= 2, "{counts:?}");
    assert!(counts.windows(2).all(|pair| pair[1] - pair[0] <= GROUPS / 4), "{counts:?}");
    assert!(counts[20] >= GROUPS, "{counts:?}");
    let run = fleet.finish();
    assert!(run.report.passed(), "{}", run.report);
}

/// Creates five tenants on the first host, and returns its disk as it was with one.
fn outgrow_a_disk(fleet: &mut Fleet) -> Snapshot {
    let (host, mut old) = (fleet.hosts[0], None);
    for tenant in 0..5 {
        fleet.names.push(format!("t{tenant}").parse().unwrap());
        let (name, owner) = (fleet.names[tenant].clone(), fleet.host_name(host));
        let created = fleet.administer(async move |admin| admin.create(&name, 1 << 20, Some(&owner)).await);
        fleet.wait(created).unwrap().unwrap();
        write(fleet, tenant);
        fleet.run_for(SECOND);
        old.get_or_insert_with(|| fleet.world.disk(host).snapshot());
    }
    old.unwrap()
}

fn restart_on(fleet: &mut Fleet, host: Site, disk: &Snapshot) {
    fleet.world.kill(host);
    fleet.world.disk(host).rewind(disk, Path::new("/disk"));
    fleet.restart(host);
}

#[test]
fn a_host_on_an_old_or_empty_disk_gets_every_tenant_back_and_serves_one_that_is_asked_for_at_once() {
    let mut fleet = start(3, 3, 0);
    let (old, host) = (outgrow_a_disk(&mut fleet), fleet.hosts[0]);
    for disk in [old, Snapshot::default()] {
        restart_on(&mut fleet, host, &disk);
        assert!(until(&mut fleet, |fleet| fleet.ask(host, 4, Request::Get(0)).is_ok()) < 2 * SECOND);
        until(&mut fleet, |fleet| served(fleet, host) == 5);
    }
    let run = fleet.finish();
    assert!(run.report.passed(), "{}", run.report);
}

/// With no mirror, only the host's own reading can find them. Each group tells it that it has tenants there.
#[test]
fn tenants_that_an_old_disk_lacks_are_refused_when_asked_for_and_reported_when_not() {
    let mut fleet = start(1, 1, 0);
    let (old, host) = (outgrow_a_disk(&mut fleet), fleet.hosts[0]);
    fleet.exposed.extend(fleet.names.clone());
    restart_on(&mut fleet, host, &old);
    let reported = |fleet: &mut Fleet| {
        let count = fleet.in_enclave(host, async |enclave| enclave.report().len());
        fleet.wait(count).flatten().unwrap()
    };
    assert!(matches!(fleet.ask(host, 4, Request::Get(0)), Err(Error::Refused(_))));
    assert!(until(&mut fleet, |fleet| reported(fleet) == 5) < SECOND);
}

/// The newcomer reaches the ledger before the host that has waited for it does.
#[test]
fn a_host_whose_dead_neighbour_starts_does_not_take_itself_for_cut_off() {
    play(3, 3, 3, |fleet, hosts| {
        for turn in 0..10 {
            hosts[1..].iter().for_each(|&host| fleet.world.kill(host));
            fleet.run_for(3 * SECOND + 37 * turn);
            fleet.world.net.cut(hosts[0], hosts[1]);
            fleet.restart(hosts[1]);
            for step in 0..40 {
                if step == 6 {
                    fleet.world.net.mend_all();
                }
                fleet.run_for(50);
                let conditions = fleet.in_enclave(hosts[0], async |enclave| enclave.env().conditions());
                assert!(!fleet.wait(conditions).flatten().unwrap().contains(&Condition::CutOffFromHosts));
            }
        }
        fleet.start_all();
    });
}
