//! Dividing hosts into cells, as pure functions.
//!
//! A **cell** is `copies` hosts that mirror one another. Its members stand close together in the order of their
//! names, as the hosts of one ledger group do. Hosts that advertise the same name or IP address share a machine, and a
//! cell spans as many machines as it can.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::{HostName, Owner};

/// The hosts outside its cell that a host keeps in touch with, to turn to at once if it loses its mirrors.
const STANDBYS: usize = 2;

fn machine(host: &Owner) -> &str {
    host.address.rsplit_once(':').map_or(&host.address, |(machine, _port)| machine)
}

/// Hosts are numbered in the order of their names.
struct Fleet<'a> {
    hosts: &'a [&'a Owner],
    copies: usize,
    /// How many machines a cell should span.
    span: usize,
}

impl Fleet<'_> {
    fn machine(&self, host: usize) -> &str {
        machine(self.hosts[host])
    }

    /// Whether the cell can take `host` and still come to span enough machines.
    fn fits(&self, cell: &[usize], host: usize) -> bool {
        let machines = BTreeSet::from_iter(cell.iter().chain([&host]).map(|&it| self.machine(it)));
        let seats_left = self.copies.saturating_sub(cell.len() + 1);
        cell.len() < self.copies && !cell.contains(&host) && machines.len() + seats_left >= self.span
    }

    /// Makes cells of the `free` hosts. The last ones may be short.
    fn divide(&self, mut free: Vec<usize>) -> Vec<Vec<usize>> {
        let mut left = BTreeMap::<&str, usize>::new();
        free.iter().for_each(|&host| *left.entry(self.machine(host)).or_default() += 1);
        let mut cells = Vec::new();
        while !free.is_empty() {
            let (mut cell, cells_to_come) = (Vec::new(), free.len().div_ceil(self.copies));
            // A machine with a host for each cell to come must be in this one, or it would have hosts left over.
            let crowded =
                BTreeSet::from_iter(left.iter().filter(|it| *it.1 >= cells_to_come).map(|it| *it.0));
            while cell.len() < self.copies {
                let is_new = |host| cell.iter().all(|&member| self.machine(member) != self.machine(host));
                let is_pressing = |&host: &usize| crowded.contains(self.machine(host)) && is_new(host);
                let pressing = if crowded.is_empty() { None } else { free.iter().position(is_pressing) };
                let Some(at) = pressing.or_else(|| free.iter().position(|&host| self.fits(&cell, host)))
                else {
                    break;
                };
                let host = free.remove(at);
                left.entry(self.machine(host)).and_modify(|count| *count -= 1);
                cell.push(host);
            }
            cells.push(cell);
        }
        cells
    }

    /// Every host, from the one after `host` round to `host` itself.
    fn after(&self, host: usize) -> impl Iterator<Item = usize> + Clone {
        (host + 1..self.hosts.len()).chain(0..=host)
    }
}

/// The mirrors of `me` among `hosts`, and its standbys. `hosts` are in the order of their names, and include `me`.
pub(crate) fn mirrors_and_standbys(me: &HostName, hosts: &[&Owner], copies: usize) -> [Vec<HostName>; 2] {
    let machines = BTreeSet::from_iter(hosts.iter().map(|host| machine(host)));
    let fleet = Fleet { hosts, copies, span: machines.len().min(copies) };
    let me = hosts.iter().position(|host| host.host == *me).expect("the hosts include this one");
    let cells = fleet.divide((0..hosts.len()).collect());
    let mut cell = cells.into_iter().find(|cell| cell.contains(&me)).expect("every host is in a cell");
    for host in fleet.after(cell[0]) {
        if fleet.fits(&cell, host) {
            cell.push(host);
        }
    }
    let mut standbys = Vec::from_iter(fleet.after(me).filter(|host| !cell.contains(host)));
    standbys.sort_by_key(|&host| cell.iter().any(|&member| fleet.machine(member) == fleet.machine(host)));
    standbys.truncate(STANDBYS);
    cell.retain(|&host| host != me);
    [cell, standbys].map(|list| list.into_iter().map(|host| hosts[host].host.clone()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_divides_into_cells_that_span_as_many_machines_as_there_are() {
        for (count, machines) in [(300, 75), (72, 18), (12, 3), (12, 4), (6, 2), (6, 1), (3, 3)] {
            for is_striped in [false, true] {
                let host = |number: usize| Owner {
                    host: format!("host-{number}").parse().unwrap(),
                    address: format!(
                        "{}:1",
                        if is_striped { number % machines } else { number * machines / count }
                    ),
                    run: keelbox_chain::RunId([0; 16]),
                };
                let mut hosts = Vec::from_iter((0..count).map(host));
                hosts.sort();
                let hosts = Vec::from_iter(&hosts);
                let mut cells = BTreeSet::new();
                for me in &hosts {
                    let [mirrors, _] = mirrors_and_standbys(&me.host, &hosts, 3);
                    let cell =
                        Vec::from_iter(hosts.iter().filter(|it| *it == me || mirrors.contains(&it.host)));
                    let spanned = BTreeSet::from_iter(cell.iter().map(|it| machine(it)));
                    assert_eq!((cell.len(), spanned.len()), (3, machines.min(3)));
                    cells.insert(cell);
                }
                assert_eq!(cells.len(), count / 3, "{count} hosts on {machines} machines");
            }
        }
    }
}
