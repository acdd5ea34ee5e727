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
        let frames = folder.frames(NAME);
        let mut file = frames.header();
        frames.push(&mut file, 0, &self.bytes);
        folder.replace(NAME, &file)
    }

    /// Passes if there is no snapshot, or it is damaged.
    pub fn check_header(folder: &Folder) -> io::Result<()> {
        match folder.read(NAME).and_then(|file| folder.frames(NAME).check_header(&file)) {
            Err(error) if !is_lost(&error) => Err(error),
            _ => Ok(()),
        }
    }

    /// `None` if there is none, or it is damaged.
    pub fn read(folder: &Folder) -> io::Result<Option<(Self, Stored)>> {
        let read = || {
            let (frames, file) = (folder.frames(NAME), folder.read(NAME)?);
            let start = frames.check_header(&file)?;
            Self::decode(frames.take(&file[start..], start as u64)?.0)
        };
        match read() {
            Err(error) if is_lost(&error) => {
                tracing::warn!(%folder, %error, "there is no usable snapshot; one must come from another replica");
                Ok(None)
            }
            read => read.map(Some),
        }
    }
}
