//! A host's disk: one folder of segments for each tenant, on its owner and its mirrors alike, and one log.
//!
//! ```text
//! Folder::buffer -> Persister::push -> the log, one sync for many tenants -> durable
//!                \-> seconds later, in large writes: the folder's own files -> the log's file is used again
//! ```
//!
//! A store knows frames and where they lie, and nothing of what is in them. Calls marked *blocking* touch the disk
//! and belong in `Machine::blocking`.

mod blocks;
mod budget;
mod cargo;
mod checkup;
mod config;
mod crowd;
mod error;
mod folder;
pub mod frame;
mod headroom;
mod kept;
mod log;
mod persister;
mod quota;
mod scrub;
mod store;

pub use blocks::{bad_block_reads, noting_bad_blocks, read_exact, sync_together};
pub use budget::{Budget, Turn, Work};
pub use cargo::{pack_cargo, unpack_cargo};
pub use checkup::Ailments;
pub use config::{Config, MAX_BODY_BYTES, MAX_CHUNK_BYTES};
pub use error::{Error, Mismatch, MismatchKind, Want};
pub use folder::{Buffered, Chunk, Faults, Folder, Loan, ScrubCursor, Scrubbed, SetAside, Unexamined};
pub use headroom::{Booking, Bookings, Headroom, Promised, Room};
pub use keelbox_chain::Extent;
pub use log::{Lag, Log, LogStats};
pub use persister::Persister;
pub use scrub::Scrub;
pub use store::Store;
