//! The file that holds nothing, and only keeps room.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use keelbox_machine::{Disk, Open};
use parking_lot::Mutex;

/// A call is blocking unless it says otherwise.
pub struct Ballast {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    /// Held while the length changes, since cutting to a stale length would lengthen the file with a hole.
    cutting: Mutex<()>,
}

impl Ballast {
    pub fn new(disk: Arc<dyn Disk>, dir: &Path) -> Self {
        Self { disk, path: dir.join("ballast"), cutting: Mutex::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.disk.size(&self.path).unwrap_or(0)
    }

    pub fn grow_to(&self, bytes: u64) -> io::Result<()> {
        let _cutting = self.cutting.lock();
        self.disk.open(&self.path, Open::OrCreate)?.allocate(bytes)
    }

    /// Gives up `bytes`, or everything if less than `least_bytes` would be left.
    pub fn shed(&self, bytes: u64, least_bytes: u64) {
        let _cutting = self.cutting.lock();
        let laid_bytes = self.bytes();
        let kept_bytes = laid_bytes.saturating_sub(bytes);
        let cut = || self.disk.open(&self.path, Open::Existing)?.truncate(kept_bytes);
        if laid_bytes > 0 && (kept_bytes < least_bytes || cut().is_err()) {
            let _ = self.disk.remove(&self.path);
        }
    }
}
