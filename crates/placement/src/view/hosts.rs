//! The fleet's hosts, as the ledger last listed them, and this host's cell among them. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::{HostName, Owner};
use keelbox_ledger_client::{HostInfo, Ties};
use keelbox_machine::Moment;

use super::tenants::Lineup;
use crate::cells::cells;

/// How often the ledger is asked which hosts there are, and which are draining.
pub(crate) const LIST_EVERY: Duration = Duration::from_secs(2);
/// A host that the ledger has not heard for this long is given no new copies.
const ALIVE: Duration = Duration::from_secs(3);
/// The most homes that a host names in the list.
const HOMES: usize = 8;

pub(crate) struct Hosts {
    me: Owner,
    zone: Option<String>,
    copies: usize,
    /// In the order of their names.
    all: Vec<HostInfo>,
    listed_at: Option<Moment>,
    /// The hosts that any list has shown alive, and when the last of them first was.
    arrived: BTreeSet<HostName>,
    last_arrival: Option<Moment>,
    /// The hosts that hold most of this one's tenants.
    seated: Vec<HostName>,
    /// The other hosts of this one's cell, in the order of their names, and since when they have been.
    mirrors: Vec<HostName>,
    mirrors_since: Moment,
    standbys: Vec<HostName>,
    /// What this host says in the list, once it knows its tenants.
    ties: Option<Ties>,
    turns: usize,
}

impl Hosts {
    pub fn new(me: Owner, zone: Option<String>, copies: usize) -> Self {
        Self {
            me,
            zone,
            copies,
            all: Vec::new(),
            listed_at: None,
            arrived: BTreeSet::new(),
            last_arrival: None,
            seated: Vec::new(),
            mirrors: Vec::new(),
            mirrors_since: Moment::START,
            standbys: Vec::new(),
            ties: None,
            turns: 0,
        }
    }

    /// Takes a new list. What it lacks is kept, as a new leader has yet to hear from some hosts.
    pub fn update(&mut self, listed: Vec<HostInfo>, now: Moment) {
        let before = self.listed_at.replace(now).unwrap_or(now);
        // The list is read for every new tenant, and dividing a large fleet takes milliseconds.
        if listed == self.all {
            return;
        }
        // While the ledger does not answer, nobody is known to be silent.
        let passed = (now - before).min(2 * LIST_EVERY);
        let aged = |old: HostInfo| HostInfo { silence: (old.silence + passed).max(ALIVE), ..old };
        let mut all = BTreeMap::from_iter(self.all.drain(..).map(|old| (old.owner.host.clone(), aged(old))));
        for mut info in listed {
            if info.silence < ALIVE && self.arrived.insert(info.owner.host.clone()) {
                self.last_arrival = Some(now);
            }
            let old = all.remove(&info.owner.host);
            info.ties = info.ties.or(old.and_then(|old| old.ties));
            all.insert(info.owner.host.clone(), info);
        }
        self.all = all.into_values().collect();
        self.find_cell(now);
    }

    fn find_cell(&mut self, now: Moment) {
        // Even a host that is draining, or that the leader has not heard, needs mirrors for what it owns.
        let mut hosts = self.all.clone();
        let at = hosts.partition_point(|info| info.owner.host < self.me.host);
        let listed = find(&self.all, &self.me.host).map(|_| hosts.remove(at));
        let me = HostInfo {
            owner: listed.as_ref().map_or(&self.me, |info| &info.owner).clone(),
            ties: Some(Ties {
                zone: self.zone.clone(),
                ..listed.and_then(|info| info.ties).unwrap_or_default()
            }),
            silence: Duration::ZERO,
            draining: false,
            revoked: false,
            cloned: false,
        };
        hosts.insert(at, me);
        let mine = cells(&hosts, self.copies).into_iter().find(|cell| cell.members.contains(&self.me.host));
        let cell = mine.expect("every host that is present is in a cell");
        let mut mirrors = [cell.members, cell.borrowed].concat();
        mirrors.retain(|host| *host != self.me.host);
        mirrors.sort();
        if mirrors != self.mirrors {
            (self.mirrors, self.mirrors_since) = (mirrors, now);
        }
        self.standbys = cell.standbys;
        // A member whose drive fails keeps its seat, so each zone of the cell needs a standby of its own.
        for member in self.mirrors.iter().chain([&self.me.host]) {
            let (before, after) = self.all.split_at(self.all.partition_point(|it| it.owner.host <= *member));
            let others = after.iter().chain(before).filter(|it| is_eligible(it)).map(|it| &it.owner.host);
            let mut outsiders = others.filter(|it| **it != self.me.host && !self.mirrors.contains(it));
            if !self.shares_a_zone(member, &self.standbys) {
                let standby = outsiders.find(|it| self.shares_a_zone(member, [*it])).cloned();
                self.standbys.extend(standby);
            }
        }
    }

    pub fn zone_of(&self, host: &HostName) -> Option<&str> {
        find(&self.all, host)?.ties.as_ref()?.zone.as_deref()
    }

    pub fn shares_a_zone<'a>(&self, host: &HostName, others: impl IntoIterator<Item = &'a HostName>) -> bool {
        self.zone_of(host).is_some_and(|zone| others.into_iter().any(|it| self.zone_of(it) == Some(zone)))
    }

    /// Works out what to say in the list, from the lineups of the tenants that this host holds, and how many have each.
    pub fn review_ties(&mut self, held: &[(&Lineup, usize)], is_steady: bool) -> Ties {
        let (owned, counts): (Vec<_>, Vec<_>) =
            held.iter().copied().filter(|(it, _)| it.owner.host == self.me.host).unzip();
        // The fences are the only record of the cells that outlasts a restart of the whole fleet.
        let mut ties = self.ties.take().unwrap_or_else(|| Ties {
            mirrors: self.seated.iter().take(self.copies.saturating_sub(1)).cloned().collect(),
            homes: Vec::new(),
            owned: counts.iter().sum(),
            zone: self.zone.clone(),
        });
        // While a mirror is missing from the list, the fleet may still be starting.
        let is_listed = |mirror| find(&self.all, mirror).is_some();
        if held.is_empty() {
            ties.mirrors.clear();
        } else if is_steady && !self.keeps_a_seat() && owned.iter().flat_map(|it| &it.mirrors).all(is_listed)
        {
            ties.mirrors = self.mirrors.clone();
        }
        let homes = BTreeSet::from_iter(owned.iter().filter_map(|it| it.placement.home.as_ref()));
        ties.homes = homes.into_iter().filter(|home| self.is_eligible(home)).take(HOMES).cloned().collect();
        self.ties.insert(ties).clone()
    }

    /// Takes the hosts that hold more than half of this one's tenants, those with most first. Returns whether that is news.
    pub fn set_seated(&mut self, usual: Vec<HostName>) -> bool {
        std::mem::replace(&mut self.seated, usual) != self.seated
    }

    /// A host that is away keeps its seat until most of its copies have been made again. Until then its return costs
    /// less copying than its replacement.
    pub fn has_seat(&self, host: &HostName) -> bool {
        self.seated.contains(host) && !self.is_draining(host)
    }

    pub fn keeps_a_seat(&self) -> bool {
        self.seated.iter().any(|host| self.has_seat(host) && !self.is_eligible(host))
    }

    pub fn listed_at(&self) -> Option<Moment> {
        self.listed_at
    }

    pub fn last_arrival(&self) -> Option<Moment> {
        self.last_arrival
    }

    /// Sets the number of tenants that this host says it owns.
    pub fn say_owned(&mut self, owned: usize) {
        if let Some(ties) = &mut self.ties {
            ties.owned = owned;
        }
    }

    /// The hosts that can take copies, with what each says of itself, in the order of their names.
    pub fn eligible_ties(&self) -> impl Iterator<Item = (&HostName, &Ties)> {
        let eligible = self.all.iter().filter(|info| is_eligible(info));
        eligible.filter_map(|info| Some((&info.owner.host, info.ties.as_ref()?)))
    }

    /// The mirrors that this host's tenants should have.
    pub fn mirrors(&self) -> &[HostName] {
        &self.mirrors
    }

    pub fn standbys(&self) -> &[HostName] {
        &self.standbys
    }

    pub fn mirrors_since(&self) -> Moment {
        self.mirrors_since
    }

    /// The mirrors, and then the standbys.
    pub fn peers(&self) -> impl Iterator<Item = &HostName> {
        self.mirrors.iter().chain(&self.standbys)
    }

    /// Whether the cell may change as soon as some host that has just started says its zone.
    pub fn awaits_zones(&self) -> bool {
        let is_awaited =
            |info: &HostInfo| is_eligible(info) && info.ties.is_none() && info.owner.host != self.me.host;
        self.zone.is_some() && self.all.iter().any(is_awaited)
    }

    /// The mirrors for a new tenant, with standbys in the place of those that are down.
    pub fn mirrors_for_new_tenant(&self) -> Vec<HostName> {
        let up = self.peers().filter(|peer| self.is_eligible(peer));
        up.take(self.copies.saturating_sub(1)).cloned().collect()
    }

    /// A new number for each tenant whose mirrors are [put in order](crate::choose::order_mirrors).
    pub fn next_turn(&mut self) -> usize {
        self.turns += 1;
        self.turns - 1
    }

    /// The host's process that the ledger heard last.
    pub fn owner(&self, host: &HostName) -> Option<&Owner> {
        find(&self.all, host).map(|info| &info.owner)
    }

    pub fn is_eligible(&self, host: &HostName) -> bool {
        find(&self.all, host).is_some_and(is_eligible)
    }

    pub fn is_cloned(&self, host: &HostName) -> bool {
        find(&self.all, host).is_some_and(|info| info.cloned)
    }

    pub fn is_draining(&self, host: &HostName) -> bool {
        find(&self.all, host).is_some_and(|info| info.draining)
    }
}

fn find<'a>(hosts: &'a [HostInfo], host: &HostName) -> Option<&'a HostInfo> {
    hosts.binary_search_by(|info| info.owner.host.cmp(host)).ok().map(|at| &hosts[at])
}

fn is_eligible(info: &HostInfo) -> bool {
    !info.draining && info.silence < ALIVE
}
