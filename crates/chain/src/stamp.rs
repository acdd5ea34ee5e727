//! What a commit says of the ledger, so that it can show a ledger which has gone back.

use serde::{Deserialize, Serialize};

use crate::{Era, Generation, Head, Slot};

/// One committed entry of a ledger group's log. A group that lacks it has gone back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Milestone {
    pub index: u64,
    /// The first bytes of the random id of the start that wrote it, since another history uses the index again.
    pub author: [u8; 4],
}

/// What an owner had heard from the ledger when it sealed a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub era: Era,
    /// The number of a version that was anchored and durable.
    pub published: u64,
    pub milestone: Option<Milestone>,
    #[serde(skip)]
    pub released: Option<Released>,
}

/// The record of that version, in few bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Released {
    /// The first bytes of its fence's hash, since another branch uses the generation's number again.
    fence: [u8; 4],
    pub slot: Slot,
}

impl Released {
    pub fn of(head: &Head) -> Self {
        let [a, b, c, d, ..] = head.generation().fence.0;
        Self { fence: [a, b, c, d], slot: head.slot() }
    }

    pub fn is_of(&self, generation: Generation) -> bool {
        generation.fence.0.starts_with(&self.fence)
    }
}

impl Stamp {
    /// Whether a commit of `generation` with this stamp names a published record that is later than `head`.
    pub fn is_past(&self, generation: u64, head: &Head) -> bool {
        ((self.era, generation), self.published) > (head.rank(), head.version().number)
    }
}
