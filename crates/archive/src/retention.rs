//! Which points stay. Times are the ledger's, in milliseconds, so an archiver's wrong clock erases nothing.

use std::time::Duration;

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;

/// How long the past is kept. The comments give its shares for 30 days.
#[derive(Clone, Copy, Debug)]
pub struct Retention(pub Duration);

impl Retention {
    fn share(self, parts: u64) -> u64 {
        (u64::try_from(self.0.as_millis()).unwrap_or(u64::MAX) / parts).max(1)
    }

    pub fn millis(self) -> u64 {
        self.share(1)
    }

    /// Six hours.
    pub(crate) fn between_prunings(self) -> u64 {
        self.share(120)
    }

    /// An hour.
    pub(crate) fn between_looks(self) -> u64 {
        self.share(720)
    }

    pub(crate) fn has_run_out(self, since: u64, now: u64) -> bool {
        now.saturating_sub(since) > self.millis()
    }

    /// Whether a point stays that was the newest `from` one time `until` another. Its age counts from the second: a tenant
    /// that was idle for a year has its old point for as long as any other, once it changes.
    ///
    /// The steps are fixed, and the ages only grow with the retention, so a longer one keeps all that a shorter one does.
    pub(crate) fn keeps(self, from: u64, until: u64, now: u64) -> bool {
        let spans_a_multiple_of = |step: u64| from.saturating_sub(1) / step < until.saturating_sub(1) / step;
        match now.saturating_sub(until) {
            _ if self.has_run_out(until, now) => false,
            // Every point for two hours, each full hour's for two days, and then each midnight's.
            age if age <= self.share(360).max(2 * HOUR) => true,
            age if age <= self.share(15).max(2 * DAY) => spans_a_multiple_of(HOUR),
            _ => spans_a_multiple_of(DAY),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: u64 = 60_000;
    const MONTH: Retention = Retention(Duration::from_millis(30 * DAY));

    fn thin(times: &[u64], now: u64) -> Vec<u64> {
        let kept = times.windows(2).filter(|pair| MONTH.keeps(pair[0], pair[1], now)).map(|pair| pair[0]);
        kept.chain(times.last().copied()).collect()
    }

    #[test]
    fn thinning_again_and_again_keeps_each_promised_moment_and_little_else() {
        let (mut all, mut kept, end) = (Vec::new(), Vec::new(), 60 * DAY);
        for now in (MINUTE..=end).step_by(MINUTE as usize) {
            all.push(now - 7);
            kept.push(now - 7);
            if now % MONTH.between_prunings() == 0 {
                kept = thin(&kept, now);
            }
        }
        let at = |times: &[u64], moment| times.iter().copied().rfind(|time| *time <= moment);
        for (step, count) in [(MINUTE, 120), (HOUR, 48), (DAY, 30)] {
            for moment in (0..=count).map(|back| end - back * step) {
                assert_eq!(at(&kept, moment), at(&all, moment));
            }
        }
        assert!(kept.len() < 200, "{}", kept.len());
    }

    /// B827.
    #[test]
    fn a_longer_retention_keeps_all_that_a_shorter_one_does() {
        let spans = [MINUTE, 5 * MINUTE, HOUR, DAY, 7 * DAY, 30 * DAY, 31 * DAY, 300 * DAY];
        let (retentions, now) = (spans.map(|it| Retention(Duration::from_millis(it))), 1000 * DAY);
        for until in (0..6000).map(|step| now - step * step * 1000) {
            let kept = retentions.map(|it| it.keeps(until - MINUTE, until, now));
            assert!(kept.is_sorted(), "{kept:?} at the age of {} ms", now - until);
        }
    }

    #[test]
    fn an_idle_tenants_old_point_outlives_its_next_change_by_the_whole_time() {
        let times = [5, 400 * DAY + 5];
        assert_eq!(thin(&times, 430 * DAY), times);
        assert_eq!(thin(&times, 431 * DAY), times[1..]);
    }
}
