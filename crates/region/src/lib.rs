//! One tenant's encrypted copy-on-write store.
//!
//! A version is a B+tree plus the commits since that tree was written, all in append-only segments. Values
//! stay where their commit wrote them, and the tree points at them. `docs/internals/region-format.md` has the bytes.
//!
//! ```text
//! Store::folder -> Folder::open -> Opened::begin -> Region
//!
//! Region::transact -> seal -> (the caller makes it durable, and anchors it) -> published
//! Region::chore -> Chore::step ... -> finish -> seal ...
//! ```
//!
//! Everything is synchronous. Calls marked *blocking* touch the disk and belong in `Machine::blocking`.

mod blob;
mod chore;
mod config;
pub mod docket;
mod error;
mod folder;
/// Public only so that it can be fuzzed.
#[doc(hidden)]
pub mod format;
mod open;
mod region;
mod rekey;
mod scrub;
mod segment;
mod store;
mod tree;
mod txn;

pub use blob::Blob;
pub use chore::{Chore, Step, Unsynced};
pub use config::{Config, MAX_KEY_BYTES, MAX_VALUE_BYTES};
pub use error::Error;
pub use folder::Folder;
pub use format::{records, shelf::DATABASES, space::Space};
pub use keelbox_store::{
    Chunk, Extent, Lag, MAX_CHUNK_BYTES, Mismatch, MismatchKind, Promised, Room, ScrubCursor, Scrubbed, Want,
};
pub use open::{Beyond, Copying, Endings, Line, Opened};
pub use region::{Hold, Region, Sealed, Stats, uploads::Upload};
pub use store::{Store, StoreStats};
pub use tree::Pins;
pub use txn::{
    Allowance, Applied, COMMIT_WINDOW, Grant, KEY_WORK, Removals, Shortage, Time, Txn, Watch, marks::Payer,
};
