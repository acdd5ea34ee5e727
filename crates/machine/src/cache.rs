//! Fetching from memory ahead of use.

use std::hint::black_box;

/// How many items are worth fetching at a time. More would push the first out of the nearest caches.
pub const PREFETCHED: usize = 64;

/// Reads a little of each item, so that the work on them finds them in the cache.
///
/// That work would wait for memory once for each item, since the processor cannot look past its long stretches and its
/// counted references. This short loop lets the waits overlap.
pub fn prefetch<T>(items: impl IntoIterator<Item = T>, sample: impl Fn(T) -> u64) {
    black_box(items.into_iter().fold(0, |sum, item| sum ^ sample(item)));
}
