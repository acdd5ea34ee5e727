//! Refuses input that has waited too long, so that a flood's backlog ends when the flood does.
//!
//! A backlog lies unread in sockets, and is as old as the last time that its socket was empty. Its age alone says nothing: a bulk
//! load has one too, and is served as fast as it can be. So a backlog is refused only while its connection is under [`Strain`],
//! and then all of it is, which takes far less time than to run it.
//!
//! An **eager** client sends each request as it arises, without waiting for the last one's reply. Its backlog grows for as long as
//! a flood lasts. Any other client's may be a pipeline or a file, so it takes [more](crate::runner::pacing::is_overloaded_for) to strain one.

use std::time::Duration;

use keelbox_enclave::{HOLD, OVERDUE, Strain};

use super::{Conversation, Stage, flight::Arrival, inbox::CHUNK_BYTES, library::Habit};
use crate::{
    commands::table::{self, Effect},
    reply::Reply,
};

/// How old input may get on an overloaded host. A refusal costs about half as much as a write, so a lower age lets fewer writes through.
pub const CROWDED_AGE: Duration = Duration::from_millis(1500);
/// An eager client's input is refused there too while a request ahead of it has waited this long for an owner that is answering.
pub const QUEUED_AGE: Duration = Duration::from_secs(1);
/// A strain lasts this long past the last word of it, which outlasts any wait for a turn. A crowd thins as its backlogs go, and the
/// longest are left till last.
const AFTERMATH: Duration = HOLD.saturating_add(OVERDUE);
/// So many short writes in a row, each ahead of the last one's replies, show an eager client.
const EAGER_WRITES: u8 = 2;
/// The most refusals that are made at once. A connection whose tenant has no room may hold about as many bytes.
const RUN_REQUESTS: usize = 64;

fn most_age(strain: Strain) -> Duration {
    if strain == Strain::Crowd { CROWDED_AGE } else { HOLD }
}

pub fn refusal(strain: Strain) -> String {
    ["TRYAGAIN ", strain.cause()].concat()
}

/// Whether this error is the refusal of one request for its tenant's limits.
pub fn is_for_limit(error: &str) -> bool {
    let causes = [Strain::Requests, Strain::Traffic].map(Strain::cause);
    error.strip_prefix("TRYAGAIN ").is_some_and(|cause| causes.contains(&cause))
}

impl Conversation {
    pub fn is_eager(&self) -> bool {
        self.eager_writes >= EAGER_WRITES && !self.habits.awaits_each_flight
    }

    /// Call it before new input is noted. A bulk load is written in long pieces, or in pieces that end within a request.
    pub(super) fn note_eagerness(&mut self) {
        if self.eager_writes < EAGER_WRITES && self.flight.is_listening && !self.asked.is_empty() {
            let is_short = self.is_listening_between_requests() && self.flight.burst_bytes < CHUNK_BYTES;
            self.eager_writes = if is_short { self.eager_writes + 1 } else { 0 };
            self.owes_card |= self.is_eager();
        }
    }

    pub fn note_strain(&mut self, strain: Strain) {
        // Such a client's backlog is one pipeline, for which its caller is waiting.
        if strain != Strain::Crowd || !self.habits.awaits_each_flight {
            self.strain = Some((strain, self.clock.now + AFTERMATH));
        }
    }

    /// Call it at the start of a turn.
    pub(super) fn review_strain(&mut self) {
        self.strain.take_if(|(_, until)| self.clock.now >= *until);
        if let Some((strain, _)) = self.strain.filter(|_| self.inbox.has_requests()) {
            self.clock.is_past(self.flight.arrival.earliest + most_age(strain));
        }
    }

    /// If it is, a reply gives the requests behind it no more time. They would wait for [`HOLD`] again in each queue.
    pub(super) fn is_limited(&self) -> bool {
        self.strain.is_some_and(|(strain, _)| strain != Strain::Crowd)
    }

    /// Why requests that came then are refused, if they are.
    pub(super) fn is_too_old(&self, arrival: Arrival) -> Option<Strain> {
        let (strain, _) = self.strain?;
        // A relay's backlog lies in its tunnel before any does in its socket. One that stands still is an outage, which is waited out.
        let is_queued = strain == Strain::Crowd
            && self.is_eager()
            && self.clock.now < self.answered + OVERDUE
            && self.takes_answers()
            && self.asked.front().is_some_and(|oldest| self.clock.now >= oldest.began + QUEUED_AGE);
        (is_queued || self.clock.now >= arrival.earliest + most_age(strain)).then_some(strain)
    }

    /// Whether it is refusing what it reads.
    pub fn is_refusing(&self) -> bool {
        self.is_too_old(self.flight.arrival).is_some()
    }

    /// Whether the last byte of the replies waits for a look at the socket. Input that is there then belongs to the same flight, and
    /// can be refused in plain words. Otherwise old input might begin a flight, whose [first refusal](super::first) may have to be `UNKNOWN`.
    pub(super) fn keeps_flight_open(&self) -> bool {
        self.strain.is_some()
            && self.asked.is_empty()
            && !self.flight.is_listening
            && self.is_between_requests()
            && matches!(self.stage, Stage::Open)
            && self.inbox.last_words.is_none()
            && !self.is_held
    }

    /// Refuses the plain requests at the start of `input`, if they are too old, and says whether there were any. It keeps none of
    /// their words, and gives them one run of replies: every moment that a refusal takes is lost to the writes that could run.
    pub(super) fn refuse_unread(&mut self, input: &mut &[u8], arrival: Arrival) -> bool {
        let Some(strain) = self.is_too_old(arrival) else { return false };
        // A flight's first reply may have to be reworded.
        if self.outbox.first.is_alone()
            || self.multi.is_open()
            || self.tenant.is_none()
            || self.is_suspended()
        {
            return false;
        }
        let (mut requests, mut writes) = (0, 0);
        let mut is_plain = |name: &[u8]| {
            let spec = table::named(name).filter(|spec| spec.is_plain());
            spec.inspect(|spec| writes += u64::from(spec.effect != Effect::Reads)).is_some()
        };
        while requests < RUN_REQUESTS && self.parser.skip_if(input, &mut is_plain) {
            self.parser.skip_rest(input);
            self.outbox.first.note_request(|| Habit::None);
            requests += 1;
        }
        if requests > 0 {
            let refusal = refusal(strain);
            self.flight.has_written |= writes > 0;
            self.flight.has_ever_written |= writes > 0;
            self.failed_writes += writes;
            self.requests += requests as u64;
            self.bill.requests += requests as u64;
            self.outbox.seen.requests += requests as u64;
            self.outbox.seen.note_error(&refusal, requests);
            self.append(Reply::Encoded(["-", &refusal, "\r\n"].concat().repeat(requests).into()));
        }
        requests > 0
    }
}
