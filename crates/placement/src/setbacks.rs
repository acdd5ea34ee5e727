//! The hosts to which a tenant could not be given, and when to try each again. No I/O.
//!
//! A try that fails may cost the tenant two fences, so the pause doubles, and other hosts go first.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{HostName, TenantName};
use tokio::time::Instant;

const FIRST_PAUSE: Duration = Duration::from_secs(3);
/// The longest pause for a tenant that must leave its owner.
pub(crate) const URGENT_PAUSE: Duration = Duration::from_secs(12);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// A host, and the tenant that it was to take. With none, any would have done.
pub(crate) type Target = (HostName, Option<TenantName>);

#[derive(Default)]
pub(crate) struct Setbacks(BTreeMap<Target, Setback>);

struct Setback {
    at: Instant,
    pause: Duration,
}

impl Setbacks {
    pub fn note(&mut self, target: Target, has_failed: bool, now: Instant) {
        self.0.retain(|_, setback| now - setback.at < 2 * LONGEST_PAUSE);
        let earlier = self.0.remove(&target);
        if has_failed {
            let pause = earlier.map_or(FIRST_PAUSE, |earlier| LONGEST_PAUSE.min(2 * earlier.pause));
            self.0.insert(target, Setback { at: now, pause });
        }
    }

    pub fn last(&self, target: &Target) -> Option<Instant> {
        self.0.get(target).map(|setback| setback.at)
    }

    /// Whether the pause is over, or `longest` is. For a tenant that could stay, that is for how long the host has been
    /// well: one that has been mended since need not wait.
    pub fn is_due(&self, target: &Target, longest: Duration, now: Instant) -> bool {
        self.0.get(target).is_none_or(|setback| now - setback.at >= setback.pause.min(longest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often a host that always fails is tried in an hour.
    fn tries(longest: Duration) -> usize {
        let (mut setbacks, began) = (Setbacks::default(), Instant::now());
        let target = ("host".parse().unwrap(), None);
        let mut try_at = |now: &Instant| {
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
