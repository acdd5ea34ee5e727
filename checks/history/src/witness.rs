//! Cuts a history that cannot be ordered down to the few operations that prove it.

use crate::search::{self, Access, Stuck};
use crate::{Key, Promise, Report, Tenant};
use std::collections::{BTreeSet, HashMap, HashSet};

const FIRST_WINDOW_OPERATIONS: usize = 8;
const MAX_WINDOW_OPERATIONS: usize = 4096;

pub(crate) fn explain(tenant: Tenant, group: &[Access], stuck: Stuck, report: &mut Report) {
    let offends = |kept: &[usize]| is_impossible(&excerpt(group, kept));
    let radii = std::iter::successors(Some(FIRST_WINDOW_OPERATIONS), |radius| Some(radius * 2));
    let mut windows =
        radii.take_while(|&radius| radius <= MAX_WINDOW_OPERATIONS).map(|r| window(group, stuck.at, r));
    let Some(mut kept) = windows.find(|kept| offends(kept)) else {
        let what = match stuck.proved {
            true => "no order of the operations gets past this one",
            false => "the search gave up before it found an order that gets past this operation",
        };
        return report.offend(&[Promise::Linearizable], tenant, what.into(), &[group[stuck.at].operation]);
    };
    let mut stride = kept.len();
    loop {
        stride = stride.div_ceil(2);
        let (before, mut start) = (kept.len(), 0);
        while start < kept.len() {
            let rest = [&kept[..start], &kept[kept.len().min(start + stride)..]].concat();
            if offends(&rest) {
                kept = rest;
            } else {
                start += stride;
            }
        }
        if stride == 1 && kept.len() == before {
            break;
        }
    }
    let witness = excerpt(group, &kept);
    let (promises, what) = classify(&witness);
    let operations: Vec<_> = witness.iter().map(|access| access.operation).collect();
    report.offend(promises, tenant, what.into(), &operations);
}

fn is_impossible(accesses: &[Access]) -> bool {
    search::linearize(accesses).is_err_and(|stuck| stuck.proved)
}

/// The operations around one, with unknown deletes, and the writer and last reader of each of their values.
fn window(group: &[Access], centre: usize, radius: usize) -> Vec<usize> {
    let (mut writer, mut last_reader) = (HashMap::new(), HashMap::new());
    let mut kept = BTreeSet::new();
    for (index, access) in group.iter().enumerate() {
        writer.extend(access.writes.iter().map(|write| (write, index)));
        if access.is_done() {
            last_reader.extend(access.reads.iter().map(|read| (read, index)));
        } else if index < centre && access.writes.iter().any(|write| write.1.is_none()) {
            kept.insert(index);
        }
    }
    for (index, access) in group.iter().enumerate().take(centre + radius).skip(centre.saturating_sub(radius))
    {
        kept.insert(index);
        for cell in access.reads.iter().chain(&access.writes).filter(|cell| cell.1.is_some()) {
            kept.extend(writer.get(cell).into_iter().chain(last_reader.get(cell)));
        }
    }
    kept.into_iter().collect()
}

/// The kept operations, less every read that a dropped operation might explain. So an excerpt that cannot
/// be ordered proves that the whole cannot.
fn excerpt<'a>(group: &[Access<'a>], kept: &[usize]) -> Vec<Access<'a>> {
    let mut excerpt: Vec<Access> = kept.iter().map(|&index| group[index].clone()).collect();
    let written: HashSet<_> = kept.iter().flat_map(|&index| &group[index].writes).collect();
    let dropped_deletes: Vec<&Access> = (group.iter().enumerate())
        .filter(|(index, access)| {
            access.writes.iter().any(|w| w.1.is_none()) && kept.binary_search(index).is_err()
        })
        .map(|(_, access)| access)
        .collect();
    for reader in &mut excerpt {
        let (invoked, deadline) = (reader.operation.invoked, reader.deadline());
        reader.reads.retain(|read @ &(key, value)| {
            if value.is_some() {
                return written.contains(read);
            }
            let overwritten = (kept.iter().map(|&index| &group[index]))
                .filter(|write| write.deadline() < invoked && write.writes.iter().any(|w| w.0 == key))
                .map(|write| write.operation.invoked)
                .max();
            dropped_deletes.iter().filter(|delete| delete.writes.contains(read)).all(|delete| {
                delete.operation.invoked > deadline || overwritten.is_some_and(|at| delete.deadline() < at)
            })
        });
    }
    excerpt
}

fn classify(witness: &[Access]) -> (&'static [Promise], &'static str) {
    let alone = |key: Key| {
        let mut accesses = witness.to_vec();
        for access in &mut accesses {
            access.reads.retain(|read| read.0 == key);
            access.writes.retain(|write| write.0 == key);
        }
        accesses
    };
    let missed = |write: &Access| {
        let later = witness.iter().filter(|read| write.deadline() < read.operation.invoked);
        later
            .flat_map(|read| &read.reads)
            .any(|read| write.writes.iter().any(|w| w.0 == read.0 && w.1 != read.1))
    };
    if !witness.iter().flat_map(Access::keys).any(|key| is_impossible(&alone(key))) {
        (
            &[Promise::WholeTransactions, Promise::Linearizable],
            "each key can be explained alone, but not together",
        )
    } else if witness.iter().any(missed) {
        (&[Promise::Durable, Promise::Linearizable], "a read missed a write that had been acknowledged")
    } else {
        (&[Promise::Linearizable], "no order of these operations explains their answers")
    }
}
