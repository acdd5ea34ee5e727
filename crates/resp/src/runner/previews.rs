//! Sends a long read's reply to its relay ahead of the gate, once a write behind it has run.
//!
//! Such a read cannot run again, and its reply is too long for the docket. So that keeps only the reply's tag. If this owner is
//! lost, the next passes the tag through its gate, and only then does the relay show the preview. See `journal/previews.md`.

use std::{collections::VecDeque, task::Context};

use futures::FutureExt;
use keelbox_machine::Machine;

use super::cold::{Reading, Unread};
use crate::{
    batch::{Answer, MAX_PREVIEW_BYTES, MAX_PREVIEWS_BYTES, Preview, Tag},
    reply::{Dialect, Reply},
};

enum Source {
    Reply(Reply),
    Disk(Reading),
    Spent,
}

struct Entry {
    number: u64,
    tag: Tag,
    dialect: Dialect,
    source: Source,
    bytes: usize,
}

/// Those of the requests whose replies the relay may lack. One that has been sent still counts, since the relay holds it.
#[derive(Default)]
pub struct Previews {
    entries: VecDeque<Entry>,
    pub bytes: usize,
    /// A write has run behind all requests before this one.
    due_before: u64,
    /// So many of the entries have nothing more to send.
    spent: usize,
    last_tag: Option<u64>,
}

/// The long replies of one step, by their index in it.
pub struct LongReplies {
    /// The number of its first request.
    pub first: u64,
    pub tag: Tag,
    pub dialect: Dialect,
    pub replies: Vec<(usize, Reply)>,
}

/// A copy of a read's reply, if it may have a preview.
pub fn for_preview(reply: &Reply, dialect: Dialect) -> Option<Reply> {
    if reply.has_cursor() {
        None
    } else if reply.bytes() <= Reply::string_bytes(MAX_PREVIEW_BYTES) {
        Some(reply.clone())
    } else if reply.least_encoded_bytes() <= MAX_PREVIEW_BYTES {
        // Short items take far less room once they are encoded.
        let encoded = reply.clone().encode(dialect);
        (encoded.len() <= MAX_PREVIEW_BYTES).then_some(Reply::Encoded(encoded))
    } else {
        None
    }
}

impl Previews {
    /// For the next step. The first is drawn at random, so that no other runner has the same.
    pub fn next_tag(&mut self, machine: &Machine) -> Tag {
        let last = self.last_tag.unwrap_or_else(|| u64::from_ne_bytes(machine.random()));
        self.last_tag.insert(last.wrapping_add(1)).to_ne_bytes()
    }

    pub fn add(&mut self, LongReplies { first, tag, dialect, replies }: LongReplies, unread: &Unread) {
        for (index, reply) in replies {
            let bytes = size_of::<Entry>() + reply.bytes();
            if self.bytes + bytes <= MAX_PREVIEWS_BYTES {
                let source = unread.reading(index).map_or(Source::Reply(reply), Source::Disk);
                self.entries.push_back(Entry { number: first + index as u64, tag, dialect, source, bytes });
                self.bytes += bytes;
            }
        }
    }

    pub fn note_write(&mut self, next: u64) {
        self.due_before = next;
    }

    /// The relay has the replies to all requests before this one, or they are on their way.
    pub fn settle(&mut self, settled: u64) {
        while let Some(entry) = self.entries.pop_front_if(|it| it.number < settled) {
            (self.bytes, self.spent) = (self.bytes - entry.bytes, self.spent.saturating_sub(1));
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(2);
        }
    }

    /// Takes the values that have come from the disk, and says whether there were any.
    pub fn poll(&mut self, context: &mut Context) -> bool {
        let mut has_moved = false;
        for entry in self.entries.range_mut(self.spent..).take_while(|it| it.number < self.due_before) {
            if let Source::Disk(reading) = &mut entry.source
                && let std::task::Poll::Ready(value) = reading.poll_unpin(context)
            {
                entry.source = value.map_or(Source::Spent, |value| Source::Reply(Reply::string(value)));
                has_moved = true;
            }
        }
        has_moved
    }

    /// The next that is to be sent. They go in order.
    pub fn pop(&mut self) -> Option<Answer<'static>> {
        loop {
            let is_ready =
                |it: &&mut Entry| it.number < self.due_before && !matches!(it.source, Source::Disk(_));
            let Entry { number, tag, dialect, source, .. } =
                self.entries.get_mut(self.spent).filter(is_ready)?;
            self.spent += 1;
            if let Source::Reply(reply) = std::mem::replace(source, Source::Spent) {
                return Some(Answer::Preview(Preview {
                    number: *number,
                    tag: *tag,
                    reply: reply.encode(*dialect),
                }));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B2760
    #[test]
    fn a_reply_is_measured_as_its_client_gets_it() {
        let list = |count| Reply::Array(vec![Reply::string("item"); count]);
        let value = |len| Reply::string(vec![0; len]);
        for dialect in [Dialect::Resp2, Dialect::Resp3] {
            for fits in [list(2), list(1637), Reply::Pairs(vec![list(300); 4]), value(MAX_PREVIEW_BYTES)] {
                let copy = for_preview(&fits, dialect).expect("it has 16 KiB or less");
                assert!(copy.bytes() <= Reply::string_bytes(MAX_PREVIEW_BYTES));
                assert_eq!(copy.encode(dialect), fits.encode(dialect));
            }
            for too_long in [list(1638), list(100_000), value(MAX_PREVIEW_BYTES + 1)] {
                assert!(for_preview(&too_long, dialect).is_none());
            }
        }
    }
}
