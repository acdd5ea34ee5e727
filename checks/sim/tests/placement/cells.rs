//! Cells as hosts join, die, drain and return, and a fleet that had none. Every tenant is under load throughout.

use std::{collections::BTreeSet, time::Duration};

use keelbox_chain::{FenceKind, Head, HostName};
use keelbox_machine::memory::Loss;
use keelbox_sim::{Fleet, Request, Shape, world::Site};
use rand::Rng;

use crate::{
    SECOND, generations, heads, loses_its_tenants, move_to, owned_by, play, play_in_zones, play_seed, until,
    write,
};

/// Hosts, by their numbers.
type Cell = BTreeSet<usize>;

fn number(host: &HostName) -> usize {
    host.as_str().strip_prefix("host-").unwrap().parse().unwrap()
}

fn holders(head: &Head) -> Cell {
    head.descriptor().holders().map(number).collect()
}

/// Each set of hosts that holds all the copies of some tenant.
fn copy_sets(fleet: &mut Fleet) -> BTreeSet<Cell> {
    heads(fleet).iter().map(holders).collect()
}

fn sets(cells: &[[usize; 3]]) -> BTreeSet<Cell> {
    cells.iter().map(|&cell| Cell::from(cell)).collect()
}

/// The generations of the tenants that `cell` holds. They change with any change of holders.
fn generations_in(fleet: &mut Fleet, cell: [usize; 3]) -> Vec<u64> {
    let heads = heads(fleet).into_iter().filter(|head| holders(head) == Cell::from(cell));
    heads.map(|head| head.generation().number).collect()
}

/// Waits until the copies are on these cells, and checks that they stay there and that every tenant takes a write.
#[track_caller]
fn comes_to_rest_on(fleet: &mut Fleet, cells: &[[usize; 3]]) {
    let began = fleet.world.now();
    while copy_sets(fleet) != sets(cells) {
        assert!(fleet.world.now() - began < 90 * SECOND, "the copies are on {:?}", copy_sets(fleet));
        fleet.run_for(SECOND);
    }
    rests(fleet);
    assert_eq!(copy_sets(fleet), sets(cells));
}

#[track_caller]
fn rests(fleet: &mut Fleet) {
    fleet.run_for(15 * SECOND);
    let at_rest = generations(fleet);
    fleet.run_for(15 * SECOND);
    assert_eq!(generations(fleet), at_rest);
    for tenant in 0..fleet.names.len() {
        assert!(write(fleet, tenant) < SECOND);
    }
}

/// Long enough for the hosts to have settled on their cells.
fn age(fleet: &mut Fleet) {
    fleet.run_for(15 * SECOND);
}

fn create(fleet: &mut Fleet, owners: &[Site], each: usize) {
    for &owner in owners.iter().cycle().take(each * owners.len()) {
        let name: keelbox_chain::TenantName = format!("t{}", fleet.names.len()).parse().unwrap();
        fleet.names.push(name.clone());
        let host = fleet.host_name(owner);
        let created = fleet.administer(async move |admin| admin.create(&name, 1 << 20, Some(&host)).await);
        fleet.wait(created).unwrap().unwrap();
        write(fleet, fleet.names.len() - 1);
    }
}

#[test]
fn a_new_fleet_is_in_cells_and_hosts_left_over_borrow_their_mirrors() {
    for (hosts, left_over) in [(6, None), (7, Some([4, 5, 6])), (8, Some([5, 6, 7]))] {
        play_in_zones(hosts, 3, hosts, |fleet, _| {
            comes_to_rest_on(fleet, &[&[[0, 1, 2], [3, 4, 5]], left_over.as_slice()].concat());
            assert_eq!(generations(fleet), vec![1; hosts]);
        });
    }
}

#[test]
fn with_no_zones_a_cell_is_of_hosts_whose_names_are_far_apart_and_takes_a_spare() {
    let mut fleet = Fleet::start(1, Shape { hosts: 7, copies: 3, tenants: 6, ..Shape::default() });
    comes_to_rest_on(&mut fleet, &[[0, 2, 4], [1, 3, 5]]);
    assert_eq!(generations(&mut fleet), [1; 6]);
    fleet.destroy(fleet.hosts[4]);
    comes_to_rest_on(&mut fleet, &[[0, 2, 6], [1, 3, 5]]);
}

#[test]
fn both_survivors_share_a_dead_hosts_tenants_and_turn_to_the_same_spare() {
    play_in_zones(7, 3, 0, |fleet, hosts| {
        create(fleet, &hosts[..6], 1);
        create(fleet, &hosts[..1], 1);
        // A tenant that an operator has placed is not given to the spare for balance.
        [0, 6].into_iter().for_each(|tenant| move_to(fleet, tenant, hosts[0]));
        age(fleet);
        let untouched = generations_in(fleet, [3, 4, 5]);
        fleet.world.kill(hosts[0]);
        assert!(loses_its_tenants(fleet, hosts[0]) <= 400);
        assert_eq!([1, 2].map(|host| owned_by(fleet, hosts[host])), [2, 2]);
        comes_to_rest_on(fleet, &[[1, 2, 6], [3, 4, 5]]);
        assert_eq!(generations_in(fleet, [3, 4, 5]), untouched);
    });
}

#[test]
fn two_cells_that_lose_a_host_together_take_different_spares() {
    play_in_zones(8, 3, 6, |fleet, hosts| {
        age(fleet);
        [0, 4].into_iter().for_each(|host| fleet.world.cut_power(hosts[host], Loss::All));
        comes_to_rest_on(fleet, &[[1, 2, 6], [3, 5, 7]]);
    });
}

#[test]
fn with_no_spare_a_cell_borrows_one_host_until_its_own_is_back() {
    for is_drained in [false, true] {
        play_in_zones(9, 3, 9, |fleet, hosts| {
            age(fleet);
            let untouched =
                |fleet: &mut Fleet| [[3, 4, 5], [6, 7, 8]].map(|cell| generations_in(fleet, cell));
            let (before, name) = (untouched(fleet), fleet.host_name(hosts[1]));
            if is_drained {
                let name = name.clone();
                let drained = fleet.administer(async move |admin| admin.drain(&name, |_| ()).await);
                fleet.wait(drained).unwrap().unwrap();
            } else {
                fleet.world.kill(hosts[1]);
            }
            comes_to_rest_on(fleet, &[[0, 2, 3], [3, 4, 5], [6, 7, 8]]);
            if is_drained {
                fleet.administer(async move |admin| admin.resume(&name).await);
            } else {
                fleet.restart(hosts[1]);
            }
            comes_to_rest_on(fleet, &[[0, 1, 2], [3, 4, 5], [6, 7, 8]]);
            assert_eq!(owned_by(fleet, hosts[1]), 1);
            assert_eq!(untouched(fleet), before);
        });
    }
}

#[test]
fn a_host_that_joins_among_the_others_changes_no_cell_even_after_everything_restarts() {
    play_in_zones(7, 3, 0, |fleet, hosts| {
        fleet.world.kill(hosts[1]);
        fleet.run_for(20 * SECOND);
        create(fleet, &[0, 2, 3, 4, 5, 6].map(|host| hosts[host]), 1);
        age(fleet);
        fleet.restart(hosts[1]);
        comes_to_rest_on(fleet, &[[0, 2, 3], [4, 5, 6]]);
        assert_eq!(generations(fleet), [1; 6]);
        fleet.sites().into_iter().for_each(|site| fleet.world.kill(site));
        fleet.start_all();
        comes_to_rest_on(fleet, &[[0, 2, 3], [4, 5, 6]]);
        assert_eq!(generations(fleet), [2; 6]);
    });
}

#[test]
fn three_new_hosts_form_a_cell_and_get_their_share() {
    play_in_zones(6, 3, 0, |fleet, hosts| {
        hosts[3..].iter().for_each(|&host| fleet.world.kill(host));
        fleet.run_for(4 * SECOND);
        create(fleet, &hosts[..3], 8);
        fleet.start_all();
        until(fleet, |fleet| hosts[3..].iter().all(|&host| owned_by(fleet, host) >= 3));
        comes_to_rest_on(fleet, &[[0, 1, 2], [3, 4, 5]]);
        let owned = Vec::from_iter(hosts.iter().map(|&host| owned_by(fleet, host)));
        assert!(owned.iter().all(|count| (3..=5).contains(count)), "{owned:?}");
    });
}

#[test]
fn a_tenant_that_is_moved_to_another_cell_ends_with_its_copies_there() {
    for (tenants, is_aged) in [(1, false), (1, true), (6, true)] {
        play_in_zones(6, 3, tenants, |fleet, hosts| {
            if is_aged {
                age(fleet);
            }
            move_to(fleet, 0, hosts[4]);
            comes_to_rest_on(fleet, &[[3, 4, 5], [0, 1, 2]][..tenants.min(2)]);
            assert_eq!(holders(&fleet.head(0).unwrap()), Cell::from([3, 4, 5]));
        });
    }
}

#[test]
fn a_cell_waits_for_a_member_that_is_cut_off_from_one_host_and_takes_it_back() {
    play_in_zones(6, 3, 6, |fleet, hosts| {
        age(fleet);
        crate::cut_both_ways(fleet, hosts[0], &hosts[1..2]);
        fleet.run_for(15 * SECOND);
        rests(fleet);
        assert!(copy_sets(fleet).iter().all(|holders| holders.len() == 3));
        fleet.world.net.mend_all();
        comes_to_rest_on(fleet, &[[0, 1, 2], [3, 4, 5]]);
    });
}

/// Spreads each host's tenants over the six hosts after it, as releases without cells did, and restarts everything.
fn scatter(fleet: &mut Fleet, hosts: &[Site]) {
    for tenant in 0..fleet.names.len() {
        let (owner, turn) = (tenant % hosts.len(), tenant / hosts.len());
        let mirror = |step| fleet.host_name(hosts[(owner + 1 + (2 * turn + step) % 6) % hosts.len()]);
        let (name, mirrors) = (fleet.names[tenant].clone(), [0, 1].map(mirror).to_vec());
        let amended = fleet.in_enclave(hosts[owner], async move |enclave| {
            let edit = move |_: &Head, descriptor: &mut keelbox_chain::Descriptor| {
                descriptor.mirrors = mirrors.clone();
                Ok(())
            };
            enclave.amend(&name, FenceKind::Boot, edit).await
        });
        fleet.wait(amended).flatten().unwrap().unwrap();
        write(fleet, tenant);
    }
    fleet.sites().into_iter().for_each(|site| fleet.world.kill(site));
    fleet.start_all();
}

#[test]
fn a_fleet_with_six_mirrors_a_host_moves_to_cells_and_no_write_fails_or_waits_long() {
    play_in_zones(9, 3, 27, |fleet, hosts| {
        scatter(fleet, hosts);
        fleet.run_for(5 * SECOND);
        assert!(copy_sets(fleet).len() > 20);
        let (cells, began) = ([[0, 1, 2], [3, 4, 5], [6, 7, 8]], fleet.world.now());
        let mut longest = 0;
        while copy_sets(fleet) != sets(&cells) {
            let sent_at = fleet.world.now();
            assert!(sent_at - began < 20 * SECOND, "the copies are on {:?}", copy_sets(fleet));
            let sent = Vec::from_iter((0..27).map(|it| fleet.send(hosts[it % 9], it, Request::Put(0))));
            sent.into_iter().for_each(|sent| assert_eq!(fleet.answer(sent), Ok(())));
            longest = longest.max(fleet.world.now() - sent_at);
        }
        assert!(longest <= 400, "{longest} ms");
        comes_to_rest_on(fleet, &cells);
        assert!(hosts.iter().all(|&host| owned_by(fleet, host) == 3));
    });
}

#[test]
fn a_fleet_that_loses_a_host_on_its_way_to_cells_still_gets_there() {
    play(9, 3, 27, |fleet, hosts| {
        scatter(fleet, hosts);
        until(fleet, |fleet| heads(fleet).iter().any(|head| !head.descriptor().former.is_empty()));
        fleet.world.cut_power(hosts[4], Loss::All);
        fleet.run_for(40 * SECOND);
        rests(fleet);
        assert_eq!(copy_sets(fleet).len(), 3, "{:?}", copy_sets(fleet));
        assert!(copy_sets(fleet).iter().all(|holders| holders.len() == 3 && !holders.contains(&4)));
    });
}

#[test]
fn after_a_run_of_deaths_drains_and_returns_each_host_has_one_set_of_mirrors() {
    deaths_drains_and_returns(1);
}

#[test]
fn after_another_run_of_deaths_drains_and_returns_each_host_has_one_set_of_mirrors() {
    deaths_drains_and_returns(2);
}

fn deaths_drains_and_returns(seed: u64) {
    play_seed(seed, 8, 3, 16, |fleet, hosts| {
        age(fleet);
        for _ in 0..4 {
            let struck = [0, 1].map(|_| hosts[fleet.world.rng.random_range(0..hosts.len())]);
            let (drained, resumed) = (fleet.host_name(struck[1]), fleet.host_name(struck[1]));
            fleet.world.cut_power(struck[0], Loss::All);
            let drain = fleet.administer(async move |admin| {
                tokio::time::timeout(Duration::from_secs(2), admin.drain(&drained, |_| ())).await.is_ok()
            });
            fleet.wait(drain).unwrap();
            let away = fleet.world.rng.random_range(0..30 * SECOND);
            fleet.run_for(away);
            fleet.start_all();
            let resume = fleet.administer(async move |admin| admin.resume(&resumed).await);
            fleet.wait(resume).unwrap().unwrap();
            let back = fleet.world.rng.random_range(SECOND..15 * SECOND);
            fleet.run_for(back);
        }
        fleet.run_for(20 * SECOND);
        rests(fleet);
        let heads = heads(fleet);
        let by_owner = heads.iter().map(|head| (&head.descriptor().owner.host, holders(head)));
        let by_owner = BTreeSet::from_iter(by_owner);
        let owners = BTreeSet::from_iter(by_owner.iter().map(|(owner, _)| owner));
        assert_eq!(by_owner.len(), owners.len(), "seed {seed}: {by_owner:?}");
        assert!(by_owner.iter().all(|(_, holders)| holders.len() == 3), "seed {seed}: {by_owner:?}");
        assert!(copy_sets(fleet).len() <= 4, "seed {seed}: {by_owner:?}");
    });
}

#[test]
fn disks_that_are_as_slow_as_the_rest_of_their_cell_move_nothing() {
    play_in_zones(6, 3, 6, |fleet, hosts| {
        fleet.world.kill(hosts[2]);
        loses_its_tenants(fleet, hosts[2]);
        hosts[..2].iter().for_each(|&host| fleet.world.set_disk_delay(host, 200));
        hosts[3..].iter().for_each(|&host| fleet.world.set_disk_delay(host, 1));
        let before = generations(fleet);
        fleet.run_for(10 * SECOND);
        assert_eq!(generations(fleet), before);
    });
}
