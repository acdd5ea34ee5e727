//! An owner whose disk cannot serve a tenant offers it to the other holders, rather than wait to be found out.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::{HostName, TenantName};
use keelbox_enclave::State;
use keelbox_machine::Moment;

use super::{Cause, Errand, Gauges, Job, Planner};
use crate::view::{FAULT_MEMORY, View, tenants::Lineup};

/// A tenant is offered when its disk has failed this often, or has failed and it stays unserved for this long.
const DISK_FAULTS: u32 = 3;
const DISK_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct DiskFaults {
    recent: BTreeMap<TenantName, Faults>,
    /// What the last tick found, until it has been acted on.
    sampled: Option<BTreeMap<TenantName, Cause>>,
}

struct Faults {
    count: u32,
    first: Moment,
    last: Moment,
}

impl DiskFaults {
    pub fn note(&mut self, name: TenantName, now: Moment) {
        let faults = self.recent.entry(name).or_insert(Faults { count: 0, first: now, last: now });
        (faults.count, faults.last) = (faults.count.saturating_add(1), now);
    }

    pub fn sample(&mut self, hung: BTreeSet<TenantName>, lacking: Vec<TenantName>, now: Moment) {
        self.recent.retain(|_, faults| now - faults.last < FAULT_MEMORY);
        let hung = hung.into_iter().map(|name| (name, Cause::FailingDisk));
        self.sampled =
            Some(hung.chain(lacking.into_iter().map(|name| (name, Cause::MuchIsMissing))).collect());
    }
}

/// The holders that could take a tenant of this host's.
fn takers(view: &View, lineup: &Lineup, is_served: bool, cause: Cause) -> Vec<HostName> {
    let vitals = &view.health.vitals;
    // A host whose own folders fail might hand the tenant back, but not to a disk that has failed altogether.
    let may_bounce = cause == Cause::FailingDisk && !vitals.is_disk_failing;
    // A full, slow or drained host is better than none. One that lacks only room gains nothing by another such.
    let takes_any =
        cause == Cause::FailingDisk && (vitals.is_disk_failing || !is_served && !vitals.is_disk_full);
    let is_fit = |holder: &&HostName| {
        let status = view.status_of(holder).filter(|status| !(may_bounce && status.had_disk_fault));
        status.is_some_and(|status| {
            view.can_own(holder, status, lineup.group)
                || takes_any && !status.leaving && !status.had_disk_fault
        })
    };
    let can_offer = lineup.owner.host == view.me.host && view.health.hears_leader(lineup.group);
    let mut takers = Vec::from_iter(lineup.others().filter(|_| can_offer).filter(is_fit).cloned());
    takers.sort_by_key(|it| view.status_of(it).is_none_or(|status| !view.can_own(it, status, lineup.group)));
    takers
}

fn is_elsewhere(view: &View, name: &TenantName) -> bool {
    let mut held = view.tenants.held.named(name).peekable();
    held.peek().is_some() && held.all(|(_, it)| it.situation.lineup.owner.host != view.me.host)
}

impl Planner {
    pub(super) fn offer_what_fails(&mut self, gauges: &dyn Gauges) {
        let Some(mut troubles) = self.faults.sampled.take() else { return };
        let view = &self.view;
        // A tenant that comes back is judged afresh. Its faults may have come only of a clone's work in its folder.
        self.faults.recent.retain(|name, _| !is_elsewhere(view, name));
        let failing = self.faults.recent.iter().filter(|(name, faults)| {
            faults.count >= DISK_FAULTS
                || view.now - faults.first > DISK_PATIENCE && gauges.state(name) != Some(State::Serving)
        });
        // Those that are served are handed over instead, which their clients do not notice.
        let unserved = view.tenants.held.iter().filter(|(held, _)| {
            view.health.vitals.is_disk_failing
                && !held.is_shipped
                && !takers(view, &held.lineup, false, Cause::FailingDisk).is_empty()
        });
        let unserved = unserved.flat_map(|(_, cohort)| cohort.tenants().map(|(name, _)| name));
        for name in failing.map(|(name, _)| name).chain(unserved) {
            troubles.entry(name.clone()).or_insert(Cause::FailingDisk);
        }
        for (name, cause) in troubles {
            let offer = self.view.tenants.held.named(&name).find_map(|(_, held)| {
                let lineup = &held.situation.lineup;
                let (to, placement) = (
                    takers(&self.view, lineup, held.situation.is_shipped, cause),
                    self.view.placement_after_loss(lineup),
                );
                (!to.is_empty()).then(|| (held.head.clone(), Job::Offer { cause, to, placement }))
            });
            if let Some((head, job)) = offer.filter(|_| !self.busy.contains_key(&name)) {
                self.start(head, Errand::Offer, job);
            }
        }
    }
}
