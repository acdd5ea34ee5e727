//! One replica's reading of its group's time. No I/O.
//!
//! It never goes back, and no one replica's clock can make it jump:
//!
//! - It jumps forward only to a time that a majority of the wall clocks have reached.
//! - While it is ahead of a majority of them, it runs at half speed.
//! - In between it runs on this replica's monotonic clock. A long gap between two readings of that may be a stall
//!   or a jump, so it counts for nothing, and a majority has to be asked how much time has really passed.
//!   If they disagree, the wrong clock may be among them, so the others are asked too.
//!
//! The log carries it from one leader to the next: see [`LEAD`].

use std::time::Duration;

use tokio::time::Instant;

use crate::LedgerTime;

/// A log entry names a time this far ahead. Its leader may tell any time up to that without another entry, and
/// the next leader starts from there.
pub(super) const LEAD: Duration = Duration::from_millis(40);
/// The longest gap between two readings of the monotonic clock that is believed.
const MAX_GAP: Duration = Duration::from_millis(60);
/// Wall clocks that are this close agree.
const AGREEMENT: Duration = Duration::from_millis(5);
/// A peer's wall clock counts for this long after it was read.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);

pub(super) struct Clock {
    me: usize,
    /// When the monotonic clock was last read, the sum of the gaps that were believed, and how many were not.
    read_at: Instant,
    steady: Duration,
    gaps: u64,
    /// The gap after which the missing members have been waited for in vain.
    abandoned_gap: Option<u64>,
    time: Duration,
    /// The newest reading of each member's wall clock.
    samples: Vec<Option<Sample>>,
}

/// When a peer was asked for its wall clock.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    steady: Duration,
    gaps: u64,
}

/// `wall` was read at some moment between `asked` and `answered`.
#[derive(Clone, Copy)]
struct Sample {
    wall: Duration,
    asked: Asked,
    answered: Duration,
}

impl Clock {
    pub fn new(me: usize, members: usize, now: Instant) -> Self {
        let (steady, time) = Default::default();
        Self { me, read_at: now, steady, gaps: 0, abandoned_gap: None, time, samples: vec![None; members] }
    }

    /// To be called well within every [`MAX_GAP`], with this replica's two clocks.
    pub fn read(&mut self, now: Instant, wall: Duration) -> LedgerTime {
        let here = self.ask(now);
        self.answered(self.me, here, wall, now);
        let mut reached = self.readings(|sample| sample.answered);
        reached.reverse();
        self.time = self.time.max(reached.get(self.majority() - 1).copied().unwrap_or_default());
        LedgerTime::default() + self.time
    }

    /// Notes the moment at which a peer is asked.
    pub fn ask(&mut self, now: Instant) -> Asked {
        let gap = now.saturating_duration_since(self.read_at);
        self.read_at = self.read_at.max(now);
        if gap > MAX_GAP {
            self.gaps += 1;
        } else {
            let at_most = self.readings(|sample| sample.asked.steady).get(self.majority() - 1).copied();
            self.steady += gap;
            self.time += if at_most.is_some_and(|at_most| self.time > at_most) { gap / 2 } else { gap };
        }
        Asked { steady: self.steady, gaps: self.gaps }
    }

    pub fn answered(&mut self, member: usize, asked: Asked, wall: Duration, now: Instant) {
        let answered = self.ask(now).steady;
        if self.samples[member].is_none_or(|known| known.asked.gaps <= asked.gaps) {
            let wall = wall.min(LedgerTime::MAX.since_epoch());
            self.samples[member] = Some(Sample { wall, asked, answered });
        }
    }

    /// Whether a majority has been read since the last gap. Until then the time may be behind by that gap.
    pub fn is_current(&self) -> bool {
        self.read_since_gap().count() >= self.majority()
    }

    /// Whether a member that has not been read since the last gap could still move the time forward. A majority
    /// with one slow clock in it confirms nothing of the gap.
    pub fn is_in_doubt(&self) -> bool {
        let is_reached = |it: &&Sample| it.wall + (self.steady - it.answered) <= self.time + AGREEMENT;
        self.abandoned_gap != Some(self.gaps)
            && self.read_since_gap().count() < self.samples.len()
            && self.read_since_gap().filter(is_reached).count() < self.majority()
    }

    /// Does without the members that have not been read since the last gap.
    pub fn abandon_doubt(&mut self) {
        self.abandoned_gap = Some(self.gaps);
    }

    /// Goes on from a time that the log has reached.
    pub fn resume(&mut self, logged: LedgerTime) {
        self.time = self.time.max(logged.since_epoch());
    }

    fn read_since_gap(&self) -> impl Iterator<Item = &Sample> {
        self.samples.iter().flatten().filter(|it| it.asked.gaps == self.gaps)
    }

    fn majority(&self) -> usize {
        self.samples.len() / 2 + 1
    }

    /// What the wall clocks would show now if each was read at `moment`, earliest first.
    fn readings(&self, moment: impl Fn(&Sample) -> Duration) -> Vec<Duration> {
        let recent = self.samples.iter().flatten().filter(|it| self.steady - it.answered < SAMPLE_LIFETIME);
        let mut readings: Vec<_> = recent.map(|it| it.wall + (self.steady - moment(it))).collect();
        readings.sort_unstable();
        readings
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
    }

    impl Rig {
        fn new(members: usize) -> Self {
            let now = Instant::now();
            Self { clock: Clock::new(0, members, now), now, truth: START_MILLIS }
        }

        /// Lets a second pass, in which the first members answer with these errors. Returns the clock's own.
        fn second(&mut self, errors: &[i64]) -> i64 {
            let mut told = LedgerTime::default();
            for _ in 0..1000 / STEP_MILLIS {
                self.truth += STEP_MILLIS;
                self.now += Duration::from_millis(STEP_MILLIS as u64);
                let wall = |member: usize| Duration::from_millis((self.truth + errors[member]) as u64);
                for peer in 1..errors.len() {
                    let asked = self.clock.ask(self.now);
                    self.clock.answered(peer, asked, wall(peer), self.now);
                }
                let next = self.clock.read(self.now, wall(0));
                assert!(next >= told);
                told = next;
            }
            told.as_millis() as i64 - self.truth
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
    fn it_follows_a_majority_forward_at_once_and_back_by_running_slowly() {
        let mut rig = Rig::new(3);
        assert_eq!(rig.second(&[0, 2000, 3000]), 2000);
        let errors = [0; 5].map(|_| rig.second(&[0; 3]));
        assert!((1490..=1520).contains(&errors[0]) && errors[4] == 0, "{errors:?}");
    }

    #[test]
    fn a_gap_in_the_monotonic_clock_counts_only_as_far_as_a_majority_confirms() {
        for passed in [0, DAY_MILLIS] {
            let mut rig = Rig::new(3);
            rig.second(&[0; 3]);
            let (before, early) = (rig.truth, rig.clock.ask(rig.now));
            rig.now += Duration::from_millis(DAY_MILLIS as u64);
            rig.truth += passed;
            rig.clock.answered(1, early, Duration::from_millis(before as u64), rig.now);
            let told = rig.clock.read(rig.now, Duration::from_millis((before + DAY_MILLIS) as u64));
            assert_eq!((told.as_millis() as i64, rig.clock.is_current()), (before, false));
            assert_eq!((rig.second(&[DAY_MILLIS - passed, 0, 0]), rig.clock.is_current()), (0, true));
        }
    }

    #[test]
    fn a_stall_is_in_doubt_until_a_majority_agrees_or_every_clock_has_been_read() {
        for (errors, needs_third) in [([0, 0], false), ([-DAY_MILLIS, 0], true), ([0, -1000], true)] {
            let mut rig = Rig::new(3);
            rig.second(&[errors[0], errors[1], 0]);
            rig.now += Duration::from_secs(2);
            rig.truth += 2000;
            let error = rig.second(&errors);
            assert!(rig.clock.is_current());
            assert_eq!((error < 0, rig.clock.is_in_doubt()), (needs_third, needs_third), "{errors:?}");
            assert_eq!((rig.second(&[errors[0], errors[1], 0]), rig.clock.is_in_doubt()), (0, false));
        }
    }

    #[test]
    fn a_member_that_is_down_is_waited_for_once_after_each_stall() {
        let mut rig = Rig::new(3);
        for _ in 0..2 {
            rig.now += Duration::from_secs(2);
            rig.truth += 2000;
            rig.second(&[DAY_MILLIS, 0]);
            assert!(rig.clock.is_in_doubt());
            rig.clock.abandon_doubt();
            assert_eq!((rig.second(&[DAY_MILLIS, 0]), rig.clock.is_in_doubt()), (0, false));
        }
    }
}
