//! A docket's changes as a commit stores them, in postcard. Each number is counted from one that the reader has.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Docket, Envelope, Kept, SessionId};

#[derive(Serialize, Deserialize)]
pub enum Note {
    /// Drops each session whose last write has this date or an earlier one. The others keep their order.
    Forget(u64),
    /// Gives a session the next place.
    Open(SessionId),
    /// [`Note::Many`] for a client that waits for each reply.
    One { place: usize, later: u64, ahead: u64, reply: Bytes },
    /// The session's date is so much later, and its next request so far ahead. The relay lacks the replies to so many before that.
    Many { place: usize, later: u64, ahead: u64, unsettled: u64, replies: Vec<Stored> },
}

/// A [`Kept`] for so many requests, of which the first is so far back from the session's next.
#[derive(Serialize, Deserialize)]
pub struct Stored {
    back: u64,
    count: u64,
    until: Option<u64>,
    reply: Bytes,
}

impl Stored {
    pub fn last(reply: Bytes) -> Self {
        Self { back: 1, count: 1, until: None, reply }
    }

    fn of(Kept { numbers, until, reply }: Kept, next: u64) -> Self {
        Self { back: next - numbers.start, count: numbers.end - numbers.start, until, reply }
    }

    pub fn before(self, next: u64) -> Option<Kept> {
        let start = next.checked_sub(self.back).filter(|_| self.count <= self.back)?;
        Some(Kept { numbers: start..start + self.count, until: self.until, reply: self.reply })
    }
}

impl Note {
    /// For the session in this `place`, with the next number and the date that it has `had`.
    pub fn ran(
        place: usize,
        had: (u64, u64),
        envelope: &Envelope,
        next: u64,
        mut replies: Vec<Kept>,
    ) -> Self {
        let (ahead, later) = (next - had.0, envelope.date.saturating_sub(had.1));
        match (next.saturating_sub(envelope.settled), &mut replies[..]) {
            (1, [Kept { until: None, reply, .. }]) => {
                Self::One { place, later, ahead, reply: std::mem::take(reply) }
            }
            (unsettled, _) => {
                let replies = replies.into_iter().map(|kept| Stored::of(kept, next)).collect();
                Self::Many { place, later, ahead, unsettled, replies }
            }
        }
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        *bytes = postcard::to_extend(self, std::mem::take(bytes)).expect("memory takes any note");
    }
}

/// The notes that make this docket out of an empty one.
pub fn whole(docket: &Docket) -> Vec<u8> {
    let mut bytes = Vec::new();
    if let Some(date) = docket.whole_from.checked_sub(1) {
        Note::Forget(date).append_to(&mut bytes);
    }
    for (place, entry) in docket.entries.iter().enumerate() {
        Note::Open(entry.session).append_to(&mut bytes);
        let replies = entry.replies.iter().map(|kept| Stored::of(kept.clone(), entry.next)).collect();
        Note::Many { place, later: entry.date, ahead: entry.next, unsettled: 0, replies }
            .append_to(&mut bytes);
    }
    bytes
}
