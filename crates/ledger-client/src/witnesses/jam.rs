//! Whether the path to a group is **jammed**: it delivers, but so slowly that one link alone may seem dead. No I/O. Nothing
//! here decides safety.
//!
//! A [budget](crate::budget) learns that its link is narrow from a run of answers. A path that has just been flooded gives
//! too few for that, and each usual cure for silence adds to its load: the leader, a new link, a new leader, a boot. So this
//! judges a group's links together, and outlasts them. A dead path gives no answer at all, and so is never jammed.

use std::time::Duration;

use tokio::time::Instant;

/// For how long an answer shows that the path delivers. TCP starves one of several flooded links for seconds.
const ANSWER_COUNTS: Duration = Duration::from_secs(8);
/// A link's silence is borne so many times as long in a jam.
pub(crate) const JAMMED_PATIENCE: u32 = 3;

pub(super) struct Jam {
    /// When each member last answered.
    heard: Vec<Option<Instant>>,
    /// When an answer last came that the path had made slow.
    trickled: Option<Instant>,
    pub is_on: bool,
}

impl Jam {
    pub fn new(members: usize) -> Self {
        Self { heard: vec![None; members], trickled: None, is_on: false }
    }

    pub fn note_answer(&mut self, member: usize, is_slow: bool, now: Instant) {
        self.heard[member] = Some(now);
        self.trickled = is_slow.then_some(now).or(self.trickled);
    }

    pub fn judge(&mut self, are_most_brisk: bool, now: Instant) {
        let counts = |at: &&Option<Instant>| at.is_some_and(|at| now - at < ANSWER_COUNTS);
        // A pause has made its answers slow, or the jam is over. An outage that follows is then seen as soon as any.
        self.trickled.take_if(|_| are_most_brisk);
        self.is_on =
            counts(&&self.trickled) && self.heard.iter().filter(counts).count() > self.heard.len() / 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jam_needs_slow_answers_and_a_majority_that_is_heard() {
        let (mut jam, began) = (Jam::new(3), Instant::now());
        let mut after = |seconds, answers: &[(usize, bool)], are_most_brisk| {
            let now = began + Duration::from_secs(seconds);
            answers.iter().for_each(|&(member, is_slow)| jam.note_answer(member, is_slow, now));
            jam.judge(are_most_brisk, now);
            jam.is_on
        };
        assert!(!after(0, &[(0, false), (1, false), (2, false)], true));
        assert!(!after(1, &[], false), "silence is no jam");
        assert!(after(2, &[(0, true)], false));
        assert!(!after(9, &[(0, true)], false), "one member alone publishes nothing");
        assert!(after(10, &[(1, true)], false));
        assert!(!after(11, &[(0, false), (1, false)], true));
        assert!(!after(12, &[], false), "nor is silence after one");
    }
}
