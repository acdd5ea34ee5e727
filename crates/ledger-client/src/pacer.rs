//! The gap between questions that one link to a witness can take. No I/O.
//!
//! The witness asks for a gap by its own load, but cannot see a queue in the network. That shows here, as a path delay
//! above the least one seen, beyond what jitter explains. Twice that queue is a gap too, so that a call waits on average as long here as there. The
//! longer of the two counts. The time for which the replica held a question is left out, since no pace makes its disk
//! quicker.

use std::time::Duration;

use tokio::time::Instant;

/// The least of this many delays is a queue that stands, and not jitter.
const STANDING_SAMPLES: usize = 8;
/// A far path whose delay varies is seldom at its least. So this share of that delay is no queue, and no pace would shorten it.
const JITTER_SHARE_OF_BASE: u32 = 8;
/// A path is far from this delay on.
const FAR: Duration = Duration::from_millis(10);
/// The path's own delay is the least in the last one or two periods of this length.
const BASE_PERIOD: Duration = Duration::from_secs(10);
/// A longer queue is a stall, which no pace mends.
const MAX_GAP: Duration = Duration::from_millis(15);

/// The gap follows the queue this slowly. News of a burst comes a round trip late, so a quick gap would be widest
/// just when the burst is over.
const SETTLING: Duration = Duration::from_secs(1);

pub(crate) struct Pacer {
    recent: [Duration; STANDING_SAMPLES],
    samples: usize,
    /// The least delay in the period before and in this one, and when this one began.
    base: [Duration; 2],
    period_began: Instant,
    gap: Duration,
    asked_for: Duration,
    noted: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        let (recent, samples, gap) = Default::default();
        Self {
            recent,
            samples,
            base: [Duration::MAX; 2],
            period_began: now,
            gap,
            asked_for: Duration::ZERO,
            noted: now,
        }
    }

    pub fn note(&mut self, delay: Duration, now: Instant) {
        if now - self.period_began >= BASE_PERIOD {
            (self.base, self.period_began) = ([self.base[1], delay], now);
        }
        self.base[1] = self.base[1].min(delay);
        self.recent[self.samples % STANDING_SAMPLES] = delay;
        self.samples += 1;
        let standing = self.recent.into_iter().min().unwrap_or_default();
        let base = self.base[0].min(self.base[1]);
        let jitter = if self.is_far() { base / JITTER_SHARE_OF_BASE } else { Duration::ZERO };
        let queue = standing.saturating_sub(base + jitter);
        let weight = (now - std::mem::replace(&mut self.noted, now)).div_duration_f64(SETTLING).min(1.0);
        self.gap = self.gap.mul_f64(1.0 - weight) + (queue * 2).min(MAX_GAP).mul_f64(weight);
    }

    /// The path's own delay. `None` before the first answer.
    pub fn base(&self) -> Option<Duration> {
        (self.samples > 0).then(|| self.base[0].min(self.base[1]))
    }

    pub fn is_far(&self) -> bool {
        self.base() >= Some(FAR)
    }

    /// The path has been shown to take this long with no queue.
    pub fn rebase(&mut self, delay: Duration) {
        self.base = self.base.map(|base| base.max(delay));
    }

    pub fn ask_for(&mut self, gap: Duration) {
        self.asked_for = gap;
    }

    pub fn asked_for(&self) -> Duration {
        self.asked_for
    }

    pub fn gap(&self) -> Duration {
        self.asked_for.max(self.gap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_queue_makes_a_gap() {
        let mut now = Instant::now();
        let mut pacer = Pacer::new(now);
        let mut gap_after = |millis: &[u64], count: usize| {
            for &delay in millis.iter().cycle().take(count) {
                now += Duration::from_millis(10);
                pacer.note(Duration::from_millis(delay), now);
            }
            pacer.gap().as_secs_f64() * 1e3
        };
        assert_eq!(gap_after(&[30, 45, 33, 90], 200), 0.0, "jitter");
        assert_eq!(gap_after(&[33, 35, 34], 400), 0.0, "jitter that is never absent");
        assert!((4.4..=4.5).contains(&gap_after(&[36, 44], 400)), "a queue of 2.25 ms beyond that");
        assert!(gap_after(&[30], 400) < 0.1, "it has drained");
        assert!(gap_after(&[80], 10) < 1.0, "a burst");
        assert!((14.7..=15.0).contains(&gap_after(&[80], 400)));
        assert!(gap_after(&[80], 3000) < 0.01, "the path has become longer");
    }
}
