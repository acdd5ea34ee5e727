//! The gauges that are counted from the tenants, afresh at each scrape.

use std::fmt;

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

use crate::{Condition, Enclave, State, report::Served};

/// For how long the metrics show a ledger that has gone back, though no tenant is refused any more.
const REWIND_SHOWN: std::time::Duration = std::time::Duration::from_secs(300);

struct Census(Enclave);

pub(crate) fn register(enclave: &Enclave, registry: &mut Registry) {
    registry.register_collector(Box::new(Census(enclave.clone())));
}

impl fmt::Debug for Census {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Census")
    }
}

impl Collector for Census {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let reports = self.0.report();
        let mut tenants =
            encoder.encode_descriptor("tenants", "Tenants by state.", None, MetricType::Gauge)?;
        for state in State::ALL {
            let count = reports.iter().filter(|report| report.state == state).count();
            ConstGauge::new(count as f64).encode(tenants.encode_family(&[("state", state.as_str())])?)?;
        }

        let mut conditions = self.0.conditions();
        // Busy owners repair their chains before a scrape, and the operator must still hear of it.
        let is_recent = self.0.env.ledger.since_rewind().is_some_and(|since| since < REWIND_SHOWN);
        if is_recent && !conditions.contains(&Condition::LedgerWentBack) {
            conditions.push(Condition::LedgerWentBack);
        }
        let help = "Lasting trouble of the whole host, by kind.";
        let mut kinds = encoder.encode_descriptor("host_conditions", help, None, MetricType::Gauge)?;
        for kind in Condition::KINDS {
            let count = conditions.iter().filter(|condition| condition.kind() == kind).count();
            ConstGauge::new(count as f64).encode(kinds.encode_family(&[("kind", kind)])?)?;
        }

        let served = || reports.iter().filter_map(|report| report.served.as_ref());
        let sum = |of: fn(&Served) -> u64| served().map(of).sum::<u64>() as f64;
        let missing =
            sum(|it| it.head.descriptor().mirrors.len().saturating_sub(it.whole_mirrors.len()) as u64);
        let oldest = reports.iter().filter_map(|it| it.stalled_for).max().unwrap_or_default();
        let store = self.0.env.store.stats();
        let (log, buffered_bytes) = (&self.0.env.log, self.0.env.store.buffered_bytes());
        let logged = log.stats();
        let counters = [
            ("log_syncs", "Records that the host's log has synced.", logged.syncs),
            ("log_bytes", "The size of those records.", logged.written_bytes),
            ("log_failures", "Records that the log could not take.", logged.failures),
            (
                "log_damaged_places",
                "Torn or damaged places in the log files that were replayed.",
                logged.damaged_places,
            ),
        ];
        for (name, help, value) in counters {
            ConstCounter::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)?;
        }
        let (shares_bytes, strangers_bytes) = self.0.env.shares.held_bytes();
        let gauges = [
            ("shares_bytes", "Memory charged to tenants.", shares_bytes as f64),
            (
                "strangers_bytes",
                "Memory charged to connections that have not authenticated.",
                strangers_bytes as f64,
            ),
            ("log_lag_seconds", "How long the host's log is taking to sync.", log.lag().whole.as_secs_f64()),
            ("buffered_bytes", "Commits that have yet to be synced in their folders.", buffered_bytes as f64),
            (
                "oldest_pending_write_seconds",
                "How long a tenant's writes have waited, with none acknowledged.",
                oldest.as_secs_f64(),
            ),
            ("missing_copies", "Mirrors of served tenants that are not whole.", missing),
            ("cleaning_debt_bytes", "Dead bytes that cleaning owes.", sum(|it| it.stats.debt_bytes)),
            ("live_bytes", "Live bytes of served tenants.", sum(|it| it.stats.live_bytes)),
            ("region_bytes", "Bytes on disk of served tenants.", sum(|it| it.stats.disk_bytes)),
            ("unfolded_bytes", "Commits that no checkpoint has folded.", store.unfolded_bytes as f64),
            ("cache_bytes", "The size of the block cache.", store.cache_bytes as f64),
            ("disk_free_bytes", "Free space on the host's disk.", store.free_bytes as f64),
            (
                "scrub_age_seconds",
                "The longest that a copy on this host has gone without a whole pass of the scrub.",
                log.store().scrub_age().as_secs_f64(),
            ),
            (
                "disk_background_depth",
                "How many steps of chores, refills and the scrub the disk's budget allows at once.",
                log.store().budget().background_depth(),
            ),
            ("bad_block_reads", "Reads that met a bad block.", keelbox_store::bad_block_reads() as f64),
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
