//! Tells a narrow link from a late processor, by how a queue comes about. No I/O.
//!
//! A link that is sent more than it delivers makes nearly every answer later than the last. A pause, at either end or on the
//! way, makes one answer late, and those behind it less so. It cannot lengthen a queue twice, however long it is.

use std::time::Duration;

use tokio::time::Instant;

/// A step lengthens the longest queue so far by at least this share of a round trip.
const STEP_SHARE_OF_ROUND: u32 = 32;
/// So many steps with no timely answer between them show that a link is narrow. Half as many show that it still is.
const NARROW_STEPS: u32 = 6;
/// A link that has paused and caught up is expected to do so again for this long.
const PAUSE_COUNTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Rise {
    /// Of the answers since the last timely one: their longest queue, their steps, and whether the newest has that queue.
    peak: Duration,
    steps: u32,
    is_at_peak: bool,
    /// When a long queue last went that had come in few steps.
    paused: Option<Instant>,
}

impl Rise {
    pub fn note_late(&mut self, queue: Duration, round: Duration) {
        if queue >= self.peak + round / STEP_SHARE_OF_ROUND {
            self.peak = queue;
            self.note_step();
        }
        self.is_at_peak = queue >= self.peak;
    }

    pub fn note_step(&mut self) {
        self.steps = self.steps.saturating_add(1);
    }

    pub fn note_timely(&mut self, round: Duration, now: Instant) {
        let was_pause = self.peak > round / 2 && !self.shows_narrow(false);
        *self = Self { paused: was_pause.then_some(now).or(self.paused), ..Self::default() };
    }

    pub fn shows_narrow(&self, was_narrow: bool) -> bool {
        self.steps >= if was_narrow { NARROW_STEPS / 2 } else { NARROW_STEPS }
    }

    /// Whether answers that are late now are probably only waiting for a processor. After a pause, the answer with the longest
    /// queue is not the last to come.
    pub fn suggests_pause(&self, now: Instant) -> bool {
        self.paused.is_some_and(|at| now - at < PAUSE_COUNTS) && !self.is_at_peak && !self.shows_narrow(true)
    }
}
