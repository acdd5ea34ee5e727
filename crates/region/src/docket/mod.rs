//! The docket: each relayed session's last write, and the replies that its relay has not yet had. It does no I/O.
//!
//! It changes in the transaction that makes a write, and is stored in that write's commit. So whoever opens a version can tell,
//! of a request that is sent again:
//!
//! - that it has not run, and that no later write of its session has;
//! - or what its reply was;
//! - or that neither can be proved.
//!
//! A session is forgotten by the dates that its own relay has put on its requests. So no clock decides an answer: a request
//! with a later date than any that has been forgotten would still be here.

mod notes;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use keelbox_chain::{Era, RunId, TenantId};
use serde::{Deserialize, Serialize};

use self::notes::Note;

/// A session is kept for at least so many seconds after its last write, unless there is no room. A request is sent again for 4.
pub const KEPT_SECS: u64 = 10;
/// The memory of a whole docket, and of one session's replies.
pub const MAX_BYTES: usize = 4 << 20;
pub const MAX_SESSION_BYTES: usize = 1 << 20;
/// What a session takes besides its replies.
const SESSION_BYTES: usize = 128;

/// The process that holds a client's connection, and the connection's number there.
pub type SessionId = (RunId, u64);

/// A run of versions of which each has all the writes of those before. A restore or a reinstatement ends one, and a docket
/// says nothing of another's requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    pub tenant: TenantId,
    pub era: Era,
    pub restored_at: Option<u64>,
}

/// What a relay says of a run of requests, each time that it sends them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Envelope {
    /// That of the first, in its session. A request in doubt keeps its number and its date.
    pub number: u64,
    /// The relay has the replies to all requests before this one.
    pub settled: u64,
    /// About the ledger's time, in seconds, when they were first sent. No later request has an earlier one.
    pub date: u64,
    /// They, or a write behind them, have been sent to an owner that was lost before it answered.
    pub is_in_doubt: bool,
}

/// The one reply of each of a run of requests.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Kept {
    pub numbers: Range<u64>,
    /// It holds only if the ledger's time, in milliseconds, is no later than this.
    pub until: Option<u64>,
    pub reply: Bytes,
}

impl Kept {
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.reply.len()
    }
}

/// What a transaction enters in the docket with its writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    pub session: SessionId,
    pub envelope: Envelope,
    /// The number of the request after its last.
    pub next: u64,
    /// In order: those of the session's reads since its last write, and its own. Any may be left out.
    pub replies: Vec<Kept>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// Neither it nor a later request of its session has written.
    New,
    Answered(Kept),
    /// It must not run, and its reply is not known.
    Unproven,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry {
    session: SessionId,
    next: u64,
    date: u64,
    replies: VecDeque<Kept>,
    replies_bytes: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Docket {
    entries: Vec<Entry>,
    places: BTreeMap<SessionId, usize>,
    /// No request with this date or a later one has been forgotten.
    whole_from: u64,
    /// When it is next to look for old sessions.
    next_sweep: u64,
    bytes: usize,
    /// What has changed since the last commit.
    unsealed: Vec<u8>,
}

impl Docket {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What has become of the request with this `number`, which came in this `envelope`.
    ///
    /// Its tunnel must have begun since the last generation of any other process. A request that is not in doubt then has no other
    /// copy that can be anchored, since a session's new tunnel ends its old one.
    pub fn find(&self, session: SessionId, envelope: &Envelope, number: u64) -> Finding {
        match self.places.get(&session).map(|place| &self.entries[*place]) {
            Some(Entry { next, replies, .. }) if number < *next => replies
                .get(replies.partition_point(|kept| kept.numbers.end <= number))
                .filter(|kept| kept.numbers.contains(&number))
                .map_or(Finding::Unproven, |kept| Finding::Answered(kept.clone())),
            _ if envelope.is_in_doubt && envelope.date < self.whole_from => Finding::Unproven,
            _ => Finding::New,
        }
    }

    /// Its requests must have been found to be new.
    pub fn enter(&mut self, Mark { session, envelope, next, mut replies }: Mark) {
        let place = self.places.get(&session).copied().unwrap_or_else(|| {
            self.change(Note::Open(session));
            self.entries.len() - 1
        });
        let entry = &self.entries[place];
        let settled = entry.replies.iter().take_while(|kept| kept.numbers.end <= envelope.settled);
        let mut room = MAX_SESSION_BYTES - entry.replies_bytes + settled.map(Kept::bytes).sum::<usize>();
        replies.retain(|kept| {
            let is_wanted = kept.numbers.start >= entry.next && kept.numbers.end > envelope.settled;
            is_wanted && room.checked_sub(kept.bytes()).inspect(|left| room = *left).is_some()
        });
        self.change(Note::ran(place, (entry.next, entry.date), &envelope, next, replies));
        self.shrink_to(MAX_BYTES);
    }

    /// Forgets the sessions that have not written lately, now and then. The ledger's time is at least `now`, in seconds.
    pub fn sweep(&mut self, now: u64) {
        if now >= self.next_sweep && !self.entries.is_empty() {
            self.next_sweep = now + KEPT_SECS;
            let old = self.entries.iter().map(|entry| entry.date).filter(|date| date + KEPT_SECS < now);
            old.max().into_iter().for_each(|date| self.change(Note::Forget(date)));
        }
    }

    /// Forgets the older half of the sessions, for as long as it takes more than this.
    pub fn shrink_to(&mut self, bytes: usize) {
        while self.bytes > bytes {
            let mut dates = Vec::from_iter(self.entries.iter().map(|entry| entry.date));
            let middle = (dates.len() - 1) / 2;
            self.change(Note::Forget(*dates.select_nth_unstable(middle).1));
        }
    }

    /// What the next commit is to carry: the changes since the last, or all of it for a commit that has a checkpoint.
    pub fn seal(&mut self, is_whole: bool) -> Vec<u8> {
        let changes = std::mem::take(&mut self.unsealed);
        if is_whole { notes::whole(self) } else { changes }
    }

    /// Takes what a commit carries. `None` if no docket can have sealed that.
    pub fn replay(&mut self, mut bytes: &[u8]) -> Option<()> {
        while !bytes.is_empty() {
            let note;
            (note, bytes) = postcard::take_from_bytes(bytes).ok()?;
            self.apply(note)?;
        }
        Some(())
    }

    fn change(&mut self, note: Note) {
        note.append_to(&mut self.unsealed);
        self.apply(note).expect("it was made for this docket");
    }

    fn apply(&mut self, note: Note) -> Option<()> {
        match note {
            Note::Forget(date) => {
                self.whole_from = self.whole_from.max(date.saturating_add(1));
                self.entries.retain(|entry| entry.date > date);
                self.entries.shrink_to_fit();
                self.places = self.entries.iter().map(|entry| entry.session).zip(0..).collect();
                self.bytes = self.entries.iter().map(|entry| SESSION_BYTES + entry.replies_bytes).sum();
            }
            Note::Open(session) => {
                self.places.insert(session, self.entries.len()).is_none().then_some(())?;
                let replies = VecDeque::with_capacity(1);
                self.entries.push(Entry { session, next: 0, date: 0, replies, replies_bytes: 0 });
                self.bytes += SESSION_BYTES;
            }
            Note::One { place, later, ahead, reply } => {
                self.advance(place, later, ahead, 1, [notes::Stored::last(reply)])?
            }
            Note::Many { place, later, ahead, unsettled, replies } => {
                self.advance(place, later, ahead, unsettled, replies)?
            }
        }
        Some(())
    }

    fn advance(
        &mut self,
        place: usize,
        later: u64,
        ahead: u64,
        unsettled: u64,
        replies: impl IntoIterator<Item = notes::Stored>,
    ) -> Option<()> {
        let entry = self.entries.get_mut(place)?;
        (entry.date, entry.next) = (entry.date.checked_add(later)?, entry.next.checked_add(ahead)?);
        let (settled, before) = (entry.next.checked_sub(unsettled)?, entry.replies_bytes);
        while let Some(kept) = entry.replies.pop_front_if(|kept| kept.numbers.end <= settled) {
            entry.replies_bytes -= kept.bytes();
        }
        for stored in replies {
            let kept = stored.before(entry.next)?;
            match entry.replies.back_mut() {
                Some(last) if last.numbers.end == kept.numbers.start && last.says(&kept) => {
                    last.numbers.end = kept.numbers.end
                }
                _ => {
                    entry.replies_bytes += kept.bytes();
                    entry.replies.push_back(kept);
                }
            }
        }
        if entry.replies.capacity() > 4 * entry.replies.len().max(1) {
            entry.replies.shrink_to_fit();
        }
        self.bytes = self.bytes - before + entry.replies_bytes;
        Some(())
    }
}

impl Kept {
    /// Whether one can stand for both, if their numbers follow each other.
    pub fn says(&self, other: &Self) -> bool {
        (self.until, &self.reply) == (other.until, &other.reply)
    }
}

#[cfg(test)]
mod tests;
