//! The replicated write-once store and its client.
//!
//! The ledger keeps one chain of records for each tenant, in the Raft group that the tenant's name picks. A
//! [`Replica`] is one process of it, and a [`Client`] is one process's way in. `docs/ledger.md` has the
//! protocol and the formats.

mod client;
mod directory;
mod protocol;
mod raft;
mod recovery;
mod replica;
mod state;
mod store;
mod time;
mod writer;

pub use client::{Client, ClientConfig, HistoryError};
pub use protocol::{Forbidden, GroupStatus, HostInfo, ReplicaState, ReplicaStatus, Verdict};
pub use recovery::{Recovery, Report};
pub use replica::{Replica, ReplicaConfig, Retention};
pub use time::{HeardTime, LedgerTime};
pub use writer::Writer;
