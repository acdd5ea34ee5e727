//! Tells from trunks' beats that a path has a standing queue, and how far apart a client's batches should then go. No I/O.
//!
//! A large fleet's trunks carry a few short messages each, too few for TCP to slow them before a fifth of all packets are lost.
//! So the relay does that itself. Its **gap** grows while beats are late for over a third of the time, and shrinks otherwise.
//! Nothing here decides safety.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// A beat that takes this much longer than the quickest has been queued.
const LATE: Duration = Duration::from_millis(4);
/// It may be later by this fraction of the gap, so a slight lateness that no gap cures costs only a short one.
const LENIENCE: u32 = 40;
/// The quickest beat is remembered for one or two such spans, so that a longer route or a drifting clock is no queue.
const MEMORY: Duration = Duration::from_secs(10);
/// The most time that one late beat speaks for, so that one stall is no queue.
const MOST_WEIGHT: Duration = Duration::from_millis(100);
/// A beat behind so much has waited for a transfer, whose packets are full already.
const TRANSFER_BYTES: usize = 32 << 10;
/// The gap grows by the first fraction of the time for which beats are late, and shrinks by the second of the rest.
const GAINS: (u32, u32) = (4, 8);
const LONGEST_GAP: Duration = Duration::from_millis(250);
/// No one stall builds a gap of this length.
pub(super) const CROWDED_GAP: Duration = Duration::from_millis(50);

/// What the beats of one trunk have shown, or those of all a host's trunks.
#[derive(Default)]
pub(super) struct Gap {
    length: Duration,
    judged: Option<Instant>,
}

/// One trunk's. A trunk that was dialled into a queue has known nothing quicker, and so goes by its host's others too.
pub(super) struct Crowding {
    /// The quickest beat in the last span, and in this one.
    quickest: [Option<Beat>; 2],
    span_began: Option<Instant>,
    own: Gap,
    hosts: Arc<Mutex<Gap>>,
}

#[derive(Clone, Copy)]
struct Beat {
    reading: Duration,
    heard: Instant,
}

impl Beat {
    /// How much longer it took than an `earlier` one.
    fn lateness(self, earlier: Self) -> Duration {
        (self.heard - earlier.heard).saturating_sub(self.reading.saturating_sub(earlier.reading))
    }
}

impl Gap {
    fn note(&mut self, lateness: Duration, now: Instant) {
        let since = self.judged.replace(now).map_or(Duration::ZERO, |last| now - last);
        self.length = match lateness >= LATE + self.length / LENIENCE {
            true => (self.length + since.min(MOST_WEIGHT) / GAINS.0).min(LONGEST_GAP),
            false => self.length.saturating_sub(since / GAINS.1),
        };
    }
}

impl Crowding {
    pub fn new(hosts: Arc<Mutex<Gap>>) -> Self {
        Self { quickest: [None; 2], span_began: None, own: Gap::default(), hosts }
    }

    pub fn gap(&self) -> Duration {
        self.own.length.max(self.hosts.lock().length)
    }

    /// The trunk has brought so many `bytes` since its last beat.
    pub fn hear_beat(&mut self, reading: Duration, bytes: usize, now: Instant) {
        let beat = Beat { reading, heard: now };
        if self.span_began.is_none_or(|began| now >= began + MEMORY) {
            (self.quickest, self.span_began) = ([self.quickest[1], None], Some(now));
        }
        if self.quickest[1].is_none_or(|it| beat.lateness(it).is_zero()) {
            self.quickest[1] = Some(beat);
        }
        let lateness = self.quickest.iter().flatten().map(|it| beat.lateness(*it)).max();
        let lateness = lateness.filter(|_| bytes < TRANSFER_BYTES).unwrap_or_default();
        self.own.note(lateness, now);
        self.hosts.lock().note(lateness, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The gap in ms after so many beats, 20 ms apart. Each but the first `takes` so many ms more.
    fn gap_after(beats: u32, bytes: usize, takes: impl Fn(u32) -> u32) -> u128 {
        let (began, mut crowding) = (Instant::now(), Crowding::new(Arc::default()));
        for beat in 0..beats {
            let reading = 20 * beat * MS;
            crowding.hear_beat(reading, bytes, began + reading + beat.min(1) * takes(beat) * MS);
        }
        let newcomer = Crowding::new(crowding.hosts.clone());
        assert_eq!(newcomer.gap(), crowding.gap());
        crowding.gap().as_millis()
    }

    #[test]
    fn only_a_standing_queue_of_short_messages_opens_a_gap() {
        assert_eq!(gap_after(100, 500, |_| 15), LONGEST_GAP.as_millis());
        assert!((30..=50).contains(&gap_after(100, 500, |_| 5)), "a slight queue");
        assert_eq!(gap_after(100, 500, |_| 3), 0);
        assert_eq!(gap_after(100, 500, |beat| if beat % 10 == 1 { 15 } else { 0 }), 0, "pauses");
        assert_eq!(gap_after(100, TRANSFER_BYTES, |_| 15), 0, "a transfer");
    }

    #[test]
    fn the_gap_closes_after_a_queue_and_on_a_longer_route() {
        assert_eq!(gap_after(210, 500, |beat| if beat < 100 { 15 } else { 0 }), 0);
        assert_eq!(gap_after(1200, 500, |_| 70), 0);
    }
}
