//! What administrators have ordered, read from the fences that name them.

use std::collections::BTreeSet;

use keelbox_chain::{Ordered, Record};
use serde::Serializer;
use serde_json::{Value, json};

/// `fences` are in order. An order whose own fence is lost gets the slot of the reinstatement that brought it back.
pub(super) fn ordered(fences: &[Record]) -> Vec<Ordered> {
    let (mut all, mut known, mut before) = (Vec::new(), BTreeSet::new(), None);
    for record in fences {
        let own = Ordered::of(record, before.replace(record));
        for order in record.orders() {
            if known.insert(order) && super::is_reinstatement(record) && Some(order) != own.as_ref() {
                all.push(Ordered { slot: record.slot(), ..order.clone() });
            }
        }
        all.extend(own);
    }
    all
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
