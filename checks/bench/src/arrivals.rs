//! When requests are due, and for which tenant: a Poisson process with bursts, blind to the answers.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp1, weighted::WeightedAliasIndex};

use crate::plan::ThreadPlan;

const BURST_PERIOD_SECONDS: f64 = 2.0;
const BURST_SHARE_OF_TIME: f64 = 0.05;

/// Yields the time since the start and the tenant's place in the thread's plan.
pub struct Arrivals {
    rng: SmallRng,
    tenants: WeightedAliasIndex<f64>,
    /// Where in the period each tenant's host bursts. A host's tenants burst together, on every thread and shard.
    phases: Vec<f64>,
    burst_rate: f64,
    /// The rate between bursts, as a share of `burst_rate`.
    lull: f64,
    seconds: f64,
}

impl Arrivals {
    /// `None` if there is nothing to send.
    pub fn new(plan: &ThreadPlan, seed: u64) -> Option<Self> {
        let rates: Vec<f64> = plan.tenants.iter().map(|tenant| tenant.writes_per_second).collect();
        let burst = plan.mix.burst;
        Some(Self {
            rng: SmallRng::seed_from_u64(seed),
            phases: plan.tenants.iter().map(|tenant| (tenant.host as f64 * 0.618_034).fract()).collect(),
            burst_rate: burst * rates.iter().sum::<f64>() / (1.0 - plan.mix.reads),
            lull: (1.0 - burst * BURST_SHARE_OF_TIME) / (1.0 - BURST_SHARE_OF_TIME) / burst,
            tenants: WeightedAliasIndex::new(rates).ok()?,
            seconds: 0.0,
        })
    }
}

impl Iterator for Arrivals {
    type Item = (Duration, usize);

    fn next(&mut self) -> Option<Self::Item> {
        // Draw at the burst rate, and thin the draws out between bursts.
        loop {
            self.seconds += self.rng.sample::<f64, _>(Exp1) / self.burst_rate;
            let tenant = self.rng.sample(&self.tenants);
            let in_burst =
                (self.seconds / BURST_PERIOD_SECONDS + self.phases[tenant]).fract() < BURST_SHARE_OF_TIME;
            if in_burst || self.rng.random::<f64>() < self.lull {
                return Some((Duration::try_from_secs_f64(self.seconds).ok()?, tenant));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Mix, TenantPlan};

    #[test]
    fn bursts_are_threefold_and_keep_the_mean() {
        let tenant = TenantPlan { writes_per_second: 1000.0, ..TenantPlan::default() };
        let mix = Mix { reads: 0.5, burst: 3.0, ..Mix::default() };
        let arrivals = Arrivals::new(&ThreadPlan { mix, tenants: vec![tenant] }, 1).unwrap();
        let times: Vec<_> = arrivals.map(|(at, _)| at.as_millis()).take_while(|at| *at < 100_000).collect();
        assert!(times.len().abs_diff(200_000) < 2000);
        assert!(times.iter().filter(|at| *at % 2000 < 100).count().abs_diff(30_000) < 1000);
    }
}
