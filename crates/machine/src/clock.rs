//! A clock that stops while its process does.
//!
//! A process that was paused, swapped out or starved has heard nothing meanwhile. By the machine's time every peer
//! would then look dead, and every disk hung. So whatever blames another for silence measures it on a [`Clock`].

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use tokio::time::{Instant, sleep_until};

/// A reading of a [`Clock`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(Duration);

impl Moment {
    /// When the clock was made.
    pub const START: Self = Self(Duration::ZERO);
    pub const NEVER: Self = Self(Duration::MAX);
}

impl Add<Duration> for Moment {
    type Output = Self;
    fn add(self, length: Duration) -> Self {
        Self(self.0.saturating_add(length))
    }
}

/// Zero, if the other moment is the later.
impl Sub for Moment {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// Counts the time for which its owner has really run. The owner ticks it once a period, and it stops when a tick is
/// half a period late. It never goes back, and never runs ahead of the machine's time.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    period: Duration,
    ticked: Instant,
    at_tick: Moment,
}

impl Clock {
    pub fn new(period: Duration, now: Instant) -> Self {
        Self { period, ticked: now, at_tick: Moment::START }
    }

    pub fn read(&self, now: Instant) -> Moment {
        self.at_tick + self.since_tick(now).min(self.period * 3 / 2)
    }

    /// By the machine's time. What passes the period was a pause.
    pub fn since_tick(&self, now: Instant) -> Duration {
        now - self.ticked
    }

    pub fn tick_due(&self) -> Instant {
        self.ticked + self.period
    }

    pub fn tick(&mut self, now: Instant) -> Moment {
        (self.at_tick, self.ticked) = (self.read(now), now.max(self.ticked));
        self.at_tick
    }

    /// Sleeps until a tick is due, and makes it. Cancelling loses nothing.
    pub async fn next_tick(&mut self) -> Moment {
        sleep_until(self.tick_due()).await;
        self.tick(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_follows_the_time_but_for_a_pause() {
        let period = Duration::from_millis(100);
        let mut clock = Clock::new(period, Instant::now());
        assert_eq!(clock.next_tick().await - Moment::START, period);
        tokio::time::advance(Duration::from_secs(60)).await;
        let woken = clock.read(Instant::now());
        assert_eq!((woken - Moment::START, clock.next_tick().await), (period * 5 / 2, woken));
        assert_eq!(clock.next_tick().await - woken, period);
    }
}
