//! The snapshot: every head, the open volumes and the catalogue of the closed ones, in one frame.

use std::io;

use bytes::Bytes;

use super::folder::{Folder, is_lost};
use crate::{
    raft::{Position, encode},
    state::Stored,
};

const NAME: &str = "snapshot";

/// An encoded [`Stored`].
#[derive(Clone)]
pub(super) struct Saved {
    pub applied: Position,
    pub bytes: Bytes,
}

impl Saved {
    pub fn of(stored: &Stored) -> Self {
        let bytes = encode(stored);
        Self { applied: stored.applied.expect("a state that is saved has applied something"), bytes }
    }

    pub fn decode(bytes: Bytes) -> io::Result<(Self, Stored)> {
        let unreadable = |cause| io::Error::new(io::ErrorKind::Unsupported, format!("a snapshot {cause}"));
        let stored: Stored = postcard::from_bytes(&bytes).map_err(|_| unreadable("cannot be read"))?;
        let applied = stored.applied.ok_or_else(|| unreadable("has no position"))?;
        Ok((Self { applied, bytes }, stored))
    }

    pub fn write(&self, folder: &Folder) -> io::Result<()> {
        folder.replace(NAME, &folder.frames(NAME).file_of(&self.bytes))
    }

    /// Passes if there is no snapshot, or it is damaged.
    pub fn check_header(folder: &Folder) -> io::Result<()> {
        match folder.read(NAME).and_then(|file| folder.frames(NAME).check_header(&file)) {
            Err(error) if !is_lost(&error) => Err(error),
            _ => Ok(()),
        }
    }

    /// `None` if there is none, or it is damaged and this replica is not `alone` in its group.
    pub fn read(folder: &Folder, alone: bool) -> io::Result<Option<(Self, Stored)>> {
        match folder.read_value(NAME).and_then(Self::decode) {
            Err(error) if is_lost(&error) && alone && error.kind() != io::ErrorKind::NotFound => {
                Err(folder.beyond_repair(NAME))
            }
            Err(error) if is_lost(&error) => {
                tracing::warn!(%folder, %error, "there is no usable snapshot");
                Ok(None)
            }
            read => read.map(Some),
        }
    }
}
