//! The link to the ledger, and the protocol that it speaks.
//!
//! The ledger keeps one chain of records for each tenant, in the Raft group that the tenant's name picks. A
//! [`Client`] is one process's way in. Nothing of the replica is in this crate, so an enclave does not link it.

mod absence;
mod archive_book;
mod archive_register;
mod bare;
mod budget;
mod builds;
mod cargo;
mod carrier;
mod claims;
mod client;
pub mod directory;
mod exchange;
mod forerunners;
mod group;
mod holds;
mod host_book;
mod hosts;
mod inquiry;
mod landmarks;
mod link;
mod loans;
mod majority;
mod members;
mod milestones;
mod open_calls;
mod orders;
mod outbox;
mod pacer;
mod pipe;
pub mod protocol;
mod reading;
mod roll;
mod roster;
mod short_heads;
mod starts;
pub mod tally;
mod time;
mod trouble;
mod unnoted;
mod witness_links;
pub mod witness_protocol;
mod witnesses;

pub use absence::give_up_advice;
pub use archive_book::{ArchiveBook, ArchiveNote, ArchivePage};
pub use archive_register::{
    Ancestry, ArchiveId, ArchiveIdentity, ArchiveRegister, ArchiveStanding, Descent, MAX_ARCHIVES,
    MAX_SHARDS, MAX_URL_CHARS, RegisterNote, Registration, ShardCounter, ShardProgress,
};
pub use bare::Bare;
pub use builds::{Build, Builds, Disposal};
pub use cargo::{Cargo, Load, MAX_HOST_CARGO, MAX_RIDING_SLOTS, MAX_TENANT_CARGO, Parcels};
pub use claims::{Claim, Claims};
pub use client::{Client, ClientConfig};
pub use forerunners::Account;
pub use host_book::{Billed, DrainTurn, HostBook, MAX_COUNTERS};
pub use inquiry::HistoryError;
pub use landmarks::{Greeting, Landmark, Landmarks, MAX_ENDED_EPOCHS, MAX_LANDMARKS};
pub use loans::LentKey;
pub use majority::is_majority;
pub use orders::{ForceId, Forcing, Order, Waiver};
pub use pipe::{Outcome, Outcomes, Pipe, Rider};
pub use protocol::{Forbidden, GroupStatus, HostInfo, ReplicaState, ReplicaStatus, RunState, Ties, Verdict};
pub use reading::{MAX_DOUBT, Reading, majority_reaches};
pub use roll::{About, Inventory, MAX_KEPT, Roll};
pub use short_heads::ShortHeads;
pub use starts::{StartId, Starts};
pub use time::{HeardTime, LedgerTime, Thaw};
pub use trouble::Trouble;
pub use unnoted::Unnoted;
