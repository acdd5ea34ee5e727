//! How many more commits a slow path to one mirror can take, and still answer them while their clients wait. No I/O.
//!
//! Commits cross a link in order, so each answer shows how much the path has carried in one round trip. The **backlog** is kept to
//! what it carries in [`LONGEST_BACKLOG`]. A write that does not fit waits unapplied, so it can still be refused with no effect.
//! Nothing here decides safety.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// A link that answers within this time needs no window.
pub const PROMPT: Duration = Duration::from_millis(100);
const LONGEST_BACKLOG: Duration = Duration::from_millis(1250);
/// So that a path which has carried nothing can show that it has mended.
const LEAST_BYTES: u64 = 8 << 10;
/// The end of a stall brings late answers too, but all at once.
const LASTING: Duration = Duration::from_millis(250);
/// With no commit unanswered, a write that has been applied is sealed within this time, or has been lost.
const SEALING: Duration = Duration::from_millis(50);

/// One commit that has been put on the link.
#[derive(Clone, Copy)]
pub struct Mark {
    sent: Instant,
    /// How many bytes had been put with it, and how many had crossed by then.
    through: u64,
    crossed: u64,
}

impl Mark {
    /// In bytes a second, if it is answered `now`.
    fn rate(&self, now: Instant) -> f64 {
        (self.through - self.crossed) as f64 / (now - self.sent).as_secs_f64()
    }
}

#[derive(Default)]
pub struct Window {
    put: u64,
    crossed: u64,
    /// Oldest first.
    unanswered: VecDeque<Mark>,
    /// Of the writes that have been applied and not yet sealed, and when that last changed.
    coming: Option<(u64, Instant)>,
    /// Since when every answer has been late, and the last one's rate.
    late: Option<(Instant, f64)>,
}

/// What a slow path means for a new write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Crowding {
    pub is_full: bool,
    /// How long it would wait for its answer, if the path is known to be narrow and not merely stalled.
    pub wait: Duration,
}

impl Window {
    pub fn note_write(&mut self, bytes: u64, now: Instant) {
        self.coming = Some((self.coming_bytes(now) + bytes, now));
    }

    pub fn note_sealed(&mut self, bytes: u64, now: Instant) {
        self.coming = Some((self.coming_bytes(now).saturating_sub(bytes), now));
    }

    fn coming_bytes(&self, now: Instant) -> u64 {
        let is_due = |at: Instant| !self.unanswered.is_empty() || now < at + SEALING;
        self.coming.filter(|(_, at)| is_due(*at)).map_or(0, |(bytes, _)| bytes)
    }

    pub fn put(&mut self, bytes: u64, now: Instant) -> Mark {
        self.note_sealed(0, now);
        self.put += bytes;
        *self.unanswered.push_back_mut(Mark { sent: now, through: self.put, crossed: self.crossed })
    }

    /// Those ahead of it have crossed too, even if their own tenants' answers never come.
    pub fn note_answer(&mut self, mark: Mark, now: Instant) {
        if mark.through > self.crossed {
            self.note_sealed(0, now);
            self.crossed = mark.through;
            while self.unanswered.pop_front_if(|it| it.through <= mark.through).is_some() {}
            let since = self.late.map_or(now, |(since, _)| since);
            self.late = (now > mark.sent + PROMPT).then(|| (since, mark.rate(now)));
            self.coming.take_if(|_| self.late.is_none());
        }
    }

    /// No answer is awaited any more.
    pub fn clear(&mut self) {
        (self.crossed, self.unanswered) = (self.put, VecDeque::new());
    }

    /// Whether answers are late, or soon may be.
    pub fn is_suspect(&self, now: Instant) -> bool {
        self.late.is_some() || self.unanswered.front().is_some_and(|oldest| now > oldest.sent + PROMPT / 2)
    }

    pub fn crowding(&self, now: Instant) -> Crowding {
        let backlog = self.put - self.crossed + self.coming_bytes(now);
        let time_at = |rate: f64| Duration::try_from_secs_f64(backlog as f64 / rate).unwrap_or(Duration::MAX);
        // The next answer can show no better a rate than this.
        let best = self.unanswered.front().filter(|it| now > it.sent + PROMPT).map(|it| it.rate(now));
        let mut rates = self.late.map(|(_, rate)| rate).into_iter().chain(best);
        let narrow = self.late.filter(|(since, _)| now >= *since + LASTING);
        Crowding {
            is_full: backlog >= LEAST_BYTES && rates.any(|rate| time_at(rate) >= LONGEST_BACKLOG),
            wait: narrow.map_or(Duration::ZERO, |(_, rate)| time_at(rate).min(LONGEST_BACKLOG)),
        }
    }
}
