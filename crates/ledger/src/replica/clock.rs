//! One replica's estimate of its group's time. No I/O.
//!
//! The estimate runs on the monotonic clock, and is kept between two bounds: the time that a majority of the wall clocks
//! have reached, and the time that a majority have not passed. Both bounds hold the true time while most clocks are
//! right. So a replica whose own two clocks are right is right whatever a minority says, which is all that safety needs.
//! The rest is so that a replica with a wrong clock is nearly always right too, and leaves no doubt.
//!
//! If a majority of the wall clocks fall behind the log's time, the estimate goes on from that at half speed.

use std::{cmp::Reverse, ops::Range, time::Duration};

use keelbox_ledger_client::{Reading, majority_reaches};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    LedgerTime,
    dial::{LEAD, Setting},
};

/// A member's wall clock counts for this long after it was asked for.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);

/// What a replica says of the time with every answer to a peer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Clocks {
    pub wall: Duration,
    /// `None` until it has applied what was committed before its start.
    pub estimate: Option<LedgerTime>,
    pub reading: Reading,
}

/// `clocks` were read at some moment between `asked` and `answered`.
#[derive(Clone, Copy)]
struct Sample {
    clocks: Clocks,
    asked: Instant,
    answered: Instant,
}

pub(super) struct Clock {
    me: usize,
    at: Instant,
    estimate: Duration,
    /// The log's time, from which it runs on at half speed while the wall clocks are behind. `None` until the log has been applied.
    least: Option<Duration>,
    /// The newest from each member.
    samples: Vec<Option<Sample>>,
    passed: LedgerTime,
}

impl Clock {
    pub fn new(me: usize, members: usize, now: Instant, wall: Duration) -> Self {
        Self {
            me,
            at: now,
            estimate: wall,
            least: None,
            samples: vec![None; members],
            passed: LedgerTime::ZERO,
        }
    }

    pub fn answered(&mut self, member: usize, clocks: Clocks, asked: Instant, answered: Instant) {
        if self.samples[member].is_none_or(|known| known.asked <= asked) {
            self.samples[member] = Some(Sample { clocks, asked, answered });
        }
    }

    /// Whether `member` has answered since `since`, and its answer still counts.
    pub fn hears(&self, member: usize, since: Instant, now: Instant) -> bool {
        self.samples[member].is_some_and(|it| it.answered >= since && now - it.asked < SAMPLE_LIFETIME)
    }

    /// Moves on to the end of `span`, within which `own` was read. `logged` is the log's time, once that covers all
    /// that was committed before this start.
    pub fn advance(
        &mut self,
        span: Range<Instant>,
        own: Clocks,
        logged: Option<LedgerTime>,
    ) -> Option<Setting> {
        let now = span.end;
        self.answered(self.me, own, span.start, now);
        let elapsed = now.saturating_duration_since(self.at);
        self.at += elapsed;
        self.estimate += elapsed;
        let recent = self.samples.iter().flatten().filter(|it| now - it.asked < SAMPLE_LIFETIME);
        // A late answer only widens the bounds.
        let reached = self.most_reach(recent.clone().map(|it| it.clocks.wall + (now - it.answered)));
        let unpassed = self.most_reach(recent.map(|it| Reverse(it.clocks.wall + (now - it.asked))));
        if let (Some(reached), Some(Reverse(unpassed))) = (reached, unpassed) {
            self.estimate = self.estimate.min(unpassed).max(reached);
        }
        let logged = logged?;
        let (floor, horizon) = (logged.since_epoch(), logged.since_epoch() + LEAD);
        // Clocks that are far behind the log at a start would leave a doubt that takes long to close.
        let first = if self.estimate + LEAD < floor { horizon } else { floor };
        let go_on = |least| if self.estimate < least { least + elapsed / 2 } else { least };
        let least = self.least.map_or(first, go_on).clamp(floor, horizon);
        (self.least, self.estimate) = (Some(least), self.estimate.max(least));
        let checked = self.most_reach(self.samples.iter().flatten().map(|it| it.asked));
        let checked_until = checked.map(|asked| asked + SAMPLE_LIFETIME);
        Some(Setting { at: now, estimate: self.estimate, logged, checked_until })
    }

    /// What a majority's estimates had reached when they last answered. The log may take it as its time.
    pub fn reached(&self) -> LedgerTime {
        let estimates = self.samples.iter().flatten().filter_map(|it| it.clocks.estimate);
        self.most_reach(estimates).unwrap_or(LedgerTime::ZERO)
    }

    /// What a majority's wall clocks had reached. Unlike their estimates, those are known before a group's first entry.
    pub fn reached_by_wall_clocks(&self) -> LedgerTime {
        let walls = self.samples.iter().flatten().map(|it| it.clocks.wall);
        LedgerTime::ZERO + self.most_reach(walls).unwrap_or_default()
    }

    /// The latest moment that this replica has heard a majority say has passed.
    pub fn passed(&mut self) -> LedgerTime {
        let readings = self.samples.iter().flatten().map(|it| it.clocks.reading);
        self.passed = self.passed.max(Reading::of_majority(self.samples.len(), readings).earliest);
        self.passed
    }

    /// The greatest value that a majority of the members' reach.
    fn most_reach<T: Ord + Copy>(&self, values: impl Iterator<Item = T> + Clone) -> Option<T> {
        majority_reaches(self.samples.len(), values)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_MILLIS: i64 = 20;
    const START_MILLIS: i64 = 1_800_000_000_000;
    const DAY_MILLIS: i64 = 86_400_000;

    struct Rig {
        clock: Clock,
        now: Instant,
        truth: i64,
        logged: LedgerTime,
        /// How many times too fast its monotonic clock runs.
        speed: u32,
    }

    fn duration(millis: i64) -> Duration {
        Duration::from_millis(millis as u64)
    }

    impl Rig {
        fn new(members: usize) -> Self {
            let now = Instant::now();
            let clock = Clock::new(0, members, now, duration(START_MILLIS));
            Self { clock, now, truth: START_MILLIS, logged: LedgerTime::ZERO, speed: 1 }
        }

        /// Lets a second pass, in which the first members' wall clocks have these errors. Returns the estimate's.
        fn second(&mut self, errors: &[i64]) -> i64 {
            for _ in 0..1000 / STEP_MILLIS {
                self.truth += STEP_MILLIS;
                self.now += duration(STEP_MILLIS) * self.speed;
                let clocks = |member: usize| Clocks {
                    wall: duration(self.truth + errors[member]),
                    estimate: None,
                    reading: Reading::UNKNOWN,
                };
                (1..errors.len())
                    .for_each(|peer| self.clock.answered(peer, clocks(peer), self.now, self.now));
                let setting = self.clock.advance(self.now..self.now, clocks(0), Some(self.logged)).unwrap();
                assert!(setting.estimate >= self.logged.since_epoch());
            }
            self.clock.estimate.as_millis() as i64 - self.truth
        }

        fn log(&mut self) {
            self.logged = LedgerTime::ZERO + self.clock.estimate;
        }
    }

    #[test]
    fn one_wrong_wall_clock_changes_nothing_even_with_a_member_down() {
        for (members, up) in [(3, 3), (3, 2), (5, 5), (5, 3)] {
            for (wrong, error) in (0..up).flat_map(|wrong| [(wrong, DAY_MILLIS), (wrong, -DAY_MILLIS)]) {
                let (mut rig, mut errors) = (Rig::new(members), vec![0; up]);
                assert_eq!(rig.second(&vec![0; members]), 0);
                errors[wrong] = error;
                (0..20).for_each(|_| assert_eq!(rig.second(&errors), 0, "{errors:?} of {members}"));
            }
        }
    }

    #[test]
    fn a_pause_beside_the_reading_of_a_lone_wall_clock_changes_nothing() {
        for paused_before in [0, 300] {
            let mut rig = Rig::new(1);
            let own = Clocks {
                wall: duration(START_MILLIS + paused_before),
                estimate: None,
                reading: Reading::UNKNOWN,
            };
            let setting = rig.clock.advance(rig.now..rig.now + duration(300), own, Some(rig.logged)).unwrap();
            assert_eq!(setting.estimate, duration(START_MILLIS) + (setting.at - rig.now));
        }
    }

    #[test]
    fn a_wrong_monotonic_clock_changes_nothing_even_with_a_member_down() {
        for (speed, up) in [(0, 2), (0, 3), (4, 2), (4, 3), (10_000, 2)] {
            let mut rig = Rig { speed, ..Rig::new(3) };
            (0..6).for_each(|_| assert_eq!(rig.second(&vec![0; up]), 0, "{speed} times, with {up} up"));
        }
    }

    #[test]
    fn a_pause_counts_in_full_beside_a_slow_wall_clock_and_a_member_that_is_down() {
        for errors in [[-DAY_MILLIS, 0], [0, -DAY_MILLIS]] {
            let mut rig = Rig::new(3);
            rig.second(&errors);
            rig.now += Duration::from_secs(12);
            rig.truth += 12_000;
            assert_eq!(rig.second(&errors), 0);
        }
    }

    #[test]
    fn it_follows_a_majority_forward_at_once_and_back_by_running_slowly() {
        let mut rig = Rig::new(3);
        assert_eq!(rig.second(&[0, 2000, 3000]), 2000);
        let errors = [0; 5].map(|_| {
            rig.log();
            rig.second(&[0; 3])
        });
        assert!((1490..=1520).contains(&errors[0]) && errors[4] == 0, "{errors:?}");
    }
}
