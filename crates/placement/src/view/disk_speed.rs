//! Whether this host's disk is slow. No I/O.
//!
//! Slow means far slower than its neighbours', which sync the same commits, for seconds on end. So a disk that hosts
//! share, a fleet under heavy load and a machine that is short of processor are none of them slow. Nor is one that is
//! busier than theirs, as an owner's is under uploads: only the lag that its own load does not explain is judged.
//!
//! A quiet log repeats its last append's time. That keeps a verdict up between appends, but is no evidence for one.

use std::{collections::VecDeque, time::Duration};

use keelbox_region::Lag;

use super::liveness::HEARTBEAT;
use crate::probe;

/// The samples that are judged together, one a heartbeat.
pub(super) const SAMPLES: usize = 20;
/// A lag below this hides behind the trip to the ledger, however quick the neighbours are.
const HARMLESS_LAG: Duration = Duration::from_millis(8);
/// How many times the neighbours' lag, and this process's own lateness, a slow disk's lag is.
const SLOW_FACTOR: u32 = 8;

#[derive(Default)]
pub(crate) struct DiskSpeed {
    /// The log's lag, and how late the sample was taken.
    samples: VecDeque<(Lag, Duration)>,
    /// For the last samples that measured something new, however long ago: whether each was over the limit of its time.
    findings: VecDeque<bool>,
    is_slow: bool,
}

impl DiskSpeed {
    /// Takes a sample, the longest `wait` for a processor since the last, and the [usual lags](Self::usual_lag) of the
    /// neighbours that are heard.
    pub fn note(&mut self, lag: Lag, lateness: Duration, wait: Duration, mut neighbours: Vec<Duration>) {
        let is_new = lag.measured_at > self.samples.back().and_then(|(last, _)| last.measured_at);
        push(&mut self.samples, (lag, lateness));
        if self.samples.len() < SAMPLES {
            return;
        }
        let is_alone = neighbours.is_empty();
        neighbours.retain(|lag| !lag.is_zero());
        let can_compare = !neighbours.is_empty();
        let limit = HARMLESS_LAG.max(quartile(neighbours, 2).max(self.usual_lateness()) * SLOW_FACTOR);
        if is_new && can_compare {
            // A pause of the process holds up the append and the sample alike, less what was left of the heartbeat.
            // One that comes with each heartbeat, as a quota's does, may make only the probe late.
            let pause = |late, period| if late > HARMLESS_LAG { late + period } else { Duration::ZERO };
            let pause = pause(lateness, HEARTBEAT).max(pause(wait, probe::PAUSE));
            push(&mut self.findings, lag.unexplained > limit + pause);
        }
        let is_proven = self.findings.iter().filter(|&&was_slow| was_slow).count() >= SAMPLES * 3 / 4;
        let lags = self.samples.iter().map(|(lag, _)| lag.unexplained).collect();
        self.is_slow = !is_alone
            && if self.is_slow {
                quartile(lags, 2) > limit / 2
            } else {
                is_proven && quartile(lags, 1) > limit
            };
    }

    /// Zero only if the log has been idle, which says nothing of the disk.
    pub fn usual_lag(&self) -> Duration {
        let measured = self.samples.iter().filter(|(lag, _)| lag.measured_at.is_some());
        quartile(measured.map(|(lag, _)| lag.whole.max(Duration::from_nanos(1))).collect(), 2)
    }

    fn usual_lateness(&self) -> Duration {
        // A timer is a millisecond late on an idle machine too.
        quartile(self.samples.iter().map(|(_, late)| *late).collect(), 3)
            .saturating_sub(Duration::from_millis(2))
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }
}

pub(super) fn push<T>(window: &mut VecDeque<T>, value: T) {
    window.push_back(value);
    if window.len() > SAMPLES {
        window.pop_front();
    }
}

fn quartile(mut values: Vec<Duration>, which: usize) -> Duration {
    values.sort_unstable();
    values.get(values.len() * which / 4).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// A disk that is sampled once a heartbeat, and has been quick so far.
    struct Watched(DiskSpeed, Instant);

    impl Watched {
        fn new() -> Self {
            Self(DiskSpeed::default(), Instant::now()).appends(2 * SAMPLES, 1, 1, 1)
        }

        /// One for each sample.
        fn appends(mut self, count: usize, lag_ms: u64, lateness_ms: u64, neighbour_ms: u64) -> Self {
            let [lag, lateness, neighbour] = [lag_ms, lateness_ms, neighbour_ms].map(Duration::from_millis);
            for _ in 0..count {
                self.1 += HEARTBEAT;
                let lag = Lag { whole: lag, unexplained: lag, measured_at: Some(self.1) };
                self.0.note(lag, lateness, lateness, vec![neighbour + Duration::from_nanos(1); 2]);
            }
            self
        }

        /// The log repeats its last append, beside quick neighbours.
        fn rests(mut self) -> Self {
            let (lag, _) = self.0.samples[SAMPLES - 1];
            (0..SAMPLES).for_each(|_| {
                self.0.note(lag, Duration::ZERO, Duration::ZERO, vec![Duration::from_millis(1); 2])
            });
            self
        }
    }

    fn is_slow(samples: usize, lag_ms: u64, lateness_ms: u64, neighbour_ms: u64) -> bool {
        Watched::new().appends(samples, lag_ms, lateness_ms, neighbour_ms).0.is_slow()
    }

    /// B3111.
    #[test]
    fn a_pause_that_falls_between_each_two_heartbeats_is_not_the_disks() {
        let is_slow = |lag_ms, wait_ms| {
            let Watched(mut disk, mut now) = Watched::new();
            let [lag, wait, neighbour] = [lag_ms, wait_ms, 2].map(Duration::from_millis);
            for _ in 0..2 * SAMPLES {
                now += HEARTBEAT;
                let lag = Lag { whole: lag, unexplained: lag, measured_at: Some(now) };
                disk.note(lag, Duration::ZERO, wait, vec![neighbour; 2]);
            }
            disk.is_slow()
        };
        assert!(!is_slow(79, 40));
        assert!(is_slow(79, 1) && is_slow(200, 40));
    }

    #[test]
    fn only_a_lasting_lag_that_is_the_disks_own_is_slow() {
        assert!(is_slow(SAMPLES, 15, 1, 1));
        assert!(!is_slow(SAMPLES / 2, 500, 1, 1));
        assert!(!is_slow(SAMPLES, 500, 1, 200));
        assert!(!is_slow(SAMPLES, 100, 30, 1));
        assert!(!is_slow(SAMPLES, 5, 1, 0));
    }

    #[test]
    fn an_append_counts_once_and_by_the_limit_of_its_time() {
        assert!(Watched::new().appends(SAMPLES, 500, 1, 1).rests().0.is_slow());
        assert!(!Watched::new().appends(1, 500, 1, 1).rests().0.is_slow());
        assert!(!Watched::new().appends(SAMPLES, 500, 1, 200).rests().0.is_slow());
        assert!(!Watched::new().appends(SAMPLES, 100, 30, 1).rests().0.is_slow());
    }

    #[test]
    fn idle_neighbours_do_not_pass_for_quick() {
        let (Watched(mut disk, now), took) = (Watched::new(), Duration::from_millis(500));
        for beat in 1..100 {
            let lag = Lag { whole: took, unexplained: took, measured_at: Some(now + HEARTBEAT * beat) };
            disk.note(lag, Duration::ZERO, Duration::ZERO, vec![DiskSpeed::default().usual_lag(); 2]);
        }
        assert!(!disk.is_slow());
    }
}
