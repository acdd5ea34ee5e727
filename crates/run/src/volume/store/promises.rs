//! The room of writes that have been admitted, and whose pages have yet to arrive.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::time::Instant;

/// A write that has stood still for this long is not waited for. It may be waiting for its waiter, or have been cut short.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Promises {
    /// By the program's thread.
    writes: BTreeMap<u32, Promise>,
    made: u64,
    /// Whether a thread is sure to be in no call that writes. It may block until we have answered other calls.
    pub is_done: Option<Arc<dyn Fn(u32) -> bool + Send + Sync>>,
}

struct Promise {
    number: u64,
    file: u64,
    /// Those that are still to come.
    bytes: u64,
    is_rewrite: bool,
    /// When it was made, or some of them last came.
    moved: Instant,
}

impl Promises {
    pub fn bytes(&self) -> u64 {
        self.writes.values().map(|it| it.bytes).sum()
    }

    /// Those that will add to the volume.
    pub fn new_bytes(&self) -> u64 {
        self.writes.values().filter(|it| !it.is_rewrite).map(|it| it.bytes).sum()
    }

    /// Those that are worth waiting for, of rewrites or of the other writes.
    pub fn moving_bytes(&self, of_rewrites: bool) -> u64 {
        let moving =
            self.writes.values().filter(|it| it.is_rewrite == of_rewrites && it.moved.elapsed() < PATIENCE);
        moving.map(|it| it.bytes).sum()
    }

    /// How many have ever been made.
    pub fn made(&self) -> u64 {
        self.made
    }

    /// Whether any of the first so many is still to be kept.
    pub fn has_any_until(&self, made: u64) -> bool {
        self.writes.values().any(|it| it.number <= made)
    }

    pub fn has(&self, thread: u32, file: u64) -> bool {
        self.writes.get(&thread).is_some_and(|it| it.file == file)
    }

    /// The thread has gone on to another write.
    pub fn end_of(&mut self, thread: u32) {
        self.writes.remove(&thread);
    }

    pub fn make(&mut self, thread: u32, file: u64, bytes: u64, is_rewrite: bool) {
        self.made += 1;
        self.writes
            .insert(thread, Promise { number: self.made, file, bytes, is_rewrite, moved: Instant::now() });
    }

    /// Each one's thread and number.
    pub fn all(&self) -> Vec<(u32, u64)> {
        self.writes.iter().map(|(thread, it)| (*thread, it.number)).collect()
    }

    /// That write is over, though it has been cut short. The thread may have begun another since.
    pub fn end(&mut self, thread: u32, number: u64) {
        if self.writes.get(&thread).is_some_and(|it| it.number == number) {
            self.end_of(thread);
        }
    }

    /// This much of the file has arrived.
    pub fn keep(&mut self, written: u64, mut arrived: u64) {
        self.writes.retain(|_, Promise { file, bytes, moved, .. }| {
            let kept = if *file == written { arrived.min(*bytes) } else { 0 };
            (*bytes, arrived) = (*bytes - kept, arrived - kept);
            if kept > 0 {
                *moved = Instant::now();
            }
            *bytes > 0
        });
    }
}
