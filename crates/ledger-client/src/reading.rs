//! What replicas say of the time, and what a majority's words prove. No I/O.
//!
//! Every majority holds a replica whose clocks are right, and shares a replica with every other majority. So:
//!
//! - a moment that a majority says has passed has really passed, and no later majority says that it has not;
//! - a moment that a majority says has not passed had not, when they were asked.
//!
//! A wrong clock can only widen the doubt between the two.

use std::{cmp::Reverse, pin::pin, time::Duration};

use futures::{Stream, StreamExt};
use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::LedgerTime;

/// Clocks that are this close agree.
const CLOCKS_AGREE: Duration = Duration::from_millis(25);
/// How long the other members are awaited when those of a majority do not.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(100);
/// With more doubt than this, a reading dates no write and answers no request for the time.
pub const MAX_DOUBT: Duration = Duration::from_millis(2500);

/// The time, as one replica or a majority gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reading {
    /// This moment had come by the time of the answer.
    pub earliest: LedgerTime,
    /// No later moment had come when the question was asked.
    pub latest: LedgerTime,
}

impl Reading {
    /// Says nothing, and so is always true.
    pub const UNKNOWN: Self = Self { earliest: LedgerTime::ZERO, latest: LedgerTime::MAX };

    /// What a majority of a group's `members` agree on. `readings` must be from different members, and answer one question.
    pub fn of_majority(members: usize, readings: impl Iterator<Item = Self> + Clone) -> Self {
        let members = if planted::is_on(Bug::OneReplicaTellsTheTime) { 1 } else { members };
        let earliest = majority_reaches(members, readings.clone().map(|it| it.earliest));
        let latest = majority_reaches(members, readings.map(|it| Reverse(it.latest)));
        earliest.zip(latest).map_or(Self::UNKNOWN, |(earliest, Reverse(latest))| Self { earliest, latest })
    }

    /// [`of_majority`](Self::of_majority) for answers as they come. If the first majority leaves a doubt, the other
    /// members get a moment to remove it. Those that are not expected to answer get it only for more than [`MAX_DOUBT`].
    pub async fn gather(
        members: usize,
        answers: impl Stream<Item = Self>,
        expects_more: impl Fn() -> bool,
    ) -> Self {
        let (mut answers, mut readings, asked) = (pin!(answers), Vec::new(), Instant::now());
        while readings.len() <= members / 2 {
            let Some(reading) = answers.next().await else { return Self::UNKNOWN };
            readings.push(reading);
        }
        let until = Instant::now() + STRAGGLER_PATIENCE;
        loop {
            let time = Self::of_majority(members, readings.iter().copied());
            if time.is_close(asked.elapsed()) || time.doubt() <= MAX_DOUBT && !expects_more() {
                return time;
            }
            let Ok(Some(reading)) = timeout_at(until, answers.next()).await else { return time };
            readings.push(reading);
        }
    }

    pub fn doubt(self) -> Duration {
        self.latest.since_epoch().saturating_sub(self.earliest.since_epoch())
    }

    /// Whether clocks that agree could have given this, if they were read at any moments within `span`.
    pub(crate) fn is_close(self, span: Duration) -> bool {
        self.doubt() <= span + CLOCKS_AGREE
    }
}

/// The greatest value that more than half of a group's `members` reach, among `values` from different ones.
pub fn majority_reaches<T: Ord + Copy>(members: usize, values: impl Iterator<Item = T> + Clone) -> Option<T> {
    values.clone().filter(|value| values.clone().filter(|other| other >= value).count() > members / 2).max()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(members: usize, times: &[u64]) -> Reading {
        let exactly = |&millis| Reading {
            earliest: LedgerTime::from_millis(millis),
            latest: LedgerTime::from_millis(millis),
        };
        Reading::of_majority(members, times.iter().map(exactly))
    }

    #[test]
    fn each_end_is_what_a_majority_has_said_and_more_answers_narrow_it() {
        let ends = |members, times| {
            [of(members, times).earliest, of(members, times).latest].map(LedgerTime::as_millis)
        };
        assert_eq!(ends(1, &[7]), [7, 7]);
        assert_eq!(ends(3, &[900, 7]), [7, 900]);
        assert_eq!(ends(3, &[900, 7, 8]), [8, 8]);
        assert_eq!(ends(5, &[900, 1, 7]), [1, 900]);
        assert_eq!(ends(5, &[900, 1, 7, 8]), [7, 8]);
        assert_eq!([of(3, &[7]), of(5, &[7, 7])], [Reading::UNKNOWN; 2]);
    }
}
