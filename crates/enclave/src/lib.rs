//! The enclave: it boots its tenants, commits and anchors their writes, and gates every reply.
//!
//! Code that runs inside the enclave links this crate, and reaches a tenant through a [`Session`]. The Redis
//! and S3 front ends are two such users.
//!
//! ```no_run
//! use keelbox_enclave::{Enclave, Error, Space};
//!
//! async fn greet(enclave: &Enclave) -> Result<(), Error> {
//!     let session = enclave.tenant(&"t00000".parse().unwrap()).await?.session().await?;
//!     // This returns once the write is on disk and its anchor is in the ledger.
//!     session.transact(|txn| txn.put(Space::Records, b"greeting", "hello".into())).await?;
//!     let greeting = session.transact(|txn| txn.get(Space::Records, b"greeting")).await?;
//!     assert_eq!(greeting.as_deref(), Some(&b"hello"[..]));
//!     Ok(())
//! }
//! ```

mod access;
pub mod admin;
mod boot;
mod cargo;
mod census;
mod chores;
mod clients;
mod clones;
mod committer;
mod condition;
mod config;
mod control;
mod desk;
mod early;
mod enclave;
mod env;
mod error;
pub mod files;
mod first_sync;
mod fronts;
mod keys;
mod ledger_room;
mod lifecycle;
mod metrics;
mod pace;
mod phase;
mod pulse;
mod rekey;
mod relay;
mod replies;
mod report;
mod rewind;
mod scrub;
mod serving;
mod session;
mod stall;
mod succession;
mod sweep;
mod tenant;
mod tenure;
mod trunk;
mod tunnel;
mod usage;
mod vouchers;

pub use condition::Condition;
pub use config::{Config, Limits};
pub use control::{Pinned, Released};
pub use early::Early;
pub use enclave::Enclave;
pub use env::{Env, Event, FenceCount, checked, ledger_out_of_reach, stopping};
pub use error::Error;
pub use fronts::{Connected, Front, Fronts, Seen};
pub use keelbox_chain::Generation;
pub use keelbox_ledger_client::{LedgerTime, MAX_DOUBT, Reading};
pub use keelbox_mirror::HealError;
pub use keelbox_region::{
    Blob, COMMIT_WINDOW, DATABASES, Error as TxnError, KEY_WORK, Space, Txn, Watch, docket, records,
};
pub use keelbox_shares::{
    Charge, Client, Exhausted, FREE_BYTES, Leeway, OVERDUE, Panicked, Share, Shed,
    abort_on_uncontained_panic, claim_overdue_turn, is_crowded, is_flooded, pause, take_leeway,
};
pub use keys::unsealable;
pub use metrics::Waits;
pub use pace::{HOLD, Pace, Strain, Turn};
pub use pulse::{PATIENCE, Pulse, Vigil};
pub use relay::{Protocol, Route};
pub use replies::Pending;
pub use report::{Report, Served, State};
pub use rewind::{AWAITS_HOLDERS, LEDGER_WENT_BACK, cannot_recall};
pub use session::{Arrived, SLICE_WORK, Session};
pub use succession::Succession;
pub use tenant::Tenant;
pub use tenure::{Tenure, Tide};
pub use trunk::{Relayer, Spur, Tether, serve_spur};
pub use usage::{Counts, Meter, Totals, Traffic, Usage, keep_highest, sum_of};
pub use vouchers::Voucher;
