//! What is kept under a file's name.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::FileError;

const FORMAT: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    /// Stays with the file when it is renamed or its content is replaced, and is never given to another.
    pub id: u64,
    /// Rises with every change to the content, so that `(id, revision)` names one content for ever.
    pub revision: u64,
    pub len: u64,
    /// When the content last changed, since the Unix epoch. The host sets this clock.
    pub modified: Duration,
    pub labels: Labels,
    /// Most files are never written in place, and need not be searched for patches.
    pub(super) may_have_patches: bool,
}

/// Bytes that an application keeps beside a file. Keelbox does not look inside them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels {
    /// About the file, such as its type or its permissions.
    pub attributes: Bytes,
    /// About its present content, such as a checksum. A write or a truncation clears it.
    pub summary: Bytes,
}

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub name: Bytes,
    pub metadata: Metadata,
}

impl Metadata {
    pub(super) fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(FORMAT, self)).expect("a vector takes any value").into()
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, FileError> {
        match bytes {
            [FORMAT, rest @ ..] => postcard::from_bytes(rest).map_err(|_| FileError::UnknownFormat),
            _ => Err(FileError::UnknownFormat),
        }
    }
}
