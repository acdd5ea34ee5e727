//! Checks who was served and who was refused, so that a system which refuses everyone fails.

use crate::{Expect, History, Operation, Outcome, Promise, Report, Tenant};
use std::collections::BTreeMap;

const LAST_ANSWERS_SHOWN: usize = 3;

pub(crate) fn check(history: &History, by_tenant: &BTreeMap<Tenant, Vec<&Operation>>, report: &mut Report) {
    for expectation in &history.expectations {
        let all = by_tenant.get(&expectation.tenant).map_or(&[][..], Vec::as_slice);
        let start = all.partition_point(|operation| operation.invoked < expectation.from);
        let end = all.partition_point(|operation| operation.invoked <= expectation.until).max(start);
        let within =
            all[start..end].iter().copied().filter(|operation| operation.returned <= expectation.until);
        let first = |outcome| within.clone().find(|operation| operation.outcome == outcome);
        let last_answers = || all[end.saturating_sub(LAST_ANSWERS_SHOWN)..end].to_vec();
        let promise = match expectation.expect {
            Expect::Served | Expect::NotRefused => Promise::Live,
            Expect::Unaffected => Promise::Isolated,
            Expect::Refused => Promise::Durable,
            Expect::Silent => Promise::Anchored,
        };
        let offence = match expectation.expect {
            Expect::Served | Expect::Unaffected => (!within.clone().any(Operation::is_acknowledged_write))
                .then(|| ("no write was acknowledged", last_answers())),
            Expect::NotRefused => {
                first(Outcome::Refused).map(|refused| ("the tenant was refused", vec![refused]))
            }
            Expect::Refused | Expect::Silent => match first(Outcome::Done) {
                Some(served) => Some(("a request succeeded", vec![served])),
                None => (expectation.expect == Expect::Refused && first(Outcome::Refused).is_none())
                    .then(|| ("the tenant was never told that it is refused", last_answers())),
            },
        };
        report.count(promise, 1);
        if let Some((what, evidence)) = offence {
            let (from, until) = (expectation.from.as_secs_f64(), expectation.until.as_secs_f64());
            let what = format!("{what} between {from:.3} s and {until:.3} s ({})", expectation.cause);
            report.offend(&[promise], expectation.tenant, what, &evidence);
        }
    }
}
