//! What administrators have ordered, read from the fences that name them.

use std::collections::BTreeSet;

use keelbox_chain::{Change, Ordered, Record, Slot};
use serde::Serializer;
use serde_json::{Value, json};

/// `fences` are in order. An order whose own fence is lost gets the slot of the reinstatement that brought it back.
///
/// A fence repeats only the last few orders. So it also gives the slots of the reinstatements whose oldest order is new: others
/// may have been lost before that one.
pub(super) fn ordered(fences: &[Record]) -> (Vec<Ordered>, Vec<Slot>) {
    let (mut all, mut gaps, mut known, mut before) = (Vec::new(), Vec::new(), BTreeSet::new(), None);
    for record in fences {
        let own = Ordered::of(record, before.replace(record));
        let follows_a_gap =
            |it: &Ordered| !known.contains(it) && it.change != Change::Create && Some(it) != own.as_ref();
        if super::is_reinstatement(record) && record.orders().first().is_some_and(follows_a_gap) {
            gaps.push(record.slot());
        }
        for order in record.orders() {
            if known.insert(order) && super::is_reinstatement(record) && Some(order) != own.as_ref() {
                all.push(Ordered { slot: record.slot(), ..order.clone() });
            }
        }
        all.extend(own);
    }
    (all, gaps)
}

/// Each as one object, with its change's name and fields beside its own.
pub(super) fn flat<S: Serializer>(orders: &[Ordered], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(orders.iter().map(|order| {
        let mut row = json!(order);
        for (name, fields) in json!(order.change).as_object().into_iter().flatten() {
            row["change"] = Value::from(name.as_str());
            fields.as_object().into_iter().flatten().for_each(|(field, value)| row[field] = value.clone());
        }
        row
    }))
}
