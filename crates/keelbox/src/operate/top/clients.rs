//! The lines of `top` that say what clients see, in the whole fleet.

use std::collections::BTreeMap;

use super::{Scrape, size};
use crate::output;

/// How many tenants a line names.
const NAMED: usize = 5;

/// The rates of the series that begin with `start`, by the rest of their names up to the next quote, over all hosts.
fn rates<'a>(before: &[Option<Scrape>], now: &'a [Option<Scrape>], start: &str) -> BTreeMap<&'a str, f64> {
    let hosts = before.iter().zip(now).filter_map(|(before, now)| Some((before.as_ref()?, now.as_ref()?)));
    sum(hosts
        .flat_map(|(before, now)| now.series(start).map(|(name, label)| (label, now.rate(before, name)))))
}

fn gauges<'a>(now: &'a [Option<Scrape>], start: &str) -> BTreeMap<&'a str, f64> {
    sum(now.iter().flatten().flat_map(|now| now.series(start).map(|(name, label)| (label, now.get(name)))))
}

fn sum<'a>(samples: impl Iterator<Item = (&'a str, f64)>) -> BTreeMap<&'a str, f64> {
    let mut sums = BTreeMap::new();
    samples.for_each(|(label, value)| *sums.entry(label).or_default() += value);
    sums
}

fn highest(rates: BTreeMap<&str, f64>, show: impl Fn(f64) -> String) -> String {
    let mut rates = Vec::from_iter(rates.into_iter().filter(|(_, rate)| *rate > 0.0));
    rates.sort_by(|a, b| b.1.total_cmp(&a.1));
    let named =
        Vec::from_iter(rates.iter().take(NAMED).map(|(name, rate)| format!("{name} {}/s", show(*rate))));
    if named.is_empty() { "-".into() } else { named.join(", ") }
}

fn count(rate: f64) -> String {
    format!("{rate:.0$}", usize::from(rate < 10.0))
}

/// The bound of the first bucket that holds this part of the waits.
fn quantile(buckets: &BTreeMap<&str, f64>, part: f64) -> String {
    let all = buckets.get("+Inf").copied().unwrap_or_default();
    let bounds =
        buckets.iter().filter(|(_, count)| **count >= part * all).filter_map(|(it, _)| it.parse().ok());
    match bounds.fold(f64::INFINITY, f64::min) {
        _ if all == 0.0 => "-".into(),
        f64::INFINITY => "over 4 s".into(),
        seconds => format!("{:.0} ms", seconds * 1e3),
    }
}

pub fn lines(before: &[Option<Scrape>], now: &[Option<Scrape>]) -> String {
    let (requests, connections) =
        (rates(before, now, "requests_total{front=\""), gauges(now, "connections{front=\""));
    let row = |front: &str| {
        let errors = rates(before, now, &format!("request_errors_total{{front=\"{front}\",word=\""));
        let waits = rates(before, now, &format!("request_wait_seconds_bucket{{front=\"{front}\",le=\""));
        let of = |all: &BTreeMap<&str, f64>| format!("{:.0}", all.get(front).unwrap_or(&0.0));
        [
            front.into(),
            of(&connections),
            of(&requests),
            quantile(&waits, 0.5),
            quantile(&waits, 0.99),
            highest(errors, count),
        ]
    };
    let table = output::table(
        ["FRONT", "CONNECTIONS", "REQUESTS/S", "P50", "P99", "ERRORS"],
        ["records", "files", "volumes"].map(row),
    );
    let top = |kind: &str| gauges(now, &format!("top_tenant_{kind}_per_second{{tenant=\""));
    format!(
        "Busiest  {}\nTraffic  {}\nFailing  {}\n\n{table}",
        highest(top("requests"), count),
        highest(top("bytes"), |bytes| size(bytes as u64)),
        highest(top("errors"), count)
    )
}
