//! Failover, rebuilding, moves, drains and balance, each told as one story in simulated time.
//!
//! Every story ends with the same checks as a random seed.

mod capacity;
mod cells;
mod crowds;
mod delays;
mod disks;
mod failover;
mod ledger;
mod outages;
mod returns;
mod sickness;
mod sign_ups;
mod sizes;
mod starts;
mod zones;

use std::path::Path;

use keelbox_chain::{Head, TenantName};
use keelbox_enclave::{Error, State};
use keelbox_machine::memory::{Faults, Snapshot};
use keelbox_sim::{
    Fleet, Request, Shape,
    world::{Millis, Site},
};
use tracing_subscriber::EnvFilter;

const SECOND: Millis = 1000;

/// Plays `story` with zones and without, on a fleet in which every tenant has been written to. Tenant `n` starts on host `n`.
fn play(hosts: usize, copies: usize, tenants: usize, story: impl Fn(&mut Fleet, &[Site])) {
    play_seed(1, hosts, copies, tenants, story);
}

fn play_seed(seed: u64, hosts: usize, copies: usize, tenants: usize, story: impl Fn(&mut Fleet, &[Site])) {
    for has_zones in [true, false] {
        play_shape(seed, Shape { has_zones, ..zoned(hosts, copies, tenants) }, &story);
    }
}

/// Its cells are then of neighbours by name, for a story that names their members.
fn play_in_zones(hosts: usize, copies: usize, tenants: usize, story: impl Fn(&mut Fleet, &[Site])) {
    play_shape(1, zoned(hosts, copies, tenants), story);
}

fn zoned(hosts: usize, copies: usize, tenants: usize) -> Shape {
    Shape { hosts, copies, tenants, has_zones: true, clients: 1, think: 400, ..Shape::default() }
}

fn play_shape(seed: u64, shape: Shape, story: impl Fn(&mut Fleet, &[Site])) {
    let tenants = shape.tenants;
    println!("seed {seed}, zones: {}", shape.has_zones);
    // With RUST_LOG=info, a story that fails shows what each process did.
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        let _ =
            tracing_subscriber::fmt().with_env_filter(filter).without_time().with_test_writer().try_init();
    }
    let mut fleet = Fleet::start(seed, shape);
    for tenant in 0..tenants {
        write(&mut fleet, tenant);
    }
    fleet.start_load();
    fleet.run_for(SECOND);
    let hosts = fleet.hosts.clone();
    story(&mut fleet, &hosts);
    let run = fleet.finish();
    assert!(run.report.passed(), "{}", run.report);
}

fn heads(fleet: &mut Fleet) -> Vec<Head> {
    let heads = fleet.administer(async |admin| admin.heads().await);
    fleet.wait(heads).unwrap().unwrap()
}

fn generations(fleet: &mut Fleet) -> Vec<u64> {
    heads(fleet).iter().map(|head| head.generation().number).collect()
}

fn owned_by(fleet: &mut Fleet, host: Site) -> usize {
    let name = fleet.host_name(host);
    heads(fleet).iter().filter(|head| head.descriptor().owner.host == name).count()
}

fn owner(fleet: &mut Fleet, tenant: usize) -> Site {
    let name = fleet.head(tenant).unwrap().descriptor().owner.host.clone();
    *fleet.hosts.iter().find(|&&host| fleet.host_name(host) == name).unwrap()
}

fn segments(fleet: &Fleet, host: Site) -> usize {
    fleet.world.disk(host).files(Path::new("/disk/tenants")).len()
}

fn holders(head: &Head) -> String {
    let (generation, it) = (head.generation().number, head.descriptor());
    format!("{} {generation}: {} {:?} {:?}", it.name, it.owner.address, it.mirrors, it.former)
}

/// Runs until `holds`, and returns how long that took.
#[track_caller]
fn until(fleet: &mut Fleet, mut holds: impl FnMut(&mut Fleet) -> bool) -> Millis {
    let began = fleet.world.now();
    let held = fleet.run_until(|fleet| {
        fleet.run_for(50);
        holds(fleet)
    });
    assert!(held, "it never happened: {:#?}", Vec::from_iter(heads(fleet).iter().map(holders)));
    fleet.world.now() - began
}

#[track_caller]
fn write(fleet: &mut Fleet, tenant: usize) -> Millis {
    until(fleet, |fleet| fleet.ask_owner(tenant, &[Request::Put(0)]).is_ok())
}

/// Waits until `host` owns nothing and tenant 0 has taken a write elsewhere.
#[track_caller]
fn loses_its_tenants(fleet: &mut Fleet, host: Site) -> Millis {
    until(fleet, |fleet| owned_by(fleet, host) == 0) + write(fleet, 0)
}

fn move_to(fleet: &mut Fleet, tenant: usize, host: Site) {
    let (name, host) = (fleet.names[tenant].clone(), fleet.host_name(host));
    let moved = fleet.administer(async move |admin| admin.move_tenant(&name, &host).await);
    fleet.wait(moved).unwrap().unwrap();
}

fn cut_both_ways(fleet: &Fleet, site: Site, others: &[Site]) {
    for &other in others.iter().filter(|&&other| other != site) {
        fleet.world.net.cut(site, other);
        fleet.world.net.cut(other, site);
    }
}

#[test]
fn a_killed_or_hung_hosts_tenants_are_back_within_three_seconds_and_later_go_home() {
    for hangs in [false, true] {
        play(3, 3, 6, |fleet, hosts| {
            let before = generations(fleet);
            if hangs {
                fleet.world.pause(hosts[0])
            } else {
                fleet.world.kill(hosts[0])
            }
            assert!(loses_its_tenants(fleet, hosts[0]) < 3 * SECOND);
            let fences: Vec<_> =
                generations(fleet).iter().zip(before).map(|(now, before)| now - before).collect();
            assert_eq!(fences, [1, 0, 0, 1, 0, 0]);
            if hangs {
                fleet.world.resume(hosts[0], true)
            } else {
                fleet.restart(hosts[0])
            }
            until(fleet, |fleet| [0, 3].map(|tenant| owner(fleet, tenant)) == [hosts[0]; 2]);
        });
    }
}

#[test]
fn a_host_that_wakes_from_a_hang_is_not_handed_its_tenants_until_it_has_been_well() {
    play(3, 3, 3, |fleet, hosts| {
        fleet.run_for(12 * SECOND);
        fleet.world.pause(hosts[0]);
        loses_its_tenants(fleet, hosts[0]);
        fleet.run_for(3 * SECOND);
        let before = generations(fleet);
        fleet.world.resume(hosts[0], true);
        fleet.run_for(9 * SECOND);
        assert_eq!(generations(fleet), before);
        until(fleet, |fleet| owner(fleet, 0) == hosts[0]);
    });
}

#[test]
fn a_partition_between_two_hosts_moves_nothing_and_stops_no_write() {
    play(3, 3, 3, |fleet, hosts| {
        cut_both_ways(fleet, hosts[0], &hosts[1..2]);
        for _ in 0..6 {
            fleet.run_for(SECOND);
            (0..3).for_each(|tenant| assert_eq!(fleet.ask(hosts[tenant], tenant, Request::Put(0)), Ok(())));
            assert_eq!([0, 1, 2].map(|tenant| owner(fleet, tenant)), hosts);
        }
        fleet.world.net.mend_all();
    });
}

#[test]
fn partitions_between_hosts_elections_and_a_ledger_outage_move_nothing() {
    play(3, 3, 3, |fleet, hosts| {
        hosts.iter().for_each(|&host| cut_both_ways(fleet, host, hosts));
        fleet.run_for(6 * SECOND);
        assert!(matches!(fleet.ask(hosts[0], 0, Request::Put(0)), Err(Error::TryAgain(_))));
        fleet.world.net.mend_all();
        for replica in fleet.replicas.clone() {
            fleet.world.kill(replica);
            fleet.run_for(SECOND);
            fleet.restart(replica);
            fleet.run_for(SECOND);
        }
        fleet.replicas.clone().into_iter().for_each(|replica| fleet.world.kill(replica));
        fleet.run_for(6 * SECOND);
        fleet.start_all();
        fleet.run_for(5 * SECOND);
        assert_eq!([0, 1, 2].map(|tenant| owner(fleet, tenant)), hosts);
    });
}

#[test]
fn an_owner_that_reaches_the_ledger_and_no_host_loses_its_tenants_until_it_is_back() {
    for (copies, is_one_way) in [(3, false), (3, true), (2, false)] {
        play(3, copies, 6, |fleet, hosts| {
            if is_one_way {
                hosts[1..].iter().for_each(|&other| fleet.world.net.cut(hosts[0], other));
            } else {
                cut_both_ways(fleet, hosts[0], hosts);
            }
            assert!(loses_its_tenants(fleet, hosts[0]) < if copies == 3 { 2 } else { 3 } * SECOND);
            // The isolated host misses every owner, and must take nothing for that.
            for _ in 0..30 {
                fleet.run_for(SECOND);
                assert_eq!(owned_by(fleet, hosts[0]), 0);
            }
            assert_eq!([1, 2, 4, 5].map(|tenant| owner(fleet, tenant)), [1, 2, 1, 2].map(|host| hosts[host]));
            fleet.world.net.mend_all();
            until(fleet, |fleet| [0, 3].map(|tenant| owner(fleet, tenant)) == [hosts[0]; 2]);
        });
    }
}

#[test]
fn a_long_partition_moves_nothing_while_the_owner_has_a_mirror_or_no_host_has_one() {
    for (hosts, copies, parts_all) in [(3, 3, false), (3, 2, false), (3, 3, true), (2, 2, true)] {
        play(hosts, copies, hosts, |fleet, hosts| {
            if parts_all {
                hosts.iter().for_each(|&host| cut_both_ways(fleet, host, hosts));
            } else {
                let mirror = fleet.head(0).unwrap().descriptor().mirrors[0].clone();
                cut_both_ways(fleet, hosts[0], &[fleet.site_of(&mirror).unwrap()]);
            }
            for _ in 0..40 {
                fleet.run_for(SECOND);
                assert_eq!(Vec::from_iter((0..hosts.len()).map(|tenant| owner(fleet, tenant))), hosts);
            }
        });
    }
}

#[test]
fn a_fleet_whose_hosts_start_seconds_apart_moves_nothing() {
    play(3, 3, 3, |fleet, hosts| {
        hosts.iter().for_each(|&host| fleet.world.kill(host));
        fleet.run_for(3 * SECOND);
        for &host in hosts {
            fleet.restart(host);
            fleet.run_for(3 * SECOND);
        }
        assert_eq!(generations(fleet), [2, 2, 2]);
        assert_eq!([0, 1, 2].map(|tenant| owner(fleet, tenant)), hosts);
    });
}

#[test]
fn an_owner_that_has_lost_the_ledger_in_either_direction_hands_its_tenants_over() {
    for is_heard in [false, true] {
        play(3, 3, 3, |fleet, hosts| {
            for &replica in &fleet.replicas {
                let (from, to) = if is_heard { (replica, hosts[0]) } else { (hosts[0], replica) };
                fleet.world.net.cut(from, to);
            }
            assert!(loses_its_tenants(fleet, hosts[0]) < 5 * SECOND);
            assert_eq!(generations(fleet)[1..], [1, 1]);
        });
    }
}

#[test]
fn an_owner_whose_disk_fails_or_fills_hands_its_tenants_over() {
    for fills in [false, true] {
        play(3, 3, 3, |fleet, hosts| {
            fleet.run_for(10 * SECOND);
            let disk = fleet.world.disk(hosts[0]).clone();
            if fills {
                disk.set_capacity(Some(disk.used_bytes() / 2));
            } else {
                disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
            }
            assert!(loses_its_tenants(fleet, hosts[0]) < 5 * SECOND);
            disk.set_capacity(None);
            disk.set_faults(Faults::default());
        });
    }
}

#[test]
fn an_emptied_disk_is_healed_and_every_copy_rewound_is_refused() {
    play(3, 3, 1, |fleet, hosts| {
        let earlier: Vec<_> = hosts.iter().map(|&host| fleet.world.disk(host).snapshot()).collect();
        fleet.world.kill(hosts[0]);
        fleet.world.disk(hosts[0]).rewind(&Snapshot::default(), Path::new("/disk/tenants"));
        fleet.restart(hosts[0]);
        assert!(write(fleet, 0) < 3 * SECOND);

        hosts.iter().for_each(|&host| fleet.world.kill(host));
        let latest: Vec<_> = hosts.iter().map(|&host| fleet.world.disk(host).snapshot()).collect();
        let put_back = |fleet: &mut Fleet, snapshots: &[Snapshot]| {
            for (&host, snapshot) in hosts.iter().zip(snapshots) {
                fleet.world.disk(host).rewind(snapshot, Path::new("/disk"));
            }
            fleet.start_all();
        };
        let name = fleet.names[0].clone();
        fleet.exposed.insert(name);
        put_back(fleet, &earlier);
        until(fleet, |fleet| matches!(fleet.ask_owner(0, &[Request::Get(0)]), Err(Error::Refused(_))));
        // One mirror with the right bytes is enough.
        put_back(fleet, &[earlier[0].clone(), latest[1].clone(), latest[2].clone()]);
        write(fleet, 0);
    });
}

#[test]
fn a_host_that_stays_dead_has_its_copies_rebuilt_and_on_its_return_gets_its_tenant_or_clears_its_disk() {
    for is_owner in [false, true] {
        play(4, 3, 1, |fleet, hosts| {
            let name =
                fleet.head(0).unwrap().descriptor().holders().nth(usize::from(!is_owner)).unwrap().clone();
            let dead = *hosts.iter().find(|&&host| fleet.host_name(host) == name).unwrap();
            assert!(segments(fleet, dead) > 0);
            fleet.world.kill(dead);
            until(fleet, |fleet| fleet.head(0).unwrap().descriptor().holders().all(|it| *it != name));
            assert_eq!(fleet.head(0).unwrap().descriptor().holders().count(), 3);
            fleet.restart(dead);
            until(fleet, |fleet| if is_owner { owner(fleet, 0) == dead } else { segments(fleet, dead) == 0 });
        });
    }
}

#[test]
fn a_move_copies_first_frees_the_old_copy_and_is_not_undone() {
    for copies in [1, 2, 3] {
        play_in_zones(4, copies, 1, |fleet, hosts| {
            let head = fleet.head(0).unwrap();
            let holds = |host: &Site| head.descriptor().holders().any(|it| *it == fleet.host_name(*host));
            let target = *hosts.iter().find(|host| !holds(host)).unwrap();
            move_to(fleet, 0, target);
            move_to(fleet, 0, target);
            until(fleet, |fleet| segments(fleet, hosts[0]) == 0);
            assert_eq!(fleet.head(0).unwrap().descriptor().holders().count(), copies);
            assert_eq!(owner(fleet, 0), target);
        });
    }
}

#[test]
fn an_operators_choice_outlasts_a_failover_and_its_return() {
    play(3, 3, 3, |fleet, hosts| {
        fleet.world.kill(hosts[0]);
        loses_its_tenants(fleet, hosts[0]);
        move_to(fleet, 0, hosts[1]);
        move_to(fleet, 2, hosts[1]);
        fleet.restart(hosts[0]);
        fleet.run_for(20 * SECOND);
        assert_eq!(owned_by(fleet, hosts[1]), 3);
    });
}

#[test]
fn a_busy_owner_that_will_not_drain_is_barred() {
    play(3, 3, 1, |fleet, hosts| {
        cut_both_ways(fleet, hosts[0], &hosts[1..2]);
        move_to(fleet, 0, hosts[1]);
        write(fleet, 0);
        assert_eq!(owner(fleet, 0), hosts[1]);
    });
}

#[test]
fn a_drained_host_ends_empty_and_gets_its_tenants_back_when_it_resumes() {
    play(4, 3, 8, |fleet, hosts| {
        let name = fleet.host_name(hosts[0]);
        let drained = fleet.administer(async move |admin| admin.drain(&name, |_| ()).await);
        fleet.wait(drained).unwrap().unwrap();
        until(fleet, |fleet| segments(fleet, hosts[0]) == 0);
        let name = fleet.host_name(hosts[0]);
        fleet.administer(async move |admin| admin.resume(&name).await);
        until(fleet, |fleet| [0, 4].map(|tenant| owner(fleet, tenant)) == [hosts[0]; 2]);
    });
}

/// Creates `tenants` on the first three hosts, and only then starts the fourth.
fn add_a_fourth_host(fleet: &mut Fleet, hosts: &[Site], tenants: usize) {
    fleet.world.kill(hosts[3]);
    fleet.run_for(4 * SECOND);
    for number in 0..tenants {
        let (name, host) = (format!("t{number}").parse().unwrap(), fleet.host_name(hosts[number % 3]));
        let created = fleet.administer(async move |admin| admin.create(&name, 1 << 20, Some(&host)).await);
        fleet.wait(created).unwrap().unwrap();
    }
    fleet.restart(hosts[3]);
}

#[test]
fn a_new_host_gets_its_share_and_then_the_fleet_rests() {
    play(4, 3, 0, |fleet, hosts| {
        add_a_fourth_host(fleet, hosts, 24);
        until(fleet, |fleet| owned_by(fleet, hosts[3]) >= 5);
        fleet.run_for(15 * SECOND);
        let at_rest = generations(fleet);
        fleet.run_for(10 * SECOND);
        assert_eq!(generations(fleet), at_rest);
        let owned: Vec<_> = hosts.iter().map(|&host| owned_by(fleet, host)).collect();
        assert!(owned.iter().all(|count| (5..=7).contains(count)), "{owned:?}");
        fleet.names = heads(fleet).iter().map(|head| head.descriptor().name.clone()).take(2).collect();
    });
}

#[test]
fn a_host_that_replaces_a_drained_one_comes_to_own_tenants_and_then_the_fleet_rests() {
    play(4, 3, 0, |fleet, hosts| {
        add_a_fourth_host(fleet, hosts, 48);
        fleet.run_for(SECOND);
        let name = fleet.host_name(hosts[2]);
        let drained = fleet.administer(async move |admin| admin.drain(&name, |_| ()).await);
        fleet.wait(drained).unwrap().unwrap();
        fleet.run_for(80 * SECOND);
        let at_rest = generations(fleet);
        fleet.run_for(15 * SECOND);
        assert_eq!(generations(fleet), at_rest);
        let owned = [0, 1, 3].map(|host| owned_by(fleet, hosts[host]));
        assert!(owned.iter().all(|count| (10..=19).contains(count)), "{owned:?}");
        fleet.names = heads(fleet).iter().map(|head| head.descriptor().name.clone()).take(2).collect();
    });
}

#[test]
fn a_fenced_clone_takes_the_tenant_back_only_once_its_successor_is_silent() {
    for copies in [1, 3] {
        play(3, copies, 1, |fleet, hosts| {
            let clone = fleet.start_clone(hosts[0], None);
            let state = |fleet: &mut Fleet, site| {
                let report =
                    fleet.in_enclave(site, async |enclave| enclave.report().pop().map(|it| it.state));
                fleet.wait(report).flatten().flatten()
            };
            until(fleet, |fleet| {
                // A clone gives way if the owner's newest commit is not on their disk yet.
                if state(fleet, clone) == Some(State::Fenced) {
                    fleet.restart(clone);
                }
                state(fleet, hosts[0]) == Some(State::Fenced)
            });
            let settled = generations(fleet);
            fleet.run_for(5 * SECOND);
            assert_eq!(generations(fleet), settled);
            fleet.world.kill(clone);
            assert!(until(fleet, |fleet| state(fleet, hosts[0]) == Some(State::Serving)) < 3 * SECOND);
        });
    }
}

#[test]
fn a_host_soon_finds_the_idle_tenants_that_it_has_lost_to_a_dead_clone() {
    for (hosts, has_a_request) in [(1, true), (3, true), (1, false), (3, false)] {
        // The first host owns the first tenant and the last. There is no load.
        let fleet = &mut Fleet::start(1, zoned(hosts, hosts, hosts + 1));
        let (sites, idle) = (fleet.hosts.clone(), hosts);
        fleet.run_for(15 * SECOND);
        let before = generations(fleet);
        let clone = fleet.start_clone(sites[0], None);
        cut_both_ways(fleet, clone, &sites);
        until(fleet, |fleet| [0, idle].iter().all(|&it| generations(fleet)[it] > before[it]));
        fleet.world.kill(clone);
        let clones = generations(fleet)[idle];
        if has_a_request {
            write(fleet, 0);
        }
        assert!(until(fleet, |fleet| generations(fleet)[idle] > clones) < 20 * SECOND);
    }
}

#[test]
fn a_tenant_made_just_after_a_host_starts_is_mirrored_in_its_cell_and_each_member_is_first_in_turn() {
    play_in_zones(6, 3, 0, |fleet, hosts| {
        fleet.world.kill(hosts[5]);
        fleet.run_for(6 * SECOND);
        fleet.restart(hosts[5]);
        fleet.run_for(SECOND / 4);
        for (number, mirrors) in [[4, 5], [5, 4], [4, 5], [5, 4]].into_iter().enumerate() {
            let (name, host): (TenantName, _) =
                (format!("t{number}").parse().unwrap(), fleet.host_name(hosts[3]));
            let created =
                fleet.administer(async move |admin| admin.create(&name, 1 << 20, Some(&host)).await);
            fleet.wait(created).unwrap().unwrap();
            assert_eq!(
                heads(fleet)[number].descriptor().mirrors,
                mirrors.map(|it| fleet.host_name(hosts[it]))
            );
        }
        fleet.names = vec!["t0".parse().unwrap()];
    });
}
