//! The locks and atomics that threads share. This crate's own tests get ones whose interleavings can be searched.

use std::sync::PoisonError;
#[cfg(not(test))]
pub(crate) use std::sync::{
    Mutex, MutexGuard,
    atomic::{AtomicU8, AtomicU64, AtomicUsize},
};

#[cfg(test)]
pub(crate) use shuttle::sync::{
    Mutex, MutexGuard,
    atomic::{AtomicU8, AtomicU64, AtomicUsize},
};

/// It is held for a few statements, so it spins and then sleeps. It never yields its core, which would cost a time slice.
pub(crate) struct Lock<T>(Mutex<T>);

impl<T> Lock<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        #[cfg(test)]
        TAKINGS.set(TAKINGS.get() + 1);
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
thread_local! {
    pub(crate) static TAKINGS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}
