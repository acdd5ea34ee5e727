//! The most that something has needed lately.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A need is forgotten at the second [`age`](Self::age) after it was last noted.
#[derive(Default)]
pub struct Peak {
    recent: AtomicU64,
    earlier: AtomicU64,
}

impl Peak {
    pub fn note(&self, value: u64) {
        if value > self.recent.load(Relaxed) {
            self.recent.fetch_max(value, Relaxed);
        }
    }

    pub fn get(&self) -> u64 {
        self.recent.load(Relaxed).max(self.earlier.load(Relaxed))
    }

    pub fn age(&self) {
        let recent = self.recent.load(Relaxed);
        self.earlier.store(recent, Relaxed);
        // One that has just been raised stays.
        let _ = self.recent.compare_exchange(recent, 0, Relaxed, Relaxed);
    }
}
