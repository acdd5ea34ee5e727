//! Checks queues: an acknowledged push stays until it is popped, and no pop comes back.
//!
//! Each value is pushed once. A pop whose outcome is unknown may have taken any one value.

use std::{collections::BTreeMap, time::Duration};

use crate::{Outcome, Promise, Report, Tenant, Value, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Queue {
    pub tenant: Tenant,
    pub number: usize,
    /// The first in is the first out.
    pub is_ordered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transfer {
    Push(Value),
    /// With what it got, if its outcome is `Done`.
    Pop(Option<Value>),
}

/// One request to one queue.
#[derive(Clone, Copy, Debug)]
pub struct Queued {
    pub queue: Queue,
    pub invoked: Duration,
    pub returned: Duration,
    pub transfer: Transfer,
    pub outcome: Outcome,
}

#[derive(Default)]
struct Traffic<'a> {
    pushes: BTreeMap<Value, &'a Queued>,
    /// Those that were answered, by what they got.
    pops: BTreeMap<Option<Value>, Vec<&'a Queued>>,
    pops_in_doubt: Vec<Duration>,
}

/// Adds a verdict on `requests` to `report`.
pub fn check_queues(requests: &[Queued], report: &mut Report) {
    let mut by_queue = BTreeMap::<_, Traffic>::new();
    for request in requests {
        let traffic = by_queue.entry(request.queue).or_default();
        match (request.transfer, request.outcome) {
            (Transfer::Push(value), Outcome::Done | Outcome::Unknown) => {
                _ = traffic.pushes.insert(value, request)
            }
            (Transfer::Pop(value), Outcome::Done) => traffic.pops.entry(value).or_default().push(request),
            (Transfer::Pop(_), Outcome::Unknown) => traffic.pops_in_doubt.push(request.invoked),
            _ => {}
        }
    }
    for (queue, traffic) in by_queue {
        for (value, pop) in traffic.pops.iter().flat_map(|(value, pops)| pops.iter().map(|pop| (*value, pop)))
        {
            report.count(Promise::Durable, 1);
            if let Some((promise, what)) = traffic.offence(pop, value) {
                let (promises, what) = (vec![promise], format!("a pop {what}: {pop:?}"));
                report.add(Violation { promises, tenant: Some(queue.tenant), what, operations: Vec::new() });
            }
        }
    }
}

impl Traffic<'_> {
    fn offence(&self, pop: &Queued, value: Option<Value>) -> Option<(Promise, String)> {
        // All that had been acknowledged by then must have been popped before.
        let emptied_until =
            match value.map(|value| self.pushes.get(&value).filter(|push| push.invoked <= pop.returned)) {
                None => pop.invoked,
                Some(None) => return Some((Promise::NoEffect, "got what had not been pushed".into())),
                Some(_) if self.pops[&value].len() > 1 => {
                    return Some((Promise::Durable, "got what another got".into()));
                }
                Some(Some(push)) if pop.queue.is_ordered => push.invoked,
                Some(_) => return None,
            };
        let mut missing = Vec::new();
        for (&value, _) in self
            .pushes
            .iter()
            .filter(|(_, push)| push.outcome == Outcome::Done && push.returned < emptied_until)
        {
            match self.pops.get(&Some(value)) {
                Some(later) if later[0].invoked > pop.returned => {
                    return Some((Promise::Linearizable, format!("passed over {value}")));
                }
                Some(_) => {}
                None => missing.push(value),
            }
        }
        let excused = self.pops_in_doubt.iter().filter(|invoked| **invoked <= pop.returned).count();
        (missing.len() > excused)
            .then(|| (Promise::Durable, format!("missed {missing:?}, with {excused} pops in doubt")))
    }
}

#[cfg(test)]
mod tests {
    use super::{Transfer::*, *};
    use crate::Outcome::{Done, TryAgain, Unknown};

    /// The requests follow one another.
    fn passes(is_ordered: bool, requests: &[(Transfer, Outcome)]) -> bool {
        let (queue, mut report) = (Queue { tenant: 0, number: 0, is_ordered }, Report::default());
        let queued = (0..).zip(requests).map(|(turn, &(transfer, outcome))| {
            let [invoked, returned] = [2 * turn, 2 * turn + 1].map(Duration::from_millis);
            Queued { queue, invoked, returned, transfer, outcome }
        });
        check_queues(&queued.collect::<Vec<_>>(), &mut report);
        report.passed()
    }

    #[test]
    fn each_lie_is_caught_and_each_doubt_excuses_one_value() {
        let ([one, two], empty) = ([1, 2].map(|value| (Push(value), Done)), (Pop(None), Done));
        let (got, doubt) = (|value| (Pop(Some(value)), Done), (Pop(None), Unknown));
        assert!(passes(true, &[one, two, got(1), got(2), empty]));
        assert!(passes(true, &[one, two, doubt, got(2), (Push(3), Unknown), empty, got(3)]));
        assert!(passes(false, &[one, two, got(2), got(1)]));
        let lies = [
            &[one, empty][..],
            &[one, got(1), got(1)],
            &[one, two, got(2), got(1)],
            &[one, two, doubt, empty],
            &[one, doubt, empty, got(1)],
            &[one, empty, doubt],
            &[(Push(1), TryAgain), got(1)],
            &[got(1), one],
        ];
        lies.iter().for_each(|lie| assert!(!passes(true, lie), "{lie:?}"));
    }
}
