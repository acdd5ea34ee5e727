//! Splits a tenant's operations into groups that share no key, and checks that each is linearizable.

use crate::search::{self, Access};
use crate::{GARBLED, History, Key, Operation, Outcome, Promise, Report, Step, Tenant, Value, witness};
use std::collections::{BTreeMap, HashMap, HashSet};

pub(crate) fn check(history: &History, tenant: Tenant, operations: &[&Operation], report: &mut Report) {
    let mut accesses = Vec::new();
    for &operation in operations {
        count(operation, report);
        if matches!(operation.outcome, Outcome::Done | Outcome::Unknown) && !operation.steps.is_empty() {
            match Access::of(operation) {
                Some(access) => accesses.push(access),
                None => {
                    let what = "a transaction did not see its own write".into();
                    report.offend(&[Promise::WholeTransactions], tenant, what, &[operation]);
                }
            }
        }
    }
    let written: HashSet<_> = accesses.iter().flat_map(|access| access.writes.iter().copied()).collect();
    for access in accesses.iter_mut().filter(|access| access.is_done()) {
        let reader = access.operation;
        access.reads.retain(|&(key, value)| match value {
            Some(value) if !written.contains(&(key, Some(value))) => {
                explain_phantom(history, reader, key, value, report);
                false
            }
            _ => true,
        });
    }
    for group in groups(accesses) {
        if let Err(stuck) = search::linearize(&group) {
            if report.has_enough(Promise::Linearizable) {
                report.offend(&[Promise::Linearizable], tenant, String::new(), &[]);
            } else {
                witness::explain(tenant, &group, stuck, report);
            }
        }
    }
}

fn count(operation: &Operation, report: &mut Report) {
    let key = |step: &Step| match *step {
        Step::Read(key, _) | Step::Write(key, _) => key,
    };
    let Some(first) = operation.steps.first().map(key) else { return };
    match operation.outcome {
        Outcome::Done => {
            let reads = operation.steps.iter().any(|step| matches!(step, Step::Read(..)));
            let spans_keys = operation.steps.iter().any(|step| key(step) != first);
            report.count(Promise::Linearizable, 1);
            report.count(Promise::Durable, u64::from(operation.is_acknowledged_write()));
            report.count(Promise::Isolated, u64::from(reads));
            report.count(Promise::WholeTransactions, u64::from(spans_keys));
            report.count(Promise::WholeFiles, u64::from(reads && matches!(first, Key::File(_))));
        }
        Outcome::Unknown => {}
        _ => report.count(Promise::NoEffect, 1),
    }
}

/// Reports a read of a value that nothing can have left in that key.
fn explain_phantom(history: &History, reader: &Operation, key: Key, value: Value, report: &mut Report) {
    // Finding the writer takes a pass over the whole history.
    if report.has_enough(Promise::Linearizable) {
        return report.offend(&[Promise::Linearizable], reader.tenant, String::new(), &[]);
    }
    let writes = |step: &Step| matches!(step, Step::Write(_, Some(written)) if *written == value);
    let writer = history.operations.iter().find(|operation| operation.steps.iter().any(writes));
    let (promise, what) = match writer {
        None if value == GARBLED && matches!(key, Key::File(_)) => {
            (Promise::WholeFiles, "a file was read that is not the whole of any upload")
        }
        None => (Promise::Durable, "a value was read that nobody wrote"),
        Some(writer) if writer.tenant != reader.tenant => {
            (Promise::Isolated, "another tenant's value was read")
        }
        Some(writer) if !writer.steps.contains(&Step::Write(key, Some(value))) => {
            (Promise::Durable, "another key's value was read")
        }
        Some(Operation { outcome: Outcome::Done | Outcome::Unknown, .. }) => {
            (Promise::WholeTransactions, "a value from the middle of a transaction was read")
        }
        Some(_) => (Promise::NoEffect, "a write took effect although its error said that it had not"),
    };
    let evidence: Vec<_> = writer.into_iter().chain([reader]).collect();
    report.offend(&[promise, Promise::Linearizable], reader.tenant, what.into(), &evidence);
}

/// Linearizability is local: groups that share no key can be checked one at a time.
fn groups(accesses: Vec<Access<'_>>) -> impl Iterator<Item = Vec<Access<'_>>> {
    fn root(parents: &mut HashMap<Key, Key>, start: Key) -> Key {
        let mut key = start;
        while let Some(&parent) = parents.get(&key) {
            key = parent;
        }
        if key != start {
            parents.insert(start, key);
        }
        key
    }
    let mut parents = HashMap::new();
    for access in &accesses {
        for (left, right) in access.keys().zip(access.keys().skip(1)) {
            let (left, right) = (root(&mut parents, left), root(&mut parents, right));
            if left != right {
                parents.insert(left.max(right), left.min(right));
            }
        }
    }
    let mut groups = BTreeMap::<Key, Vec<Access>>::new();
    for access in accesses {
        let first = access.keys().next();
        if let Some(key) = first {
            groups.entry(root(&mut parents, key)).or_default().push(access);
        }
    }
    groups.into_values()
}
