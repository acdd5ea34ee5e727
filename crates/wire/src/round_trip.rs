//! A running estimate of a round trip and its spread, as TCP keeps one.

use std::time::Duration;

/// What is assumed until the first measurement.
const FIRST_GUESS: Duration = Duration::from_millis(100);
/// The least slack in a time-out, which is what the timers can tell apart.
const LEAST_SLACK: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default)]
pub struct RoundTrip {
    mean: Option<Duration>,
    deviation: Duration,
}

impl RoundTrip {
    pub fn note(&mut self, measured: Duration) {
        (self.mean, self.deviation) = match self.mean {
            None => (Some(measured), measured / 2),
            Some(mean) => {
                (Some((mean * 7 + measured) / 8), (self.deviation * 3 + mean.abs_diff(measured)) / 4)
            }
        };
    }

    /// `None` until the first measurement.
    pub fn mean(&self) -> Option<Duration> {
        self.mean
    }

    /// An answer that takes longer than this is late.
    pub fn timeout(&self) -> Duration {
        self.mean.map_or(FIRST_GUESS, |mean| mean + (self.deviation * 4).max(LEAST_SLACK))
    }
}
