//! A runner's part in running a write once: it enters each in the docket with its replies, and looks there for those in doubt.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use keelbox_enclave::{
    Strain, Tenure, Txn, TxnError,
    docket::{Envelope, Finding, History, Kept, MAX_SESSION_BYTES, Mark, SessionId},
};

use super::{
    job::{Ran, Step},
    previews::{LongReplies, for_preview},
};
use crate::{
    batch::Tag,
    reply::{Dialect, Reply},
    tunnel::spurs::Leash,
};

/// The replies to reads that one write stores: those of its own transaction, and those ahead of it, have so much each.
const READS_BYTES: usize = 16 << 10;
/// A read's reply that is longer than this is stored only as a tag. Whole ones made a busy connection's commits half as large again.
pub const SHORT_READ_BYTES: usize = 32;
/// No such reply takes more memory than this, so a longer one need not be encoded to find that out.
const SHORT_ROOM: usize = 1 << 10;
/// No reply begins with these bytes. A preview's tag follows the first, and the cause of a refusal the second.
const PREVIEWED: u8 = 0;
const REFUSED: u8 = 1;

/// A session, with the history and the generation in which its runner began.
#[derive(Clone, Copy)]
pub struct Sitting {
    pub session: SessionId,
    pub history: History,
    pub generation: u64,
}

/// The replies of the requests since the last write, which the relay may lack. They could not be given again once it has run.
#[derive(Clone, Default)]
pub struct Reads {
    /// They hold only if what they saw is anchored, which a write proves only of its own generation.
    generation: u64,
    replies: VecDeque<Kept>,
    pub bytes: usize,
}

/// What a step needs to run once.
pub struct Once {
    pub sitting: Sitting,
    pub envelope: Envelope,
    pub earlier: Reads,
    pub leash: Option<Leash>,
    /// That of its long replies, if they may have previews.
    pub tag: Option<Tag>,
    /// The step only looks in the docket, and what is new there is refused for this.
    pub refusal: Option<Strain>,
}

/// What the docket says of a step's first requests.
pub enum Recalled {
    Nothing,
    /// With the tag of the one reply, if the relay has that as a preview.
    Replies(Ran, Option<Tag>),
    Refused(Strain, usize),
    Unproven(usize),
}

/// What has become of a step that has run.
pub struct Entered {
    pub generation: u64,
    /// The number after that of its last write, if it has had an effect.
    pub next: Option<u64>,
    /// To the requests behind that, which can still run again.
    pub replies: Vec<Kept>,
    pub long: Option<LongReplies>,
}

impl Reads {
    pub fn settle(&mut self, settled: u64) {
        while let Some(kept) =
            self.replies.pop_front_if(|it| it.numbers.end <= settled || self.bytes > READS_BYTES)
        {
            self.bytes -= kept.bytes();
        }
    }

    /// A write behind refused requests would leave them in doubt, if the docket did not say that they never ran.
    pub fn note_refusal(&mut self, generation: u64, numbers: Range<u64>, strain: Strain) {
        let reply = postcard::to_extend(&strain, vec![REFUSED]).expect("memory takes it").into();
        let kept = Kept { numbers, until: None, reply };
        let is_current = generation == self.generation;
        match self.replies.back_mut() {
            Some(last) if is_current && last.numbers.end == kept.numbers.start && last.says(&kept) => {
                last.numbers.end = kept.numbers.end
            }
            _ => self.note(generation, vec![kept], false),
        }
    }

    pub fn note(&mut self, generation: u64, replies: Vec<Kept>, has_written: bool) {
        if has_written || generation != self.generation {
            *self = Self { generation, ..Self::default() };
        }
        self.bytes += replies.iter().map(Kept::bytes).sum::<usize>();
        self.replies.extend(replies);
        self.settle(0);
    }
}

impl Once {
    /// Another owner may have answered for the session since it came here, and then nothing of this tunnel may start.
    fn find(&self, txn: &mut Txn, tenure: &Tenure, index: usize) -> Result<Finding, TxnError> {
        let Sitting { session, history, generation } = &self.sitting;
        if *generation != txn.generation() && !tenure.is_unbroken_from(*generation) {
            return Ok(Finding::Unproven);
        }
        txn.find_request(*session, history, &self.envelope, self.envelope.number + index as u64)
    }

    /// Looks for the first of so many `requests`, and for those behind it that are like it.
    pub fn recall(&self, txn: &mut Txn, tenure: &Tenure, requests: usize) -> Result<Recalled, TxnError> {
        let mut recalled = Recalled::Nothing;
        for index in (0..requests).take_while(|_| self.envelope.is_in_doubt) {
            let (until, stored) = match self.find(txn, tenure, index)? {
                // All behind a new request are new too.
                Finding::New if let (0, Some(strain)) = (index, self.refusal) => {
                    return Ok(Recalled::Refused(strain, requests));
                }
                Finding::New => break,
                Finding::Answered(Kept { until, reply, .. }) => (until, unstored(reply)),
                Finding::Unproven => (None, Stored::Nothing),
            };
            let presumed = until.map(|until| (until, index));
            let first = |reply| Ran { replies: vec![reply], presumed: Vec::from_iter(presumed), post: None };
            match (&mut recalled, stored) {
                (Recalled::Nothing, Stored::Reply(reply)) => recalled = Recalled::Replies(first(reply), None),
                (Recalled::Nothing, Stored::Tag(tag)) => {
                    return Ok(Recalled::Replies(first(Reply::OK), Some(tag)));
                }
                (Recalled::Nothing, Stored::Refusal(strain)) => recalled = Recalled::Refused(strain, 1),
                (Recalled::Nothing, Stored::Nothing) => recalled = Recalled::Unproven(1),
                (Recalled::Replies(ran, _), Stored::Reply(reply)) => {
                    ran.presumed.extend(presumed);
                    ran.replies.push(reply);
                }
                (Recalled::Refused(_, count), Stored::Refusal(_))
                | (Recalled::Unproven(count), Stored::Nothing) => *count += 1,
                _ => break,
            }
        }
        Ok(recalled)
    }

    /// Call it at the end of the step's transaction. A message is an effect too, so it gets a commit. If the replies are not
    /// `whole`, since more must be said with them, none is stored. `None` if the step is not proved to be new, and must be undone.
    pub fn enter(
        &self,
        txn: &mut Txn,
        tenure: &Tenure,
        step: &Step,
        ran: &Ran,
        is_whole: bool,
    ) -> Result<Option<Entered>, TxnError> {
        let requests = step.range.start..step.range.start + ran.replies.len();
        let last_write = requests.clone().rposition(|at| step.batch.may_write(at..at + 1));
        let has_effect = (txn.has_effect() || ran.post.is_some()) && last_write.is_some();
        let next = self.envelope.number + last_write.map_or(0, |index| index as u64 + 1);
        // The look takes the tenant's lock, so no later write can come between the leash's answer and this one.
        if has_effect
            && (self.find(txn, tenure, 0)? != Finding::New || !self.leash.as_ref().is_none_or(Leash::holds))
        {
            return Ok(None);
        }
        let (mut replies, mut behind, mut long) = (Vec::<Kept>::new(), Vec::new(), Vec::new());
        if has_effect && self.earlier.generation == txn.generation() {
            replies.extend(self.earlier.replies.iter().cloned());
        }
        let (mut rooms, mut presumed) = ([READS_BYTES, MAX_SESSION_BYTES], ran.presumed.iter().peekable());
        for ((index, at), reply) in requests.enumerate().zip(&ran.replies).take_while(|_| is_whole) {
            let may_write = step.batch.may_write(at..at + 1);
            let writes = has_effect && may_write;
            // A write that has assumed a time is acknowledged only if its anchor was not late.
            let until = presumed.next_if(|(_, of)| *of == index).map(|(until, _)| *until);
            let until = until.into_iter().chain(txn.deadline().filter(|_| writes)).min();
            let whole = match may_write {
                true => stored(reply, step.batch.dialect, &mut rooms[usize::from(writes)]),
                false => stored_if_short(reply, step.batch.dialect),
            };
            let reply = match (whole, self.tag) {
                (Some(whole), _) => whole,
                (None, Some(tag))
                    if !may_write && let Some(copy) = for_preview(reply, step.batch.dialect) =>
                {
                    long.push((index, copy));
                    [&[PREVIEWED], &tag[..]].concat().into()
                }
                (None, _) => continue,
            };
            let number = self.envelope.number + index as u64;
            let kept = Kept { numbers: number..number + 1, until, reply };
            let list = if has_effect && number >= next { &mut behind } else { &mut replies };
            match list.last_mut().filter(|last| last.numbers.end == number && last.says(&kept)) {
                Some(last) => last.numbers.end += 1,
                None => list.push(kept),
            }
        }
        let (generation, first, dialect) = (txn.generation(), self.envelope.number, step.batch.dialect);
        let long = self.tag.filter(|_| !long.is_empty()).map(|tag| LongReplies {
            first,
            tag,
            dialect,
            replies: long,
        });
        if !has_effect {
            return Ok(Some(Entered { generation, next: None, replies, long }));
        }
        txn.enter(Mark { session: self.sitting.session, envelope: self.envelope, next, replies })?;
        Ok(Some(Entered { generation, next: Some(next), replies: behind, long }))
    }
}

/// A reply as its client is to have it, but for `OK`, which is stored as nothing. It takes its memory from the `room`.
fn stored(reply: &Reply, dialect: Dialect, room: &mut usize) -> Option<Bytes> {
    if matches!(reply, Reply::Status("OK")) {
        return Some(Bytes::new());
    }
    *room = room
        .checked_sub(reply.bytes())
        .filter(|_| !reply.has_cursor() && !matches!(reply, Reply::Unread(_)))?;
    // A copy, since the encoder's buffer may be twice as long.
    Some(Bytes::copy_from_slice(&reply.clone().encode(dialect)))
}

fn stored_if_short(reply: &Reply, dialect: Dialect) -> Option<Bytes> {
    match reply {
        Reply::String(Some(value)) if value.len() > SHORT_READ_BYTES => None,
        _ => stored(reply, dialect, &mut { SHORT_ROOM }).filter(|it| it.len() <= SHORT_READ_BYTES),
    }
}

/// What the docket has of a request that must not run.
enum Stored {
    Reply(Reply),
    Tag(Tag),
    Refusal(Strain),
    Nothing,
}

fn unstored(reply: Bytes) -> Stored {
    match &reply[..] {
        [] => Stored::Reply(Reply::OK),
        [PREVIEWED, tag @ ..] => tag.try_into().map_or(Stored::Nothing, Stored::Tag),
        [REFUSED, cause @ ..] => postcard::from_bytes(cause).map_or(Stored::Nothing, Stored::Refusal),
        [b'-', text @ .., b'\r', b'\n'] => Stored::Reply(Reply::error(String::from_utf8_lossy(text))),
        _ => Stored::Reply(Reply::Encoded(reply)),
    }
}
