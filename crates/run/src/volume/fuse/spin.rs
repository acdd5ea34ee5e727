//! Waits for the kernel's next call without sleeping, for a short while.
//!
//! A call takes a microsecond or two, and waking a thread on an idle processor can take fifty times that, above all in
//! a virtual machine. A program that makes one call after another pays for two wake-ups each time: ours and its own.
//! This saves ours. It backs off when calls are rare, or when the program is waiting for this very processor.

use std::{os::fd::OwnedFd, thread, time::Duration};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::Instant;

/// Enough for the program to wake up and make its next call. It is the kernel's own limit for polling in a guest.
pub const LIMIT: Duration = Duration::from_micros(200);
/// However useless spinning is, it is tried after this many calls. That costs 3 µs a call.
const MAX_SKIPPED_CALLS: u32 = 64;

pub struct Spinner {
    /// `None` if there is only one processor.
    device: Option<OwnedFd>,
    back_off: u32,
    skips_left: u32,
}

impl Spinner {
    pub fn new(device: OwnedFd) -> Self {
        let has_spare = thread::available_parallelism().is_ok_and(|count| count.get() > 1);
        Self { device: has_spare.then_some(device), back_off: 0, skips_left: 0 }
    }

    /// Returns once a call is waiting, or it is better to sleep.
    pub fn wait(&mut self) {
        let Some(device) = &self.device else { return };
        if self.skips_left > 0 {
            self.skips_left -= 1;
            return;
        }
        let (began, mut device) = (Instant::now(), [PollFd::new(device, PollFlags::IN)]);
        while poll(&mut device, Some(&Timespec::default())) == Ok(0) {
            if began.elapsed() > LIMIT {
                self.skips_left = self.back_off;
                self.back_off = MAX_SKIPPED_CALLS.min(2 * self.back_off + 1);
                return;
            }
        }
        self.back_off /= 2;
    }
}
