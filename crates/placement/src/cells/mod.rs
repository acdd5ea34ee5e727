//! Dividing hosts into cells, as a pure function of the ledger's list of hosts.
//!
//! A **cell** is `copies` hosts that mirror one another. Each host says in the list which mirrors it has settled on,
//! and hosts that name one another stay together, so a change to the fleet disturbs only the cells that it touches.
//! The rest are divided in the order of their names, as the hosts of one ledger group stand. A cell that is short
//! **borrows** a member of another, which mirrors for both.
//!
//! Hosts that read the same list find the same cells, and settling on those cells does not change them.
//!
//! Hosts that advertise the same name or IP address share a machine, and a cell spans as many machines as it can.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::HostName;
use keelbox_ledger_client::HostInfo;
use serde::Serialize;

/// A host that the ledger has not heard for this long is left out. Nothing is copied for that until the cell has
/// stayed the same for a while, so its members have just settled on a spare when they give up waiting for the host.
const GONE: Duration = Duration::from_secs(5);
const STANDBYS: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Cell {
    /// In the order of their names.
    pub members: Vec<HostName>,
    /// Members of other cells that make up its number.
    pub borrowed: Vec<HostName>,
    /// The hosts that its members keep in touch with, to turn to at once if they lose their mirrors.
    pub standbys: Vec<HostName>,
}

/// The cells of the hosts that are neither draining nor gone. `hosts` are in the order of their names.
pub fn cells(hosts: &[HostInfo], copies: usize) -> Vec<Cell> {
    let fleet = Fleet::new(hosts, copies.max(1));
    let mut seating = Seating { fleet: &fleet, cells: Vec::new(), free: (0..fleet.hosts.len()).collect() };
    seating.keep_settled_cells();
    seating.fill_short_cells();
    seating.divide_the_rest();
    let mut cells = seating.cells;
    cells.iter_mut().for_each(|cell| cell.sort_unstable());
    cells.sort_unstable();
    let names = |hosts: &[usize]| Vec::from_iter(hosts.iter().map(|&host| fleet.hosts[host].name.clone()));
    let describe = |(members, filled): (&Vec<usize>, Vec<usize>)| Cell {
        members: names(members),
        borrowed: names(&filled[members.len()..]),
        standbys: names(&fleet.standbys(members, &filled)),
    };
    cells.iter().zip(fleet.borrow(&cells)).map(describe).collect()
}

/// Hosts are numbered in the order of their names.
struct Host<'a> {
    name: &'a HostName,
    machine: usize,
    mirrors: Vec<usize>,
    homes: Vec<usize>,
}

struct Fleet<'a> {
    hosts: Vec<Host<'a>>,
    copies: usize,
    /// How many machines a cell should span. Those that are away count, so that their seats are kept for them.
    span: usize,
}

fn machine(host: &HostInfo) -> &str {
    let address = &host.owner.address;
    address.rsplit_once(':').map_or(address, |(machine, _port)| machine)
}

impl<'a> Fleet<'a> {
    fn new(listed: &'a [HostInfo], copies: usize) -> Self {
        let machines = Vec::from_iter(BTreeSet::from_iter(listed.iter().map(machine)));
        let present = Vec::from_iter(listed.iter().filter(|info| !info.draining && info.silence < GONE));
        let numbers = |names: &[HostName]| {
            let number = |name| present.binary_search_by(|info| info.owner.host.cmp(name)).ok();
            Vec::from_iter(names.iter().filter_map(number))
        };
        let host = |&info: &&'a HostInfo| Host {
            name: &info.owner.host,
            machine: machines.partition_point(|other| *other < machine(info)),
            mirrors: info.ties.as_ref().map_or(Vec::new(), |ties| numbers(&ties.mirrors)),
            homes: info.ties.as_ref().map_or(Vec::new(), |ties| numbers(&ties.homes)),
        };
        Self { hosts: present.iter().map(host).collect(), copies, span: machines.len().min(copies) }
    }

    fn shares_a_machine(&self, cell: &[usize], host: usize) -> bool {
        cell.iter().any(|&member| self.hosts[member].machine == self.hosts[host].machine)
    }

    /// Whether the cell can take `host` and still come to span that many machines.
    fn can_span(&self, span: usize, cell: &[usize], host: usize) -> bool {
        let machines = BTreeSet::from_iter(cell.iter().chain([&host]).map(|&it| self.hosts[it].machine));
        let seats_left = self.copies.saturating_sub(cell.len() + 1);
        cell.len() < self.copies && !cell.contains(&host) && machines.len() + seats_left >= span
    }

    fn fits(&self, cell: &[usize], host: usize) -> bool {
        self.can_span(self.span, cell, host)
    }

    fn count_by_machine(&self, hosts: impl Iterator<Item = usize>) -> BTreeMap<usize, usize> {
        let mut counts = BTreeMap::new();
        hosts.for_each(|host| *counts.entry(self.hosts[host].machine).or_default() += 1);
        counts
    }

    /// How many machines every cell could span at once. Only a cell that spans fewer is worth breaking up.
    fn common_span(&self) -> usize {
        let cells = (self.hosts.len() / self.copies).max(1);
        let counts = self.count_by_machine(0..self.hosts.len());
        (counts.values().map(|&count| count.min(cells)).sum::<usize>() / cells).min(self.copies)
    }

    /// Makes cells of the `free` hosts. The last ones may be short.
    fn divide(&self, mut free: Vec<usize>) -> Vec<Vec<usize>> {
        let mut left = self.count_by_machine(free.iter().copied());
        let mut cells = Vec::new();
        while !free.is_empty() {
            let (mut cell, cells_to_come) = (Vec::new(), free.len().div_ceil(self.copies));
            // A machine with a host for each cell to come must be in this one, or it would have hosts left over.
            let crowded =
                BTreeSet::from_iter(left.iter().filter(|it| *it.1 >= cells_to_come).map(|it| *it.0));
            while cell.len() < self.copies {
                let is_pressing = |&host: &usize| {
                    crowded.contains(&self.hosts[host].machine) && !self.shares_a_machine(&cell, host)
                };
                let pressing = free.iter().position(is_pressing);
                let Some(at) = pressing.or_else(|| free.iter().position(|&host| self.fits(&cell, host)))
                else {
                    break;
                };
                let host = free.remove(at);
                left.entry(self.hosts[host].machine).and_modify(|count| *count -= 1);
                cell.push(host);
            }
            cells.push(cell);
        }
        cells
    }

    /// The hosts that the members have settled on as mirrors.
    fn named_by(&self, cell: &[usize]) -> Vec<usize> {
        cell.iter().flat_map(|&member| &self.hosts[member].mirrors).copied().collect()
    }

    /// Each cell with the hosts that it borrows at its end.
    fn borrow(&self, cells: &[Vec<usize>]) -> Vec<Vec<usize>> {
        let (mut filled, mut loans) = (cells.to_vec(), vec![0; self.hosts.len()]);
        // Loans that have been made come first, so that a new one displaces none.
        for cell in &mut filled {
            for host in self.named_by(cell) {
                if loans[host] == 0 && self.fits(cell, host) {
                    loans[host] += 1;
                    cell.push(host);
                }
            }
        }
        let mut cell_of = vec![0; self.hosts.len()];
        for (number, cell) in cells.iter().enumerate() {
            cell.iter().for_each(|&member| cell_of[member] = number);
        }
        for (members, cell) in cells.iter().zip(&mut filled) {
            let named = self.named_by(members);
            while cell.len() < self.copies {
                let drawbacks = |&host: &usize| {
                    let is_short = cells[cell_of[host]].len() < self.copies;
                    // After a failover, tenants are then nearly in their new owner's cell.
                    let is_apart = cell.iter().all(|&other| cell_of[other] != cell_of[host]);
                    let is_crowding = self.shares_a_machine(cell, host) && !self.fits(cell, host);
                    let is_new = !named.contains(&host);
                    (is_crowding, loans[host], is_new, is_short, is_apart, host.abs_diff(members[0]))
                };
                let others = (0..self.hosts.len()).filter(|host| !cell.contains(host));
                let Some(host) = others.min_by_key(drawbacks) else { break };
                loans[host] += 1;
                cell.push(host);
            }
        }
        filled
    }

    /// The next hosts by name, on other machines if there are any. So no host stands by for many.
    fn standbys(&self, members: &[usize], filled: &[usize]) -> Vec<usize> {
        let after = (members[0]..self.hosts.len()).chain(0..members[0]).filter(|host| !filled.contains(host));
        let apart = after.clone().filter(|&host| !self.shares_a_machine(filled, host));
        let beside = after.filter(|&host| self.shares_a_machine(filled, host));
        apart.chain(beside).take(STANDBYS).collect()
    }
}

/// A division under way.
struct Seating<'a> {
    fleet: &'a Fleet<'a>,
    cells: Vec<Vec<usize>>,
    free: BTreeSet<usize>,
}

impl Seating<'_> {
    fn add(&mut self, cell: Vec<usize>) {
        for member in &cell {
            self.free.remove(member);
        }
        self.cells.push(cell);
    }

    /// Keeps together the hosts that have settled on the same cell, and then those that at least name each other.
    fn keep_settled_cells(&mut self) {
        let hosts = &self.fleet.hosts;
        let settled = |host: usize| BTreeSet::from_iter(hosts[host].mirrors.iter().copied().chain([host]));
        self.keep_together(|a, b| settled(a) == settled(b));
        self.keep_together(|a, b| hosts[a].mirrors.contains(&b) && hosts[b].mirrors.contains(&a));
    }

    fn keep_together(&mut self, agree: impl Fn(usize, usize) -> bool) {
        let (fleet, span) = (self.fleet, self.fleet.common_span());
        for first in self.free.clone() {
            let mut cell = vec![first];
            for &other in &fleet.hosts[first].mirrors {
                let is_agreed = self.free.contains(&other) && cell.iter().all(|&member| agree(member, other));
                if is_agreed && fleet.can_span(span, &cell, other) {
                    cell.push(other);
                }
            }
            if cell.len() > 1 && self.free.contains(&first) {
                self.add(cell);
            }
        }
    }

    /// A short cell takes a host that it has settled on, or else one whose tenants it keeps, or else the nearest.
    fn fill_short_cells(&mut self) {
        let fleet = self.fleet;
        self.fill_from(|cell, _| fleet.named_by(cell));
        self.fill_from(|cell, _| {
            cell.iter().flat_map(|&member| &fleet.hosts[member].homes).copied().collect()
        });
        self.fill_from(|cell, free| {
            let mut free = Vec::from_iter(free.iter().copied());
            free.sort_by_key(|host| host.abs_diff(cell[0]));
            free
        });
    }

    fn fill_from(&mut self, candidates: impl Fn(&[usize], &BTreeSet<usize>) -> Vec<usize>) {
        for cell in self.cells.iter_mut().filter(|cell| cell.len() < self.fleet.copies) {
            for host in candidates(cell, &self.free) {
                if self.fleet.fits(cell, host) && self.free.remove(&host) {
                    cell.push(host);
                }
            }
        }
    }

    fn divide_the_rest(&mut self) {
        let fleet = self.fleet;
        // Hosts settle one after another. Those that are left keep the cells that they would all have had.
        if self.free.len() > fleet.copies {
            for cell in fleet.divide((0..fleet.hosts.len()).collect()) {
                if cell.len() == fleet.copies && cell.iter().all(|member| self.free.contains(member)) {
                    self.add(cell);
                }
            }
        }
        self.cells.extend(fleet.divide(std::mem::take(&mut self.free).into_iter().collect()));
    }
}
