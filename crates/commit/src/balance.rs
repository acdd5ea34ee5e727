//! How many committers a host has, and which of them gives tenants to which. No I/O. Nothing here decides safety.
//!
//! Each committer has its own ticks, and so its own messages and batches. One is therefore best while it keeps up.
//! Another is added once one is [`BUSY`], and the last is given up once its load has long fitted into another's.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

pub const MAX_COMMITTERS: usize = 4;
/// A committer reports its load about this often, which is shorter than a burst.
pub const REVIEW: Duration = Duration::from_millis(100);
/// From this share of its time on, writes queue for a committer.
const BUSY: f32 = 0.7;
/// Two committers become one if they are together no busier than this, for [`CALM_FOR`].
const CALM: f32 = 0.5;
const CALM_FOR: Duration = Duration::from_secs(10);
/// A committer's load is the second highest that it has reported in this time. Bursts count, and one stall does not.
const MEMORY: Duration = Duration::from_secs(3);
/// Tenants are still moving for this long after an order, so no report counts.
const SETTLING: Duration = Duration::from_millis(400);

/// A committer is to give some of its load to another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shed {
    pub to: usize,
    /// All of it if this is 1.
    pub share: f32,
}

pub struct Balance {
    most: usize,
    /// For each committer that is in use, its recent reports.
    reports: Vec<VecDeque<(Instant, f32)>>,
    ordered: Option<Instant>,
    calm_since: Option<Instant>,
}

impl Balance {
    pub fn new(most: usize) -> Self {
        let most = most.clamp(1, MAX_COMMITTERS);
        Self { most, reports: vec![VecDeque::new()], ordered: None, calm_since: None }
    }

    /// How many are in use. They are those with the lowest numbers.
    pub fn count(&self) -> usize {
        self.reports.len()
    }

    /// The committer for a generation that begins.
    pub fn place(&self, now: Instant) -> usize {
        self.lightest(None, now).map_or(0, |(committer, _)| committer)
    }

    /// Its highest recent report, and the second highest.
    fn peaks(&self, committer: usize, now: Instant) -> (f32, f32) {
        let recent = self.reports[committer].iter().filter(|&&(at, _)| now - at <= MEMORY);
        recent.fold((0.0, 0.0), |(top, second), &(_, it)| (top.max(it), second.max(top.min(it))))
    }

    /// By their highest reports, since one may have yet to report the burst that has made another busy.
    fn lightest(&self, except: Option<usize>, now: Instant) -> Option<(usize, f32)> {
        let others = (0..self.count()).filter(|&it| Some(it) != except);
        others.map(|it| (it, self.peaks(it, now).0)).min_by(|one, other| one.1.total_cmp(&other.1))
    }

    /// Takes the share of its time for which `committer` has been `busy` since its last report.
    pub fn report(&mut self, committer: usize, busy: f32, now: Instant) -> Option<Shed> {
        if committer >= self.count() {
            return Some(Shed { to: self.place(now), share: 1.0 });
        }
        if self.ordered.is_some_and(|at| now - at < SETTLING) {
            return None;
        }
        let reports = &mut self.reports[committer];
        while reports.pop_front_if(|(at, _)| now - *at > MEMORY).is_some() {}
        reports.push_back((now, busy));
        let order = self.order(committer, now)?;
        self.reports.iter_mut().for_each(VecDeque::clear);
        (self.ordered, self.calm_since) = (Some(now), None);
        Some(order)
    }

    fn order(&mut self, committer: usize, now: Instant) -> Option<Shed> {
        let (load, lightest) = (self.peaks(committer, now).1, self.lightest(Some(committer), now));
        if committer + 1 == self.count() {
            let fits = lightest.filter(|(_, other)| load + other <= CALM);
            self.calm_since = fits.map(|_| self.calm_since.unwrap_or(now));
            if let Some((to, _)) = fits.filter(|_| self.calm_since.is_some_and(|it| now - it >= CALM_FOR)) {
                self.reports.pop();
                return Some(Shed { to, share: 1.0 });
            }
        }
        match lightest {
            _ if load < BUSY => None,
            Some((to, other)) if other <= load / 2.0 => Some(Shed { to, share: (1.0 - other / load) / 2.0 }),
            _ if self.count() < self.most => {
                self.reports.push(VecDeque::new());
                Some(Shed { to: self.count() - 1, share: 0.5 })
            }
            _ => None,
        }
    }
}

impl Shed {
    /// Picks the tenants that go, by their loads. The lightest go first, since they are the likeliest to have nothing in
    /// flight, and so to move with no wait.
    pub fn pick<Tenant: Ord>(self, mut loads: Vec<(u64, Tenant)>) -> impl Iterator<Item = Tenant> {
        loads.sort_unstable();
        let mut left = loads.iter().map(|&(load, _)| load as f64).sum::<f64>() * f64::from(self.share);
        let fits = move |&(load, _): &(u64, Tenant)| {
            // One that overshoots by less than it would fall short goes too.
            let is_nearer = (load as f64) < 2.0 * left;
            left -= load as f64;
            is_nearer || self.share >= 1.0
        };
        loads.into_iter().take_while(fits).map(|(_, tenant)| tenant)
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    /// A host whose tenants each take a share of a committer's time.
    struct Host {
        balance: Balance,
        now: Instant,
        homes: Vec<usize>,
        moves: usize,
    }

    impl Host {
        fn new(most: usize) -> Self {
            Self { balance: Balance::new(most), now: Instant::now(), homes: vec![0; 100], moves: 0 }
        }

        /// `load` gives a tenant's in each review. Returns each committer's in the last.
        fn run(&mut self, seconds: u32, load: impl Fn(usize, u32) -> f32) -> [f32; MAX_COMMITTERS] {
            let mut loads = [0.0; MAX_COMMITTERS];
            for review in 0..10 * seconds {
                self.now += REVIEW;
                for (committer, busy) in loads.iter_mut().enumerate() {
                    let own = Vec::from_iter((0..self.homes.len()).filter(|&it| self.homes[it] == committer));
                    *busy = own.iter().map(|&it| load(it, review)).sum();
                    let Some(shed) = self.balance.report(committer, busy.min(1.0), self.now) else {
                        continue;
                    };
                    for tenant in
                        shed.pick(own.iter().map(|&it| ((1e6 * load(it, review)) as u64, it)).collect())
                    {
                        (self.homes[tenant], self.moves) = (shed.to, self.moves + 1);
                    }
                }
            }
            loads
        }
    }

    /// A few tenants have most of `total`.
    fn uneven(total: f32) -> impl Fn(usize, u32) -> f32 {
        move |tenant, _| total / 5.19 / (tenant + 1) as f32
    }

    #[test]
    fn committers_come_with_the_load_and_go_with_it() {
        let mut host = Host::new(4);
        for (total, count) in [(0.6, 1), (1.0, 2), (2.2, 4), (0.3, 1)] {
            let loads = host.run(60, uneven(total));
            assert!(host.balance.count() == count && loads.iter().all(|&it| it < 0.9), "{total}: {loads:?}");
            assert!(host.homes.iter().all(|&it| it < count));
            let moves = host.moves;
            host.run(60, uneven(total));
            assert_eq!(host.moves, moves, "a steady load moves nobody");
        }
    }

    #[test]
    fn bursts_add_a_committer_and_one_stall_does_not() {
        for (apart, count) in [(10, 2), (50, 1)] {
            let mut host = Host::new(4);
            host.run(60, |_, review| if review % apart == 0 { 0.009 } else { 0.002 });
            assert_eq!(host.balance.count(), count);
        }
    }

    #[test]
    fn a_host_keeps_to_its_cores_and_one_hot_tenant_stays_put() {
        let mut host = Host::new(2);
        host.run(30, uneven(4.0));
        assert_eq!(host.balance.count(), 2);
        let mut host = Host::new(4);
        host.run(30, |tenant, _| if tenant == 7 { 1.0 } else { 0.0001 });
        assert_eq!((host.balance.count(), host.homes[7], host.moves), (2, 0, 99));
    }
}
