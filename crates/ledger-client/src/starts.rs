//! Which start of each of a group's replicas is meant.
//!
//! A replica may have lost its disk between two starts, and two of its starts may run at once. So answers from
//! two replicas count towards one majority only if each names the start that gave the other.

use serde::{Deserialize, Serialize};

/// Tells one start of a replica from all its others. It is random, so ids have no order in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StartId(pub [u8; 8]);

/// The start that one replica takes for each member of its group, itself included, by position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Starts(Vec<Option<StartId>>);

impl Starts {
    /// Names no start of any member.
    pub fn unknown(members: usize) -> Self {
        Self(vec![None; members])
    }

    pub fn members(&self) -> usize {
        self.0.len()
    }

    pub fn of(&self, member: usize) -> Option<StartId> {
        self.0.get(member).copied().flatten()
    }

    /// Names `start` for `member`, and returns the start that was named before.
    pub fn replace(&mut self, member: usize, start: StartId) -> Option<StartId> {
        self.0[member].replace(start)
    }

    /// Names `start` for `member`, or no start of it.
    pub fn set(&mut self, member: usize, start: Option<StartId>) {
        self.0[member] = start;
    }

    /// Whether the answers of two members, each with the starts that it names, count together.
    pub fn name_each_other((a, of_a): (usize, &Self), (b, of_b): (usize, &Self)) -> bool {
        [a, b].into_iter().all(|member| of_a.of(member).is_some() && of_a.of(member) == of_b.of(member))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Zero stands for no start.
    fn starts(ids: [u8; 3]) -> Starts {
        Starts(ids.map(|id| (id != 0).then_some(StartId([id; 8]))).into())
    }

    #[test]
    fn two_answers_count_together_whatever_they_name_for_a_third_member() {
        let together = |a, b| Starts::name_each_other((0, &starts(a)), (1, &starts(b)));
        assert!(together([1, 2, 3], [1, 2, 4]) && together([1, 2, 0], [1, 2, 3]));
        assert!(!together([1, 2, 3], [4, 2, 3]) && !together([1, 4, 3], [1, 2, 3]));
        assert!(!together([1, 0, 3], [1, 0, 3]));
        assert!(!Starts::name_each_other((0, &starts([1, 2, 3])), (7, &starts([1, 2, 3]))));
    }
}
