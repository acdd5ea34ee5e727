//! The answers that a host or a leader has gathered, and whether the real rule takes them for a majority's.

use keelbox_ledger_client::{StartId, Starts, is_majority};

const MAX_MEMBERS: usize = 5;

/// A member, and the starts that it named. Unlike [`Starts`] it has an order, so a set of them has one form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Answer {
    member: usize,
    named: [Option<u8>; MAX_MEMBERS],
}

pub(super) fn start_id(number: usize) -> StartId {
    StartId([number as u8; 8])
}

impl Answer {
    pub fn new(member: usize, starts: &Starts) -> Self {
        Self { member, named: std::array::from_fn(|member| starts.of(member).map(|start| start.0[0])) }
    }

    fn starts(&self, members: usize) -> Starts {
        let mut starts = Starts::unknown(members);
        for (member, start) in self.named.iter().enumerate() {
            if let Some(start) = *start {
                starts.replace(member, start_id(start.into()));
            }
        }
        starts
    }
}

/// Every answer so far, however old. The product counts only each member's answer to one message, or its newest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Answers(Vec<Answer>);

impl Answers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, member: usize) -> bool {
        self.0.iter().any(|answer| answer.member == member)
    }

    /// Returns whether any choice of the answers is now a majority. They are then of no more use.
    pub fn add(&mut self, answer: Answer, members: usize) -> bool {
        let Err(place) = self.0.binary_search(&answer) else { return false };
        self.0.insert(place, answer);
        let named: Vec<_> = self.0.iter().map(|answer| (answer.member, answer.starts(members))).collect();
        let has_majority = (0..1u32 << named.len()).filter(|choice| choice & 1 << place != 0).any(|choice| {
            let chosen = named.iter().enumerate().filter(|(place, _)| choice & 1 << place != 0);
            is_majority(members, chosen.map(|(_, (member, starts))| (*member, starts)))
        });
        if has_majority {
            self.0.clear();
        }
        has_majority
    }
}
