//! Dividing hosts into cells, as a pure function of the ledger's list of hosts.
//!
//! A **cell** is `copies` hosts that mirror one another. Each host says in the list which mirrors it has settled on,
//! and hosts that name one another stay together, so a change to the fleet disturbs only the cells that it touches.
//! The rest are divided afresh. A cell that is short
//! **borrows** a member of another, which mirrors for both.
//!
//! Hosts that read the same list find the same cells, and settling on those cells does not change them.
//!
//! A **domain** is hosts that may fail together, and a cell spans as many domains as it can. It is a zone, if every host
//! names one. Otherwise it is a machine, which hosts share that advertise the same name or IP address. Neighbours by name are
//! then likely to share a rack, so a cell's members come from far apart in the order of names.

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
    /// Those of its members and the borrowed hosts, if the fleet has zones.
    pub zones: BTreeSet<String>,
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
        zones: filled.iter().filter_map(|&host| fleet.hosts[host].zone).map(str::to_owned).collect(),
    };
    cells.iter().zip(fleet.borrow(&cells)).map(describe).collect()
}

/// Hosts are numbered in the order of their names.
struct Host<'a> {
    name: &'a HostName,
    machine: &'a str,
    zone: Option<&'a str>,
    domain: usize,
    mirrors: Vec<usize>,
    homes: Vec<usize>,
}

struct Fleet<'a> {
    hosts: Vec<Host<'a>>,
    copies: usize,
    /// How many domains a cell should span. Those that are away count, so that their seats are kept for them.
    span: usize,
    /// Only the names say which machines may share a rack.
    goes_by_names: bool,
}

fn machine(host: &HostInfo) -> &str {
    let address = &host.owner.address;
    address.rsplit_once(':').map_or(address, |(machine, _port)| machine)
}

fn zone(host: &HostInfo) -> Option<&str> {
    host.ties.as_ref()?.zone.as_deref()
}

impl<'a> Fleet<'a> {
    fn new(listed: &'a [HostInfo], copies: usize) -> Self {
        let present = Vec::from_iter(listed.iter().filter(|info| !info.draining && info.silence < GONE));
        // While zones are being given out, acting on some of them would copy tenants again and again.
        let mut told = present.iter().filter(|info| info.ties.is_some()).peekable();
        let has_zones = told.peek().is_some() && told.all(|info| zone(info).is_some());
        // A host that has yet to say its zone is a domain of its own for that moment.
        let domain = |info: &'a HostInfo| zone(info).filter(|_| has_zones).ok_or(machine(info));
        let domains = Vec::from_iter(BTreeSet::from_iter(listed.iter().map(domain)));
        let span = domains.iter().filter(|domain| domain.is_ok() == has_zones).count().min(copies);
        let numbers = |names: &[HostName]| {
            let number = |name| present.binary_search_by(|info| info.owner.host.cmp(name)).ok();
            Vec::from_iter(names.iter().filter_map(number))
        };
        let host = |&info: &&'a HostInfo| Host {
            name: &info.owner.host,
            machine: machine(info),
            zone: domain(info).ok(),
            domain: domains.partition_point(|other| *other < domain(info)),
            mirrors: info.ties.as_ref().map_or(Vec::new(), |ties| numbers(&ties.mirrors)),
            homes: info.ties.as_ref().map_or(Vec::new(), |ties| numbers(&ties.homes)),
        };
        Self {
            hosts: present.iter().map(host).collect(),
            copies,
            span,
            goes_by_names: !has_zones && domains.len() > 1,
        }
    }

    /// The least is the best host for the cell, all else being equal.
    fn rank(&self, cell: &[usize], host: usize) -> usize {
        let nearest = cell.iter().map(|member| member.abs_diff(host)).min().unwrap_or_default();
        if self.goes_by_names { usize::MAX - nearest } else { host.abs_diff(cell[0]) }
    }

    /// Takes one host from each part of the list in turn, with a part for each copy.
    fn interleave(&self, hosts: Vec<usize>) -> Vec<usize> {
        let part = hosts.len() / self.copies;
        let source =
            |at: usize| if at < part * self.copies { at % self.copies * part + at / self.copies } else { at };
        if self.goes_by_names { (0..hosts.len()).map(|at| hosts[source(at)]).collect() } else { hosts }
    }

    fn shares_a_domain(&self, cell: &[usize], host: usize) -> bool {
        cell.iter().any(|&member| self.hosts[member].domain == self.hosts[host].domain)
    }

    /// Whether the cell can take `host` and still come to span that many domains.
    fn can_span(&self, span: usize, cell: &[usize], host: usize) -> bool {
        let domains = BTreeSet::from_iter(cell.iter().chain([&host]).map(|&it| self.hosts[it].domain));
        let seats_left = self.copies.saturating_sub(cell.len() + 1);
        cell.len() < self.copies && !cell.contains(&host) && domains.len() + seats_left >= span
    }

    fn fits(&self, cell: &[usize], host: usize) -> bool {
        self.can_span(self.span, cell, host)
    }

    fn count_by_domain(&self, hosts: impl Iterator<Item = usize>) -> BTreeMap<usize, usize> {
        let mut counts = BTreeMap::new();
        hosts.for_each(|host| *counts.entry(self.hosts[host].domain).or_default() += 1);
        counts
    }

    /// How many domains every cell could span at once. Only a cell that spans fewer is worth breaking up.
    fn common_span(&self) -> usize {
        let cells = (self.hosts.len() / self.copies).max(1);
        let counts = self.count_by_domain(0..self.hosts.len());
        (counts.values().map(|&count| count.min(cells)).sum::<usize>() / cells).min(self.copies)
    }

    /// Makes cells of the `free` hosts. The last ones may be short.
    fn divide(&self, free: Vec<usize>) -> Vec<Vec<usize>> {
        let mut free = self.interleave(free);
        let mut left = self.count_by_domain(free.iter().copied());
        let mut cells = Vec::new();
        while !free.is_empty() {
            let (mut cell, cells_to_come) = (Vec::new(), free.len().div_ceil(self.copies));
            // A domain with a host for each cell to come must be in this one, or it would have hosts left over.
            let crowded =
                BTreeSet::from_iter(left.iter().filter(|it| *it.1 >= cells_to_come).map(|it| *it.0));
            while cell.len() < self.copies {
                let is_pressing = |&host: &usize| {
                    crowded.contains(&self.hosts[host].domain) && !self.shares_a_domain(&cell, host)
                };
                let pressing = free.iter().position(is_pressing);
                // With fewer zones than copies, two hosts of one zone should at least be on two machines.
                let is_apart = |&host: &usize| {
                    let Host { zone, machine, .. } = self.hosts[host];
                    zone.is_some() && cell.iter().all(|&member| self.hosts[member].machine != machine)
                };
                let apart = || free.iter().position(|host| is_apart(host) && self.fits(&cell, *host));
                let any = || free.iter().position(|&host| self.fits(&cell, host));
                let Some(at) = pressing.or_else(apart).or_else(any) else { break };
                let host = free.remove(at);
                left.entry(self.hosts[host].domain).and_modify(|count| *count -= 1);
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
                    let is_crowding = self.shares_a_domain(cell, host) && !self.fits(cell, host);
                    let is_new = !named.contains(&host);
                    (is_crowding, loans[host], is_new, is_short, is_apart, self.rank(cell, host))
                };
                let others = (0..self.hosts.len()).filter(|host| !cell.contains(host));
                let Some(host) = others.min_by_key(drawbacks) else { break };
                loans[host] += 1;
                cell.push(host);
            }
        }
        filled
    }

    /// The next hosts by name, on other domains if there are any. So no host stands by for many.
    fn standbys(&self, members: &[usize], filled: &[usize]) -> Vec<usize> {
        let after = (members[0]..self.hosts.len()).chain(0..members[0]).filter(|host| !filled.contains(host));
        let apart = after.clone().filter(|&host| !self.shares_a_domain(filled, host));
        let beside = after.filter(|&host| self.shares_a_domain(filled, host));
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

    /// A short cell takes a host that it has settled on, or else one whose tenants it keeps, or else the best that is free.
    fn fill_short_cells(&mut self) {
        let fleet = self.fleet;
        self.fill_from(|cell, _| fleet.named_by(cell));
        self.fill_from(|cell, _| {
            cell.iter().flat_map(|&member| &fleet.hosts[member].homes).copied().collect()
        });
        self.fill_from(|cell, free| {
            let mut free = Vec::from_iter(free.iter().copied());
            free.sort_by_key(|host| fleet.rank(cell, *host));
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
