//! How long the end of a long request may have lain in the sockets, because the conversation would not read it.
//!
//! A client's time-out begins once its kernel has the last byte, and nothing shows when that was. But the sockets hold only so
//! much. So a request counts as having come earlier by all the time for which reading has stood still within that much of its end.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// So many steps of so many bytes are what Linux keeps by default at both ends together.
const STEPS: usize = 40;
const STEP_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Lag {
    /// For how long reading stood still in each earlier step, and in this one.
    steps: VecDeque<Duration>,
    step: Duration,
    bytes: usize,
    /// Since when it has been standing still.
    stopped: Option<Instant>,
}

impl Lag {
    pub fn at(&self, now: Instant) -> Duration {
        self.steps.iter().sum::<Duration>() + self.step + self.stopped.map_or(Duration::ZERO, |it| now - it)
    }

    /// Whether reading stands still from `now` on.
    pub fn note_stop(&mut self, is_stopped: bool, now: Instant) {
        self.step += self.stopped.map_or(Duration::ZERO, |it| now - it);
        self.stopped = is_stopped.then_some(now);
    }

    pub fn note_read(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= STEP_BYTES {
            self.bytes -= STEP_BYTES;
            self.steps.push_back(std::mem::take(&mut self.step));
            if self.steps.len() > STEPS {
                self.steps.pop_front();
            }
        }
    }
}
