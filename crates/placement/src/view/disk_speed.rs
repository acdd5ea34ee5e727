//! Whether this host's disk is slow. No I/O.
//!
//! Slow means far slower than its neighbours', which sync the same commits, for seconds on end. So a disk that hosts
//! share, a fleet under heavy load and a machine that is short of processor are none of them slow. Nor is one that is
//! busier than theirs, as an owner's is under uploads: only the lag that its own load does not explain is judged.

use std::{collections::VecDeque, time::Duration};

use keelbox_region::Lag;

/// The samples that are judged together, one a heartbeat.
const SAMPLES: usize = 20;
/// A lag below this hides behind the trip to the ledger, however quick the neighbours are.
const HARMLESS_LAG: Duration = Duration::from_millis(8);
/// How many times the neighbours' lag, and this process's own lateness, a slow disk's lag is.
const SLOW_FACTOR: u32 = 8;

#[derive(Default)]
pub(crate) struct DiskSpeed {
    /// The log's lag, and how late the sample was taken.
    samples: VecDeque<(Lag, Duration)>,
    is_slow: bool,
}

impl DiskSpeed {
    /// Takes a sample, and the usual lags of the neighbours that are heard.
    pub fn note(&mut self, lag: Lag, lateness: Duration, neighbours: Vec<Duration>) {
        self.samples.push_back((lag, lateness));
        if self.samples.len() > SAMPLES {
            self.samples.pop_front();
        } else {
            return;
        }
        let (lags, lateness): (Vec<_>, Vec<_>) =
            self.samples.iter().map(|(lag, late)| (lag.unexplained, *late)).unzip();
        let is_alone = neighbours.is_empty();
        // A timer is a millisecond late on an idle machine too.
        let lateness = quartile(lateness, 3).saturating_sub(Duration::from_millis(2));
        let limit = HARMLESS_LAG.max(quartile(neighbours, 2).max(lateness) * SLOW_FACTOR);
        self.is_slow =
            !is_alone && if self.is_slow { quartile(lags, 2) > limit / 2 } else { quartile(lags, 1) > limit };
    }

    pub fn usual_lag(&self) -> Duration {
        quartile(self.samples.iter().map(|(lag, _)| lag.whole).collect(), 2)
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }
}

fn quartile(mut values: Vec<Duration>, which: usize) -> Duration {
    values.sort_unstable();
    values.get(values.len() * which / 4).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_slow(samples: usize, lag_ms: u64, lateness_ms: u64, neighbour_ms: u64) -> bool {
        let (mut disk, ms) = (DiskSpeed::default(), Duration::from_millis);
        let lag = |millis| Lag { whole: ms(millis), unexplained: ms(millis) };
        (0..SAMPLES).for_each(|_| disk.note(lag(1), ms(1), vec![ms(1); 2]));
        (0..samples).for_each(|_| disk.note(lag(lag_ms), ms(lateness_ms), vec![ms(neighbour_ms); 2]));
        disk.is_slow()
    }

    #[test]
    fn only_a_lasting_lag_that_is_the_disks_own_is_slow() {
        assert!(is_slow(SAMPLES, 15, 1, 1));
        assert!(!is_slow(SAMPLES / 2, 500, 1, 1));
        assert!(!is_slow(SAMPLES, 500, 1, 200));
        assert!(!is_slow(SAMPLES, 100, 30, 1));
        assert!(!is_slow(SAMPLES, 5, 1, 0));
    }
}
