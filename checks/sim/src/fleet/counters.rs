//! Adds some of each process's metrics to the run's counts, to show that the seeds reach those paths.

use prometheus_client::{encoding::text::encode, registry::Registry};

use crate::log::Log;

/// Parts of the names of the counters that are kept.
const KEPT: [&str; 4] = ["cargo", "riding", "healed", "committer_moves"];

/// A process's registry, which is read when the process ends.
pub(super) struct Counters {
    pub registry: Registry,
    log: Log,
}

impl Counters {
    pub fn new(log: &Log) -> Self {
        Self { registry: Registry::default(), log: log.clone() }
    }
}

impl Drop for Counters {
    fn drop(&mut self) {
        let mut text = String::new();
        if std::thread::panicking() || encode(&mut text, &self.registry).is_err() {
            return;
        }
        for (name, rest) in text.lines().filter_map(|line| line.split_once("_total")) {
            let value = rest.rsplit(' ').next().and_then(|value| value.parse().ok());
            if let Some(value @ 1..) = value.filter(|_| KEPT.iter().any(|part| name.contains(part))) {
                let mut log = self.log.lock();
                log.count(format!("counter: {name}"), value);
                log.count(format!("processes with {name}"), 1);
            }
        }
    }
}
