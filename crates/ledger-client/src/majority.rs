//! When witnesses' answers count as a majority's.

use keelbox_machine::planted::{self, Bug};

use crate::{Starts, protocol::Members};

/// Whether more than half of a group's `members` are among `answers`, and all of those name each other's starts.
///
/// Each answer has the position of the member that gave it. Two that do not name each other may be from before and after
/// a lost disk, or from the two sides of a replica that runs twice.
pub fn is_majority<'a>(members: usize, answers: impl Iterator<Item = (usize, &'a Starts)> + Clone) -> bool {
    majority(members, answers).is_some()
}

/// Such a majority, with every other answer that counts together with it.
pub(crate) fn majority<'a>(
    members: usize,
    answers: impl Iterator<Item = (usize, &'a Starts)> + Clone,
) -> Option<Members> {
    let ignores_starts =
        planted::is_on(Bug::WitnessesNameNoStarts) || planted::is_on(Bug::ReplicaTrustsItsDisk);
    let count_together = |a: (usize, &Starts), b: (usize, &Starts)| {
        a.0 != b.0 && (ignores_starts || Starts::name_each_other(a, b))
    };
    answers.clone().find_map(|first| {
        let mut agreeing = vec![first];
        for answer in answers.clone() {
            if agreeing.iter().all(|&other| count_together(answer, other)) {
                agreeing.push(answer);
            }
        }
        (agreeing.len() > members / 2).then(|| agreeing.iter().map(|(member, _)| *member).collect())
    })
}
