//! The enclave's Prometheus metrics. The host reads them, so they hold only counts, sizes and times.

use std::{fmt, sync::Arc};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{
        MetricType,
        counter::Counter,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tokio::time::Instant;

use crate::{Enclave, State, host::Host, report::Served};

const STAGES: [(&str, &str); 4] = [
    ("queue", "from a commit's first write until it is sealed"),
    ("sync", "from sealing until the commit is on this disk"),
    ("mirror", "from then until a mirror has it too"),
    ("publish", "from sending its anchor until the ledger's verdict"),
];

pub(crate) struct Metrics {
    pub fences: Counter,
    pub refusals: Counter,
    pub takeovers: Counter,
    stages: [Histogram; 4],
    commit_bytes: Histogram,
    commit_writes: Histogram,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self {
            fences: Counter::default(),
            refusals: Counter::default(),
            takeovers: Counter::default(),
            stages: STAGES.map(|_| Histogram::new(exponential_buckets(0.000_125, 2.0, 16))),
            commit_bytes: Histogram::new(exponential_buckets(256.0, 4.0, 10)),
            commit_writes: Histogram::new(exponential_buckets(1.0, 2.0, 14)),
        };
        registry.register("fences", "Fences that this enclave has published", metrics.fences.clone());
        registry.register("takeovers", "Tenants taken from another owner", metrics.takeovers.clone());
        registry.register("refusals", "Times that a tenant has become refused", metrics.refusals.clone());
        for ((stage, span), histogram) in STAGES.iter().zip(&metrics.stages) {
            registry.register(format!("wait_{stage}_seconds"), format!("The wait {span}"), histogram.clone());
        }
        registry.register("commit_bytes", "The size of a commit", metrics.commit_bytes.clone());
        registry.register("commit_writes", "The transactions in a commit", metrics.commit_writes.clone());
        metrics
    }

    pub fn committed(&self, bytes: usize, writes: u32) {
        self.commit_bytes.observe(bytes as f64);
        self.commit_writes.observe(writes.into());
    }

    /// Takes the times at which a commit entered each stage, and left the last.
    pub fn waited(&self, times: [Instant; 5]) {
        for (stage, span) in self.stages.iter().zip(times.windows(2)) {
            stage.observe(span[1].duration_since(span[0]).as_secs_f64());
        }
    }
}

/// The gauges, counted afresh at each scrape.
struct Census(Arc<Host>);

pub(crate) fn register_census(enclave: &Enclave, registry: &mut Registry) {
    registry.register_collector(Box::new(Census(enclave.host.clone())));
}

impl fmt::Debug for Census {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Census")
    }
}

impl Collector for Census {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let reports = Enclave { host: self.0.clone() }.report();
        let mut tenants =
            encoder.encode_descriptor("tenants", "Tenants by state.", None, MetricType::Gauge)?;
        for state in State::ALL {
            let count = reports.iter().filter(|report| report.state == state).count();
            ConstGauge::new(count as f64).encode(tenants.encode_family(&[("state", state.as_str())])?)?;
        }

        let served = || reports.iter().filter_map(|report| report.served.as_ref());
        let sum = |of: fn(&Served) -> u64| served().map(of).sum::<u64>() as f64;
        let missing =
            sum(|it| it.head.descriptor().mirrors.len().saturating_sub(it.whole_mirrors.len()) as u64);
        let oldest = served().filter_map(|it| it.oldest_pending).max().unwrap_or_default();
        let store = self.0.store.stats();
        let gauges = [
            (
                "oldest_pending_write_seconds",
                "The age of the oldest unacknowledged write.",
                oldest.as_secs_f64(),
            ),
            ("missing_copies", "Mirrors of served tenants that are not whole.", missing),
            ("cleaning_debt_bytes", "Dead bytes that cleaning owes.", sum(|it| it.stats.debt_bytes)),
            ("live_bytes", "Live bytes of served tenants.", sum(|it| it.stats.live_bytes)),
            ("region_bytes", "Bytes on disk of served tenants.", sum(|it| it.stats.disk_bytes)),
            ("unfolded_bytes", "Commits that no checkpoint has folded.", store.unfolded_bytes as f64),
            ("cache_bytes", "The size of the block cache.", store.cache_bytes as f64),
            ("disk_free_bytes", "Free space on the host's disk.", store.free_bytes as f64),
        ];
        for (name, help, value) in gauges {
            ConstGauge::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)?;
        }
        Ok(())
    }
}
