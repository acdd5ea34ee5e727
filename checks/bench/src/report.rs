//! Measurements as percentiles and rates, in JSON or text.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::Serialize;

use crate::measure::{Measurements, Outage, Pass, Tally, Waits};

/// Longer outages are listed one by one.
const LISTED_OUTAGE_MS: f64 = 100.0;
const MAX_HOST_LINES: usize = 10;

#[derive(Serialize)]
pub struct Figures {
    count: u64,
    pub rate: f64,
    mean_ms: f64,
    min_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

impl Figures {
    pub fn new(Waits(waits): &Waits, seconds: f64) -> Self {
        let [min_ms, p50_ms, p99_ms, p999_ms, max_ms] =
            [0.0, 0.5, 0.99, 0.999, 1.0].map(|quantile| waits.value_at_quantile(quantile) as f64 / 1e3);
        let rate = if waits.is_empty() { 0.0 } else { waits.len() as f64 / seconds };
        Self {
            count: waits.len(),
            rate,
            mean_ms: waits.mean() / 1e3,
            min_ms,
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
        }
    }

    fn line(&self, label: &str, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { count, rate, min_ms, p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(out, "{label:<16} {count:>10} {rate:>9.0}")?;
        [min_ms, p50_ms, p99_ms, p999_ms, max_ms].iter().try_for_each(|ms| write!(out, " {ms:>8.2}"))
    }
}

#[derive(Serialize)]
struct Summary {
    writes: Figures,
    object_writes: Figures,
    reads: Figures,
    written_mb_per_s: f64,
    failed: u64,
    failures: BTreeMap<String, u64>,
}

impl Summary {
    fn new(tally: &Tally, seconds: f64) -> Self {
        Self {
            writes: Figures::new(&tally.writes, seconds),
            object_writes: Figures::new(&tally.object_writes, seconds),
            reads: Figures::new(&tally.reads, seconds),
            written_mb_per_s: tally.written_bytes as f64 / 1e6 / seconds.max(f64::MIN_POSITIVE),
            failed: tally.failures.values().sum(),
            failures: tally.failures.clone(),
        }
    }

    fn writes_line(&self, label: &str, out: &mut fmt::Formatter) -> fmt::Result {
        self.writes.line(label, out)?;
        self.failures.iter().try_for_each(|(word, count)| write!(out, "  {count} {word}"))?;
        writeln!(out)
    }
}

#[derive(Serialize)]
pub struct Report {
    started_at: f64,
    seconds: f64,
    #[serde(flatten)]
    total: Summary,
    checked: u64,
    wrong: u64,
    wrong_examples: Vec<String>,
    preload: Pass,
    read_back: Pass,
    reconnects: u64,
    generator_lag: Figures,
    bulk: Option<Summary>,
    first_writes: Option<Summary>,
    longest_outage_ms: f64,
    outages: Vec<Outage>,
    hosts: BTreeMap<String, Summary>,
    timeline: Vec<Summary>,
    longest_ms_through: BTreeMap<String, Vec<f64>>,
    #[serde(skip)]
    shows_timeline: bool,
}

impl Report {
    pub fn new(mut raw: Measurements, shows_timeline: bool) -> Self {
        let seconds = raw.seconds;
        let mut total = Tally::default();
        raw.hosts.values().for_each(|tally| total.add(tally));
        raw.outages.sort_by(|a, b| b.ms.total_cmp(&a.ms));
        let mut listed = BTreeSet::new();
        raw.outages.retain(|outage| listed.insert(outage.tenant.clone()));
        let if_any = |tally| Some(Summary::new(tally, seconds)).filter(|it| it.writes.count + it.failed > 0);
        Self {
            started_at: raw.started_at,
            seconds,
            total: Summary::new(&total, seconds),
            checked: raw.checked,
            wrong: raw.wrong,
            wrong_examples: raw.examples,
            preload: raw.preload,
            read_back: raw.read_back,
            reconnects: raw.reconnects,
            generator_lag: Figures::new(&raw.lag, seconds),
            bulk: if_any(&raw.bulk),
            first_writes: if_any(&raw.first_writes),
            longest_outage_ms: raw.outages.first().map_or(0.0, |outage| outage.ms),
            outages: raw.outages.into_iter().take_while(|outage| outage.ms > LISTED_OUTAGE_MS).collect(),
            hosts: raw
                .hosts
                .iter()
                .map(|(name, tally)| (name.clone(), Summary::new(tally, seconds)))
                .collect(),
            timeline: raw.timeline.iter().map(|tally| Summary::new(tally, 1.0)).collect(),
            longest_ms_through: raw.longest_ms_through,
            shows_timeline,
        }
    }

    /// No answer was wrong, and no key was left unstored or unchecked.
    pub fn passed(&self) -> bool {
        self.wrong + self.preload.abandoned + self.read_back.abandoned == 0
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "waits in ms           count     per s      min      p50      p99    p99.9      max")?;
        for (second, summary) in self.timeline.iter().enumerate().filter(|_| self.shows_timeline) {
            summary.writes_line(&format!("  second {second}"), out)?;
        }
        let mut hosts: Vec<_> = self.hosts.iter().filter(|_| self.hosts.len() > 1).collect();
        hosts.sort_by(|a, b| b.1.writes.p99_ms.total_cmp(&a.1.writes.p99_ms));
        for (name, summary) in hosts.into_iter().take(MAX_HOST_LINES) {
            summary.writes_line(&format!("  {name}"), out)?;
        }
        self.total.writes_line("writes", out)?;
        for (label, figures) in [
            ("  of objects", &self.total.object_writes),
            ("reads", &self.total.reads),
            ("generator lag", &self.generator_lag),
        ] {
            if figures.count > 0 {
                figures.line(label, out)?;
                writeln!(out)?;
            }
        }
        if let Some(first) = &self.first_writes {
            first.writes_line("first writes", out)?;
        }
        if let Some(bulk) = &self.bulk {
            bulk.writes_line(&format!("bulk {:.1} MB/s", bulk.written_mb_per_s), out)?;
        }
        if let Some(Outage { tenant, host, at_s, ms, ended }) = self.outages.first() {
            let (count, state) = (self.outages.len(), if *ended { "" } else { ", never ended" });
            write!(out, "longest outage: {ms:.0} ms{state}, {tenant} on {host} from second {at_s:.1}; ")?;
            writeln!(out, "{count} tenants over {LISTED_OUTAGE_MS} ms; {} reconnects", self.reconnects)?;
        }
        for (label, Pass { keys, bytes, seconds, abandoned }) in
            [("preload", self.preload), ("read-back", self.read_back)]
        {
            if keys + abandoned > 0 {
                let megabytes = bytes as f64 / 1e6;
                writeln!(
                    out,
                    "{label}: {keys} keys, {megabytes:.1} MB in {seconds:.1} s; {abandoned} abandoned"
                )?;
            }
        }
        self.wrong_examples.iter().try_for_each(|example| writeln!(out, "WRONG: {example}"))?;
        writeln!(
            out,
            "{} answers checked, {} wrong; {} requests failed",
            self.checked, self.wrong, self.total.failed
        )
    }
}
