//! Notes of how far the log and the witnessed anchors have been synced.
//!
//! A file's own bytes cannot tell the loss of its last frames from a write that a power cut tore. So after each sync the end
//! is noted in another file. A note is never ahead of what is durable: files that end before it are damaged.
//!
//! A frame counts only once its note is synced too. Otherwise a power cut could take the note, and damage to an
//! acknowledged frame would pass for a torn write. The two syncs cannot run together, or a torn write would pass for damage.

use std::{
    io,
    marker::PhantomData,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use keelbox_machine::Open;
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
    /// The file's name is durable.
    is_named: AtomicBool,
    end: PhantomData<End>,
}

impl<End: Default + Serialize + DeserializeOwned> Note<End> {
    pub fn new(folder: &Folder, name: &'static str) -> Arc<Self> {
        Arc::new(Self {
            folder: folder.clone(),
            name,
            frames: folder.frames(name),
            is_named: false.into(),
            end: PhantomData,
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

    /// Durably notes `end`. Calls must not overlap: syncs of one page would only queue.
    pub fn raise(&self, end: End) -> io::Result<()> {
        let is_named = self.is_named.load(SeqCst);
        // Creating a file costs a look at the disk's label.
        let file = self.folder.open(self.name, if is_named { Open::Existing } else { Open::OrCreate })?;
        file.write_at(&self.frames.file_of(&end), 0)?;
        file.sync()?;
        if !is_named {
            self.folder.sync()?;
            self.is_named.store(true, SeqCst);
        }
        Ok(())
    }
}
