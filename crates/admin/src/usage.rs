//! What every tenant stores and has asked for, for billing.
//!
//! Each host counts what it has served, so a tenant's traffic is the sum over all hosts that have ever owned it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::{Head, HostName, TenantId, TenantName};
use keelbox_enclave::{
    Traffic,
    admin::{Order, Outcome},
};
use serde::Serialize;

use crate::{Admin, ORDER};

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
    /// The hosts that did not answer, and whose counts are therefore left out.
    pub missing_hosts: Vec<HostName>,
    pub tenants: Vec<TenantUsage>,
}

impl Admin {
    /// Every tenant, in the order of their names. A deleted one is there if it had any traffic.
    pub async fn usage(&self) -> Result<Usage> {
        let (heads, heard) = tokio::try_join!(self.heads(), self.of_ledger(self.ledger.hosts()))?;
        let live = || heads.iter().filter(|head| !head.is_deleted());
        let places = self.places(live(), &heard);
        let answers = join_all(places.iter().map(|place| self.order(place, Order::Usage, ORDER))).await;

        let listed = self.known.iter().map(|place| &place.host);
        let expected: BTreeSet<_> = listed.chain(live().map(|head| &head.descriptor().owner.host)).collect();
        let mut missing: BTreeSet<_> =
            places.iter().map(|place| &place.host).filter(|host| expected.contains(host)).collect();
        let (mut stored, mut counted) = (BTreeMap::new(), BTreeMap::new());
        for answer in answers {
            let Ok(Outcome::Usage(report, totals)) = answer else { continue };
            missing.remove(&report.me.host);
            for served in report.tenants.into_iter().filter_map(|tenant| tenant.served) {
                let newest = stored.entry(served.tenant).or_insert((0, 0));
                *newest = (served.generation, served.used_bytes).max(*newest);
            }
            // A host and its clones began with the same counts, so only one of them is believed.
            for (tenant, traffic) in totals {
                let highest = counted.entry((tenant, report.me.host.clone())).or_default();
                *highest = traffic.max(*highest);
            }
        }
        let mut sums = BTreeMap::<_, Traffic>::new();
        counted.into_iter().for_each(|((tenant, _), traffic)| *sums.entry(tenant).or_default() += traffic);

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
        Ok(Usage {
            missing_hosts: missing.into_iter().cloned().collect(),
            tenants: billed.map(usage).collect(),
        })
    }
}
