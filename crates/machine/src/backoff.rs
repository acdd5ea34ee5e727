//! The pause between two tries, which doubles with each failure.

use std::time::Duration;

/// Where many may fail together, pass each pause through [`Machine::jitter`](crate::Machine::jitter).
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    next: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest, next: first }
    }

    /// The pause after one more failure.
    pub fn pause(&mut self) -> Duration {
        let longer = self.next.saturating_mul(2).min(self.longest);
        std::mem::replace(&mut self.next, longer)
    }

    pub fn reset(&mut self) {
        self.next = self.first;
    }

    /// Whether nothing has failed since it was made or reset.
    pub fn is_fresh(&self) -> bool {
        self.next == self.first
    }

    pub fn is_at_longest(&self) -> bool {
        self.next == self.longest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_up_to_its_limit_until_it_is_reset() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
        assert_eq!([(); 5].map(|()| backoff.pause().as_secs()), [1, 2, 4, 5, 5]);
        assert!(backoff.is_at_longest() && !backoff.is_fresh());
        backoff.reset();
        assert!(backoff.is_fresh() && backoff.pause().as_secs() == 1);
    }
}
