//! A lock for a queue that all the crew's threads use at every turn.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// It spins for about as long as such a lock is held, and then sleeps. The usual lock yields its core instead, which on a
/// busy machine costs a whole time slice.
pub struct QueueLock<T>(Mutex<T>);

impl<T> QueueLock<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock().ok()
    }
}
