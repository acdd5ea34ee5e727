//! Keeps every tenant's past in a folder or a bucket. It holds no tenant's key, and no enclave links it.
//!
//! Names are hashed into shards, which share nothing. A shard changes only by the creation of its next manifest, which
//! fails if another writer got there first. So an archiver can be killed, paused or doubled at any moment, and no clock
//! or lease decides who may write or delete. `docs/internals/archive.md` has the format.
//!
//! ```text
//! manifest ─▶ runs of the index ─▶ a tenant's newest page ─▶ older pages
//!                                      ├─ points
//!                                      └─▶ pieces of segments
//! ```

mod archiver;
mod book;
mod bucket;
mod copy;
mod deletions;
mod fate;
mod fleet;
mod folder;
/// Public only so that it can be fuzzed.
#[doc(hidden)]
pub mod format;
mod history;
mod identity;
mod location;
mod mend;
mod namesakes;
mod packs;
mod prune;
mod read;
mod reserve;
mod retention;
mod revocations;
mod root;
mod shard;
mod store;
mod suspensions;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use keelbox_chain::TenantName;
use keelbox_ledger_client::{ArchiveIdentity, MAX_URL_CHARS};
use object_store::{ObjectStore, path::Path};

pub use crate::{
    archiver::{Archiver, Round, Settings, Share},
    identity::Reported,
    location::Location,
    namesakes::Namesakes,
    prune::Forgotten,
    read::{Found, Summary, Verified},
    retention::Retention,
    revocations::Orders,
    root::{MAX_SHARDS, Terms},
    shard::Shard,
};
use crate::{bucket::Bucket, format::Root};

/// Requests to the store that one job keeps under way.
const REQUESTS_AT_ONCE: usize = 16;

/// Why an object could not be read or written.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// Trying again will not help.
    #[error("the archive's object {0} {1}")]
    Damage(Path, &'static str),
    #[error("{0}")]
    Store(String),
    /// The store has answered a write with an error.
    #[error("{0}")]
    Unwritten(String),
    /// The store does not take these credentials.
    #[error("{0}")]
    Denied(String),
    #[error("another archiver has written the same part of the archive")]
    Overtaken,
    #[error(
        "another archive has taken the place of the one that was opened, as when a filesystem is mounted late"
    )]
    Replaced,
}

impl Fault {
    /// Stores do not agree on how to say that they are full, and some deny the request.
    fn may_be_for_room(&self) -> bool {
        matches!(self, Self::Unwritten(_) | Self::Denied(_))
    }
}

impl From<object_store::Error> for Fault {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{PermissionDenied, Unauthenticated};
        let kind = if matches!(error, PermissionDenied { .. } | Unauthenticated { .. }) {
            Self::Denied
        } else {
            Self::Store
        };
        // The library's text often leaves out the cause, such as a refused connection.
        let error = anyhow::Error::from(error);
        let (text, cause) = (error.to_string(), error.root_cause().to_string());
        let text = if text.contains(&cause) { text } else { format!("{text}: {cause}") };
        kind(text.replace(char::is_control, " "))
    }
}

fn is_damage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Fault::Damage(..)))
}

fn may_be_for_room(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(Fault::may_be_for_room)
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// Where it lies, if that is on this machine.
    folder: Option<Arc<std::path::Path>>,
    /// Or else, what is known of its server.
    bucket: Option<Bucket>,
    /// The same for every path to a folder.
    url: Arc<str>,
    identity: ArchiveIdentity,
    root: Root,
}

impl Archive {
    /// Its root has yet to be read.
    fn unread(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            store,
            folder: None,
            bucket: None,
            url: "".into(),
            identity: ArchiveIdentity::default(),
            root: Root::default(),
        }
    }

    /// As the ledger's register takes it.
    fn shown_url(&self) -> String {
        self.url.replace(char::is_control, " ").chars().take(MAX_URL_CHARS).collect()
    }

    pub fn shards(&self) -> u32 {
        self.root.shards
    }

    pub fn shard_of(&self, name: &TenantName) -> u32 {
        let [a, b, c, d, ..] = *blake3::hash(name.as_str().as_bytes()).as_bytes();
        u32::from_be_bytes([a, b, c, d]) % self.root.shards
    }
}
