//! The hosts to which a tenant could not be given, and when to try each again. No I/O.
//!
//! A try that fails may cost the tenant two fences, so the pause doubles, and other hosts go first.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{HostName, TenantName};
use keelbox_machine::{Backoff, Moment};

const PAUSES: Backoff = Backoff::new(Duration::from_secs(3), LONGEST_PAUSE);
/// The longest pause for a tenant that must leave its owner.
pub(crate) const URGENT_PAUSE: Duration = Duration::from_secs(12);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// A host, and the tenant that it was to take. With none, any would have done. A failed amendment names this host.
pub(crate) type Target = (HostName, Option<TenantName>);

#[derive(Default)]
pub(crate) struct Setbacks {
    all: BTreeMap<Target, Setback>,
    tidied: Moment,
}

struct Setback {
    at: Moment,
    pause: Duration,
    later: Backoff,
}

impl Setbacks {
    pub fn note(&mut self, target: Target, has_failed: bool, now: Moment) {
        let earlier = self.all.remove(&target);
        if has_failed {
            let mut later = earlier.map_or(PAUSES, |earlier| earlier.later);
            self.all.insert(target, Setback { at: now, pause: later.pause(), later });
        }
    }

    /// It looks through them all, so only now and then.
    pub fn forget_old(&mut self, now: Moment) {
        if now - self.tidied >= LONGEST_PAUSE {
            self.all.retain(|_, setback| now - setback.at < 2 * LONGEST_PAUSE);
            self.tidied = now;
        }
    }

    pub fn last(&self, target: &Target) -> Option<Moment> {
        self.all.get(target).map(|setback| setback.at)
    }

    /// Whether the pause is over, or `longest` is. For a tenant that could stay, that is for how long the host has been
    /// well: one that has been mended since need not wait.
    pub fn is_due(&self, target: &Target, longest: Duration, now: Moment) -> bool {
        self.all.get(target).is_none_or(|setback| now - setback.at >= setback.pause.min(longest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often a host that always fails is tried in an hour.
    fn tries(longest: Duration) -> usize {
        let (mut setbacks, began) = (Setbacks::default(), Moment::START);
        let target = ("host".parse().unwrap(), None);
        let mut try_at = |now: &Moment| {
            let is_due = setbacks.is_due(&target, longest, *now);
            is_due.then(|| setbacks.note(target.clone(), true, *now)).is_some()
        };
        (0..3600).map(|seconds| began + Duration::from_secs(seconds)).filter(|now| try_at(now)).count()
    }

    #[test]
    fn a_host_that_keeps_failing_is_tried_less_and_less_but_never_given_up() {
        assert!((12..=20).contains(&tries(Duration::MAX)));
        assert!((300..=305).contains(&tries(URGENT_PAUSE)));
    }
}
