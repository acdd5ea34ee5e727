//! Checks keys that expire: none goes early, none comes back, and none is found after its time.
//!
//! Each key is set once, and never deleted. After that it can only be looked at, or given a new time.

use std::{collections::BTreeMap, time::Duration};

use crate::{Outcome, Promise, Report, Tenant, Violation};

/// When a key is to expire. Times are on the history's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    At(Duration),
    /// This long after the request.
    After(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Set(Term),
    /// Gives the key a new term, if it is still there.
    Renew(Term),
    Look,
}

/// One request about one key.
#[derive(Clone, Copy, Debug)]
pub struct Timed {
    pub tenant: Tenant,
    pub key: u64,
    pub invoked: Duration,
    pub returned: Duration,
    pub act: Act,
    pub outcome: Outcome,
    /// Whether the key was there, if the outcome is `Done`.
    pub found: bool,
}

/// How far the times that clients see may be from the history's clock.
#[derive(Clone, Copy, Debug)]
pub struct Tolerance {
    /// The ledger's clock against the history's, either way.
    pub clock: Duration,
    /// How long after its acknowledgement a lifetime may begin. `None` checks nothing.
    pub start: Option<Duration>,
}

impl Timed {
    fn is_done(&self) -> bool {
        self.outcome == Outcome::Done
    }

    /// The term that it gave the key, or may have.
    fn term(&self) -> Option<Term> {
        let (Act::Set(term) | Act::Renew(term)) = self.act else { return None };
        (self.outcome == Outcome::Unknown || self.is_done() && self.found).then_some(term)
    }

    /// Whether it was over before `other` began.
    fn precedes(&self, other: &Self) -> bool {
        self.is_done() && self.returned < other.invoked
    }
}

/// Adds a verdict on `requests` to `report`.
pub fn check_expiry(requests: &[Timed], tolerance: Tolerance, report: &mut Report) {
    let mut by_key = BTreeMap::<_, Vec<&Timed>>::new();
    requests
        .iter()
        .for_each(|request| by_key.entry((request.tenant, request.key)).or_default().push(request));
    for ((tenant, key), requests) in by_key {
        for answer in requests.iter().filter(|it| it.is_done() && !matches!(it.act, Act::Set(_))) {
            report.count(Promise::Expiry, 1);
            if let Some(what) = offence(answer, &requests, tolerance) {
                let lines: Vec<_> = requests.iter().map(|request| format!("\n    {request:?}")).collect();
                let what = format!("key {key} {what}: {answer:?}{}", lines.concat());
                let promises = vec![Promise::Expiry];
                report.add(Violation { promises, tenant: Some(tenant), what, operations: Vec::new() });
                break;
            }
        }
    }
}

fn offence(answer: &Timed, requests: &[&Timed], tolerance: Tolerance) -> Option<&'static str> {
    let others = || requests.iter().copied().filter(|other| !std::ptr::eq(*other, answer));
    let existed_before = |later: &Timed| others().any(|other| other.found && other.precedes(later));
    // Those that can have been the last to give the key a term, when it was looked at.
    let givers = || others().filter(|other| other.term().is_some() && other.invoked <= answer.returned);
    let is_replaced = |giver: &Timed| givers().any(|later| giver.precedes(later) && later.precedes(answer));
    let last =
        || givers().filter(|giver| !is_replaced(giver)).filter_map(|giver| Some((giver, giver.term()?)));
    if !answer.found {
        let earliest = |(giver, term): (&Timed, Term)| match term {
            Term::At(time) => time,
            Term::After(lifetime) => giver.invoked + lifetime,
        };
        let is_early = last().map(earliest).all(|time| answer.returned + tolerance.clock < time);
        return (is_early && existed_before(answer)).then_some("was gone before its time");
    }
    if others().any(|gone| !gone.found && gone.precedes(answer) && existed_before(gone)) {
        return Some("came back after it had been reported gone");
    }
    // A `Set` that was never answered had taken effect when the key was first found.
    let first_found = others().filter(|it| it.is_done() && it.found).map(|it| it.returned).min();
    let applied_by = |giver: &Timed| match giver.act {
        _ if giver.is_done() => Some(giver.returned),
        Act::Set(_) => first_found,
        _ => None,
    };
    let latest = |(giver, term): (&Timed, Term)| match term {
        Term::At(time) => Some(time),
        Term::After(lifetime) => Some(applied_by(giver)? + lifetime + tolerance.start?),
    };
    let is_late =
        last().map(latest).all(|time| time.is_some_and(|time| time + tolerance.clock < answer.invoked));
    is_late.then_some("was found after its time")
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn done(at: u32, act: Act, found: bool) -> Timed {
        Timed {
            tenant: 0,
            key: 0,
            invoked: at * MS,
            returned: (at + 5) * MS,
            act,
            outcome: Outcome::Done,
            found,
        }
    }

    fn verdict(requests: &[Timed]) -> Option<String> {
        let mut report = Report::default();
        check_expiry(requests, Tolerance { clock: MS, start: Some(10 * MS) }, &mut report);
        report.violations.first().map(|violation| violation.what[6..].split(':').next().unwrap().to_owned())
    }

    #[test]
    fn each_way_of_breaking_a_lifetime_is_named() {
        let (set, look) =
            (done(0, Act::Set(Term::After(100 * MS)), true), |at, found| done(at, Act::Look, found));
        let renew = done(50, Act::Renew(Term::At(300 * MS)), true);
        let unsure = Timed { outcome: Outcome::Unknown, found: false, ..renew };
        let unanswered = Timed { outcome: Outcome::Unknown, found: false, ..set };
        assert_eq!(verdict(&[unanswered, look(500, true), look(600, true)]), None);
        for good in
            [&[set, look(90, true), look(110, true), look(120, false)][..], &[set, renew, look(290, true)]]
        {
            assert_eq!(verdict(good), None);
        }
        assert_eq!([true, false].map(|found| verdict(&[set, unsure, look(200, found)])), [None, None]);
        for (bad, what) in [
            (&[set, look(90, false)][..], "was gone before its time"),
            (&[set, renew, look(200, false)], "was gone before its time"),
            (&[set, look(120, true)], "was found after its time"),
            (&[unanswered, look(500, true), look(620, true)], "was found after its time"),
            (&[set, done(150, renew.act, true)], "was found after its time"),
            (&[set, look(98, false), look(104, true)], "came back after it had been reported gone"),
            (&[set, look(110, false), unsure, look(200, true)], "came back after it had been reported gone"),
        ] {
            assert_eq!(verdict(bad).as_deref(), Some(what));
        }
    }
}
