//! The memory that a server may spend on one peer's replies.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What any request is charged, for its task and a short reply.
const LEAST_CHARGE_BYTES: usize = 8 << 10;

/// Clones share the room.
#[derive(Clone)]
pub(crate) struct Room {
    free: Arc<Semaphore>,
    bytes: usize,
}

impl Room {
    pub fn new(bytes: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// Waits for room for a reply of `bytes`, in turn. One that is larger than the room takes all of it.
    pub async fn charge(&self, bytes: usize) -> OwnedSemaphorePermit {
        let bytes = bytes.clamp(LEAST_CHARGE_BYTES, self.bytes) as u32;
        self.free.clone().acquire_many_owned(bytes).await.expect("it is never closed")
    }

    pub fn is_in_use(&self) -> bool {
        self.free.available_permits() < self.bytes
    }
}
