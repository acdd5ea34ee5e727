//! What a recorder writes down.

use keelbox_chain::{FenceKind, Record};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// Numbers a tenant within one history. A name that is deleted and created again gets a new number.
pub type Tenant = u32;

/// Stands for the bytes of one write. No two operations in a history may write the same value, even to
/// different tenants; one operation may write it to several keys.
pub type Value = u64;

/// What a recorder notes when the bytes that it read are not the whole of any one write.
pub const GARBLED: Value = Value::MAX;

/// Every key starts absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Record(u64),
    File(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The key held this; `None` is "not found". In an operation whose outcome is unknown, it is a
    /// condition that must have held if the operation took effect. Leave out reads that got no answer.
    Read(Key, Option<Value>),
    /// `None` deletes the key.
    Write(Key, Option<Value>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Acknowledged.
    Done,
    /// `UNKNOWN`, a closed connection or a time-out: it takes effect at any later time, or never.
    Unknown,
    Refused,
    Fenced,
    TryAgain,
    /// Any other answer that promises no effect: a failed condition, the quota, an aborted transaction.
    Rejected,
}

/// One request and its answer. Its steps take effect together, in order.
///
/// Keys that operations touch together are checked together, so keep such groups small. Record a listing,
/// or a read of many unrelated keys, as one operation for each key. A failed login is an operation with
/// no steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    pub tenant: Tenant,
    /// Operations of one connection take effect in the order in which they were invoked, and on a tie in
    /// the order of the history. Give unordered requests different numbers.
    pub connection: u64,
    /// No later than the first byte was sent. All times are on one clock.
    pub invoked: Duration,
    /// No earlier than the answer arrived.
    pub returned: Duration,
    pub steps: Vec<Step>,
    pub outcome: Outcome,
}

impl Operation {
    pub fn is_acknowledged_write(&self) -> bool {
        self.outcome == Outcome::Done && self.steps.iter().any(|step| matches!(step, Step::Write(..)))
    }
}

/// A record of a tenant's chain, whose signature the recorder has verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Published {
    pub slot: u64,
    pub generation: u64,
    /// The hash of its generation's fence. Two branches of a chain use the same numbers.
    pub fence: [u8; 32],
    /// The number of the version that it names.
    pub version: u64,
    pub hash: [u8; 32],
    pub previous: [u8; 32],
    pub is_fence: bool,
    pub is_restore: bool,
    /// For a reinstatement, the generations that lead to the head that it kept. Otherwise empty.
    pub kept: Vec<Kept>,
}

/// The records of one generation that a reinstatement kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept {
    pub generation: u64,
    pub fence: [u8; 32],
    pub last_slot: u64,
    /// If its later commits were kept too, the number of the last.
    pub last_version: Option<u64>,
}

impl Published {
    pub fn of(record: &Record) -> Self {
        let kind = record.fence().map(|fence| fence.kind);
        let kept = if matches!(kind, Some(FenceKind::Reinstate { .. })) { record.ancestors() } else { &[] };
        let (version, is_unbroken) = (record.version(), record.departure().is_some_and(|it| it.is_unbroken));
        let kept = kept.iter().map(|span| Kept {
            generation: span.generation.number,
            fence: span.generation.fence.0,
            last_slot: span.last.0,
            last_version: (is_unbroken && version.segment.generation == span.generation.number)
                .then_some(version.number),
        });
        Self {
            slot: record.slot().0,
            generation: record.generation().number,
            fence: record.generation().fence.0,
            version: record.version().number,
            hash: record.hash().0,
            previous: record.previous().0,
            is_fence: kind.is_some(),
            is_restore: matches!(kind, Some(FenceKind::Restore { .. })),
            kept: kept.collect(),
        }
    }

    pub fn is_reinstatement(&self) -> bool {
        !self.kept.is_empty()
    }
}

/// The record that an enclave gave as covering all of a connection's earlier writes.
#[derive(Clone, Debug)]
pub struct Receipt {
    pub tenant: Tenant,
    pub connection: u64,
    pub invoked: Duration,
    pub returned: Duration,
    pub record: Published,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expect {
    /// Some write that was sent in the period is acknowledged in it.
    Served,
    /// As `Served`, for a tenant whose neighbour was attacked.
    Unaffected,
    /// No request that was sent and answered in the period gets `REFUSED`.
    NotRefused,
    /// Some request gets `REFUSED` in the period, and none that was sent and answered in it succeeds.
    Refused,
    /// The ledger is out of everyone's reach: no request that was sent and answered in the period succeeds.
    Silent,
}

/// What must hold for a tenant during a period, given the faults that were injected.
#[derive(Clone, Debug)]
pub struct Expectation {
    pub tenant: Tenant,
    pub from: Duration,
    pub until: Duration,
    pub expect: Expect,
    /// The fault, in words, for the report.
    pub cause: String,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub operations: Vec<Operation>,
    pub receipts: Vec<Receipt>,
    /// What the ledger held once the last receipt was in, by rising slot. Expired slots may be missing.
    pub chains: BTreeMap<Tenant, Vec<Published>>,
    pub expectations: Vec<Expectation>,
    /// The least time that a message to the ledger and its answer take. Nothing may succeed faster.
    pub ledger_round_trip: Duration,
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Key::Record(number) => write!(f, "record {number}"),
            Key::File(number) => write!(f, "file {number}"),
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::Read(key, Some(GARBLED)) => write!(f, "read {key} = garbled bytes"),
            Step::Read(key, Some(value)) => write!(f, "read {key} = {value}"),
            Step::Read(key, None) => write!(f, "read {key} = absent"),
            Step::Write(key, Some(value)) => write!(f, "write {key} := {value}"),
            Step::Write(key, None) => write!(f, "delete {key}"),
        }
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let steps: Vec<String> = self.steps.iter().map(Step::to_string).collect();
        write!(
            f,
            "{:11.6} .. {:11.6} s  connection {}: {} -> {:?}",
            self.invoked.as_secs_f64(),
            self.returned.as_secs_f64(),
            self.connection,
            if steps.is_empty() { "request".into() } else { steps.join(", ") },
            self.outcome,
        )
    }
}
