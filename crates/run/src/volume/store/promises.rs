//! The room of writes that have been admitted, and whose pages have yet to arrive.

use std::collections::BTreeMap;

/// For each thread of the program, the file that it is writing and the bytes that are still to come.
#[derive(Default)]
pub struct Promises(BTreeMap<u32, (u64, u64)>);

impl Promises {
    pub fn bytes(&self) -> u64 {
        self.0.values().map(|(_, bytes)| bytes).sum()
    }

    pub fn make(&mut self, thread: u32, file: u64, bytes: u64) {
        self.0.insert(thread, (file, bytes));
    }

    /// Forgets the writes that are over, though they have been cut short.
    pub fn end(&mut self, is_done: impl Fn(u32) -> bool) {
        self.0.retain(|thread, _| !is_done(*thread));
    }

    /// This much of the file has arrived.
    pub fn keep(&mut self, written: u64, mut arrived: u64) {
        self.0.retain(|_, (file, bytes)| {
            let kept = if *file == written { arrived.min(*bytes) } else { 0 };
            (*bytes, arrived) = (*bytes - kept, arrived - kept);
            *bytes > 0
        });
    }
}
