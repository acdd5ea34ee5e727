//! Adds some of each process's metrics to the run's counts, to show that the seeds reach those paths.

use std::sync::{Arc, OnceLock, Weak};

use prometheus_client::{encoding::text::encode, registry::Registry};

use super::Fleet;
use crate::{log::Log, world::Site};

/// Parts of the names of the counters that are kept.
const KEPT: [&str; 4] = ["cargo", "riding", "healed", "committer_moves"];

/// A process's registry, which is read when the process ends.
pub(super) struct Counters {
    pub registry: Registry,
    /// The same, once the process has started.
    started: Arc<OnceLock<Registry>>,
    log: Log,
}

impl Counters {
    pub fn new(log: &Log) -> Self {
        Self { registry: Registry::default(), started: Arc::default(), log: log.clone() }
    }

    pub fn watch(&self) -> Weak<OnceLock<Registry>> {
        Arc::downgrade(&self.started)
    }

    pub fn note_started(&mut self) {
        self.started.get_or_init(|| std::mem::take(&mut self.registry));
    }
}

impl Fleet {
    /// The metrics of a host that has started, each by its name and labels.
    pub fn metrics(&self, host: Site) -> Vec<(String, f64)> {
        let (started, mut text) = (self.nodes[&host].registry.upgrade().expect("it is up"), String::new());
        self.world.inside(host, || encode(&mut text, started.get().expect("it has started")));
        let rows = text.lines().filter(|line| !line.starts_with('#')).filter_map(|it| it.rsplit_once(' '));
        rows.filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?))).collect()
    }
}

impl Drop for Counters {
    fn drop(&mut self) {
        let mut text = String::new();
        if std::thread::panicking()
            || encode(&mut text, self.started.get().unwrap_or(&self.registry)).is_err()
        {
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
