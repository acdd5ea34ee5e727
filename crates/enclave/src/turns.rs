//! Spaces a host's commits out, so that they grow larger as it gets busier.
//!
//! A commit costs a sync, a signature and a ledger record, however little it holds. Without a limit on their
//! rate, a busy host spends its disk and cores on commits of a write or two, and every write waits longer.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Commits that may begin at once after a lull.
const BURST_COMMITS: u32 = 64;

pub(crate) struct Turns {
    gap: Duration,
    longest_wait: Duration,
    /// When the commits so far would be over, if each took `gap`.
    booked_until: Mutex<Instant>,
}

impl Turns {
    pub fn new(commits_per_second: u32, longest_wait: Duration) -> Self {
        let gap = Duration::from_secs(1) / commits_per_second;
        Self { gap, longest_wait, booked_until: Mutex::new(Instant::now()) }
    }

    /// When one more commit may begin, unless that is now.
    pub fn book(&self, now: Instant) -> Option<Instant> {
        let (mut booked_until, allowance) = (self.booked_until.lock(), self.gap * BURST_COMMITS);
        *booked_until = (now.max(*booked_until) + self.gap).min(now + allowance + self.longest_wait);
        (*booked_until > now + allowance).then(|| *booked_until - allowance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn commits_below_the_rate_never_wait() {
        let (turns, start) = (Turns::new(1000, 10 * MS), Instant::now());
        assert!((0..1000).all(|commit| turns.book(start + commit * MS).is_none()));
    }

    #[test]
    fn a_crowd_is_spaced_out_up_to_the_longest_wait_and_then_forgotten() {
        let (turns, now) = (Turns::new(1000, 3 * MS), Instant::now());
        assert!((0..BURST_COMMITS).all(|_| turns.book(now).is_none()));
        assert_eq!([(); 5].map(|()| turns.book(now)), [1, 2, 3, 3, 3].map(|waits| Some(now + waits * MS)));
        assert_eq!(turns.book(now + 4 * MS), None);
    }
}
