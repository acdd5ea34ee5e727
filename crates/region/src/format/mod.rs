//! The bytes on disk. No I/O: parsers return `None` for anything they do not understand.

mod checkpoint;
pub mod commit;
pub mod entry;
pub mod filter;
pub mod node;
pub mod records;
pub mod shelf;
pub mod space;

pub use keelbox_store::frame;
