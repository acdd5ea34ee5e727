//! Volumes, as a thin layer over the enclave's tenant API.
//!
//! To the enclave a volume is an ordered map of rows, a set of numbered sparse files, and the one session that
//! may change them. What the rows mean, inodes and directories, is known only to the client in `keelbox run`:
//! it is the only writer, and can spoil nothing but its own volume.

mod attachment;
mod catalog;
mod changes;
mod claims;
mod connection;
pub mod holder;
pub mod lane;
mod layout;
mod onlooker;
mod pacing;
mod presence;
pub mod protocol;
mod room;
mod switchboard;

pub use attachment::{Guard, Services};
pub use connection::serve;
use keelbox_enclave::{Txn, TxnError, files::FileError};
pub use layout::EXTENT_BYTES;
pub use switchboard::Switchboard;

/// Makes `body` a transaction. The region's errors go to the region, and any other undoes the writes.
fn transact<T>(
    body: impl Fn(&mut Txn) -> Result<T, FileError>,
) -> impl Fn(&mut Txn) -> Result<Result<T, FileError>, TxnError> {
    move |txn| match body(txn) {
        Err(FileError::Region(error)) => Err(error),
        result => Ok(result.inspect_err(|_| txn.rollback())),
    }
}
