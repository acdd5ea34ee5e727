//! Journal files that outlive their turn.
//!
//! A folder's failed sync loses whatever had been put, and the next finds nothing dirty. The owner was told that those
//! chunks are durable, so their file stays until they have been put and synced again.

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

use keelbox_chain::TenantId;
use keelbox_machine::{Machine, Open};
use keelbox_store::Error;

use super::{
    page::{self, Entry},
    replay::is_final,
};
use crate::hold::Copy;

/// A copy that chunks are being put into.
pub(super) struct Dirty {
    pub copy: Arc<Copy>,
    failed_syncs: u64,
}

impl Dirty {
    /// Call it before the first put.
    pub fn new(copy: &Arc<Copy>) -> Self {
        Self { copy: copy.clone(), failed_syncs: copy.folder.failed_syncs() }
    }

    /// Whether no sync has failed since, whoever made it.
    pub fn is_unharmed(&self) -> bool {
        self.copy.folder.failed_syncs() == self.failed_syncs
    }
}

/// A file, and the copies whose folders may lack chunks that it has.
pub(super) struct Kept {
    pub path: PathBuf,
    pub copies: BTreeMap<TenantId, Arc<Copy>>,
}

impl Kept {
    /// Blocking. Tries to make the chunks durable in their folders. True if they all are, and the file is removed.
    pub fn settle(&mut self, machine: &Machine) -> bool {
        // A folder goes on failing until an owner has compared it, and there is no use in writing before that.
        let mut dirty = BTreeMap::new();
        self.copies.retain(|_, copy| copy.is_wanted());
        for (&tenant, copy) in self.copies.iter().filter(|(_, copy)| sync(copy)) {
            dirty.extend(copy.folder.segments().map(|segments| (tenant, (Dirty::new(copy), segments))));
        }
        if dirty.is_empty() && !self.copies.is_empty() {
            return false;
        }
        let mut put_again = |entry| {
            let Entry::Chunk(tenant, chunk) = entry else { return };
            // A segment that has been released since is not brought back.
            let needed = dirty.get(&tenant).filter(|(_, segments)| segments.contains(&chunk.segment));
            let put = needed.map_or(Ok(()), |(dirty, _)| dirty.copy.put_unclaimed(&chunk));
            if !matches!(put, Ok(()) | Err(Error::Forged)) {
                dirty.remove(&tenant);
            }
        };
        let file = machine.disk.open(&self.path, Open::Existing);
        match file.and_then(|file| page::read(&*file, &mut put_again)) {
            Ok(()) => {
                dirty.retain(|_, (dirty, _)| sync(&dirty.copy) && dirty.is_unharmed());
                self.copies.retain(|tenant, _| !dirty.contains_key(tenant));
            }
            // A clone has taken the file to replay it, or the host has spoiled it.
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_final(&error) => self.copies.clear(),
            Err(error) => tracing::debug!(file = ?self.path, %error, "cannot read a journal file"),
        }
        if self.copies.is_empty() {
            drop(machine.disk.remove(&self.path));
        }
        self.copies.is_empty()
    }
}

fn sync(copy: &Copy) -> bool {
    copy.folder.sync().inspect_err(|error| copy.fault(error)).is_ok()
}
