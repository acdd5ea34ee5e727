//! Notes of how far the log and the witnessed anchors have been synced.
//!
//! A file's own bytes cannot tell the loss of its last frames from a write that a power cut tore. So after each sync the end
//! is noted in another file. A note is never ahead of what is durable: files that end before it are damaged.
//!
//! A lone replica has no peer to ask, so it syncs its note too before the frame counts. In a group a note only decides
//! whether a disk counts as lost or as old, so no answer waits for it, and the kernel writes it back in its own time.

use std::{io, sync::Arc};

use keelbox_machine::{File, Open};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    folder::{Folder, is_lost},
    frames::Frames,
};

/// A file of the log, and an offset in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Extent {
    pub file: u64,
    pub bytes: u64,
}

/// All its calls block.
pub(super) struct Note<End> {
    folder: Folder,
    name: &'static str,
    frames: Frames,
    /// What this start has written. Syncs overlap, and end in any order.
    written: Mutex<Option<(End, Arc<dyn File>)>>,
}

impl<End: Copy + Default + Ord + Serialize + DeserializeOwned> Note<End> {
    pub fn new(folder: &Folder, name: &'static str) -> Arc<Self> {
        Arc::new(Self {
            folder: folder.clone(),
            name,
            frames: folder.frames(name),
            written: Mutex::new(None),
        })
    }

    pub fn read(&self) -> io::Result<End> {
        match self.folder.read_value(self.name) {
            Err(error) if is_lost(&error) => Ok(End::default()),
            read => read,
        }
    }

    /// Durably forgets an end that a repair has gone back from.
    pub fn withdraw(&self) -> io::Result<()> {
        self.folder
            .open(self.name, Open::OrCreate)
            .and_then(|file| file.truncate(0).and_then(|()| file.sync()))
    }

    /// For a caller whose syncs do not overlap.
    pub fn raise_durably(&self, end: End) -> io::Result<()> {
        let is_first = self.written.lock().is_none();
        self.write(end)?.sync()?;
        if is_first { self.folder.sync() } else { Ok(()) }
    }

    /// A note that fails is only an older one, or none.
    pub fn raise(&self, end: End) {
        drop(self.write(end));
    }

    fn write(&self, end: End) -> io::Result<Arc<dyn File>> {
        let mut written = self.written.lock();
        let file = match &*written {
            Some((noted, file)) if *noted >= end => return Ok(file.clone()),
            Some((_, file)) => file.clone(),
            None => self.folder.open(self.name, Open::OrCreate)?,
        };
        file.write_at(&self.frames.file_of(&end), 0)?;
        Ok(written.insert((end, file)).1.clone())
    }
}
