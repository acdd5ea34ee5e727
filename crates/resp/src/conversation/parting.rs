//! Chooses the moment at which a host that is stopping closes a client's connection.
//!
//! A stock client connects again after a close, and sends again all of a pipeline that it has not had every reply to. So
//! the moment must lie between two flights. A client that is owed nothing may still be writing one, and a client that has
//! its replies begins the next at once. So its last reply is kept back: once it has stopped sending, it is waiting for that.
//! But the client of a long flight may only have paused. So for as long as there is time, the host waits for a short one.
//!
//! A library that sends again only what has had no reply needs none of that, and is closed between any two of its writes.
//!
//! A reply that has been sent has not yet been read. An event loop may write first, and drops what it has not read if that
//! write fails. So the host [waits for such a client to close](Conversation::awaits_close).

use std::time::Duration;

use keelbox_enclave::PATIENCE;
use tokio::time::Instant;

use super::{
    Conversation, Stage,
    first::{FirstReply, SHORT_BYTES},
    library::{MIGRATING, TimeOut},
    lull::Lull,
    outage::Owner,
};
use crate::reply::Dialect;

/// A close that comes too early cannot be made good, so it takes this many times the silence that ends a flight.
const CAUTION: u32 = 4;
/// A client that is not waiting for a reply may send at any moment, so the close could cross its request.
const IDLE: Duration = Duration::from_secs(2);
/// What is kept back of the last reply. node-redis takes a reply for whole without its last line ends.
const TAIL_BYTES: usize = 8;
/// At first all replies are kept back, up to this much, which brings callers that share a connection to rest together.
const GATHERING: (Duration, usize) = (Duration::from_secs(1), 128 << 10);
/// A client that resumes is given this long to be owed nothing, so that few of its requests cross the close.
const OVERLAPPING: Duration = Duration::from_secs(1);
/// For this long, no silence ends a long flight that has written. It leaves a flight that begins then time to arrive.
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// Meanwhile its last reply is kept back only for this long a silence.
const BRIEF_LULL: Duration = Duration::from_millis(50);
/// A client that never rests is served for this long. The host waits a little longer, for its last replies.
const LIMIT: Duration = Duration::from_secs(15);
/// How long an event loop is given to read its last reply. It closes as soon as it has, so only a stalled one takes this long.
const LONGEST_STALL: Duration = Duration::from_secs(15);

const STOPPING: &[u8] = b"-FENCED this host is stopping: connect to another\r\n";

pub struct Parting {
    began: Instant,
    lull: Lull,
    /// When the last input had come of a flight whose last reply has been let go without a close.
    spared: Option<Instant>,
    /// It goes on even if an owner is found.
    pub is_final: bool,
}

impl Conversation {
    /// This host is stopping.
    pub fn see_off(&mut self) {
        self.begin_parting().is_final = true;
    }

    pub(super) fn begin_parting(&mut self) -> &mut Parting {
        let (began, heard) = (self.clock.now, self.outbox.first.heard);
        self.parting.get_or_insert_with(|| Parting {
            began,
            lull: Lull::since(heard, began),
            spared: None,
            is_final: false,
        })
    }

    /// What a client is sent after its last reply.
    pub(super) fn last_words(&self) -> &'static [u8] {
        match self.outbox.dialect {
            _ if self.habits.needs_last_word => STOPPING,
            Dialect::Resp3 if self.multi.is_unfinished() => MIGRATING,
            _ => b"",
        }
    }

    /// Until when the socket must go on taking input after the last reply, unless the client closes it.
    pub fn awaits_close(&self) -> Option<Instant> {
        let patience = match self.habits.time_out {
            _ if self.habits.keeps_its_replies && self.flight.has_ever_written => LONGEST_STALL,
            _ if self.habits.keeps_its_replies => IDLE,
            TimeOut::Unknown if self.flight.has_written => IDLE,
            // The other known libraries read every reply before they write again.
            _ => return None,
        };
        let until = self.flight.active + patience;
        (self.parting.is_some() && self.clock.now < until).then_some(until)
    }

    fn is_reading(&self) -> bool {
        matches!(self.stage, Stage::Open | Stage::LoggingIn(_) | Stage::Blocking(_))
            && self.inbox.last_words.is_none()
    }

    /// Whether a request awaits its reply, or a `WATCH` or a transaction its end.
    fn is_busy(&self) -> bool {
        !self.asked.is_empty() || self.is_within_exchange()
    }

    fn is_within_exchange(&self) -> bool {
        self.multi.is_unfinished() || !matches!(self.stage, Stage::Open)
    }

    /// Whether the client carries on by itself after a close that follows what has been read. It would fail the rest of a
    /// pipeline that was cut in two, but the first piece of one is never short.
    fn would_resume(&self) -> bool {
        self.habits.resumes && self.flight.burst_bytes < SHORT_BYTES
    }

    /// How much of the end of the replies is kept back.
    pub(super) fn kept_bytes(&self) -> usize {
        let Some(parting) = self.parting.as_ref().filter(|_| self.is_reading() && !self.would_resume())
        else {
            return 0;
        };
        let has_time =
            self.clock.now < (self.outbox.first.heard + PATIENCE / 2).min(parting.began + GATHERING.0);
        if parting.spared == Some(self.outbox.first.heard) {
            0
        } else if has_time && self.unread_bytes() < GATHERING.1 {
            usize::MAX
        } else if self.is_busy() {
            0
        } else {
            TAIL_BYTES
        }
    }

    /// Whether a silence is taken for a pause, in a parting that `began` then.
    fn outwaits_pause(&self, began: Instant) -> bool {
        let first = &self.outbox.first;
        first.may_be_cut_in_two()
            && !self.habits.keeps_its_replies
            // Each further flight would wait afresh for an owner, while its client's write timed out.
            && !matches!(self.owner, Owner::Lost { searched: Some(_), .. })
            && self.clock.now + first.sending_time() < began.min(first.heard) + LONGEST_PAUSE
    }

    /// Stops reading if the moment has come, and says whether it has.
    pub(super) fn judge_parting(&mut self, socket_bytes: u64) -> bool {
        let Some(Parting { began, lull, .. }) = &mut self.parting else { return false };
        let (began, lull) = (*began, lull.measure(&mut self.clock, socket_bytes));
        let (heard, is_spared) = (self.outbox.first.heard, self.outwaits_pause(began));
        let is_answered = self.asked.is_empty() && self.is_listening_between_requests();
        let spared = &mut self.begin_parting().spared;
        if is_spared {
            return is_answered && lull >= Some(BRIEF_LULL) && spared.replace(heard) != Some(heard);
        }
        let ending_lull =
            if spared.is_some() { FirstReply::LONGEST_LULL } else { self.outbox.first.ending_lull() };
        let is_kept = self.is_owed() && self.begin_parting().spared != Some(heard);
        let has_ended = lull.is_some_and(|lull| match is_kept {
            true => lull >= CAUTION * ending_lull,
            false => lull.min(self.clock.now - self.flight.active) >= IDLE,
        });
        let may_overlap = self.would_resume() && self.clock.now >= began + OVERLAPPING;
        let is_at_rest = (has_ended || self.would_resume())
            && self.is_listening_between_requests()
            && !self.is_within_exchange()
            && (self.asked.is_empty() || may_overlap);
        let is_due = self.is_reading() && (is_at_rest || lull.is_some() && self.clock.now >= began + LIMIT);
        if is_due {
            self.inbox.last_words = Some(self.last_words());
            // They must leave with the last reply, or the client begins its next flight in between.
            self.end_if_drained();
        }
        is_due
    }
}
