//! An owner whose disk cannot serve a tenant offers it to its mirrors, rather than wait to be found out.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use keelbox_chain::{Head, TenantName};
use keelbox_enclave::State;
use tokio::time::{Instant, sleep};

use crate::{
    Placer,
    calls::{Offer, Request, Status},
    handover::ADOPT_DEADLINE,
};

const TICK: Duration = Duration::from_millis(100);
/// A tenant is offered when its disk has failed this often, or has failed and it stays unserved for this long.
const DISK_FAULTS: u32 = 3;
const DISK_PATIENCE: Duration = Duration::from_secs(1);
/// Faults further apart than this have nothing to do with each other.
const FAULT_MEMORY: Duration = Duration::from_secs(10);

/// The recent disk faults of each tenant.
#[derive(Default)]
pub(crate) struct DiskFaults(BTreeMap<TenantName, Faults>);

#[derive(Clone, Copy)]
struct Faults {
    count: u32,
    first: Instant,
    last: Instant,
}

impl DiskFaults {
    pub fn note(&mut self, name: TenantName) {
        let now = Instant::now();
        let faults = self.0.entry(name).or_insert(Faults { count: 0, first: now, last: now });
        (faults.count, faults.last) = (faults.count + 1, now);
    }

    fn recent(&mut self) -> BTreeMap<TenantName, Faults> {
        self.0.retain(|_, faults| faults.last.elapsed() < FAULT_MEMORY);
        self.0.clone()
    }
}

#[derive(Clone, Copy, Debug)]
enum Cause {
    FailingDisk,
    MuchIsMissing,
}

impl Placer {
    pub(crate) async fn offer_what_fails(self) {
        loop {
            sleep(TICK).await;
            join_all(self.troubles().iter().map(|(head, cause)| self.offer(head, *cause))).await;
        }
    }

    /// The tenants that another host should take.
    fn troubles(&self) -> Vec<(Head, Cause)> {
        let env = &self.env;
        let served = |name| self.enclave.report_of(name).is_some_and(|report| report.state == State::Serving);
        let faults = self.disk_faults.lock().recent();
        let failing = faults.iter().filter(|(name, faults)| {
            faults.count >= DISK_FAULTS || (faults.first.elapsed() > DISK_PATIENCE && !served(name))
        });
        let mut failing = BTreeSet::from_iter(failing.map(|(name, _)| name.clone()));
        let ailments = env.store.ailments().borrow().clone();
        failing.extend(ailments.hung_folders);
        // Those that are served are handed over instead, which their clients do not notice.
        if ailments.is_failing {
            let unserved = self.enclave.report().into_iter().filter(|report| report.served.is_none());
            failing.extend(unserved.map(|report| report.name));
        }
        let failing = failing
            .iter()
            .flat_map(|name| env.mirrors.held(name))
            .map(|held| (held.head, Cause::FailingDisk));
        let missing = env.mirrors.better_elsewhere().into_iter().map(|head| (head, Cause::MuchIsMissing));
        failing.chain(missing).filter(|(head, _)| head.descriptor().owner.host == env.me.host).collect()
    }

    async fn offer(&self, head: &Head, cause: Cause) {
        let (descriptor, generation) = (head.descriptor(), head.generation());
        let Some(_busy) = self.busy(&descriptor.name) else { return };
        let fit = |holder, status: Status| match cause {
            // A host whose own disk is failing would only hand the tenant back.
            Cause::FailingDisk => status.willing && status.well_for >= FAULT_MEMORY,
            Cause::MuchIsMissing => self.can_own(holder, &status, &descriptor.name),
        };
        for holder in descriptor.holders().skip(1) {
            if !self.status_of(holder).await.is_some_and(|status| fit(holder, status)) {
                continue;
            }
            let (name, from) = (descriptor.name.clone(), Some(self.env.me.run));
            let (placement, bar) =
                (self.placement_after_loss(descriptor), descriptor.owner.run == self.env.me.run);
            let request =
                Request::Adopt(Offer { name, generation, last: None, from, bar, placement, limit: None });
            if let Some(Ok(head)) = self.ask_for_fence(holder, None, request, ADOPT_DEADLINE).await {
                tracing::warn!(tenant = %descriptor.name, to = %holder, ?cause, "handed over a tenant that cannot be served here");
                return self.enclave.take_up(head);
            }
        }
    }
}
