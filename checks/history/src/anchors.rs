//! Holds acknowledgements against receipts, and receipts against the ledger's chain.

use crate::{History, Operation, Outcome, Promise, Published, Receipt, Report, Tenant};
use std::collections::{BTreeMap, HashMap};

pub(crate) fn check(history: &History, by_tenant: &BTreeMap<Tenant, Vec<&Operation>>, report: &mut Report) {
    if !history.ledger_round_trip.is_zero() {
        for operation in history.operations.iter().filter(|operation| operation.outcome == Outcome::Done) {
            report.count(Promise::Anchored, 1);
            if operation.returned - operation.invoked < history.ledger_round_trip {
                let what = "a request succeeded sooner than the ledger can answer".into();
                report.offend(&[Promise::Anchored], operation.tenant, what, &[operation]);
            }
        }
    }
    for (&tenant, chain) in &history.chains {
        check_links(tenant, chain, report);
    }
    let mut receipts = BTreeMap::<Tenant, Vec<&Receipt>>::new();
    for receipt in &history.receipts {
        receipts.entry(receipt.tenant).or_default().push(receipt);
    }
    for (tenant, receipts) in receipts {
        let chain = history.chains.get(&tenant).map(Vec::as_slice);
        if let Some(chain) = chain {
            receipts.iter().for_each(|receipt| check_published(receipt, chain, report));
        }
        let operations = by_tenant.get(&tenant).map_or(&[][..], Vec::as_slice);
        check_coverage(operations, receipts, chain.unwrap_or_default(), report);
    }
}

fn describe(record: &Published) -> String {
    format!("slot {} (generation {}, version {})", record.slot, record.generation, record.version)
}

fn check_links(tenant: Tenant, chain: &[Published], report: &mut Report) {
    for (before, record) in chain.iter().zip(chain.iter().skip(1)) {
        report.count(Promise::OneGeneration, 1);
        if !leads_to(before, record) {
            let what = format!("the ledger holds {} after {}", describe(record), describe(before));
            report.offend(&[Promise::OneGeneration], tenant, what, &[]);
        }
    }
}

/// Whether `record` can come after `before`, with or without skipped slots between them.
fn leads_to(before: &Published, record: &Published) -> bool {
    match record.slot == before.slot + 1 {
        true if record.previous != before.hash => false,
        true if record.is_reinstatement() => {
            record.generation > before.generation
                && record.kept.iter().all(|kept| record.generation > kept.generation)
        }
        true if record.is_fence => {
            record.generation == before.generation + 1
                && (record.is_restore || record.version == before.version)
        }
        true => record.generation == before.generation && record.version > before.version,
        false if record.generation == before.generation => {
            record.slot > before.slot && record.fence == before.fence && record.version > before.version
        }
        false => record.slot > before.slot && record.generation > before.generation,
    }
}

fn check_published(receipt: &Receipt, chain: &[Published], report: &mut Report) {
    // The ledger had lost what a reinstatement kept, so that is in none of its slots.
    let Published { slot, fence, version, .. } = receipt.record;
    let mut kept = chain.iter().take_while(|record| record.slot <= slot).flat_map(|record| &record.kept);
    if kept.any(|kept| kept.fence == fence && (slot <= kept.last_slot || Some(version) <= kept.last_version))
    {
        return report.count(Promise::Anchored, 1);
    }
    let found = match chain.binary_search_by_key(&receipt.record.slot, |record| record.slot) {
        Ok(index) if chain[index] == receipt.record => return report.count(Promise::Anchored, 1),
        Ok(index) => format!("holds another record there, {}", describe(&chain[index])),
        Err(index) if index == chain.len() => "never reached that slot".into(),
        // The slot was skipped or has expired. It is of the generation that the last fence before it began.
        Err(index) => match chain[..index].iter().rfind(|record| record.is_fence) {
            Some(owner) if owner.fence != fence => {
                format!("gave that slot to the generation of {}", describe(owner))
            }
            Some(_)
                if !leads_to(&chain[index - 1], &receipt.record)
                    || !leads_to(&receipt.record, &chain[index]) =>
            {
                format!("has no room for it before {}", describe(&chain[index]))
            }
            Some(_) => return report.count(Promise::Anchored, 1),
            None => return,
        },
    };
    let what = format!(
        "at {:.6} s connection {} got a receipt for {}, but the ledger {found}",
        receipt.returned.as_secs_f64(),
        receipt.connection,
        describe(&receipt.record),
    );
    report.offend(&[Promise::Anchored, Promise::OneGeneration], receipt.tenant, what, &[]);
}

/// A write is newer than every record that anyone held before it was sent. So the next receipt on its
/// connection must name a later slot, and no older generation. Only a reinstatement takes the slots back.
fn check_coverage(
    operations: &[&Operation],
    mut receipts: Vec<&Receipt>,
    chain: &[Published],
    report: &mut Report,
) {
    let reinstated: Vec<_> =
        chain.iter().filter(|it| it.is_reinstatement()).map(|it| it.generation).collect();
    receipts.sort_by_key(|receipt| receipt.invoked);
    let mut of_connection = HashMap::<u64, Vec<&Receipt>>::new();
    for &receipt in &receipts {
        of_connection.entry(receipt.connection).or_default().push(receipt);
    }
    receipts.sort_by_key(|receipt| receipt.returned);
    let mut earlier = receipts.into_iter().peekable();
    let mut newest: Option<&Published> = None;
    for &write in operations.iter().filter(|operation| operation.is_acknowledged_write()) {
        while let Some(receipt) = earlier.next_if(|receipt| receipt.returned < write.invoked) {
            newest = newest
                .into_iter()
                .chain([&receipt.record])
                .max_by_key(|record| (record.generation, record.slot));
        }
        let Some(own) = of_connection.get(&write.connection) else { continue };
        let next = own.get(own.partition_point(|receipt| receipt.invoked <= write.invoked));
        let (Some(Receipt { record: cover, .. }), Some(newest)) = (next, newest) else { continue };
        report.count(Promise::OneGeneration, 1);
        report.count(Promise::Anchored, 1);
        // Deleting what is already absent need not make a version.
        let stores = write.steps.iter().any(|step| matches!(step, crate::Step::Write(_, Some(_))));
        let is_new_era = reinstated.iter().any(|&it| newest.generation < it && it <= cover.generation);
        let promise = if cover.generation < newest.generation {
            Promise::OneGeneration
        } else if stores && cover.slot <= newest.slot && !is_new_era {
            Promise::Anchored
        } else {
            continue;
        };
        let what =
            format!("a write sent after {} was acknowledged under {}", describe(newest), describe(cover));
        report.offend(&[promise], write.tenant, what, &[write]);
    }
}
