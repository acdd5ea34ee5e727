//! How far the log of a replica that is alone in its group has been synced.
//!
//! A log's own bytes cannot tell damage to its last frames from a write that a power cut tore, and a lone replica has no
//! peer to ask. So after each sync it notes the log's end in another file, and syncs that too before the frame counts. The
//! note is never ahead of the log, nor behind what has been acknowledged: a log that ends before it is damaged.

use std::{io, sync::Arc};

use keelbox_machine::Open;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::folder::{Folder, is_lost};

const NAME: &str = "extent";

/// A file of the log, and an offset in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
}

/// The file, and what this start has made durable in it. The log's syncs overlap, and end in any order.
#[derive(Clone, Default)]
pub(super) struct Note(Arc<Mutex<Option<Extent>>>);

impl Note {
    /// Blocking.
    pub fn raise(&self, folder: &Folder, extent: Extent) -> io::Result<()> {
        let mut noted = self.0.lock();
        if *noted < Some(extent) {
            let file = folder.open(NAME, Open::OrCreate)?;
            file.write_at(&folder.frames(NAME).file_of(&extent), 0)?;
            file.sync()?;
            if noted.is_none() {
                folder.sync()?;
            }
            *noted = Some(extent);
        }
        Ok(())
    }
}
