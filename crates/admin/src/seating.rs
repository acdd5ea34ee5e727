//! Which hosts a new tenant should go to, as pure functions. Nothing here decides safety.
//!
//! One message to a ledger group carries the anchors of all of a host's tenants in that group. So each group has a
//! run of hosts of its own, and a tenant goes to its group's run. A host then keeps one link busy, not one for each
//! group, and a leader hears from its own share of the hosts, however large the fleet. The hosts stand cell
//! by cell, so that a tenant's mirrors are in its group's run too.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{Owner, RunId};
use keelbox_ledger_client::{HostInfo, Ties};

use crate::Place;

/// `hosts` are in the order of their names. Those that are in no cell come last.
pub(crate) fn in_cell_order(hosts: &[HostInfo], copies: usize) -> Vec<Place> {
    let members = keelbox_placement::cells(hosts, copies).into_iter().flat_map(|cell| cell.members);
    let seats = BTreeMap::from_iter(members.zip(0_usize..));
    let mut places = Vec::from_iter(hosts.iter().map(|info| Place::from(&info.owner)));
    places.sort_by_key(|place| seats.get(&place.host).unwrap_or(&usize::MAX));
    places
}

/// The hosts of a fleet file, each with its zone, in the cells that they form when they start together.
pub fn in_planned_order(mut hosts: Vec<(Place, Option<String>)>, copies: usize) -> Vec<Place> {
    hosts.sort();
    let listed = |(Place { host, address }, zone)| HostInfo {
        owner: Owner { host, address, run: RunId(Default::default()) },
        silence: Duration::ZERO,
        draining: false,
        revoked: false,
        cloned: false,
        ties: Some(Ties { zone, ..Ties::default() }),
    };
    in_cell_order(&Vec::from_iter(hosts.into_iter().map(listed)), copies)
}

/// Gives each of the numbered tenants, listed with its group, one of `hosts` hosts. Every host gets as many as it
/// would by dealing the numbers out in turn, which is what happens if there is one group.
pub fn deal(tenants: &[(usize, usize)], hosts: usize) -> Vec<usize> {
    let mut seats: Vec<_> = tenants.iter().map(|&(number, _)| (number % hosts, number)).collect();
    seats.sort_unstable();
    let mut order: Vec<_> = (0..tenants.len()).collect();
    order.sort_by_key(|&at| tenants[at].1);
    let (mut seats, mut dealt) = (&mut seats[..], vec![0; tenants.len()]);
    for group in order.chunk_by(|&a, &b| tenants[a].1 == tenants[b].1) {
        let run = seats.split_off_mut(..group.len()).expect("there is a seat for each tenant");
        run.sort_unstable_by_key(|&(_, number)| number);
        group.iter().zip(run).for_each(|(&at, (host, _))| dealt[at] = *host);
    }
    dealt
}

/// Up to `most` of `hosts` hosts for one tenant of `group`: part of its run, chosen by `random`, or all of a short
/// run and the hosts after it.
pub(crate) fn candidates(
    group: usize,
    groups: usize,
    hosts: usize,
    most: usize,
    random: usize,
) -> Vec<usize> {
    let (start, end) = (hosts * group / groups, hosts * (group + 1) / groups);
    let length = (end - start).max(most).min(hosts);
    (0..length.min(most)).map(|step| (start + (random + step) % length) % hosts).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn one_group_is_dealt_out_in_turn() {
        let tenants: Vec<_> = (2..9).map(|number| (number, 0)).collect();
        assert_eq!(deal(&tenants, 3), [2, 0, 1, 2, 0, 1, 2]);
    }

    #[test]
    fn hosts_are_filled_evenly_and_only_those_between_two_runs_have_two_groups() {
        let tenants: Vec<_> = (0..4000).map(|number| (number, number * number % 11 % 6)).collect();
        let mut groups = vec![Vec::new(); 30];
        deal(&tenants, 30).into_iter().zip(&tenants).for_each(|(host, &(_, group))| groups[host].push(group));
        assert!(groups.iter().all(|of_host| [133, 134].contains(&of_host.len())));
        let links: usize = groups.iter().map(|of_host| BTreeSet::from_iter(of_host).len()).sum();
        assert!(links < 30 + 6, "{links}");
    }

    #[test]
    fn candidates_stay_in_a_long_run_and_are_the_whole_of_a_small_fleet() {
        let of = |group, hosts, random| BTreeSet::from_iter(candidates(group, 6, hosts, 16, random));
        assert!((0..100).all(|random| of(2, 300, random).len() == 16));
        assert_eq!(BTreeSet::from_iter((0..100).flat_map(|random| of(2, 300, random))), (100..150).collect());
        assert_eq!(of(5, 7, 3), (0..7).collect());
        assert!(of(0, 0, 3).is_empty());
    }
}
