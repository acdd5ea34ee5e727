//! How long the end of a long request may have lain in the sockets, because the conversation would not read it.
//!
//! A client's time-out begins once its kernel has the last byte, and nothing shows when that was. But the sockets hold only so
//! much. So a request counts as having come earlier by all the time for which reading has stood still within that much of its end.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::Habitat;

/// What Linux keeps by default, at most, in the client's socket and in ours.
const SENT_BYTES: usize = 4 << 20;
const RECEIVED_BYTES: usize = 6 << 20;
/// The sockets of `keelbox connect` must hold no more unread input than this. Its clients are near, so that costs them no speed.
pub const OUTPOSTS_UNREAD_BYTES: usize = 256 << 10;
const STEP_BYTES: usize = 256 << 10;

pub struct Lag {
    /// So many steps are what the sockets hold.
    most_steps: usize,
    /// For how long reading stood still in each earlier step, and in this one.
    steps: VecDeque<Duration>,
    step: Duration,
    bytes: usize,
    /// Since when it has been standing still.
    stopped: Option<Instant>,
}

impl Lag {
    pub(super) fn new(habitat: Habitat) -> Self {
        let unread_bytes = if habitat == Habitat::Outpost { OUTPOSTS_UNREAD_BYTES } else { RECEIVED_BYTES };
        let (steps, step, bytes, stopped) = Default::default();
        Self { most_steps: (SENT_BYTES + unread_bytes) / STEP_BYTES, steps, step, bytes, stopped }
    }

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
            if self.steps.len() > self.most_steps {
                self.steps.pop_front();
            }
        }
    }
}
