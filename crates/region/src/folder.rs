//! A tenant's folder, with the caches and budgets that a region in it needs.

use std::{ops::Deref, sync::Arc};

use crate::store;

/// A [`keelbox_store::Folder`] in which a region can be [opened](Self::open). Cheap to clone.
#[derive(Clone)]
pub struct Folder {
    files: keelbox_store::Folder,
    store: Arc<store::Shared>,
}

impl Folder {
    pub(crate) fn new(files: keelbox_store::Folder, store: Arc<store::Shared>) -> Self {
        Self { files, store }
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
