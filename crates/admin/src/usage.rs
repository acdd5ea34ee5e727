//! What every tenant stores and has asked for, for billing.
//!
//! Each host counts what it has served, so a tenant's traffic is the sum over all hosts that have ever owned it. A host
//! can hide its counts and show them again, so the sum is of the highest counts that have been [`Seen`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::{Head, HostName, RunId, TenantId, TenantName};
use keelbox_enclave::{
    Counts, State, Totals, Traffic,
    admin::{Order, Outcome},
};
use keelbox_machine::Backoff;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{Admin, ORDER};

/// A healthy tenant boots at each fence, as just after a move, and has no size meanwhile. So a host with such a tenant
/// is asked again, for about a second in all.
const WHILE_BOOTING: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));

#[derive(Clone, Debug, Serialize)]
pub struct TenantUsage {
    pub name: TenantName,
    /// A name that is used again has another id, and starts from zero.
    pub id: TenantId,
    pub deleted: bool,
    pub quota_bytes: u64,
    /// What counts against the quota. Known while the tenant is served.
    pub stored_bytes: Option<u64>,
    #[serde(flatten)]
    pub traffic: Traffic,
}

#[derive(Clone, Debug, Serialize)]
pub struct Usage {
    /// The hosts that did not answer, and whose newest counts are therefore left out.
    pub missing_hosts: Vec<HostName>,
    pub tenants: Vec<TenantUsage>,
}

/// The highest counts that hosts have reported. Its sums never fall, and never pass what was served.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    counters: BTreeMap<RunId, Totals>,
}

impl Seen {
    fn hear(&mut self, Counts { counter, totals }: Counts) {
        for (tenant, traffic) in totals {
            let highest = self.counters.entry(counter).or_default().entry(tenant).or_default();
            *highest = Traffic {
                requests: highest.requests.max(traffic.requests),
                received_bytes: highest.received_bytes.max(traffic.received_bytes),
                sent_bytes: highest.sent_bytes.max(traffic.sent_bytes),
            };
        }
    }

    fn sums(&self) -> Totals {
        let mut sums = Totals::new();
        for (tenant, traffic) in self.counters.values().flatten() {
            *sums.entry(*tenant).or_default() += *traffic;
        }
        sums
    }
}

/// What the hosts have said in one run, before it is set against the earlier ones.
pub struct Reading {
    heads: Vec<Head>,
    missing_hosts: Vec<HostName>,
    stored: BTreeMap<TenantId, (u64, u64)>,
    counts: Vec<Counts>,
}

impl Reading {
    /// Adds the counts to `seen`, and gives every tenant, in the order of their names. A deleted one is there if it had any
    /// traffic.
    pub fn add_to(self, seen: &mut Seen) -> Usage {
        let Self { heads, missing_hosts, stored, counts } = self;
        counts.into_iter().for_each(|counts| seen.hear(counts));
        let sums = seen.sums();
        let usage = |head: &Head| TenantUsage {
            name: head.descriptor().name.clone(),
            id: head.tenant(),
            deleted: head.is_deleted(),
            quota_bytes: head.descriptor().quota_bytes,
            stored_bytes: if head.is_deleted() {
                Some(0)
            } else {
                stored.get(&head.tenant()).map(|&(_, bytes)| bytes)
            },
            traffic: sums.get(&head.tenant()).copied().unwrap_or_default(),
        };
        let billed = heads.iter().filter(|head| !head.is_deleted() || sums.contains_key(&head.tenant()));
        Usage { missing_hosts, tenants: billed.map(usage).collect() }
    }
}

impl Admin {
    pub async fn usage(&self) -> Result<Reading> {
        let (heads, heard) = tokio::try_join!(self.heads(), self.of_ledger(self.ledger.hosts()))?;
        let live = || heads.iter().filter(|head| !head.is_deleted());
        let places = self.places(live(), &heard);
        let ask = |place| async move {
            let (mut answer, mut backoff) = (self.order(place, Order::Usage, ORDER).await, WHILE_BOOTING);
            while let Ok(Outcome::Usage(report, _)) = &answer
                && report.tenants.iter().any(|tenant| tenant.state == State::Booting)
                && !backoff.is_at_longest()
            {
                sleep(backoff.pause()).await;
                let Ok(newer) = self.order(place, Order::Usage, ORDER).await else { break };
                answer = Ok(newer);
            }
            answer
        };
        let answers = join_all(places.iter().map(ask)).await;

        let listed = self.known.iter().map(|place| &place.host);
        let expected: BTreeSet<_> = listed.chain(live().map(|head| &head.descriptor().owner.host)).collect();
        let asked = places.iter().map(|place| &place.host);
        let mut missing: BTreeSet<_> = asked.filter(|host| expected.contains(host)).cloned().collect();
        let (mut stored, mut counts) = (BTreeMap::new(), Vec::new());
        for answer in answers {
            let Ok(Outcome::Usage(report, counted)) = answer else { continue };
            missing.remove(&report.me.host);
            for served in report.tenants.into_iter().filter_map(|tenant| tenant.served) {
                let newest = stored.entry(served.tenant).or_insert((0, 0));
                *newest = (served.generation, served.used_bytes).max(*newest);
            }
            counts.push(counted);
        }
        Ok(Reading { heads, missing_hosts: missing.into_iter().collect(), stored, counts })
    }
}
