//! A tenant's folder, with the caches and budgets that a region in it needs.

use std::{ops::Deref, sync::Arc};

use keelbox_chain::SegmentId;
use keelbox_seal::TenantKey;

use crate::store;

/// A [`keelbox_store::Folder`] in which a region can be [opened](Self::open). Cheap to clone.
#[derive(Clone)]
pub struct Folder {
    files: keelbox_store::Folder,
    store: Arc<store::Shared>,
    /// This handle writes under the newest of these, whatever the folder has learned from others.
    key: TenantKey,
}

impl Folder {
    pub(crate) fn new(files: keelbox_store::Folder, store: Arc<store::Shared>, key: &TenantKey) -> Self {
        Self { files, store, key: key.clone() }
    }

    pub(crate) fn new_segment(&self, generation: u64, is_of_restore: bool) -> SegmentId {
        self.key.mark(SegmentId::new(generation, self.store.machine.random(), is_of_restore))
    }

    pub(crate) fn is_under_earlier_key(&self, segment: SegmentId) -> bool {
        self.key.id_for(&segment) != self.key.newest_id()
    }

    pub fn files(&self) -> keelbox_store::Folder {
        self.files.clone()
    }

    pub(crate) fn store(&self) -> &Arc<store::Shared> {
        &self.store
    }
}

impl Deref for Folder {
    type Target = keelbox_store::Folder;

    fn deref(&self) -> &Self::Target {
        &self.files
    }
}
