//! What the answers to one question prove, however they were lost, repeated, delayed or reordered. No I/O.
//!
//! - A question has a **ballot** of its own, and each **copy** of it an id that names that ballot. An answer counts only
//!   there, so it was given after the question was first asked, and after every call in it was made.
//! - A member has one answer in a ballot, however many copies it has answered.
//! - The time that a majority gives is dated by the first copy, since any answer may be to that one.

use keelbox_machine::planted::{self, Bug};

use crate::{Reading, is_majority, majority::majority, protocol::Testimony};

const COPY_BITS: u32 = u8::BITS;

/// The id of one copy of a question. A witness that reads several together judges them in the order of their ids.
pub fn question_id(ballot: u64, copy: u8) -> u64 {
    ballot << COPY_BITS | u64::from(copy)
}

/// The ballot in which an answer counts. `newest` is the last that has been opened.
pub fn ballot_of(id: u64, newest: u64) -> u64 {
    if planted::is_on(Bug::AnswerCountsForNewestQuestion) { newest } else { id >> COPY_BITS }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tally<Moment> {
    members: usize,
    asked: Moment,
    copies: u8,
    testimonies: Vec<(usize, Testimony)>,
}

impl<Moment: Copy> Tally<Moment> {
    /// For a question whose first copy leaves `now`.
    pub fn new(members: usize, now: Moment) -> Self {
        Self { members, asked: now, copies: 0, testimonies: Vec::new() }
    }

    /// No answer was given before this.
    pub fn asked(&self) -> Moment {
        self.asked
    }

    /// The number of a further copy, which leaves `now`.
    pub fn repeat(&mut self, now: Moment) -> u8 {
        if planted::is_on(Bug::RepeatDatesTheTime) {
            self.asked = now;
        }
        self.copies = self.copies.wrapping_add(1);
        self.copies
    }

    /// Of a member's answers, the one that vouches for most is kept whole. A later copy may have found cargo that the
    /// first did not.
    pub fn note(&mut self, member: usize, testimony: Testimony) {
        let earlier = self.testimonies.iter_mut().find(|(other, _)| *other == member);
        match earlier.filter(|_| !planted::is_on(Bug::RepeatedAnswerCountsTwice)) {
            Some((_, kept)) if testimony.refused.len() >= kept.refused.len() => {}
            Some((_, kept)) if planted::is_on(Bug::RepeatedAnswersAreMerged) => {
                kept.refused = testimony.refused
            }
            Some((_, kept)) => *kept = testimony,
            None => self.testimonies.push((member, testimony)),
        }
    }

    /// `None` until a majority has answered.
    pub fn time(&self) -> Option<Reading> {
        let answers = self.testimonies.iter().map(|(member, it)| (*member, &it.starts));
        let together = majority(self.members, answers)?;
        let counted = self.testimonies.iter().filter(|(member, _)| together.contains(*member));
        Some(Reading::of_majority(self.members, counted.map(|(_, it)| it.time)))
    }

    /// Whether no answer refuses anything. A majority has then vouched for all, if there is a [time](Self::time).
    pub fn is_unanimous(&self) -> bool {
        self.testimonies.iter().all(|(_, it)| it.refused.is_empty())
    }

    /// Whether a majority vouches for the claim in this position.
    pub fn is_vouched_for(&self, position: usize) -> bool {
        is_majority(self.members, self.agreeing(position).map(|(member, it)| (*member, &it.starts)))
    }

    /// The same, if so many more members did.
    pub fn could_be_vouched_for(&self, position: usize, more: usize) -> bool {
        self.agreeing(position).count() + more > self.members / 2
    }

    fn agreeing(&self, position: usize) -> impl Iterator<Item = &(usize, Testimony)> + Clone {
        self.testimonies.iter().filter(move |(_, it)| !it.refuses(position))
    }
}
