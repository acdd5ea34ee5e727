//! Free space that the filesystem shows, and will not give.
//!
//! A user's quota does not show in the free space, and nor does a lack of room for metadata. It is learned from a
//! write that fails, and from then on the free space counts from that point. Nothing says when such a limit is
//! raised, so now and then a file is allocated to find out.

use std::{
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use keelbox_machine::{Disk, Open, Space};

/// A trial takes the room that it finds for a moment, so only one call in this many makes one.
const CALLS_PER_TRIAL: u64 = 10;
/// Each size that is tried is half the one before.
const SIZES_PER_TRIAL: u32 = 8;

#[derive(Default)]
pub(crate) struct Quota {
    withheld_bytes: AtomicU64,
    calls: AtomicU64,
}

impl Quota {
    /// What is ours of the space that the filesystem shows.
    pub fn apply(&self, shown: Space) -> Space {
        let withheld = self.withheld_bytes.load(Relaxed);
        Space {
            free_bytes: shown.free_bytes.saturating_sub(withheld),
            total_bytes: shown.total_bytes.saturating_sub(withheld),
        }
    }

    /// A write has found no room, although the filesystem shows this much.
    pub fn reached(&self, shown: Space) {
        self.withheld_bytes.store(shown.free_bytes, Relaxed);
    }

    /// Blocking. Looks for more room than is known of, and forgets the limit if there is `enough_bytes`.
    pub fn try_for(&self, disk: &dyn Disk, dir: &Path, enough_bytes: u64) {
        if self.withheld_bytes.load(Relaxed) == 0
            || !self.calls.fetch_add(1, Relaxed).is_multiple_of(CALLS_PER_TRIAL)
        {
            return;
        }
        let (Ok(shown), path) = (disk.space(dir), dir.join("ballast.trial")) else { return };
        let known_bytes = self.apply(shown).free_bytes;
        let fits = |&bytes: &u64| {
            let allocated = disk.open(&path, Open::OrCreate).and_then(|file| {
                // Cut down first, since a removed file may give its blocks back only by and by.
                let allocated = file.allocate(bytes);
                file.truncate(0).and(allocated)
            });
            let _ = disk.remove(&path);
            allocated.is_ok()
        };
        let sizes = (0..SIZES_PER_TRIAL).map(|halvings| enough_bytes >> halvings);
        match sizes.take_while(|&bytes| bytes > known_bytes).find(fits) {
            Some(bytes) if bytes == enough_bytes => self.withheld_bytes.store(0, Relaxed),
            Some(bytes) => self.withheld_bytes.store(shown.free_bytes.saturating_sub(bytes), Relaxed),
            None => {}
        }
    }
}
