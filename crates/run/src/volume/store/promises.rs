//! The room of writes that have been admitted, and whose pages have yet to arrive.

use std::collections::BTreeMap;

#[derive(Default)]
pub struct Promises {
    /// For each thread of the program, the file that it is writing and the bytes that are still to come.
    writes: BTreeMap<u32, (u64, u64)>,
    /// Whether a thread is sure to be in no call that writes.
    pub is_done: Option<Box<dyn Fn(u32) -> bool + Send>>,
}

impl Promises {
    pub fn bytes(&self) -> u64 {
        self.writes.values().map(|(_, bytes)| bytes).sum()
    }

    pub fn has(&self, thread: u32, file: u64) -> bool {
        self.writes.get(&thread).is_some_and(|(written, _)| *written == file)
    }

    /// The thread has gone on to another write.
    pub fn end_of(&mut self, thread: u32) {
        self.writes.remove(&thread);
    }

    pub fn make(&mut self, thread: u32, file: u64, bytes: u64) {
        self.writes.insert(thread, (file, bytes));
    }

    /// Forgets the writes that are over, though they have been cut short.
    pub fn end(&mut self) {
        self.writes.retain(|thread, _| !self.is_done.as_ref().is_some_and(|is_done| is_done(*thread)));
    }

    /// This much of the file has arrived.
    pub fn keep(&mut self, written: u64, mut arrived: u64) {
        self.writes.retain(|_, (file, bytes)| {
            let kept = if *file == written { arrived.min(*bytes) } else { 0 };
            (*bytes, arrived) = (*bytes - kept, arrived - kept);
            *bytes > 0
        });
    }
}
