//! What follows Ctrl-Z. `top` and `nano` take the key themselves, restore the screen, and then stop by SIGSTOP.
//!
//! Nothing tells such a stop from one that is meant to hold, but that it follows the key.

use super::leftovers;
use rustix::process::Pid;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

const LOOK_PERIOD: Duration = Duration::from_millis(20);
/// After each key. A stop that comes later is acted on at the next.
const LOOKS: u32 = 100;

#[derive(Default)]
pub(super) struct Suspension {
    looks_left: Arc<AtomicU32>,
}

impl Suspension {
    /// Calls `look` for the next two seconds, on another thread.
    pub fn note_key(&self, look: impl Fn() + Send + 'static) {
        if self.looks_left.swap(LOOKS, SeqCst) > 0 {
            return;
        }
        let left = self.looks_left.clone();
        let watch = move || {
            while left.fetch_sub(1, SeqCst) > 1 {
                thread::sleep(LOOK_PERIOD);
                look();
            }
        };
        if thread::Builder::new().spawn(watch).is_err() {
            self.looks_left.store(0, SeqCst);
        }
    }
}

/// A wrapper such as `sh -c` may go on waiting for the process that has stopped.
pub(super) fn has_stopped(group: Pid) -> bool {
    leftovers::all().into_iter().flatten().any(|it| leftovers::is_stopped_in(it, group))
}
