//! Every decision of one host about placement: events in, actions out. No I/O, and time is an argument.
//!
//! - A tenant has at most one job or order at a time, and one read of its head. Nothing else that is under way grows
//!   with the number of tenants.
//! - No served tenant is drained while its ledger group has no leader.
//! - Tenants that cannot write go first, and wait for no limit, unless they are many and have no clients.
//! - All other work takes its turn in the [`budget`], and so yields to clients.
//! - A plan costs in proportion to the [cohorts](crate::view::cohorts), and to the tenants that have changed. Those that
//!   only wait are looked at again at a fixed rate, however many they are.
//!
//! Nothing here decides safety. Each change is a fence, so a wrong guess costs time.

mod admission;
mod balance;
mod beat;
mod budget;
mod cost;
mod failover;
mod messages;
mod offers;
mod remedies;
mod setbacks;
mod takeover;
#[cfg(test)]
mod tests;
mod upkeep;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::{Head, HostName, TenantName};
use keelbox_machine::{Backoff, Moment};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::Instant;

use self::{
    balance::Balance, budget::Budget, cost::Backlog, failover::Failover, offers::DiskFaults,
    setbacks::Setbacks,
};
pub(crate) use self::{failover::Doubt, messages::*, remedies::Remedies, upkeep::HANDOVERS_AT_ONCE};
use crate::view::{Settings, View, liveness::Opinion, strain::Strain};

/// How often an owner sees to its tenants, and works out who its neighbours are.
const ROUND: Duration = Duration::from_millis(200);
/// How often it plans while a time-out may be about to run out.
const UNEASY_TICK: Duration = Duration::from_millis(20);
/// The pause between two readings of the list of hosts. It is shorter at first, as the others may be starting too.
const LISTING: Backoff = Backoff::new(Duration::from_millis(200), crate::view::hosts::LIST_EVERY);
/// The list is read again for a new tenant if it is older than this.
const LIST_FRESH: Duration = Duration::from_millis(100);
/// How long a host's answer stands in for its heartbeats.
const ANSWER_FRESH: Duration = Duration::from_secs(1);
/// Tenants that only wait are looked at again, or have their heads read, at this rate in all.
const LOOKS_PER_SECOND: u32 = 1000;

/// Why a tenant is busy.
#[derive(Debug, PartialEq, Eq)]
enum Errand {
    /// An operator or another host has asked for it, or this host is stopping.
    Order,
    Takeover,
    Offer,
    Amendment,
    Handover(HostName),
    Gift(HostName),
}

pub(crate) struct Planner {
    view: View,
    busy: BTreeMap<TenantName, Errand>,
    /// How many of those are handovers, to each host.
    handovers: BTreeMap<HostName, usize>,
    failover: Failover,
    faults: DiskFaults,
    backlog: Backlog,
    budget: Budget,
    balance: Balance,
    setbacks: Setbacks,
    last_round: Moment,
    listing: Backoff,
    /// Never, while the list is being read.
    list_due: Moment,
    /// The hosts that have been asked how they are.
    asking: BTreeSet<HostName>,
    is_asking_isolation: bool,
    random: SmallRng,
    actions: Vec<Action>,
}

impl Planner {
    /// The `seed` only spreads pauses out.
    pub fn new(settings: Settings, seed: u64, at: Instant) -> Self {
        Self {
            view: View::new(settings, at),
            busy: BTreeMap::new(),
            handovers: BTreeMap::new(),
            failover: Failover::default(),
            faults: DiskFaults::default(),
            backlog: Backlog::default(),
            budget: Budget::default(),
            balance: Balance::default(),
            setbacks: Setbacks::default(),
            last_round: Moment::START,
            listing: LISTING,
            list_due: Moment::START,
            asking: BTreeSet::new(),
            is_asking_isolation: false,
            random: SmallRng::seed_from_u64(seed),
            actions: Vec::new(),
        }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// What goes with this host's heartbeats.
    pub fn strain(&self) -> Strain {
        let mut strain = self.view.health.starvation.strain();
        strain.pressure = self.budget.pressure();
        strain
    }

    pub fn handle(&mut self, event: Event, at: Instant) {
        self.view.advance(at);
        let (at, now, view) = (self.view.at, self.view.now, &mut self.view);
        match event {
            Event::Vitals(vitals) => view.health.vitals = vitals,
            Event::Tick(sample) => self.tick(sample),
            Event::Waited(waits) => self.budget.note(waits, now),
            Event::Changed(tenant, standing) => {
                if standing.as_ref().is_some_and(|(it, _)| view.is_loss(&tenant, it.head.descriptor())) {
                    view.health.note_loss(now);
                }
                view.tenants.note(&tenant, standing, &view.me.host, (self.last_round, now));
                self.failover.forget_stale_head(&tenant, view);
            }
            Event::Wanted(name) => view.tenants.want(name, now),
            Event::DiskFault(name) => {
                (view.health.well_since, view.health.last_disk_fault) = (now, Some(now));
                self.faults.note(name, now);
            }
            Event::Heard(port, heartbeat, strain) => {
                view.liveness.heard(&port, heartbeat, at);
                view.strains.extend(strain.map(|strain| (port.host, strain)));
            }
            Event::Refused(port, began) => view.liveness.refused(&port, began, at),
            Event::Listed(hosts) => {
                view.hosts.update(hosts, now);
                let pause = self.listing.pause();
                self.list_due = self.in_about(pause);
            }
            Event::Answered(host, status) => {
                assert!(self.asking.remove(&host), "only a host that was asked answers");
                view.answers.insert(host, (status, now));
            }
            Event::Isolation(is_isolated) => self.note_isolation(is_isolated),
            Event::RunState(group, run, state) => self.failover.note_run(group, run, state, now),
            Event::HeadRead(tenant, reading) => self.note_head(&tenant, reading),
            Event::Ended(name, outcome) => self.end(name, outcome),
        }
    }

    /// What to do now.
    pub fn plan(&mut self, gauges: &dyn Gauges, at: Instant) -> Vec<Action> {
        self.view.advance(at);
        let is_round = self.view.now - self.last_round >= ROUND;
        if is_round {
            self.review();
        }
        if !self.view.health.vitals.is_stopping {
            self.fail_over(gauges);
            self.offer_what_fails(gauges);
            if is_round {
                self.keep_up(gauges);
            }
            self.even_out(gauges);
            if self.list_due <= self.view.now {
                self.list();
            }
        }
        std::mem::take(&mut self.actions)
    }

    /// When to plan again, if nothing happens before.
    pub fn next_plan(&self) -> Instant {
        let View { liveness, at, now, .. } = &self.view;
        let is_uneasy = liveness.is_uneasy(*at) || self.failover.is_uneasy(*now);
        if is_uneasy { self.tick_due().min(*at + UNEASY_TICK) } else { self.tick_due() }
    }

    pub fn tick_due(&self) -> Instant {
        self.view.liveness.clock().tick_due()
    }

    /// Keeps the planner's hands off a tenant until [`Event::Ended`]. False if it is busy already.
    pub fn reserve(&mut self, name: &TenantName) -> bool {
        !self.busy.contains_key(name) && self.busy.insert(name.clone(), Errand::Order).is_none()
    }

    /// Has the list of hosts read unless it is fresh, and says whether there is a reading to wait for.
    pub fn refresh_list(&mut self) -> bool {
        let is_stale = self.view.hosts.listed_at().is_none_or(|at| self.view.now - at > LIST_FRESH);
        if is_stale && self.list_due != Moment::NEVER {
            self.list_due = self.view.now;
        }
        is_stale
    }

    fn review(&mut self) {
        let view = &mut self.view;
        self.last_round = view.now;
        view.answers.retain(|_, (_, at)| view.now - *at < ANSWER_FRESH);
        self.setbacks.forget_old(view.now);
        view.tenants.forget_old_wants(view.now);
        let neighbours = view.neighbours();
        let since = |host: &HostName| *view.tenants.missed.get(host).unwrap_or(&view.now);
        let missed = neighbours.iter().map(|port| &port.host).filter(|host| view.missed_for(host).is_some());
        view.tenants.missed = missed.map(|host| (host.clone(), since(host))).collect();
        if view.liveness.watch(&neighbours, view.at) {
            self.actions.push(Action::Watch(neighbours));
        }
        // The others should soon know of a seat that has changed hands.
        if view.hosts.set_seated(view.tenants.usual_holders(&view.me.host)) {
            self.refresh_list();
        }
    }

    fn list(&mut self) {
        self.list_due = Moment::NEVER;
        let (is_steady, view) = (cost::is_cell_steady(&self.view), &mut self.view);
        let ties = view.health.vitals.knows_its_tenants.then(|| {
            view.hosts.set_seated(view.tenants.usual_holders(&view.me.host));
            let held = Vec::from_iter(view.tenants.held.iter().map(|(held, all)| (&held.lineup, all.len())));
            view.hosts.review_ties(&held, is_steady)
        });
        self.actions.push(Action::List(ties));
    }

    /// Asks a host how it is, unless its heartbeats say so or it has just answered.
    fn ask_status(&mut self, host: &HostName) {
        let has_answered = self.view.answers.get(host).is_some_and(|(_, at)| self.view.now - *at < ROUND);
        if matches!(self.view.opinion(host), Opinion::Unknown)
            && !has_answered
            && self.asking.insert(host.clone())
        {
            self.actions.push(Action::AskStatus(host.clone()));
        }
    }

    fn start(&mut self, head: Head, errand: Errand, job: Job) {
        if let Errand::Handover(to) = &errand {
            *self.handovers.entry(to.clone()).or_default() += 1;
        }
        let earlier = self.busy.insert(head.descriptor().name.clone(), errand);
        assert_eq!(earlier, None, "a tenant has one job at a time");
        self.actions.push(Action::Run(head, job));
    }

    fn end(&mut self, name: TenantName, outcome: Outcome) {
        let (now, has_failed) = (self.view.now, outcome == Outcome::Failed);
        let errand = self.busy.remove(&name).expect("only what has begun ends");
        self.failover.idle_takeovers.end(&name);
        if outcome == Outcome::Declined {
            self.budget.give_back(now);
        }
        let next_takeover = if errand == Errand::Takeover { self.in_about(failover::RETRY) } else { now };
        let next_look = if outcome == Outcome::Declined { now + self.between_looks() } else { now };
        self.view.tenants.held.look_again_by_name(&name, next_takeover);
        self.view.tenants.owned.look_again_by_name(&name, next_look);
        match errand {
            Errand::Order | Errand::Takeover | Errand::Offer => {}
            Errand::Amendment => self.setbacks.note((self.view.me.host.clone(), Some(name)), has_failed, now),
            Errand::Handover(to) => {
                self.handovers.entry(to.clone()).and_modify(|count| *count -= 1);
                self.handovers.retain(|_, count| *count > 0);
                self.setbacks.note((to, Some(name)), has_failed, now);
            }
            Errand::Gift(to) => {
                self.view.answers.remove(&to);
                self.setbacks.note((to, None), has_failed, now);
                self.end_step(!has_failed);
            }
        }
    }

    /// The least pause between two looks at a tenant that only waits.
    fn between_looks(&self) -> Duration {
        Duration::from_secs(self.view.tenants.held.len().max(1) as u64) / LOOKS_PER_SECOND
    }

    /// After half to one and a half times `pause`.
    fn in_about(&mut self, pause: Duration) -> Moment {
        self.view.now + pause.mul_f64(self.random.random_range(0.5..1.5))
    }
}
