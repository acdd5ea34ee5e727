//! What this host knows of the fleet, and the questions that every rule asks of it. No I/O.

pub mod cohorts;
mod disk_speed;
pub mod health;
pub mod hosts;
pub mod liveness;
mod relapses;
pub mod strain;
pub mod tenants;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::{Descriptor, HostName, Owner, Placement};
use keelbox_machine::Moment;
use tokio::time::Instant;

use self::{
    cohorts::Tenant,
    health::Health,
    hosts::Hosts,
    liveness::{Endpoint, Heartbeat, Liveness, Opinion},
    strain::Strain,
    tenants::{Lineup, Tenants},
};
use crate::calls::Status;

/// How long a host must have been well before it is given tenants that could stay where they are.
pub(crate) const SETTLED: Duration = Duration::from_secs(10);
/// The time in which hosts find one another and the ledger, after a start or an outage of any length.
pub(crate) const RECOVERY: Duration = Duration::from_secs(8);
/// Machines that get their power back together start this far apart.
const START_SPREAD: Duration = Duration::from_secs(25);
/// Disk faults further apart than this have nothing to do with each other.
pub(crate) const FAULT_MEMORY: Duration = Duration::from_secs(10);
/// A process that has not ticked for this long has hung, and may have lost its tenants meanwhile.
const HUNG: Duration = Duration::from_secs(1);
/// A host that misses a group's leader, which this one has heard for so long, is given no tenant of that group.
const DEAF: Duration = Duration::from_secs(1);

/// What never changes while the process runs.
pub(crate) struct Settings {
    pub me: Owner,
    pub zone: Option<String>,
    pub copies: usize,
    /// The copies at which the host refuses new tenants and moves.
    pub most_held: usize,
}

pub(crate) struct View {
    pub me: Owner,
    pub copies: usize,
    pub most_held: usize,
    /// The machine's time, and the same on the clock that stops with this process. Every wait is on the second.
    pub at: Instant,
    pub now: Moment,
    pub health: Health,
    pub liveness: Liveness,
    pub hosts: Hosts,
    pub revoked: BTreeSet<HostName>,
    pub tenants: Tenants,
    /// What hosts that are no neighbours have just answered, if anything, and when.
    pub answers: BTreeMap<HostName, (Option<Status>, Moment)>,
    /// What came with each neighbour's last heartbeat.
    pub strains: BTreeMap<HostName, Strain>,
    /// How long the planner's budget would now take to give each of this host's tenants a new copy.
    pub all_turns: Duration,
}

impl View {
    pub fn new(Settings { me, zone, copies, most_held }: Settings, at: Instant) -> Self {
        Self {
            liveness: Liveness::new((&me).into(), at),
            hosts: Hosts::new(me.clone(), zone, copies),
            me,
            copies,
            most_held,
            at,
            now: Moment::START,
            health: Health::default(),
            revoked: BTreeSet::new(),
            tenants: Tenants::default(),
            answers: BTreeMap::new(),
            strains: BTreeMap::new(),
            all_turns: Duration::ZERO,
        }
    }

    pub fn advance(&mut self, at: Instant) {
        self.at = self.at.max(at);
        self.now = self.liveness.clock().read(self.at);
    }

    pub fn opinion(&self, host: &HostName) -> Opinion<'_> {
        self.liveness.opinion_of_host(host, self.at)
    }

    /// For how long a neighbour has been out of reach, if it is.
    pub fn missed_for(&self, host: &HostName) -> Option<Duration> {
        self.opinion(host).missed_for()
    }

    /// A neighbour's by its heartbeats, and any other host's if it has just been asked.
    pub fn status_of(&self, host: &HostName) -> Option<&Status> {
        match self.opinion(host) {
            Opinion::Alive(heartbeat, _) => Some(&heartbeat.status),
            Opinion::Unknown => self.answers.get(host)?.0.as_ref(),
            Opinion::Silent(_) | Opinion::Closed(_) => None,
        }
    }

    /// The neighbours that are alive.
    pub fn statuses(&self) -> impl Iterator<Item = (&HostName, &Status)> {
        self.liveness.opinions(self.at).filter_map(|(port, opinion)| match opinion {
            Opinion::Alive(heartbeat, _) => Some((&port.host, &heartbeat.status)),
            _ => None,
        })
    }

    pub fn is_willing(&self, host: &HostName) -> bool {
        self.status_of(host).is_some_and(|status| status.willing)
    }

    pub fn has_bad_disk(&self, host: &HostName) -> bool {
        self.status_of(host).is_some_and(|status| status.has_bad_disk)
    }

    /// The operator has drained or revoked it.
    pub fn is_retired(&self, host: &HostName) -> bool {
        self.hosts.is_draining(host) || self.revoked.contains(host)
    }

    /// Whether a host that this process has never heard may only be starting later than it did. That holds at first,
    /// and then for as long as the ledger's list keeps growing.
    pub fn expects(&self, host: &HostName) -> bool {
        let is_growing = self.hosts.last_arrival().is_some_and(|at| self.now - at < RECOVERY);
        (self.now < Moment::START + START_SPREAD || is_growing) && !self.liveness.has_heard(host)
    }

    /// Whether a host could serve a tenant of this ledger group. A group that this host misses too is no fault of that one.
    pub fn can_own(&self, host: &HostName, status: &Status, group: usize) -> bool {
        // The length is short while its own anchors get through, but it needs the leader for a fence.
        let is_deaf = matches!(self.opinion(host), Opinion::Alive(it, _) if it.deafness(group).is_some());
        status.willing && !(is_deaf && self.health.heard_for(group, self.now) >= DEAF)
    }

    /// The mirror that has been lost longest, if every other is lost too or has a disk that would hold writes up.
    pub fn mirror_to_replace<'a>(
        &self,
        mirrors: &'a [HostName],
        is_lost: impl Fn(&HostName) -> bool,
    ) -> Option<&'a HostName> {
        let lost = mirrors.iter().filter(|it| is_lost(it)).max_by_key(|it| self.missed_for(it))?;
        mirrors.iter().all(|mirror| is_lost(mirror) || self.has_bad_disk(mirror)).then_some(lost)
    }

    /// The hosts that would take a copy beside these mirrors: the cell's, and then its standbys.
    pub fn spares(&self, mirrors: &[HostName]) -> Vec<HostName> {
        self.hosts.peers().filter(|it| !mirrors.contains(it) && self.is_willing(it)).cloned().collect()
    }

    /// Where a tenant belongs after its owner has had to give it up. A home that has lost its copy may be gone for good,
    /// so it stands only if an operator has chosen it or drained it.
    pub fn placement_after_loss(&self, lineup: &Lineup) -> Placement {
        let Placement { home, pinned } = &lineup.placement;
        let stands = |home: &&HostName| {
            lineup.is_held_by(home)
                || (*pinned || self.hosts.is_draining(home)) && !self.revoked.contains(*home)
        };
        let home = home.as_ref().filter(stands).unwrap_or(&lineup.owner.host);
        Placement { home: Some(home.clone()), pinned: *pinned }
    }

    /// The hosts with which this one shares a tenant, the rest of its cell, and the cell's standbys. So their number
    /// does not grow with the fleet.
    pub fn neighbours(&self) -> BTreeSet<Endpoint> {
        let lineups = self.tenants.held.iter().map(|(held, _)| &held.lineup);
        let names = BTreeSet::from_iter(lineups.clone().flat_map(Lineup::holders).chain(self.hosts.peers()));
        let listed = names.iter().filter_map(|name| self.hosts.owner(name));
        let owners = BTreeSet::from_iter(lineups.map(|lineup| &lineup.owner).chain(listed));
        let proven = names.iter().flat_map(|name| self.liveness.proven_ports(name, self.at)).cloned();
        let mut ports = BTreeSet::from_iter(owners.into_iter().map(Endpoint::from).chain(proven));
        ports.remove(&Endpoint::from(&self.me));
        ports
    }

    /// It is draining or starved, or its disk is full, slow or failing.
    pub fn should_own_nothing(&self) -> bool {
        self.health.has_bad_disk()
            || self.hosts.is_draining(&self.me.host)
            || self.health.starvation.is_starved()
    }

    /// Whether a host that is willing is clearly free of what makes this one give tenants up. One that is on the brink would
    /// only hand them back.
    pub fn is_better_off(&self, host: &HostName) -> bool {
        let Health { vitals, disk, .. } = &self.health;
        if vitals.is_disk_failing || disk.is_slow() || self.hosts.is_draining(&self.me.host) {
            true
        } else if vitals.is_disk_full {
            self.status_of(host).is_some_and(|status| status.room_bytes > 0 || status.is_settled())
        } else {
            self.strain_of(host).is_some_and(Strain::has_room)
        }
    }

    /// That of a neighbour which is alive.
    pub fn strain_of(&self, host: &HostName) -> Option<Strain> {
        self.strains.get(host).copied().filter(|_| matches!(self.opinion(host), Opinion::Alive(..)))
    }

    /// Whether `next` takes a tenant from this process for some trouble of its own, and is to bring it back.
    pub fn is_loss(&self, tenant: &Tenant, next: &Descriptor) -> bool {
        let me = &self.me.host;
        self.tenants.held.get(tenant).is_some_and(|it| it.situation.lineup.owner.run == self.me.run)
            && next.owner.host != *me
            && next.placement.home.as_ref() == Some(me)
            && !self.hosts.is_draining(me)
    }

    pub fn am_willing(&self) -> bool {
        !self.health.vitals.is_leaving && self.health.vitals.knows_its_tenants && !self.should_own_nothing()
    }

    pub fn has_hung(&self) -> bool {
        self.liveness.clock().since_tick(self.at) >= HUNG
    }

    /// With one copy, a tenant that its owner does not serve may be on a drive that is yet to be put back. That would hide
    /// whatever the host had been given meanwhile.
    fn may_lack_its_drive(&self) -> bool {
        self.copies == 1
            && self.tenants.held.count(|it| it.lineup.owner.host == self.me.host && !it.is_shipped) > 0
    }

    pub fn status(&self) -> Status {
        let Health { vitals, disk, last_disk_fault, .. } = &self.health;
        Status {
            willing: self.am_willing(),
            has_bad_disk: self.health.has_bad_disk(),
            had_disk_fault: last_disk_fault.is_some_and(|at| self.now - at < FAULT_MEMORY),
            leaving: vitals.is_leaving,
            age: self.now - Moment::START,
            // A process that wakes may be asked before its next tick.
            well_for: if self.has_hung() || self.may_lack_its_drive() {
                Duration::ZERO
            } else {
                self.health.well_for(self.now)
            },
            disk_lag: disk.usual_lag(),
            chore_bytes: vitals.chore_bytes,
            promised: vitals.promised,
            room_bytes: vitals.room_bytes,
            owned: self.tenants.owned.len(),
            held: self.tenants.held.len(),
            most_held: self.most_held,
        }
    }

    pub fn heartbeat(&self) -> Heartbeat {
        let (deaf, misses) = (self.health.cut_off(self.now), self.liveness.misses(self.at));
        Heartbeat { run: self.me.run, status: self.status(), deaf, misses }
    }
}
