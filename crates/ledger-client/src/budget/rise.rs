//! Tells a narrow link from a late processor, by how a queue comes about. No I/O.
//!
//! A link that is sent more than it delivers makes nearly every answer later than the last. A pause, at either end or on the
//! way, makes one answer late, and those behind it less so. It cannot lengthen a queue twice, however long it is, and its
//! one step is taken back when the others come in its wake.

use std::time::Duration;

use tokio::time::Instant;

/// A step lengthens the longest queue so far by at least this share of a round trip.
const STEP_SHARE_OF_ROUND: u32 = 32;
/// So many steps with no timely answer between them show that a link is narrow. Half as many show that it still is.
const NARROW_STEPS: u32 = 6;
/// A step was a pause's if the queue falls by the second of these shares of a round trip within the first.
const CATCHING_UP: (u32, u32) = (16, 8);
/// A link that has paused and caught up is expected to do so again for this long.
const PAUSE_COUNTS: Duration = Duration::from_secs(10);
/// Its pauses must have gone on for this long, since TCP's slow start looks like a few.
const PAUSES_SPAN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Rise {
    /// Of the answers since the last timely one: their longest queue, their steps, and whether the newest has that queue.
    peak: Duration,
    steps: u32,
    is_at_peak: bool,
    /// When the last step came, unless it has been taken back.
    stepped: Option<Instant>,
    /// The first and the last recent time at which a long queue went that had come in few steps.
    paused: Option<(Instant, Instant)>,
}

impl Rise {
    pub fn note_late(&mut self, queue: Duration, round: Duration, now: Instant) {
        if queue >= self.peak + round / STEP_SHARE_OF_ROUND {
            (self.peak, self.stepped) = (queue, Some(now));
            self.note_step();
        } else if queue + round / CATCHING_UP.1 <= self.peak
            && self.stepped.take().is_some_and(|at| now - at <= round / CATCHING_UP.0)
        {
            self.steps -= 1;
        }
        self.is_at_peak = queue >= self.peak;
    }

    pub fn note_step(&mut self) {
        self.steps = self.steps.saturating_add(1);
    }

    pub fn note_timely(&mut self, round: Duration, now: Instant) {
        let was_pause = self.peak > round / 2 && !self.shows_narrow(false);
        let recent = self.paused.filter(|&(_, last)| now - last < PAUSE_COUNTS);
        let paused = if was_pause { Some((recent.map_or(now, |(first, _)| first), now)) } else { recent };
        *self = Self { paused, ..Self::default() };
    }

    pub fn shows_narrow(&self, was_narrow: bool) -> bool {
        self.steps >= if was_narrow { NARROW_STEPS / 2 } else { NARROW_STEPS }
    }

    /// Whether answers that are late now are probably only waiting for a processor. After a pause, the answer with the longest
    /// queue is not the last to come.
    pub fn suggests_pause(&self, now: Instant) -> bool {
        self.paused.is_some_and(|(first, last)| last - first >= PAUSES_SPAN && now - last < PAUSE_COUNTS)
            && !self.is_at_peak
            && !self.shows_narrow(true)
    }
}
