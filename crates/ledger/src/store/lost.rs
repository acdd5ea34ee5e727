//! The mark on a disk that is known to have forgotten: it was found empty or damaged.
//!
//! A repair makes such a disk look merely old. So the mark is durable before any repair, and stays through restarts
//! until the replica has made good the loss. It is an empty file, which needs no room and has nothing to damage.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use keelbox_machine::Open;

use super::Folder;

const NAME: &str = "lost";

pub(crate) struct LostMark {
    folder: Folder,
    is_set: AtomicBool,
    is_durable: AtomicBool,
}

impl LostMark {
    /// `names` are the folder's files, and are durable.
    pub(super) fn read(folder: &Folder, names: &[String]) -> Self {
        let exists = names.iter().any(|name| name == NAME);
        Self { folder: folder.clone(), is_set: exists.into(), is_durable: exists.into() }
    }

    pub fn is_set(&self) -> bool {
        self.is_set.load(SeqCst)
    }

    /// For a loss that nothing will repair, and so every start finds for itself.
    pub(super) fn set_in_memory(&self, is_set: bool) {
        self.is_set.store(is_set, SeqCst);
    }

    /// After an error it is set in memory alone, and nothing may be repaired. Blocks.
    pub fn set(&self) -> io::Result<()> {
        self.set_in_memory(true);
        if self.is_durable.load(SeqCst) {
            return Ok(());
        }
        self.folder.open(NAME, Open::OrCreate)?.sync()?;
        self.folder.sync().map(|()| self.is_durable.store(true, SeqCst))
    }

    /// Blocks.
    pub fn clear(&self) -> io::Result<()> {
        self.is_durable.store(false, SeqCst);
        self.folder.remove(NAME)?;
        self.folder.sync().map(|()| self.set_in_memory(false))
    }
}
