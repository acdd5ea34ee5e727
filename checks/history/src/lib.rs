//! Checks what clients sent and got back against Keelbox's promises. No I/O, and no knowledge of how
//! Keelbox works inside: the hostile host and the simulator both fill in a [`History`] and call [`check`].
//!
//! ```
//! use keelbox_history::{History, Key, Operation, Outcome, Promise, Step, check};
//! use std::time::Duration;
//!
//! let at = |ms, step| Operation {
//!     tenant: 0,
//!     connection: ms,
//!     invoked: Duration::from_millis(ms),
//!     returned: Duration::from_millis(ms + 5),
//!     steps: vec![step],
//!     outcome: Outcome::Done,
//! };
//! let key = Key::Record(1);
//! let operations = vec![at(0, Step::Write(key, Some(7))), at(10, Step::Read(key, None))];
//! let report = check(&History { operations, ..History::default() });
//! assert!(report.breaks(Promise::Durable));
//! ```

mod anchors;
mod expiry;
mod history;
mod order;
mod queues;
mod report;
mod search;
mod service;
mod witness;

pub use expiry::{Act, Term, Timed, Tolerance, check_expiry};
pub use history::{
    Expect, Expectation, GARBLED, History, Kept, Key, Operation, Outcome, Published, Receipt, Step, Tenant,
    Value,
};
pub use queues::{Queue, Queued, Transfer, check_queues};
pub use report::{Promise, Report, Violation};

/// Checks every promise. The same history always gives the same report.
pub fn check(history: &History) -> Report {
    let (by_tenant, mut report) = (by_tenant(history), Report::new(history));
    for (&tenant, operations) in &by_tenant {
        order::check(history, tenant, operations, &mut report);
    }
    anchors::check(history, &by_tenant, &mut report);
    service::check(history, &by_tenant, &mut report);
    report
}

/// The part of [`check`] that needs the chains, for a ledger that is about to be lost.
pub fn check_receipts(history: &History) -> Report {
    let mut report = Report::default();
    anchors::check(history, &by_tenant(history), &mut report);
    report
}

fn by_tenant(history: &History) -> std::collections::BTreeMap<Tenant, Vec<&Operation>> {
    let mut by_tenant = std::collections::BTreeMap::<Tenant, Vec<&Operation>>::new();
    for operation in &history.operations {
        by_tenant.entry(operation.tenant).or_default().push(operation);
    }
    // Stable, so that requests sent together on one connection keep their order.
    by_tenant.values_mut().for_each(|operations| operations.sort_by_key(|operation| operation.invoked));
    by_tenant
}
