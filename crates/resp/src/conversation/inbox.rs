//! What has been read from a client, and cannot be taken yet.
//!
//! Many clients write a whole pipeline before they read. If the host stopped reading for good, such a client would time
//! out, and send again what has taken effect. So once its unread replies fill the share, the rest of what it sends is only
//! counted, and is refused when its turn comes.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use super::{
    dispatch::{Cause, Taken},
    flight::Arrival,
};
use crate::{
    commands::table::{self, Role},
    parser::ProtocolError,
};

/// One TLS record.
pub const CHUNK_BYTES: usize = 16 << 10;
/// Counting stops at this many runs of like requests. A transaction makes three, until half of them are used.
pub const MAX_RUNS: usize = 16 << 10;

#[derive(Default)]
pub struct Inbox {
    /// What stands for each request that has been counted, and for how many in a row. They came before the chunks.
    runs: VecDeque<(Counted, u32)>,
    chunks: VecDeque<(BytesMut, Arrival)>,
    chunks_bytes: usize,
    /// The only chunk is the start of a line, which the parser takes only whole.
    is_fragment: bool,
    /// Its client gives up unless it can send the rest soon.
    pub is_hurried: bool,
    /// If the client turns out to be sending more, counting begins.
    pub is_overflowing: bool,
    /// All that has come is counted, until the client takes its replies, or a hurried one has had them all.
    pub is_counting: bool,
    /// One has been counted since the last read, which leaves room for another.
    pub has_counted_chunk: bool,
    /// Nothing more is read. The client is sent this after its last reply.
    pub last_words: Option<&'static [u8]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Counted {
    Refused(Role),
    /// A request of this one word. It must take effect, or what comes afterwards could run outside its transaction.
    Whole(&'static str, Role),
    Garbage(ProtocolError),
}

impl Inbox {
    pub fn held_bytes(&self) -> usize {
        self.chunks_bytes + self.runs.capacity() * size_of::<(Counted, u32)>()
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.chunks.is_empty()
    }

    /// Whether it may hold a whole request.
    pub fn has_requests(&self) -> bool {
        !self.runs.is_empty() || self.has_unparsed()
    }

    pub fn has_unparsed(&self) -> bool {
        !self.chunks.is_empty() && !self.is_fragment
    }

    pub fn can_count(&self) -> bool {
        self.runs.len() < MAX_RUNS
    }

    pub fn push(&mut self, bytes: &[u8], arrival: Arrival) {
        self.chunks_bytes += bytes.len();
        let is_fragment = std::mem::take(&mut self.is_fragment);
        match self.chunks.back_mut() {
            Some((last, came)) if is_fragment || last.len() + bytes.len() <= CHUNK_BYTES => {
                last.extend_from_slice(bytes);
                // A request has come when its end has.
                *came = if is_fragment { arrival } else { *came };
            }
            _ => self.chunks.push_back((bytes.into(), arrival)),
        }
    }

    pub fn pop_chunk(&mut self) -> Option<(BytesMut, Arrival)> {
        let chunk = self.chunks.pop_front_if(|_| !self.is_fragment)?;
        self.chunks_bytes -= chunk.0.len();
        if self.chunks.is_empty() {
            self.chunks.shrink_to(1);
        }
        Some(chunk)
    }

    /// Keeps the `rest` of the oldest input.
    pub fn put_back(&mut self, mut rest: BytesMut, mut arrival: Arrival, is_fragment: bool) {
        if rest.is_empty() {
            return;
        }
        self.chunks_bytes += rest.len();
        self.is_fragment = is_fragment && self.chunks.is_empty();
        if let Some((next, came)) = self.chunks.pop_front_if(|_| is_fragment) {
            rest.extend_from_slice(&next);
            arrival = came;
        }
        self.chunks.push_front((rest, arrival));
    }

    pub fn into_bytes(self) -> Vec<u8> {
        Vec::from_iter(self.chunks.iter().map(|(chunk, _)| &chunk[..])).concat()
    }

    pub fn count(&mut self, request: Taken) {
        let refused = |role| {
            let has_effect = matches!(role, Role::Watch | Role::Exec | Role::Select | Role::Login);
            Counted::Refused(if has_effect { role } else { Role::Keys })
        };
        let counted = match request {
            Taken::Words(words) => match table::named(&words[0]).map(|spec| (spec.name, spec.role)) {
                Some((name, role @ (Role::Multi | Role::Discard | Role::Unwatch))) if words.len() == 1 => {
                    Counted::Whole(name, role)
                }
                Some((name, Role::Quit)) => Counted::Whole(name, Role::Quit),
                named => refused(named.map_or(Role::Keys, |(_, role)| role)),
            },
            Taken::Refused(role, _) => refused(role),
            Taken::Garbage(error) => Counted::Garbage(error),
        };
        let mut requests: u32 = 1;
        if counted == Counted::Refused(Role::Exec) && self.runs.len() >= MAX_RUNS / 2 {
            // No transaction is open after it, so its `MULTI` need not take effect.
            while let Some((_, count)) = self.runs.pop_back_if(|(last, count)| {
                matches!(last, Counted::Whole(_, Role::Multi) | Counted::Refused(Role::Keys))
                    && count.checked_add(requests).is_some()
            }) {
                requests += count;
            }
        }
        match self.runs.back_mut() {
            Some((last, count)) if *last == counted && count.checked_add(requests).is_some() => {
                *count += requests
            }
            _ => self.runs.push_back((counted, requests)),
        }
    }

    pub fn pop_counted(&mut self) -> Option<Taken> {
        let (counted, count) = self.runs.front_mut()?;
        *count -= 1;
        let request = match *counted {
            Counted::Refused(role) => Taken::Refused(role, Cause::Overloaded),
            Counted::Whole(name, _) => Taken::Words(vec![Bytes::from(name)]),
            Counted::Garbage(error) => Taken::Garbage(error),
        };
        self.runs.pop_front_if(|(_, count)| *count == 0);
        if self.runs.is_empty() {
            self.runs = VecDeque::new();
        }
        Some(request)
    }
}
