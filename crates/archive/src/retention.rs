//! Which points stay. Times are the ledger's, in milliseconds, so an archiver's wrong clock erases nothing.

use std::time::Duration;

/// How long the past is kept. All else is a share of that, and the comments give the shares of 30 days.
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
    pub(crate) fn between_looks_for_deletions(self) -> u64 {
        self.share(720)
    }

    pub(crate) fn has_run_out(self, since: u64, now: u64) -> bool {
        now.saturating_sub(since) > self.millis()
    }

    /// Whether a point stays that was the newest `from` one time `until` another. Its age counts from the second: a tenant
    /// that was idle for a year has its old point for as long as any other, once it changes.
    pub(crate) fn keeps(self, from: u64, until: u64, now: u64) -> bool {
        let spans_a_multiple_of = |step: u64| from.saturating_sub(1) / step < until.saturating_sub(1) / step;
        match now.saturating_sub(until) {
            // Every point for two hours, each full hour's for two days, and then each midnight's.
            age if age <= self.share(360) => true,
            age if age <= self.share(15) => spans_a_multiple_of(self.share(720)),
            _ => !self.has_run_out(until, now) && spans_a_multiple_of(self.share(720).saturating_mul(24)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: u64 = 60_000;
    const HOUR: u64 = 60 * MINUTE;
    const DAY: u64 = 24 * HOUR;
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

    #[test]
    fn an_idle_tenants_old_point_outlives_its_next_change_by_the_whole_time() {
        let times = [5, 400 * DAY + 5];
        assert_eq!(thin(&times, 430 * DAY), times);
        assert_eq!(thin(&times, 431 * DAY), times[1..]);
    }
}
