use keelbox_chain::{Owner, RunId};
use keelbox_ledger_client::Ties;
use rand::{prelude::*, rngs::SmallRng};

use super::*;

fn host(number: usize, machine: usize) -> HostInfo {
    let host = format!("host-{number:04}").parse().unwrap();
    let owner = Owner { host, address: format!("10.0.0.{machine}:{number}"), run: RunId([0; 16]) };
    HostInfo { owner, silence: Duration::ZERO, draining: false, revoked: false, cloned: false, ties: None }
}

/// Hosts with even numbers, so that others can join between them.
fn fleet(count: usize, machine: impl Fn(usize) -> usize) -> Vec<HostInfo> {
    (0..count).map(|at| host(2 * at, machine(at))).collect()
}

fn join(hosts: &mut Vec<HostInfo>, number: usize, machine: usize) {
    hosts.push(host(number, machine));
    hosts.sort_by(|a, b| a.owner.cmp(&b.owner));
}

fn settle_one(info: &mut HostInfo, cells: &[Cell]) {
    if let Some(cell) = cells.iter().find(|cell| cell.members.contains(&info.owner.host)) {
        let others = cell.members.iter().chain(&cell.borrowed).filter(|it| **it != info.owner.host);
        info.ties.get_or_insert_default().mirrors = others.cloned().collect();
    }
}

/// Has the hosts settle one by one, which must not change the cells.
#[track_caller]
fn settle(hosts: &mut [HostInfo]) -> Vec<Cell> {
    let planned = cells(hosts, 3);
    for at in (0..hosts.len()).step_by(2).chain((1..hosts.len()).step_by(2)) {
        settle_one(&mut hosts[at], &planned);
        assert_eq!(
            Vec::from_iter(cells(hosts, 3).iter().map(holders)),
            Vec::from_iter(planned.iter().map(holders))
        );
    }
    planned
}

fn holders(cell: &Cell) -> BTreeSet<HostName> {
    cell.members.iter().chain(&cell.borrowed).cloned().collect()
}

fn changed<'a>(before: &[Cell], after: &'a [Cell]) -> Vec<&'a Cell> {
    after.iter().filter(|cell| before.iter().all(|old| holders(old) != holders(cell))).collect()
}

fn span(hosts: &[HostInfo], cell: &Cell) -> usize {
    let holders = holders(cell);
    BTreeSet::from_iter(hosts.iter().filter(|it| holders.contains(&it.owner.host)).map(machine)).len()
}

#[test]
fn a_fleet_divides_into_cells_that_span_as_many_machines_as_there_are() {
    for (count, machines) in [(72, 18), (73, 18), (74, 18), (12, 3), (12, 4), (6, 2), (7, 1), (3, 3), (4, 2)]
    {
        for mut hosts in [fleet(count, |at| at % machines), fleet(count, |at| at * machines / count)] {
            let cells = settle(&mut hosts);
            assert_eq!(cells.len(), count.div_ceil(3), "{count} hosts on {machines} machines");
            assert!(
                cells.iter().all(|cell| holders(cell).len() == 3 && span(&hosts, cell) >= machines.min(3))
            );
        }
    }
}

#[test]
fn a_small_fleet_uses_every_host() {
    for (count, copies, expected) in [(1, 3, 1), (2, 3, 2), (3, 1, 1), (3, 2, 2), (9, 9, 9)] {
        assert!(cells(&fleet(count, |at| at), copies).iter().all(|cell| holders(cell).len() == expected));
    }
}

#[test]
fn hosts_that_are_named_by_rack_are_in_cells_of_three_racks_and_none_stands_by_for_many() {
    let hosts = fleet(999, |at| at / 4);
    let number = |name: &HostName| hosts.iter().position(|it| it.owner.host == *name).unwrap();
    let mut watchers = BTreeMap::new();
    for cell in cells(&hosts, 3) {
        assert_eq!(BTreeSet::from_iter(cell.members.iter().map(|it| number(it) / 320)).len(), 3, "{cell:?}");
        cell.standbys.into_iter().for_each(|host| *watchers.entry(host).or_insert(0) += 1);
    }
    assert!(watchers.values().all(|&cells| cells <= 8), "{watchers:?}");
}

#[test]
fn hosts_that_join_change_no_whole_cell_and_the_third_completes_a_new_one() {
    let mut hosts = fleet(30, |at| at);
    let first = settle(&mut hosts);
    for (joined, number) in [1, 25, 41].into_iter().enumerate() {
        join(&mut hosts, number, 100 + number);
        let cells = settle(&mut hosts);
        let [new] = changed(&first, &cells)[..] else { panic!("{cells:?}") };
        assert_eq!((cells.len(), new.members.len(), new.borrowed.len()), (11, joined + 1, 2 - joined));
    }
}

#[test]
fn two_cells_that_lose_a_host_take_different_spares_or_else_borrow_different_hosts() {
    for spares in 0..=2 {
        let mut hosts = fleet(30 + spares, |at| at);
        // Spares that hold nothing have settled on nothing.
        let before = settle(&mut hosts[..30]);
        let [dead, drained] =
            [0, 1].map(|cell| hosts.iter().position(|it| it.owner.host == before[cell].members[1]).unwrap());
        (hosts[dead].silence, hosts[drained].draining) = (GONE, true);
        let after = settle(&mut hosts);
        let [a, b] = changed(&before, &after)[..] else { panic!("{after:?}") };
        let newcomer = |cell: &Cell, old: &Cell| Vec::from_iter(&holders(cell) - &holders(old));
        let newcomers = [newcomer(a, &before[0]), newcomer(b, &before[1])];
        assert!(newcomers.iter().all(|it| it.len() == 1) && newcomers[0] != newcomers[1], "{newcomers:?}");
        assert_eq!(a.borrowed.len() + b.borrowed.len(), 2 - spares);
    }
}

#[test]
fn the_hosts_of_a_machine_that_returns_get_their_own_seats_back() {
    for machines in [3, 6] {
        let mut hosts = fleet(24, |at| at % machines);
        let before = settle(&mut hosts);
        for cell in &before {
            let lost =
                hosts.iter().find(|it| machine(it) == "10.0.0.1" && cell.members.contains(&it.owner.host));
            let homes = Vec::from_iter(lost.map(|it| it.owner.host.clone()));
            for member in hosts.iter_mut().filter(|it| cell.members.contains(&it.owner.host)) {
                member.ties.as_mut().unwrap().homes = homes.clone();
            }
        }
        for silence in [GONE, Duration::ZERO] {
            for lost in hosts.iter_mut().skip(1).step_by(machines) {
                (lost.silence, lost.ties) = (silence, None);
            }
            assert_eq!(settle(&mut hosts).len(), before.len());
        }
        assert_eq!(cells(&hosts, 3), before);
    }
}

#[test]
fn cells_on_one_machine_break_up_once_they_could_all_span_more() {
    let mut hosts = fleet(6, |_| 0);
    let before = settle(&mut hosts);
    join(&mut hosts, 21, 1);
    assert_eq!(changed(&before, &settle(&mut hosts)).len(), 1);
    (1..12).for_each(|at| join(&mut hosts, 21 + 2 * at, 1 + at % 2));
    let after = settle(&mut hosts);
    assert!(after.iter().all(|cell| span(&hosts, cell) == 3), "{after:?}");
}

/// Zones of any sizes, in any order of names, are given to a fleet that has settled without them. Then hosts are lost.
#[test]
fn every_cell_spans_as_many_zones_as_there_are() {
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (zones, each) = (rng.random_range(1..6), 3 * rng.random_range(1..4));
        let mut hosts = fleet(zones * each, |at| at);
        let mut zone_of = Vec::from_iter((0..hosts.len()).map(|at| format!("zone-{}", at / each)));
        if rng.random() {
            zone_of.shuffle(rng);
        }
        let before = if rng.random() { settle(&mut hosts) } else { cells(&hosts, 3) };
        hosts.iter_mut().for_each(|host| _ = host.ties.get_or_insert_default());
        for (at, zone) in zone_of.iter().enumerate() {
            assert_eq!(cells(&hosts, 3), before, "seed {seed}: cells change before every host has a zone");
            hosts[at].ties.get_or_insert_default().zone = Some(zone.clone());
        }
        for lost in [None, Some(rng.random_range(0..hosts.len()))] {
            lost.iter().for_each(|lost| hosts[*lost].silence = GONE);
            for _ in 0..3 {
                let planned = cells(&hosts, 3);
                hosts.iter_mut().for_each(|host| settle_one(host, &planned));
            }
            let alive = hosts.iter().filter(|host| host.silence < GONE).count();
            for cell in cells(&hosts, 3) {
                assert_eq!(holders(&cell).len(), alive.min(3), "seed {seed}: {cell:?}");
                assert!(cell.zones.len() >= zones.min(3), "seed {seed}: {cell:?}");
            }
        }
    }
}

/// Hosts start with any mirrors at all, and act on lists of different ages.
#[test]
fn hosts_that_disagree_come_to_rest() {
    for seed in 0..300_u32 {
        let mut draws = 0_u32;
        let mut below = |limit: usize| {
            draws += 1;
            let digest = keelbox_chain::Digest::of(&[seed.to_le_bytes(), draws.to_le_bytes()].concat());
            usize::from(digest.0[0]) % limit
        };
        let (count, machines) = (3 + below(12), 1 + below(8));
        let mut hosts = fleet(count, |at| at % machines);
        for at in 0..count {
            let mirrors =
                BTreeSet::from([1, 2].map(|_| hosts[(at + 1 + below(count - 1)) % count].owner.host.clone()));
            hosts[at].ties = Some(Ties { mirrors: mirrors.into_iter().collect(), ..Ties::default() });
        }
        let mut plans = vec![cells(&hosts, 3)];
        for _ in 0..40 * count {
            let stale = &plans[plans.len().saturating_sub(1 + below(4))];
            settle_one(&mut hosts[below(count)], stale);
            plans.push(cells(&hosts, 3));
        }
        let last = Vec::from_iter(plans[plans.len() - 1].iter().map(holders));
        let is_last = |plan: &Vec<Cell>| plan.iter().map(holders).eq(last.iter().cloned());
        assert!(plans[20 * count..].iter().all(is_last), "seed {seed}");
        assert!(last.iter().all(|holders| holders.len() == 3), "seed {seed}");
    }
}
