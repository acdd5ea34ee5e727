//! An owner that cannot serve its tenants offers them to their mirrors, rather than wait to be found out.
//!
//! A mirror is offered a tenant for want of the ledger only if it has heard the ledger all the while. When the
//! ledger itself is away every host is deaf, and nothing moves.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::{Head, HostName, TenantName};
use tokio::time::{Instant, sleep};

use crate::Placer;
use crate::{
    calls::{Offer, Request, Status},
    failover::placement_after_loss,
    handover::ADOPT_DEADLINE,
};
use keelbox_enclave::State;

const TICK: Duration = Duration::from_millis(100);
/// A group that has not answered for this long is not being heard.
const UNHEARD: Duration = Duration::from_millis(600);
/// The ticks without a group after which its tenants are offered. Ticks, so that a paused process has not counted.
const DEAF_TICKS: u32 = 25;
/// A process that has not ticked for this long has hung, and may have lost its tenants meanwhile.
const HUNG: Duration = Duration::from_secs(1);
/// How long a mirror must have heard the ledger, to be offered a deaf owner's tenant.
const HEARING: Duration = Duration::from_secs(3);
/// A tenant is offered when its disk has failed this often, or has failed and it stays unserved for this long.
const DISK_FAULTS: u32 = 3;
const DISK_PATIENCE: Duration = Duration::from_secs(1);
/// Faults further apart than this have nothing to do with each other.
const FAULT_MEMORY: Duration = Duration::from_secs(10);

pub(crate) struct Health {
    groups: Vec<Hearing>,
    faults: BTreeMap<TenantName, Faults>,
    well_since: Instant,
    last_tick: Instant,
}

#[derive(Clone)]
struct Hearing {
    since: Instant,
    deaf_ticks: u32,
}

struct Faults {
    count: u32,
    first: Instant,
    last: Instant,
}

impl Health {
    pub fn new(groups: usize) -> Self {
        let now = Instant::now();
        Self {
            groups: vec![Hearing { since: now, deaf_ticks: 0 }; groups],
            faults: BTreeMap::new(),
            well_since: now,
            last_tick: now,
        }
    }

    pub fn note_disk_fault(&mut self, name: &TenantName) {
        let now = Instant::now();
        let faults = self.faults.entry(name.clone()).or_insert(Faults { count: 0, first: now, last: now });
        (faults.count, faults.last, self.well_since) = (faults.count + 1, now, now);
    }

    /// Takes how long ago each group was heard, and returns the groups that this host is deaf to.
    fn tick(&mut self, unheard: impl Iterator<Item = Duration>, willing: bool) -> BTreeSet<usize> {
        let now = Instant::now();
        for (group, unheard) in self.groups.iter_mut().zip(unheard) {
            group.deaf_ticks = if unheard < UNHEARD { 0 } else { group.deaf_ticks.saturating_add(1) };
            if group.deaf_ticks > 0 {
                group.since = now;
            }
        }
        self.faults.retain(|_, faults| now - faults.last < FAULT_MEMORY);
        let deaf: BTreeSet<_> =
            (0..self.groups.len()).filter(|&at| self.groups[at].deaf_ticks >= DEAF_TICKS).collect();
        if !willing || !deaf.is_empty() || self.has_hung() {
            self.well_since = now;
        }
        self.last_tick = now;
        deaf
    }

    fn has_hung(&self) -> bool {
        self.last_tick.elapsed() >= HUNG
    }

    /// A process that wakes may be asked before its next tick.
    fn well_for(&self) -> Duration {
        if self.has_hung() { Duration::ZERO } else { self.well_since.elapsed() }
    }
}

/// A tenant that another host should take.
struct Trouble {
    head: Head,
    cause: Cause,
}

#[derive(Clone, Copy, Debug)]
enum Cause {
    FailingDisk,
    MuchIsMissing,
    DeafToGroup(usize),
}

impl Placer {
    pub(crate) fn status(&self) -> Status {
        let (willing, (owned, held)) = (self.is_willing(), self.env.mirrors.counts());
        let health = self.health.lock();
        let hearing = health.groups.iter().map(|group| group.since.elapsed()).collect();
        Status { willing, well_for: health.well_for(), hearing, owned, held }
    }

    fn is_willing(&self) -> bool {
        let env = &self.env;
        let unable =
            env.stopping.is_cancelled() || env.store.stats().is_full || !self.enclave.knows_its_tenants();
        !unable && !self.is_draining(&env.me.host)
    }

    pub(crate) async fn watch_own_health(self) {
        let env = &self.env;
        let mut offering: Option<tokio::task::JoinHandle<_>> = None;
        loop {
            sleep(TICK).await;
            let unheard = (0..env.ledger.groups()).map(|group| env.ledger.last_heard(group).elapsed());
            let willing = self.is_willing();
            let deaf = self.health.lock().tick(unheard, willing);
            if offering.as_ref().is_none_or(|task| task.is_finished()) {
                let troubles = self.troubles(&deaf);
                offering = (!troubles.is_empty()).then(|| tokio::spawn(self.clone().offer_all(troubles)));
            }
        }
    }

    fn troubles(&self, deaf: &BTreeSet<usize>) -> Vec<Trouble> {
        let env = &self.env;
        let served = |name| self.enclave.report_of(name).is_some_and(|report| report.state == State::Serving);
        let faults = self
            .health
            .lock()
            .faults
            .iter()
            .map(|(name, it)| (name.clone(), it.count, it.first))
            .collect::<Vec<_>>();
        let failing = faults.iter().filter(|(name, count, first)| {
            *count >= DISK_FAULTS || (first.elapsed() > DISK_PATIENCE && !served(name))
        });
        let failing = failing.flat_map(|(name, ..)| env.mirrors.held(name));
        let mut troubles: Vec<_> =
            failing.map(|held| Trouble { head: held.head, cause: Cause::FailingDisk }).collect();
        for head in env.mirrors.better_elsewhere() {
            troubles.push(Trouble { head, cause: Cause::MuchIsMissing });
        }
        if !deaf.is_empty() {
            for held in self.enclave.tenants().iter().flat_map(|tenant| env.mirrors.held(tenant.name())) {
                let group = env.layout.group_of(&held.head.descriptor().name);
                troubles.extend(
                    deaf.get(&group).map(|_| Trouble { head: held.head, cause: Cause::DeafToGroup(group) }),
                );
            }
        }
        troubles.retain(|trouble| trouble.head.descriptor().owner.host == env.me.host);
        troubles
    }

    async fn offer_all(self, troubles: Vec<Trouble>) {
        let holders = troubles.iter().flat_map(|trouble| trouble.head.descriptor().holders().skip(1));
        let statuses = self.statuses(holders.cloned().collect::<BTreeSet<_>>()).await;
        futures::future::join_all(troubles.iter().map(|trouble| self.offer(trouble, &statuses))).await;
    }

    async fn offer(&self, trouble: &Trouble, statuses: &BTreeMap<HostName, Status>) {
        let (descriptor, generation) = (trouble.head.descriptor(), trouble.head.generation());
        let Some(_busy) = self.busy(&descriptor.name) else { return };
        let fit = |status: &Status| match trouble.cause {
            Cause::DeafToGroup(group) => status.hearing.get(group).is_some_and(|&hearing| hearing >= HEARING),
            // A host whose own disk is failing would only hand the tenant back.
            Cause::FailingDisk => status.willing && status.well_for >= FAULT_MEMORY,
            Cause::MuchIsMissing => status.willing,
        };
        let holders = descriptor.holders().skip(1);
        for holder in holders.filter(|&holder| statuses.get(holder).is_some_and(fit)) {
            let (name, from) = (descriptor.name.clone(), Some(self.env.me.run));
            let (placement, bar) =
                (placement_after_loss(descriptor), descriptor.owner.run == self.env.me.run);
            let request = Request::Adopt(Offer { name, generation, from, bar, placement, limit: None });
            if let Some(Ok(head)) = self.ask_for_fence(holder, None, request, ADOPT_DEADLINE).await {
                tracing::warn!(tenant = %descriptor.name, to = %holder, cause = ?trouble.cause, "handed over a tenant that cannot be served here");
                return self.enclave.take_up(head);
            }
        }
    }
}
