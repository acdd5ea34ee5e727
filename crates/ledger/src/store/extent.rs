//! How far the log of a replica that is alone in its group has been synced.
//!
//! A log's own bytes cannot tell damage to its last frames from a write that a power cut tore, and a lone replica has no
//! peer to ask. So after each sync it notes the log's end in another file, which it never syncs. The note may be old or
//! unreadable after a power cut, but it is never ahead: a log that ends before it is damaged.

use std::io;

use keelbox_machine::Open;
use serde::{Deserialize, Serialize};

use super::folder::{Folder, is_lost};

const NAME: &str = "extent";

/// A file of the log, and an offset in it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Extent {
    pub file: u64,
    pub bytes: u64,
}

impl Extent {
    pub fn read(folder: &Folder) -> io::Result<Self> {
        match folder.read_value(NAME) {
            Err(error) if is_lost(&error) => Ok(Self::default()),
            read => read,
        }
    }

    pub fn write(self, folder: &Folder) -> io::Result<()> {
        folder.open(NAME, Open::OrCreate)?.write_at(&folder.frames(NAME).file_of(&self), 0)
    }
}
