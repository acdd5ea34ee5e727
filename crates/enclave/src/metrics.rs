//! The enclave's Prometheus metrics. The host reads them, so they hold only counts, sizes and times.

use std::time::Instant;

use prometheus_client::{
    metrics::{
        counter::Counter,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

const STAGES: [(&str, &str); 3] = [
    ("queue", "from a commit's first write until it is sealed"),
    ("sync", "from sealing until the commit is durable on enough holders"),
    ("publish", "from sending its anchor until the ledger's verdict"),
];

pub(crate) struct Metrics {
    pub fences: Counter,
    pub refusals: Counter,
    pub cargo_bytes: Counter,
    stages: [Histogram; 3],
    commit_bytes: Histogram,
    commit_writes: Histogram,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self {
            fences: Counter::default(),
            refusals: Counter::default(),
            cargo_bytes: Counter::default(),
            stages: STAGES.map(|_| Histogram::new(exponential_buckets(0.000_125, 2.0, 16))),
            commit_bytes: Histogram::new(exponential_buckets(256.0, 4.0, 10)),
            commit_writes: Histogram::new(exponential_buckets(1.0, 2.0, 14)),
        };
        registry.register("fences", "Fences that this enclave has published", metrics.fences.clone());
        registry.register("refusals", "Times that a tenant has become refused", metrics.refusals.clone());
        let help = "Bytes of commits that this disk lacked, and that the ledger gave back";
        registry.register("stowed_cargo_bytes", help, metrics.cargo_bytes.clone());
        for ((stage, span), histogram) in STAGES.iter().zip(&metrics.stages) {
            registry.register(format!("wait_{stage}_seconds"), format!("The wait {span}"), histogram.clone());
        }
        registry.register("commit_bytes", "The size of a commit", metrics.commit_bytes.clone());
        registry.register("commit_writes", "The transactions in a commit", metrics.commit_writes.clone());
        metrics
    }

    pub fn sealed(&self, bytes: u64) {
        self.commit_bytes.observe(bytes as f64);
    }

    pub fn published(&self, transactions: u32) {
        self.commit_writes.observe(transactions.into());
    }

    /// Takes the times at which a commit entered each stage, and left the last.
    pub fn waited(&self, times: [Instant; 4]) {
        for (stage, span) in self.stages.iter().zip(times.windows(2)) {
            stage.observe(span[1].duration_since(span[0]).as_secs_f64());
        }
    }
}
