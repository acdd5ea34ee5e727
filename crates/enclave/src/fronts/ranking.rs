//! The few tenants that have been busiest, and have had most errors, between the last two scrapes.
//!
//! Requests are read from the meters that bill them, so ranking adds nothing to a request.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_chain::TenantName;
use tokio::time::Instant;

use crate::{Meter, Traffic};

/// How many tenants a host names in each metric.
const LEADERS: usize = 10;
/// A scrape that comes sooner after the last gets the same figures.
const LEAST_SPAN: Duration = Duration::from_millis(900);
/// Errors are counted for this many tenants between two scrapes. A stranger can name any.
const MAX_FAILING: usize = 4096;

pub const METRICS: [(&str, &str); 3] = [
    ("top_tenant_requests_per_second", "The ten tenants that this host has lately served most requests"),
    ("top_tenant_bytes_per_second", "The ten tenants that this host has lately served most traffic"),
    ("top_tenant_errors_per_second", "The ten tenants that this host has lately given most errors"),
];

/// For each of the [`METRICS`], the highest first.
type Leaders = [Vec<(TenantName, f64)>; 3];

pub struct Ranking {
    /// Each with its reading at the start of the span.
    meters: BTreeMap<TenantName, (Arc<Meter>, Traffic)>,
    errors: BTreeMap<TenantName, u64>,
    since: Instant,
    last: Leaders,
}

impl Ranking {
    pub fn new(now: Instant) -> Self {
        Self { meters: BTreeMap::new(), errors: BTreeMap::new(), since: now, last: Leaders::default() }
    }

    pub fn watch(&mut self, tenant: &TenantName, meter: &Arc<Meter>) {
        if self.meters.get(tenant).is_none_or(|(known, _)| !Arc::ptr_eq(known, meter)) {
            self.meters.insert(tenant.clone(), (meter.clone(), meter.read()));
        }
    }

    pub fn note_errors(&mut self, tenant: &TenantName, more: u64) {
        if let Some(errors) = self.errors.get_mut(tenant) {
            *errors += more;
        } else if self.errors.len() < MAX_FAILING {
            self.errors.insert(tenant.clone(), more);
        }
    }

    pub fn leaders(&mut self, now: Instant) -> Leaders {
        let span = now - self.since;
        if span >= LEAST_SPAN {
            let used = Vec::from_iter(self.meters.iter_mut().map(|(tenant, (meter, before))| {
                let reading = meter.read();
                (tenant, reading - std::mem::replace(before, reading))
            }));
            self.last = [
                highest(used.iter().map(|(tenant, it)| (*tenant, it.requests)), span),
                highest(used.iter().map(|(tenant, it)| (*tenant, it.received_bytes + it.sent_bytes)), span),
                highest(self.errors.iter().map(|(tenant, errors)| (tenant, *errors)), span),
            ];
            // The other is that of the host's usage. Any session has one more.
            self.meters.retain(|_, (meter, _)| Arc::strong_count(meter) > 2);
            (self.errors, self.since) = (BTreeMap::new(), now);
        }
        self.last.clone()
    }
}

fn highest<'a>(
    counts: impl Iterator<Item = (&'a TenantName, u64)>,
    span: Duration,
) -> Vec<(TenantName, f64)> {
    let mut counts = Vec::from_iter(counts.filter(|(_, count)| *count > 0));
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    let rate = |&(tenant, count): &(&TenantName, u64)| (tenant.clone(), count as f64 / span.as_secs_f64());
    counts.iter().take(LEADERS).map(rate).collect()
}

#[test]
fn however_many_tenants_fail_ten_are_named_and_only_while_they_do() {
    let (now, second) = (Instant::now(), Duration::from_secs(1));
    let mut ranking = Ranking::new(now);
    (1..=10_000).for_each(|number| ranking.note_errors(&format!("t{number}").parse().unwrap(), number));
    let [_, _, failing] = ranking.leaders(now + 2 * second);
    assert_eq!((failing.len(), failing[0].0.as_str(), failing[0].1), (LEADERS, "t4096", 2048.0));
    assert_eq!(ranking.leaders(now + 2 * second)[2], failing);
    assert_eq!(ranking.leaders(now + 3 * second), Leaders::default());
}
