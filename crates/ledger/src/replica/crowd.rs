//! How many hosts keep this process busy, and the pace that it therefore asks of each. No I/O.
//!
//! Every replica hears every host, and a message costs its machine far more than an anchor does. A host would learn of
//! a crowd from the queue too, but only once that stands, which leaves no room for a burst.

use std::time::Duration;

use tokio::time::Instant;

/// What each busy host adds to the gap between any host's messages. It bounds those of all hosts together.
const GAP_FOR_EACH_HOST: Duration = Duration::from_micros(130);
/// A link counts if it has had a message in the last whole period, or in this one.
pub(super) const PERIOD: Duration = Duration::from_millis(200);

pub(super) struct Crowd {
    period_began: Instant,
    /// The links that were counted in the period before, and in this one.
    before: u32,
    so_far: u32,
}

impl Crowd {
    pub fn new(now: Instant) -> Self {
        Self { period_began: now, before: 0, so_far: 0 }
    }

    /// Counts a link, which does so at most once in each [`PERIOD`]. Returns the gap that it should leave.
    pub fn join(&mut self, now: Instant) -> Duration {
        let age = now - self.period_began;
        if age >= PERIOD {
            self.before = if age < 2 * PERIOD { self.so_far } else { 0 };
            (self.period_began, self.so_far) = (now, 0);
        }
        self.so_far += 1;
        GAP_FOR_EACH_HOST * self.before.max(self.so_far)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_follows_the_hosts_that_are_busy() {
        let now = Instant::now();
        let mut crowd = Crowd::new(now);
        let mut gap = |hosts, periods| (0..hosts).map(|_| crowd.join(now + periods * PERIOD)).last().unwrap();
        assert_eq!(
            [gap(60, 0), gap(1, 1), gap(3, 2), gap(2, 9)],
            [60, 60, 3, 2].map(|it| GAP_FOR_EACH_HOST * it)
        );
    }
}
