//! The memory of what owners have sent and the disk has yet to take.
//!
//! Each owner keeps to a window. But it opens that again when it gives an attachment up, though the bytes are still here, and
//! it does not know this host's memory. So past a limit of its own, the mirror turns them away. They are sent again from disk.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use keelbox_store::{Chunk, Store};

pub(super) const BEHIND: &str = "its disk is too far behind";

pub(crate) struct Backlog {
    store: Store,
    /// Of the chunks that wait for a thread, and so are in no folder's buffer.
    queued_bytes: Arc<AtomicU64>,
    max_bytes: AtomicU64,
}

/// Some of the queued bytes, until it is dropped.
pub(super) struct Queued(Arc<AtomicU64>, u64);

impl Backlog {
    pub(super) fn new(store: Store) -> Self {
        Self { store, queued_bytes: Arc::default(), max_bytes: u64::MAX.into() }
    }

    pub fn limit(&self, max_bytes: u64) {
        self.max_bytes.store(max_bytes, Relaxed);
    }

    pub(super) fn is_full(&self) -> bool {
        self.store.buffered_bytes() + self.queued_bytes.load(Relaxed) >= self.max_bytes.load(Relaxed)
    }

    pub(super) fn queue(&self, chunks: &[Chunk]) -> Queued {
        let bytes = chunks.iter().map(|it| it.bytes.len() as u64).sum();
        self.queued_bytes.fetch_add(bytes, Relaxed);
        Queued(self.queued_bytes.clone(), bytes)
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}
