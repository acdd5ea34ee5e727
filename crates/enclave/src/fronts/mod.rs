//! What a host's clients see, as metrics: their requests, errors, waits and connections, for each front end.
//!
//! Each request is counted once in a fleet, at the host that holds its client's connection, or by its tenant's owner if only that
//! can tell. A thread counts in cache lines of its own, which a scrape adds up.

mod ranking;

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use crossbeam_utils::CachePadded;
use keelbox_chain::TenantName;
use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet},
    metrics::MetricType,
    registry::Registry,
};
use tokio::time::Instant;

use self::ranking::Ranking;
use crate::Meter;

/// Threads past so many share.
const STRIPES: usize = 64;
/// They are close together around one round trip to a distant ledger.
const WAIT_BOUNDS_MS: [u64; 18] =
    [1, 5, 10, 20, 30, 35, 40, 45, 50, 60, 75, 100, 150, 250, 500, 1000, 2000, 4000];
/// The last stands for any other, since a script can make one up.
const WORDS: [&str; 12] = [
    "TRYAGAIN",
    "UNKNOWN",
    "REFUSED",
    "FENCED",
    "OOM",
    "SUSPENDED",
    "NOPERM",
    "WRONGPASS",
    "NOAUTH",
    "EXECABORT",
    "ERR",
    "other",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Front {
    Records,
    Files,
    Volumes,
}

const FRONTS: [&str; 3] = ["records", "files", "volumes"];

/// What one connection has seen since it last [reported](Fronts::note).
#[derive(Default)]
pub struct Seen {
    pub requests: u64,
    /// So many have been answered, none after a longer wait than this.
    answered: (u64, Duration),
    has_errors: bool,
    errors: [u32; WORDS.len()],
}

impl Seen {
    pub fn note_wait(&mut self, requests: usize, wait: Duration) {
        self.answered = (self.answered.0 + requests as u64, self.answered.1.max(wait));
    }

    /// So many `requests` have been given an error with this `text`.
    pub fn note_error(&mut self, text: &str, requests: usize) {
        let word = text.strip_prefix("LOADING ").unwrap_or(text).split(' ').next();
        let count =
            &mut self.errors[WORDS.iter().position(|it| Some(*it) == word).unwrap_or(WORDS.len() - 1)];
        (*count, self.has_errors) = (count.saturating_add(requests as u32), true);
    }

    pub fn is_empty(&self) -> bool {
        self.requests + self.answered.0 == 0 && !self.has_errors
    }
}

#[derive(Default)]
struct Counts {
    requests: AtomicU64,
    errors: [AtomicU64; WORDS.len()],
    waits: [AtomicU64; WAIT_BOUNDS_MS.len() + 1],
    waited_micros: AtomicU64,
}

pub struct Fronts {
    stripes: Vec<CachePadded<[Counts; FRONTS.len()]>>,
    connections: [AtomicU64; FRONTS.len()],
    ranking: Mutex<Ranking>,
}

/// Counts as a connection while it lives.
pub struct Connected(Arc<Fronts>, Front);

impl Drop for Connected {
    fn drop(&mut self) {
        self.0.connections[self.1 as usize].fetch_sub(1, Relaxed);
    }
}

fn stripe() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Relaxed) % STRIPES);
    STRIPE.with(|it| *it)
}

impl Fronts {
    pub(crate) fn register(registry: &mut Registry) -> Arc<Self> {
        let fronts = Arc::new(Self {
            stripes: Vec::from_iter((0..STRIPES).map(|_| CachePadded::default())),
            connections: Default::default(),
            ranking: Mutex::new(Ranking::new(Instant::now())),
        });
        registry.register_collector(Box::new(Exported(fronts.clone())));
        fronts
    }

    pub fn connect(self: &Arc<Self>, front: Front) -> Connected {
        self.connections[front as usize].fetch_add(1, Relaxed);
        Connected(self.clone(), front)
    }

    /// Takes all that a connection has `seen`.
    pub fn note(&self, front: Front, tenant: Option<&TenantName>, seen: &mut Seen) {
        if seen.is_empty() {
            return;
        }
        let Seen { requests, answered: (answered, wait), has_errors, errors } = std::mem::take(seen);
        let counts = &self.stripes[stripe()][front as usize];
        if requests > 0 {
            counts.requests.fetch_add(requests, Relaxed);
        }
        if answered > 0 {
            let micros = wait.as_micros() as u64;
            counts.waits[WAIT_BOUNDS_MS.partition_point(|ms| ms * 1000 < micros)]
                .fetch_add(answered, Relaxed);
            counts.waited_micros.fetch_add(micros * answered, Relaxed);
        }
        if has_errors {
            for (total, more) in counts.errors.iter().zip(errors).filter(|(_, more)| *more > 0) {
                total.fetch_add(more.into(), Relaxed);
            }
            if let Some(tenant) = tenant {
                self.ranking.lock().note_errors(tenant, errors.into_iter().map(u64::from).sum());
            }
        }
    }

    /// The tenant has a client, and may be among the busiest.
    pub(crate) fn watch(&self, tenant: &TenantName, meter: &Arc<Meter>) {
        self.ranking.lock().watch(tenant, meter);
    }

    fn total(&self, front: usize, count: impl Fn(&Counts) -> &AtomicU64) -> u64 {
        self.stripes.iter().map(|stripe| count(&stripe[front]).load(Relaxed)).sum()
    }
}

struct Exported(Arc<Fronts>);

impl fmt::Debug for Exported {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("fronts")
    }
}

impl Collector for Exported {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (Self(fronts), all) = (self, || FRONTS.into_iter().enumerate());
        let mut metric =
            encoder.encode_descriptor("requests", "Clients' requests", None, MetricType::Counter)?;
        for (front, name) in all() {
            let requests = fronts.total(front, |it| &it.requests);
            metric
                .encode_family(&[("front", name)])?
                .encode_counter::<NoLabelSet, _, u64>(&requests, None)?;
        }

        let help = "The errors that clients have been given, by their first word";
        let mut metric = encoder.encode_descriptor("request_errors", help, None, MetricType::Counter)?;
        for (front, name) in all() {
            for (index, word) in WORDS.into_iter().enumerate() {
                let (errors, labels) =
                    (fronts.total(front, |it| &it.errors[index]), [("front", name), ("word", word)]);
                metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&errors, None)?;
            }
        }

        let help = "The wait from reading a request until its answer, or the start of that, is ready";
        let mut metric =
            encoder.encode_descriptor("request_wait_seconds", help, None, MetricType::Histogram)?;
        for (front, name) in all() {
            let bounds = WAIT_BOUNDS_MS.into_iter().map(|ms| ms as f64 / 1e3).chain([f64::MAX]);
            let buckets =
                Vec::from_iter(bounds.zip((0..).map(|index| fronts.total(front, |it| &it.waits[index]))));
            let sum = fronts.total(front, |it| &it.waited_micros) as f64 / 1e6;
            let count = buckets.iter().map(|(_, count)| count).sum();
            metric
                .encode_family(&[("front", name)])?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }

        let mut metric =
            encoder.encode_descriptor("connections", "Clients' open connections", None, MetricType::Gauge)?;
        for (front, name) in all() {
            metric
                .encode_family(&[("front", name)])?
                .encode_gauge(&(fronts.connections[front].load(Relaxed) as i64))?;
        }

        let leaders = fronts.ranking.lock().leaders(Instant::now());
        for ((name, help), leaders) in ranking::METRICS.into_iter().zip(leaders) {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (tenant, rate) in leaders {
                metric.encode_family(&[("tenant", tenant.as_str())])?.encode_gauge(&rate)?;
            }
        }
        Ok(())
    }
}

#[tokio::test]
async fn errors_are_counted_by_their_first_word_and_no_clients_text_becomes_a_label() {
    let mut registry = Registry::default();
    let (fronts, mut seen) = (Fronts::register(&mut registry), Seen { requests: 9, ..Seen::default() });
    seen.note_wait(4, Duration::from_millis(40));
    ["LOADING TRYAGAIN booting", "TRYAGAIN", "ERR x", "\"} 1\nmade_up 2"]
        .iter()
        .for_each(|it| seen.note_error(it, 1));
    fronts.note(Front::Files, None, &mut seen);
    let _open = (fronts.connect(Front::Volumes), drop(fronts.connect(Front::Records)));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let counted =
        text.lines().filter(|it| !it.starts_with('#') && !it.ends_with(" 0") && !it.ends_with(" 0.0"));
    let expected = [
        r#"requests_total{front="files"} 9"#,
        r#"request_errors_total{front="files",word="TRYAGAIN"} 2"#,
        r#"request_errors_total{front="files",word="ERR"} 1"#,
        r#"request_errors_total{front="files",word="other"} 1"#,
        r#"request_wait_seconds_sum{front="files"} 0.16"#,
        r#"request_wait_seconds_count{front="files"} 4"#,
        r#"connections{front="volumes"} 1"#,
    ];
    assert_eq!(Vec::from_iter(counted.clone().filter(|it| !it.contains("_bucket"))), expected);
    assert!(counted.into_iter().find(|it| it.contains("_bucket")).unwrap().contains(r#"le="0.04""#));
}
