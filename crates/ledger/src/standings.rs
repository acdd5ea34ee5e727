//! Which members of a group a start must hear. No I/O.
//!
//! Each replica keeps a durable number for every member. It only rises, through **present**, **marked**, **excused** and
//! present again, so of two numbers the higher is the later, and an old disk can only ask for more than is needed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::protocol::Members;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Present,
    /// Nobody who knows this talks to it. It may still be the only one that has something, so a start must hear it.
    Marked,
    /// Each of the rest has all that it ever acknowledged.
    Excused,
}

const CYCLE: [Standing; 3] = [Standing::Present, Standing::Marked, Standing::Excused];

/// The numbers, by position. Those that are zero are left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Standings(BTreeMap<usize, u64>);

impl Standings {
    pub fn number(&self, member: usize) -> u64 {
        self.0.get(&member).copied().unwrap_or(0)
    }

    pub fn of(&self, member: usize) -> Standing {
        CYCLE[(self.number(member) % CYCLE.len() as u64) as usize]
    }

    pub fn has_news_for(&self, other: &Self) -> bool {
        self.0.iter().any(|(&member, &number)| number > other.number(member))
    }

    /// Takes the higher of each pair of numbers.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&member, &number)| self.lift(member, number));
    }

    /// The same, with `member` at its next "present" unless it is present.
    pub(crate) fn with_present(mut self, member: usize) -> Self {
        self.lift(member, self.number(member).next_multiple_of(CYCLE.len() as u64));
        self
    }

    /// The same, with each of `members` one step on.
    pub fn with_next(mut self, members: Members) -> Self {
        members.iter().for_each(|member| self.lift(member, self.number(member) + 1));
        self
    }

    pub(crate) fn lift(&mut self, member: usize, number: u64) {
        if number > self.number(member) {
            self.0.insert(member, number);
        }
    }
}
