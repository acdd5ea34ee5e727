//! What one link to a witness can carry, judged by its answers alone. No I/O. Nothing here decides safety.
//!
//! Riding saves a write a few milliseconds, and a link that is sent more than it delivers costs it any number. So cargo
//! stops at the first proof that a link is narrow, and comes back by degrees.
//!
//! - An answer's **queue** is its delay above the path's own. A pause or one lost packet delays answers that then come
//!   together. Only a narrow link has a queue that **stands**: it is in every answer of a whole round trip, and has
//!   [risen](rise) step by step.
//! - Until a queue has stood, only late answers stop cargo, and on a link that often pauses only very late ones. The link's **window** is then half of what it has delivered in a
//!   round trip. Cargo rests for a while, and may then fill what anchors leave of the window.
//! - The window rises to whatever is delivered in time. While it keeps cargo back, it also grows by a packet in each round
//!   trip, as TCP's does.
//! - A window that has kept nothing back for a while **lapses**, since only bursts could widen it further. If a queue then
//!   stands again soon, the next one lasts much longer. One also lapses once the link has clearly outgrown it.
//! - A link whose standing queue is longer than two round trips is **backed up**. It gets one question at a time.

mod rise;

use std::{mem, time::Duration};

use tokio::time::Instant;

use self::rise::Rise;
use crate::pacer::Pacer;

pub(crate) const PACKET_BYTES: usize = 1400;
/// A path is **slow** with a queue of this length, which neither jitter nor a lost packet or two explain.
pub(crate) const SLOW: Duration = Duration::from_millis(500);
/// With less than this unanswered, a delay is not of the sender's making.
const LIGHT_BYTES: usize = 4 * PACKET_BYTES;
/// A nearer ledger is judged as if it were so far, since a busy processor can delay answers by many of its round trips.
pub(crate) const LEAST_ROUND: Duration = Duration::from_millis(30);
/// A shorter queue than this share of a round trip may be jitter.
const QUEUE_SHARE_OF_ROUND: u32 = 4;
/// A link's first queue must stand for so many round trips, unless it is long. TCP's slow start makes a
/// shorter one, and cargo that rested then would keep TCP's window too small for bursts.
const FIRST_ROUNDS: u32 = 3;
/// The window grows only while the queue is under this share.
const SLACK_SHARE_OF_ROUND: u32 = 16;
/// A large window grows by this share at a time, or a busy host would take minutes to ride again.
const GROWTH_SHARE_OF_WINDOW: usize = 32;
/// A path that loses packets narrows TCP's window again and again, and so carries no cargo at all.
const REST: Duration = Duration::from_secs(1);
/// The first and the longest time for which a window must have kept nothing back, and the step from one to the next.
const LAPSE: (Duration, Duration, u32) = (Duration::from_millis(200), Duration::from_secs(60), 16);
/// A link that delivers so many times its first window in time carries half as much again as it did then.
const OUTGROWN: usize = 3;
/// A queue that stands again within this time shows that the window was right.
const RELAPSE: Duration = Duration::from_secs(5);
/// Questions are held back only from a link that is later than so many round trips. A lost packet alone costs one.
const FULL_ROUNDS: u32 = 2;
/// A link that keeps cargo back gets no more questions than this in a round trip. TCP counts a short packet as a whole one.
const QUESTIONS_PER_ROUND: u32 = 8;

/// A question on its way.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub at: Instant,
    bytes: usize,
    /// Its own, and those that were unanswered ahead of it.
    pub load: usize,
}

/// Answers in a row that have each had a queue.
#[derive(Clone, Copy)]
struct Queued {
    since: Instant,
    least: Duration,
    most_carried: usize,
    most_load: usize,
}

/// What is known of a link on which a queue has stood.
struct Window {
    bytes: usize,
    first_bytes: usize,
    stood: Instant,
    grown: Instant,
    /// When it last kept cargo back.
    refused: Instant,
    lapses_after: Duration,
    has_backed_up: bool,
}

pub(crate) struct Budget {
    pacer: Pacer,
    unanswered_bytes: usize,
    /// For how long the replica had the question that it answered last.
    held: Duration,
    queued: Option<Queued>,
    rise: Rise,
    /// The queue that stands, and otherwise zero.
    standing: Duration,
    last_queue: Duration,
    /// The last answer was a round trip later than the one before it, which was timely.
    has_jumped: bool,
    was_backed_up: bool,
    window: Option<Window>,
    /// When the last window lapsed, and after how long.
    lapsed: Option<(Instant, Duration)>,
    /// The delay of the last probe that had the link to itself.
    alone: Duration,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        let (unanswered_bytes, held, queued, standing, last_queue, window, lapsed, alone) =
            Default::default();
        Self {
            pacer: Pacer::new(now),
            unanswered_bytes,
            held,
            queued,
            rise: Rise::default(),
            standing,
            last_queue,
            has_jumped: false,
            was_backed_up: false,
            window,
            lapsed,
            alone,
        }
    }

    /// The delay from which on its path is [`SLOW`].
    pub fn slow_from(&self) -> Duration {
        self.pacer.base().unwrap_or_default() + SLOW
    }

    fn round(&self) -> Duration {
        self.pacer.base().unwrap_or_default().max(LEAST_ROUND)
    }

    pub fn send(&mut self, bytes: usize, now: Instant) -> Sent {
        self.unanswered_bytes += bytes;
        Sent { at: now, bytes, load: self.unanswered_bytes }
    }

    /// The replica `held` the question for so long, and asks for this `gap`.
    pub fn answered(&mut self, sent: Sent, held: Duration, gap: Duration, now: Instant) {
        let (took, delay) = (now - sent.at, (now - sent.at).saturating_sub(held));
        (self.unanswered_bytes, self.held) = (self.unanswered_bytes - sent.bytes, held);
        self.has_jumped = false;
        self.pacer.ask_for(gap);
        self.pacer.note(delay, now);
        if sent.load == 0 {
            // A path that has become longer looks backed up too. One late probe may only have been lost.
            let before = mem::replace(&mut self.alone, delay);
            if self.is_backed_up() {
                self.pacer.rebase(before.min(delay));
            }
            // It says nothing of the question behind it.
            if self.unanswered_bytes > 0 {
                return;
            }
        } else if sent.bytes == 0 && self.is_backed_up() {
            // A probe that follows an overdue question has waited only for the rest of it.
            return;
        }
        let (queue, round) = (delay.saturating_sub(self.pacer.base().unwrap_or(delay)), self.round());
        let before = mem::replace(&mut self.last_queue, queue);
        self.has_jumped = before <= round / QUEUE_SHARE_OF_ROUND && queue >= before + round;
        let waiting = if queue.is_zero() { 0.0 } else { queue.div_duration_f64(took) };
        let carried = (sent.load as f64 * (1.0 - waiting)) as usize;
        if queue > round / QUEUE_SHARE_OF_ROUND {
            self.note_queue(Queued { since: now, least: queue, most_carried: carried, most_load: sent.load });
        } else {
            (self.queued, self.standing) = (None, Duration::ZERO);
            self.rise.note_timely(round, now);
            let Some(window) = self.window.as_mut().filter(|it| now - it.stood >= REST) else { return };
            window.bytes = window.bytes.max(carried);
            let is_due = window.refused > window.grown && now - window.grown >= round;
            if is_due && queue < round / SLACK_SHARE_OF_ROUND {
                window.bytes += PACKET_BYTES.max(window.bytes / GROWTH_SHARE_OF_WINDOW);
                window.grown = now;
            }
            let is_idle = now - window.refused.max(window.stood + REST) >= window.lapses_after;
            if is_idle || carried >= window.first_bytes * OUTGROWN {
                (self.lapsed, self.window) = (Some((now, window.lapses_after)), None);
            }
        }
    }

    fn note_queue(&mut self, answer: Queued) {
        let (round, now, queued) = (self.round(), answer.since, self.queued.get_or_insert(answer));
        queued.least = queued.least.min(answer.least);
        queued.most_carried = queued.most_carried.max(answer.most_carried);
        queued.most_load = queued.most_load.max(answer.most_load);
        self.rise.note_late(answer.least, round, now);
        let may_be_slow_start = self.window.is_none() && answer.least <= round * FULL_ROUNDS;
        if now - queued.since >= round * if may_be_slow_start { FIRST_ROUNDS } else { 1 } {
            let Queued { least, most_carried, most_load, .. } = mem::replace(queued, answer);
            // A path that has become longer makes one step too, and only a link that is backed up is probed for that.
            if least > round * FULL_ROUNDS {
                self.rise.note_step();
            }
            if most_load >= LIGHT_BYTES && self.rise.shows_narrow(self.has_window()) {
                let bytes = (most_carried / 2).max(LIGHT_BYTES);
                let lapses_after = match (&self.window, self.lapsed) {
                    (Some(window), _) => window.lapses_after,
                    (None, Some((at, after))) if now - at < RELAPSE => (after * LAPSE.2).min(LAPSE.1),
                    (None, _) => LAPSE.0,
                };
                (self.standing, self.window) = (
                    least,
                    Some(Window {
                        bytes,
                        first_bytes: bytes,
                        stood: now,
                        grown: now,
                        refused: now,
                        lapses_after,
                        has_backed_up: self.is_narrow() || least > round * FULL_ROUNDS,
                    }),
                );
            }
        }
        self.standing = self.standing.min(answer.least);
        self.was_backed_up |= self.is_backed_up();
    }

    /// True once for each time that it has been backed up, when no queue is left.
    pub fn has_just_drained(&mut self) -> bool {
        self.standing.is_zero() && mem::take(&mut self.was_backed_up)
    }

    /// A question will get no answer that says anything of the queue.
    pub fn write_off(&mut self, sent: Sent) {
        self.unanswered_bytes -= sent.bytes;
    }

    /// By how much jitter may let one question overtake another.
    pub fn reordering(&self) -> Duration {
        self.round() / QUEUE_SHARE_OF_ROUND
    }

    /// Whether the last answer was as late as a lost packet would make it. A narrow link's queue grows by degrees, and a
    /// packet that waits for TCP's window waits for less than a round trip.
    pub fn has_jumped(&self) -> bool {
        self.has_jumped
    }

    /// Whether so many more bytes would delay nothing. Repeats get only what cargo has left.
    pub fn has_spare(&self, bytes: usize, now: Instant) -> bool {
        let is_free = |it: &Window| now - it.stood >= REST && self.unanswered_bytes + bytes <= it.bytes;
        self.queued.is_none_or(|it| now - it.since < self.round() / 2)
            && self.window.as_ref().is_none_or(is_free)
    }

    pub fn is_backed_up(&self) -> bool {
        self.standing > self.round() * FULL_ROUNDS
    }

    pub fn has_window(&self) -> bool {
        self.window.is_some()
    }

    /// Whether it has been backed up since it has had a window. A replica that is short of processor makes shorter queues.
    pub fn is_narrow(&self) -> bool {
        self.window.as_ref().is_some_and(|it| it.has_backed_up)
    }

    /// By how much the `oldest` unanswered question is late.
    fn lateness(&self, oldest: Option<Sent>, now: Instant) -> Duration {
        let judged = oldest.zip(self.pacer.base());
        judged.map_or(Duration::ZERO, |(oldest, base)| (now - oldest.at).saturating_sub(base + self.held))
    }

    /// The same, unless the link has little to carry.
    fn overdue(&self, oldest: Option<Sent>, now: Instant) -> Duration {
        self.lateness(oldest.filter(|_| self.unanswered_bytes >= LIGHT_BYTES), now)
    }

    /// Whether an answer is half a round trip late, however little the link has to carry.
    pub fn is_late(&self, oldest: Option<Sent>, now: Instant) -> bool {
        self.lateness(oldest, now) > self.round() / 2
    }

    /// Whether another question would only wait behind the others.
    pub fn is_full(&self, oldest: Option<Sent>, now: Instant) -> bool {
        self.is_backed_up() && self.unanswered_bytes > 0
            || (self.window.is_some() || self.queued.is_some())
                && self.overdue(oldest, now) > self.round() * FULL_ROUNDS
    }

    /// Whether its answers are overdue. That shows a round trip sooner than a queue can stand.
    pub fn is_stuck(&self, oldest: Option<Sent>, now: Instant) -> bool {
        self.overdue(oldest, now) > self.patience(now)
    }

    /// How late answers may be before cargo stops.
    fn patience(&self, now: Instant) -> Duration {
        let is_patient = !self.has_window() && self.rise.suggests_pause(now);
        if is_patient { self.round() * FULL_ROUNDS } else { self.round() / 2 }
    }

    /// Whether so much more cargo fits.
    pub fn admits(&mut self, bytes: usize, now: Instant) -> bool {
        let Some(window) = &mut self.window else {
            return self.last_queue <= self.patience(now) || self.unanswered_bytes < LIGHT_BYTES;
        };
        if now - window.stood < REST {
            return false;
        }
        let fits = self.unanswered_bytes + bytes <= window.bytes;
        if !fits {
            window.refused = now;
        }
        fits
    }

    /// The least time between questions.
    pub fn gap(&self, now: Instant) -> Duration {
        let spacing = self.pacer.base().unwrap_or_default().min(LEAST_ROUND) / QUESTIONS_PER_ROUND;
        match &self.window {
            Some(window) if now - window.stood < REST => self.pacer.gap().max(spacing),
            // The window bounds the queue. Longer ticks would only make longer messages, which take longer to send.
            Some(window) if now - window.refused < REST => self.pacer.asked_for().max(spacing),
            _ => self.pacer.gap(),
        }
    }
}

#[cfg(test)]
mod tests;
