//! Raw measurements. Those of threads and of shards add up without loss.

use std::{collections::BTreeMap, fs, path::Path, time::Duration};

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const FILE_HEADER: &[u8] = b"keelbox bench 3\n";
const MAX_EXAMPLES: usize = 10;

/// A histogram of waits in microseconds, to three digits.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u32)>", into = "Vec<(u64, u32)>")]
pub struct Waits(pub Histogram<u32>);

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are supported"))
    }
}

impl Waits {
    pub fn record(&mut self, wait: Duration) {
        self.0.record(wait.as_micros() as u64).expect("the histogram grows");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows");
    }
}

impl From<Vec<(u64, u32)>> for Waits {
    fn from(buckets: Vec<(u64, u32)>) -> Self {
        let mut waits = Self::default();
        buckets
            .into_iter()
            .for_each(|(wait, count)| waits.0.record_n(wait, count).expect("the histogram grows"));
        waits
    }
}

impl From<Waits> for Vec<(u64, u32)> {
    fn from(waits: Waits) -> Self {
        waits.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

/// The requests of one host, one second or the whole run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub writes: Waits,
    /// Those of the writes that went to objects.
    pub object_writes: Waits,
    pub reads: Waits,
    pub written_bytes: u64,
    /// Requests that got no answer or an error, by the error's first word.
    pub failures: BTreeMap<String, u64>,
}

impl Tally {
    pub fn add(&mut self, other: &Self) {
        self.writes.add(&other.writes);
        self.object_writes.add(&other.object_writes);
        self.reads.add(&other.reads);
        self.written_bytes += other.written_bytes;
        for (word, count) in &other.failures {
            *self.failures.entry(word.clone()).or_default() += count;
        }
    }
}

/// A tenant's longest time from a write being due to any write being acknowledged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outage {
    pub tenant: String,
    pub host: String,
    /// When it began, in seconds after the measurement did.
    pub at_s: f64,
    pub ms: f64,
    /// False if the tenant was still out when the generator gave up.
    pub ended: bool,
}

/// A phase in which requests are sent as fast as they are answered.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Pass {
    pub keys: u64,
    pub bytes: u64,
    pub seconds: f64,
    /// Keys that were still failing when the generator gave up.
    pub abandoned: u64,
}

impl Pass {
    fn add(&mut self, other: Self) {
        self.keys += other.keys;
        self.bytes += other.bytes;
        self.seconds = self.seconds.max(other.seconds);
        self.abandoned += other.abandoned;
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Measurements {
    /// The Unix time at which the measurement began.
    pub started_at: f64,
    pub seconds: f64,
    /// By the tenant's host in `cluster.json`, without the bulk loader.
    pub hosts: BTreeMap<String, Tally>,
    /// By the second in which the request was due, without the bulk loader.
    pub timeline: Vec<Tally>,
    /// By the host that it was sent to, the longest wait of a write that was answered in each second.
    pub longest_ms_through: BTreeMap<String, Vec<f64>>,
    pub bulk: Tally,
    /// The writes with which idle tenants woke, their connections and logins included.
    pub first_writes: Tally,
    /// How late the generator itself got round to each request.
    pub lag: Waits,
    /// One for each tenant that wrote records, and one for each that wrote objects.
    pub outages: Vec<Outage>,
    pub reconnects: u64,
    pub preload: Pass,
    pub read_back: Pass,
    pub checked: u64,
    pub wrong: u64,
    /// The first few wrong answers.
    pub examples: Vec<String>,
    /// The lines of `--trace`.
    #[serde(skip)]
    pub trace: String,
}

impl Measurements {
    pub fn record_wrong(&mut self, description: String) {
        self.wrong += 1;
        self.examples.push(description);
        self.examples.truncate(MAX_EXAMPLES);
    }

    pub fn second(&mut self, second: usize) -> &mut Tally {
        self.timeline.resize_with(self.timeline.len().max(second + 1), Tally::default);
        &mut self.timeline[second]
    }

    pub fn note_wait_through(&mut self, host: &str, second: usize, ms: f64) {
        let Some(seconds) = self.longest_ms_through.get_mut(host) else {
            self.longest_ms_through.insert(host.to_owned(), Vec::new());
            return self.note_wait_through(host, second, ms);
        };
        seconds.resize(seconds.len().max(second + 1), 0.0);
        seconds[second] = seconds[second].max(ms);
    }

    pub fn add(mut self, other: Self) -> Self {
        self.started_at = self.started_at.max(other.started_at);
        self.seconds = self.seconds.max(other.seconds);
        other.hosts.into_iter().for_each(|(name, tally)| self.hosts.entry(name).or_default().add(&tally));
        other.timeline.iter().enumerate().for_each(|(second, tally)| self.second(second).add(tally));
        for (host, seconds) in &other.longest_ms_through {
            seconds.iter().enumerate().for_each(|(second, &ms)| self.note_wait_through(host, second, ms));
        }
        self.bulk.add(&other.bulk);
        self.first_writes.add(&other.first_writes);
        self.lag.add(&other.lag);
        self.outages.extend(other.outages);
        self.reconnects += other.reconnects;
        self.preload.add(other.preload);
        self.read_back.add(other.read_back);
        self.checked += other.checked;
        self.wrong += other.wrong;
        self.trace += &other.trace;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLES);
        self
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let bytes = postcard::to_extend(self, FILE_HEADER.to_vec())?;
        fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let saved = bytes.strip_prefix(FILE_HEADER).and_then(|body| postcard::from_bytes(body).ok());
        saved.with_context(|| {
            format!("{} is not a whole file from this version's `bench --save`", path.display())
        })
    }
}
