//! A verdict for each promise, with the evidence against those that were broken.

use crate::{History, Operation, Outcome, Tenant};
use std::collections::BTreeMap;
use std::fmt;

/// One fault can break thousands of keys; the first few say as much as all of them.
const MAX_VIOLATIONS_KEPT_PER_PROMISE: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    OneGeneration,
    Linearizable,
    Anchored,
    Isolated,
    NoEffect,
    WholeTransactions,
    WholeFiles,
    Expiry,
    Live,
    Interface,
}

impl Promise {
    const ALL: [(Promise, &str); 11] = [
        (Promise::Durable, "1. An acknowledged write survives, and is never served stale"),
        (Promise::OneGeneration, "2. One generation acknowledges at a time"),
        (Promise::Linearizable, "3. Reads are linearizable, and see the client's own writes"),
        (Promise::Anchored, "4. Success is reported only under a published anchor"),
        (Promise::Isolated, "5. One tenant's failure never affects another"),
        (Promise::NoEffect, "An error that says \"no effect\" has none"),
        (Promise::WholeTransactions, "Transactions take effect whole or not at all"),
        (Promise::WholeFiles, "Files are read whole, in one version"),
        (Promise::Expiry, "A key expires neither early nor late, and for good"),
        (Promise::Live, "Tenants are served again, and refused only without a good copy"),
        (Promise::Interface, "Replies, processes and operator commands behave as documented"),
    ];
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promises: Vec<Promise>,
    pub tenant: Option<Tenant>,
    pub what: String,
    /// The shortest offending history that was found.
    pub operations: Vec<Operation>,
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The first few violations of each promise.
    pub violations: Vec<Violation>,
    broken: BTreeMap<Promise, u64>,
    checked: BTreeMap<Promise, u64>,
    pub operations: u64,
    pub acknowledged_writes: u64,
    pub unknown: u64,
    pub without_effect: u64,
}

impl Report {
    pub(crate) fn new(history: &History) -> Self {
        let mut report = Report { operations: history.operations.len() as u64, ..Report::default() };
        for operation in &history.operations {
            match operation.outcome {
                Outcome::Done => report.acknowledged_writes += u64::from(operation.is_acknowledged_write()),
                Outcome::Unknown => report.unknown += 1,
                _ => report.without_effect += 1,
            }
        }
        report
    }

    pub fn passed(&self) -> bool {
        self.broken.is_empty()
    }

    pub fn breaks(&self, promise: Promise) -> bool {
        self.broken.contains_key(&promise)
    }

    /// How many operations, receipts or expectations were held against the promise.
    pub fn checks(&self, promise: Promise) -> u64 {
        self.checked.get(&promise).copied().unwrap_or(0)
    }

    /// Counts checks, also those that a recorder made itself.
    pub fn count(&mut self, promise: Promise, checks: u64) {
        *self.checked.entry(promise).or_default() += checks;
    }

    /// Adds a violation, also one that a recorder found itself.
    pub fn add(&mut self, violation: Violation) {
        let mut keep = false;
        for &promise in &violation.promises {
            let count = self.broken.entry(promise).or_default();
            *count += 1;
            keep |= *count <= MAX_VIOLATIONS_KEPT_PER_PROMISE;
        }
        if keep {
            self.violations.push(violation);
        }
    }

    /// Adds the counts and violations of another report.
    pub fn merge(&mut self, other: Report) {
        self.violations.extend(other.violations);
        other.checked.into_iter().for_each(|(promise, checks)| self.count(promise, checks));
        other
            .broken
            .into_iter()
            .for_each(|(promise, count)| *self.broken.entry(promise).or_default() += count);
        self.operations += other.operations;
        self.acknowledged_writes += other.acknowledged_writes;
        self.unknown += other.unknown;
        self.without_effect += other.without_effect;
    }

    pub(crate) fn offend(&mut self, promises: &[Promise], tenant: Tenant, what: String, by: &[&Operation]) {
        let operations = by.iter().copied().cloned().collect();
        self.add(Violation { promises: promises.to_vec(), tenant: Some(tenant), what, operations });
    }

    /// Whether more evidence against the promise would be thrown away.
    pub(crate) fn has_enough(&self, promise: Promise) -> bool {
        self.broken.get(&promise).is_some_and(|&count| count >= MAX_VIOLATIONS_KEPT_PER_PROMISE)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.violations {
            let tenant = violation.tenant.map(|tenant| format!(", tenant {tenant}")).unwrap_or_default();
            writeln!(f, "violation of {:?}{tenant}: {}", violation.promises, violation.what)?;
            for operation in &violation.operations {
                writeln!(f, "    {operation}")?;
            }
        }
        writeln!(
            f,
            "{} operations: {} acknowledged writes, {} unknown, {} errors without effect",
            self.operations, self.acknowledged_writes, self.unknown, self.without_effect
        )?;
        for (promise, words) in Promise::ALL {
            match (self.broken.get(&promise), self.checks(promise)) {
                (Some(count), _) => writeln!(f, "  BROKEN    {words} ({count} violations)")?,
                (None, 0) => writeln!(f, "  untested  {words}")?,
                (None, checks) => writeln!(f, "  kept      {words} ({checks} checks)")?,
            }
        }
        Ok(())
    }
}
