//! The enclave's Prometheus metrics. The host reads them, so they hold only counts, sizes and times.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use keelbox_chain::TenantName;
use keelbox_commit::Released;
use keelbox_ledger_client::Bare;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

const STAGES: [(&str, &str); 3] = [
    ("queue", "from a commit's first write until it is sealed"),
    ("sync", "from sealing until the commit is durable on enough holders"),
    ("publish", "from sending its anchor until the ledger's verdict"),
];

/// What a commit waits for, in the order of [`STAGES`]. A rider's last two waits overlap.
#[derive(Clone, Copy)]
pub(crate) enum Wait {
    Queue,
    Sync,
    Publish,
}

/// A longer wait counts as this in [`Waits`], so that one stalled tenant says little of the others.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// What clients have waited for: commits that have been released, from their first writes, and turns on a thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    pub commits: u64,
    pub total: Duration,
    pub turns: u64,
    pub queued: Duration,
}

impl std::ops::AddAssign for Waits {
    fn add_assign(&mut self, Self { commits, total, turns, queued }: Self) {
        self.commits += commits;
        self.total += total;
        self.turns += turns;
        self.queued += queued;
    }
}

pub(crate) struct Metrics {
    pub fences: Counter,
    pub refusals: Counter,
    pub cargo_bytes: Counter,
    pub riding_commits: Counter,
    pub committers: Gauge,
    pub committer_moves: Counter,
    bare_commits: Family<[(&'static str, &'static str); 1], Counter>,
    stages: [Histogram; 3],
    commit_bytes: Histogram,
    commit_writes: Histogram,
    released: AtomicU64,
    waited_micros: AtomicU64,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self {
            fences: Counter::default(),
            refusals: Counter::default(),
            cargo_bytes: Counter::default(),
            riding_commits: Counter::default(),
            committers: Gauge::default(),
            committer_moves: Counter::default(),
            bare_commits: Family::default(),
            stages: STAGES.map(|_| Histogram::new(exponential_buckets(0.000_125, 2.0, 16))),
            commit_bytes: Histogram::new(exponential_buckets(256.0, 4.0, 10)),
            commit_writes: Histogram::new(exponential_buckets(1.0, 2.0, 14)),
            released: AtomicU64::new(0),
            waited_micros: AtomicU64::new(0),
        };
        registry.register("fences", "Fences that this enclave has published", metrics.fences.clone());
        registry.register("refusals", "Times that a tenant has become refused", metrics.refusals.clone());
        let help = "Bytes of commits that this disk lacked, and that the ledger gave back";
        registry.register("stowed_cargo_bytes", help, metrics.cargo_bytes.clone());
        registry.register(
            "riding_commits",
            "Commits that went with their anchors",
            metrics.riding_commits.clone(),
        );
        registry.register("bare_commits", "Commits that were not let ride", metrics.bare_commits.clone());
        registry.register("committers", "The committers that the load calls for", metrics.committers.clone());
        let help = "Times that a tenant has gone from one committer to another";
        registry.register("committer_moves", help, metrics.committer_moves.clone());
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

    pub fn went_bare(&self, why: Bare) {
        self.bare_commits.get_or_create(&[("why", why.name())]).inc();
    }

    /// The histograms cannot say which wait made a slow write slow. So a commit's four can be logged together, in µs.
    pub fn released(&self, tenant: &TenantName, commit: &Released, now: Instant) {
        let Released { transactions, applied, sealed, sent, published } = *commit;
        self.commit_writes.observe(transactions.into());
        let micros = |from: Instant, to: Instant| (to - from).as_micros() as u64;
        self.released.fetch_add(1, Relaxed);
        self.waited_micros.fetch_add((now - applied).min(LONGEST_WAIT).as_micros() as u64, Relaxed);
        tracing::trace!(
            %tenant,
            transactions,
            tick = micros(applied, sealed),
            unsent = micros(sealed, sent),
            ledger = micros(sent, published),
            holders = micros(published, now),
            "a commit is released"
        );
    }

    pub fn take_waits(&self, (turns, queued): (u64, Duration)) -> Waits {
        let total = Duration::from_micros(self.waited_micros.swap(0, Relaxed));
        Waits { commits: self.released.swap(0, Relaxed), total, turns, queued }
    }

    pub fn waited(&self, wait: Wait, took: Duration) {
        self.stages[wait as usize].observe(took.as_secs_f64());
    }
}
