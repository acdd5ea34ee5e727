//! What a replica exports, for each of its groups.

use std::time::Duration;

use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::{
    ReplicaState, ReplicaStatus, Verdict,
    protocol::{Answer, Write},
};

type Labels = [(&'static str, usize); 1];
type Histograms = Family<Labels, Histogram, fn() -> Histogram>;

fn seconds() -> Histograms {
    Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.000_125, 2.0, 15)))
}

fn sizes() -> Histograms {
    Family::new_with_constructor(|| Histogram::new(exponential_buckets(1.0, 4.0, 7)))
}

macro_rules! metrics {
    ($($name:ident: $one:ty, $family:ty = $new:expr, $help:literal;)*) => {
        pub(super) struct Metrics {
            $($name: $family,)*
        }

        #[derive(Clone)]
        pub(super) struct GroupMetrics {
            $(pub $name: $one,)*
        }

        impl Metrics {
            pub fn register(registry: &mut Registry) -> Self {
                let metrics = Self { $($name: $new,)* };
                let registry = registry.sub_registry_with_prefix("ledger");
                $(registry.register(stringify!($name), $help, metrics.$name.clone());)*
                metrics
            }

            pub fn of(&self, group: usize) -> GroupMetrics {
                GroupMetrics { $($name: self.$name.get_or_create(&[("group", group)]).clone(),)* }
            }
        }
    };
}

type Gauges = Family<Labels, Gauge>;
type Counters = Family<Labels, Counter>;

metrics! {
    leading: Gauge, Gauges = Family::default(), "1 if this replica leads the group";
    voting: Gauge, Gauges = Family::default(), "0 while this replica is starting or catching up, or its disk hangs";
    term: Gauge, Gauges = Family::default(), "The Raft term, which rises with each election";
    applied_index: Gauge, Gauges = Family::default(), "The newest log entry that is applied";
    log_entries: Gauge, Gauges = Family::default(), "Log entries that are kept in memory";
    chains: Gauge, Gauges = Family::default(), "Chains, those of deleted tenants included";
    history_bytes: Gauge, Gauges = Family::default(), "The size of the locked history";
    trail_bytes: Gauge, Gauges = Family::default(), "The size of the files with every anchor that it has vouched for";
    missing_volumes: Gauge, Gauges = Family::default(), "Files of history that have yet to be fetched";
    lost_volumes: Gauge, Gauges = Family::default(), "Files of history that no replica has";
    members: Gauge, Gauges = Family::default(), "The size of the group";
    excused_peers: Gauge, Gauges = Family::default(), "Members that the rest have excused, and that no start waits for";
    awaited_peers: Gauge, Gauges = Family::default(), "Silent members that this start cannot finish without";
    cut_off: Gauge, Gauges = Family::default(), "1 if its peers reach this replica and most hosts do not";
    disk_free_bytes: Gauge, Gauges = Family::default(), "Free space on the disk";
    disk_full: Gauge, Gauges = Family::default(), "1 if the disk is down to its reserve";
    orphaned_tenants: Gauge, Gauges = Family::default(), "Tenants whose owner this leader does not hear";
    archives_behind: Gauge, Gauges = Family::default(), "Registered archives that this leader knows to have missed three whole rounds";
    restarts: Counter, Counters = Family::default(), "Times that the group failed here and started again";
    anchors: Counter, Counters = Family::default(), "Anchors that this leader has put in the log, or answered as published";
    fences: Counter, Counters = Family::default(), "Fences that this leader answered as published";
    rejected_records: Counter, Counters = Family::default(), "Records that this leader's log rejected";
    refused_when_full: Counter, Counters = Family::default(), "Anchors that were turned away for lack of disk";
    batches: Counter, Counters = Family::default(), "Messages that this leader took from clients, other than heartbeats";
    witnessing: Gauge, Gauges = Family::default(), "1 once this start answers as a witness";
    unapplied_anchors: Gauge, Gauges = Family::default(), "Tenants whose newest anchor it has as a witness, and has yet to apply";
    cargo_bytes: Gauge, Gauges = Family::default(), "The ciphertext that it keeps with anchors that are not known to be durable";
    witness_messages: Counter, Counters = Family::default(), "Messages that it took from hosts as a witness";
    witness_turns: Counter, Counters = Family::default(), "Turns in which its witness loop read messages";
    witness_gap_microseconds: Gauge, Gauges = Family::default(), "The gap that it asks busy hosts to leave between messages";
    witnessed: Counter, Counters = Family::default(), "Anchors and confirmations that it vouched for";
    unwitnessed: Counter, Counters = Family::default(), "Anchors and confirmations that it left to the leader";
    cargo_declined: Counter, Counters = Family::default(), "Riding anchors that it did not vouch for";
    cargo_resent: Counter, Counters = Family::default(), "Riding anchors that came with earlier slots' cargo too";
    entry_writes: Histogram, Histograms = sizes(), "Writes in one log entry";
    round_seconds: Histogram, Histograms = seconds(), "The time to commit an entry or confirm a read";
    sync_seconds: Histogram, Histograms = seconds(), "The time to write and sync the log";
    witness_held_seconds: Histogram, Histograms = seconds(), "The time from reading a host's message to answering it";
    witness_sync_seconds: Histogram, Histograms = seconds(), "The time to write and sync witnessed anchors";
}

impl GroupMetrics {
    pub fn show(&self, status: &ReplicaStatus, me: &String) {
        self.lost_volumes.set(status.lost_volumes as i64);
        self.excused_peers.set(status.excused.len() as i64);
        self.awaited_peers.set(status.waits_for.len() as i64);
        self.cut_off.set(status.cut_off.contains(me).into());
        self.leading.set((status.state == ReplicaState::Leader).into());
        self.voting.set(status.votes().into());
        self.term.set(status.term as i64);
        self.applied_index.set(status.applied as i64);
        self.chains.set(status.chains as i64);
        self.history_bytes.set(status.history_bytes as i64);
        self.missing_volumes.set(status.missing_volumes as i64);
        self.disk_free_bytes.set(status.disk_free_bytes as i64);
        self.disk_full.set(status.full.into());
    }

    /// Counts a round that has ended.
    pub fn count(&self, writes: &[Write], answers: &[Answer], took: Duration) {
        self.round_seconds.observe(took.as_secs_f64());
        let size = |write: &Write| if let Write::Rows(_, rows) = write { rows.len() } else { 1 };
        if !writes.is_empty() {
            self.entry_writes.observe(writes.iter().map(size).sum::<usize>() as f64);
        }
        for (write, answer) in writes.iter().zip(answers) {
            if let Write::Rows(_, rows) = write {
                self.anchors.inc_by(rows.len() as u64);
            }
            let (Some(record), Answer::Verdict(verdict)) = (write.record(), answer) else { continue };
            match verdict {
                Verdict::Published if record.fence().is_some() => self.fences.inc(),
                Verdict::Published => self.anchors.inc(),
                Verdict::Full => self.refused_when_full.inc(),
                _ => self.rejected_records.inc(),
            };
        }
    }
}
