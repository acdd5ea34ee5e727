//! One client's requests and replies, from its first byte to its last. It does no I/O, and reads no clock.
//!
//! It lives at the host that holds the client's connection, whoever owns the tenant. While that host lives:
//!
//! - Every request that has been read gets one true reply, in order.
//! - A request is kept until it has its reply. It goes to a second owner only if neither it nor any after it can have
//!   changed anything, or if that owner [can tell](doubt) whether they have.
//!   Any other write is `UNKNOWN`, but only once the old owner can no longer run it.
//! - No reply and no silence leads a stock client to [send a write again](flight) that has taken effect.
//!
//! A client sends its pipeline again after a close, so a conversation ends only:
//!
//! - when its client asks, cannot be followed, or has taken no replies for a minute;
//! - when the secret has ended;
//! - when a subscriber may have missed a message, or has stalled with messages whose room its tenant needs;
//! - if the owner is lost in the middle of a reply that was too long to keep back;
//! - [between two flights](parting), when the host is stopping or can reach no owner;
//! - when the host is stopping and finds no owner, if nothing that the client would send again has had an effect.
//!
//! Its driver works in turns. Each begins with [`Conversation::begin_turn`], and offers every kind of event. After a turn in
//! which nothing has happened, the driver may sleep until [`Conversation::next_turn`].

mod asking;
pub mod astray;
mod backlog;
mod dispatch;
mod doubt;
mod first;
mod flight;
mod inbox;
mod intake;
mod lag;
mod library;
mod login;
mod lull;
#[cfg(any(test, feature = "fuzz"))]
pub mod model;
mod multi;
mod outage;
mod outbox;
mod parting;
mod reading;
mod scripts;
mod subscribing;
mod suspended;
mod waiting;

use std::collections::VecDeque;

use keelbox_chain::TenantName;
use keelbox_enclave::{Error, Front, Fronts, Strain, Traffic};
use keelbox_machine::level::Levels;
use tokio::time::Instant;

pub use self::{
    asking::Ending, inbox::CHUNK_BYTES, lag::OUTPOSTS_UNREAD_BYTES, multi::discarded, outage::Credentials,
};
use self::{
    asking::{Asked, Exchange, HASTE},
    doubt::Numbering,
    flight::{Arrival, Flight},
    inbox::Inbox,
    library::{Habits, TimeOut},
    login::Login,
    multi::Multi,
    outage::{Owner, Purpose},
    outbox::Outbox,
    parting::Parting,
    scripts::Scripts,
    subscribing::Hearing,
    waiting::Wait,
};
use crate::{
    batch::Batch,
    clock::Clock,
    commands::about::Profile,
    parser::Parser,
    reply::{Dialect, Reply},
    stall::Stall,
    stay::roll::Card,
};

/// What is handed to TLS at once, which is all that it takes.
const WRITE_BYTES: usize = 64 << 10;
/// What a connection reads, writes or keeps waiting at once while its tenant has no room.
const MEAGRE_BYTES: usize = keelbox_enclave::FREE_BYTES / 2;

/// What a conversation is told at each turn.
#[derive(Clone, Copy)]
pub struct Surroundings {
    pub now: Instant,
    /// The tenant is within its share of this host's memory. A stranger has none.
    pub has_room: bool,
    /// It could take some MiB more. That matters only while the client [is stuck](Conversation::is_stuck).
    pub has_room_to_spare: bool,
}

/// Whether requests are being taken.
enum Stage {
    Open,
    /// Those behind a login wait for it, and it waits for those ahead.
    LoggingIn(Box<(Login, Arrival)>),
    /// Those behind a blocking command wait for its reply.
    Blocking(Box<Wait>),
    /// The client has asked for volumes, and awaits the answer.
    Switching,
    Switched,
    Over,
}

/// Where a conversation lives. Only a host's clients log in, or use TLS.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Habitat {
    Host,
    Run,
    /// In `keelbox connect`, which answers every request within [`PATIENCE`](keelbox_enclave::PATIENCE).
    Outpost,
}

/// What becomes of the connection.
#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Close,
    /// It speaks the protocol of volumes with the present owner.
    Volumes,
}

pub struct Conversation {
    around: Surroundings,
    clock: Clock,
    stage: Stage,
    /// With the secret that was last accepted.
    tenant: Option<(TenantName, bytes::Bytes)>,
    /// In place of that, for a client that has logged in to a [`suspended`] tenant. With its secret, or why it was turned away.
    suspended: Option<(TenantName, Result<bytes::Bytes, Box<Error>>)>,
    profile: Profile,
    habits: Habits,
    /// The owner has yet to be told of the profile as it is.
    owes_card: bool,
    /// The fleet's, unless it is known to allow every command.
    levels: Option<Levels>,

    inbox: Inbox,
    habitat: Habitat,
    parser: Parser,
    /// Since when the request that is arriving has had no room.
    starved: Option<Instant>,
    /// With when it is taken to be over.
    strain: Option<(Strain, Instant)>,
    /// The count that shows an eager client, which then stays one.
    eager_writes: u8,
    /// As on its card.
    pipelines: bool,
    has_left: bool,
    /// How many have been taken.
    requests: u64,
    multi: Multi,
    scripts: Scripts,
    /// What goes ahead of the reply to the request that is being taken.
    notice: Option<&'static [u8]>,

    asked: VecDeque<Asked>,
    asked_bytes: usize,
    /// A batch that has been answered, kept for its allocations.
    spare: Option<std::sync::Arc<Batch>>,
    /// The number of the last watches of which an owner has failed one, and why.
    failed_watch: Option<(u64, Box<str>)>,
    owner: Owner,
    exchange: Exchange,
    is_held: bool,
    /// When an owner last answered a request.
    answered: Instant,
    /// What the driver is looking for an owner for.
    search: Option<Purpose>,
    /// So many of the oldest requests are, or come before, writes that a lost owner may have run or may yet run.
    doubts: usize,
    numbering: Numbering,
    hearing: Hearing,
    /// The requests that may write, and have failed, been turned away or gone unanswered.
    pub failed_writes: u64,
    /// In a run, a client has gone with writes behind a blocking command. Those get no reply, and never run.
    pub has_dropped_writes: bool,
    /// A request has failed that another owner might have served. The driver may reset it.
    pub has_had_setback: bool,

    outbox: Outbox,
    /// Replies are taken from the owner until this much is unread.
    unread_limit: usize,
    stall: Stall,
    flight: Flight,
    parting: Option<Parting>,
    /// What the tenant has yet to be billed for. An owner that encodes replies bills them, and their requests, itself.
    bill: Traffic,
}

impl Conversation {
    /// For this host's connection with this `number`, which `began` then.
    pub fn new(number: u64, began: Instant, now: Instant) -> Self {
        Self {
            around: Surroundings { now, has_room: false, has_room_to_spare: false },
            clock: Clock::at(now),
            stage: Stage::Open,
            tenant: None,
            suspended: None,
            profile: Profile::new(number as i64, now),
            habits: Habits::NONE,
            owes_card: false,
            levels: None,
            inbox: Inbox::default(),
            habitat: Habitat::Host,
            parser: Parser::default(),
            starved: None,
            strain: None,
            eager_writes: 0,
            pipelines: false,
            has_left: false,
            requests: 0,
            multi: Multi::default(),
            scripts: Scripts::default(),
            notice: None,
            asked: VecDeque::new(),
            asked_bytes: 0,
            spare: None,
            failed_watch: None,
            owner: Owner::None,
            exchange: Exchange::default(),
            is_held: false,
            answered: now,
            search: None,
            doubts: 0,
            numbering: Numbering::default(),
            hearing: Hearing::Whole,
            failed_writes: 0,
            has_dropped_writes: false,
            has_had_setback: false,
            outbox: Outbox::new(now),
            unread_limit: 0,
            stall: Stall::default(),
            flight: Flight::new(began, now),
            parting: None,
            bill: Traffic::default(),
        }
    }

    /// For a client that needs no login.
    pub fn bound_to(tenant: TenantName, number: u64, now: Instant) -> Self {
        Self {
            tenant: Some((tenant, bytes::Bytes::new())),
            habitat: Habitat::Run,
            parser: Parser::logged_in(),
            owner: Owner::Lost { since: now, searched: None },
            ..Self::new(number, now, now)
        }
    }

    /// The same, for a client of `keelbox connect`.
    pub fn beside(tenant: TenantName, number: u64, now: Instant) -> Self {
        let mut conversation = Self { habitat: Habitat::Outpost, ..Self::bound_to(tenant, number, now) };
        conversation.flight.haste = HASTE;
        conversation
    }

    /// While it `is_held`, it gives an owner no request that could still run, and reads only if its client cannot wait. Says whether that has just ended.
    pub fn hold(&mut self, is_held: bool) -> bool {
        std::mem::replace(&mut self.is_held, is_held) && !is_held
    }

    /// Whether it has a write that has had no answer, or may come to have one.
    pub fn may_yet_write(&self) -> bool {
        !self.is_over() || self.awaits_write()
    }

    pub fn within(self, levels: &Levels) -> Self {
        Self { levels: Some(levels.clone()), ..self }
    }

    /// Takes the requests that had to wait. Says whether anything has happened.
    pub fn begin_turn(&mut self, around: Surroundings) -> bool {
        (self.around, self.clock) = (around, Clock::at(around.now));
        // A client that takes no replies is not waiting for one, however long that lasts.
        if self.stall.is_on() && self.habits.time_out != TimeOut::WholeFlight {
            self.flight.renew(around.now);
        }
        self.set_unread_limit();
        self.review_strain();
        self.take_waiting()
    }

    /// Makes the decisions that wait for silence, once the client and the owner have both been listened to. Says whether
    /// anything has happened. `socket_bytes` have come under TLS, where one record can take long to cross a slow link.
    pub fn judge(&mut self, socket_bytes: u64) -> bool {
        self.turn_down_overdue()
            | self.judge_login()
            | self.judge_wait()
            | self.judge_hearing()
            | self.judge_first(socket_bytes)
            | self.judge_parting(socket_bytes)
    }

    pub fn next_turn(&self) -> Option<Instant> {
        self.clock.next
    }

    fn judge_first(&mut self, socket_bytes: u64) -> bool {
        if !self.outbox.first.is_held() {
            return false;
        }
        let is_settled = (self.is_listening_between_requests() || self.is_over()) && !self.awaits_write();
        self.outbox.release_first(|first, error| {
            first.verdict(error, &mut self.clock, socket_bytes, is_settled, self.habits)
        })
    }

    /// What may be written to the client.
    pub fn output(&mut self) -> &[u8] {
        let kept_bytes = self.kept_bytes().max(usize::from(self.keeps_flight_open()));
        let output = self.outbox.encode(if self.around.has_room { WRITE_BYTES } else { MEAGRE_BYTES });
        &output[..output.len().saturating_sub(kept_bytes)]
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.bill.sent_bytes += self.outbox.consume(bytes) as u64;
        self.stall.note_taken(bytes);
    }

    pub fn note_flushed(&mut self) {
        self.stall.note_taken(usize::MAX);
        if !self.is_owed() {
            self.outbox.shrink();
            self.asked.shrink_to(4);
        }
    }

    /// A write or a flush has had to wait. Says whether that is news, or `None` if the client is to be dropped.
    pub fn note_full(&mut self) -> Option<bool> {
        let has_begun = !self.stall.is_on();
        let limit = self.stall.note_full(self.clock.now);
        let bytes = if self.is_subscribed() && self.may_be_cut_off() { self.unread_bytes() } else { 0 };
        // The room is known only in a turn that began stuck, and a second of stall has had several.
        let is_in_the_way =
            self.stall.is_in_the_way(bytes, &mut self.clock, || self.around.has_room_to_spare);
        (!self.clock.is_past(limit) && !is_in_the_way).then_some(has_begun)
    }

    /// Whether the client is taking next to none of its replies.
    pub fn is_stuck(&self) -> bool {
        self.stall.stuck_since().is_some()
    }

    /// Whether a close would make the client repeat no write, and lose no `WATCH` or `MULTI`.
    pub fn may_be_cut_off(&self) -> bool {
        !self.flight.has_written && !self.multi.is_unfinished()
    }

    /// Whether the client has yet to be sent a reply.
    pub fn is_owed(&self) -> bool {
        !self.asked.is_empty()
            || self.unread_bytes() > 0
            || matches!(self.stage, Stage::LoggingIn(_) | Stage::Blocking(_))
    }

    fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Over)
    }

    /// The memory of the replies that the client has not taken.
    pub fn unread_bytes(&self) -> usize {
        self.outbox.held_bytes()
    }

    pub fn held_bytes(&self) -> usize {
        let requests = self.inbox.held_bytes() + self.parser.held_bytes() + self.multi.held_bytes();
        let standing = self.profile.subscriptions.bytes
            + self.scripts.bytes
            + self.numbering.previews_bytes
            + if let Stage::Blocking(wait) = &self.stage { wait.bytes } else { 0 };
        requests + standing + self.asked_bytes + self.exchange.partial_bytes + self.unread_bytes()
    }

    pub fn dialect(&self) -> Dialect {
        self.outbox.dialect
    }

    pub fn bill(&mut self) -> &mut Traffic {
        &mut self.bill
    }

    /// Tells the host's metrics what the client has seen since the last call.
    pub fn report(&mut self, fronts: &Fronts) {
        fronts.note(Front::Records, self.tenant.as_ref().map(|(name, _)| name), &mut self.outbox.seen);
    }

    /// What the owner is to know of this connection, if that is news and it `has_room`.
    pub fn next_card(&mut self, has_room: impl FnOnce() -> bool) -> Option<Card> {
        let is_pipeline = !self.asked.is_empty() && !self.outbox.first.is_alone();
        if is_pipeline && !self.pipelines && !self.habits.awaits_each_flight {
            (self.pipelines, self.owes_card) = (true, true);
        }
        let is_due = self.owes_card && has_room();
        self.owes_card &= !is_due;
        is_due.then(|| Card {
            is_eager: self.is_eager(),
            pipelines: self.pipelines,
            has_left: self.has_left,
            ..self.profile.card(self.outbox.dialect, self.clock.now)
        })
    }

    /// `None` until all the output has been written, and there will be no more.
    pub fn outcome(&self) -> Option<Outcome> {
        match self.stage {
            Stage::Over if !self.is_owed() => Some(Outcome::Close),
            Stage::Switched if !self.is_owed() => Some(Outcome::Volumes),
            _ => None,
        }
    }

    /// What has been read behind the last request.
    pub fn into_unparsed(self) -> Vec<u8> {
        self.inbox.into_bytes()
    }

    /// Gives the newest request a reply that needs no owner.
    fn say(&mut self, reply: Reply) {
        self.bill.requests += 1;
        if let Some(notice) = self.notice.take() {
            self.append(Reply::Notice(notice));
        }
        self.append(reply);
    }

    /// Sends this behind all that the client is owed.
    fn append(&mut self, reply: Reply) {
        let Some(newest) = self.asked.back_mut() else { return self.outbox.push_one(reply, self.clock.now) };
        let bytes = reply.bytes();
        (newest.bytes, self.asked_bytes) = (newest.bytes + bytes, self.asked_bytes + bytes);
        newest.then.push(reply);
    }
}

#[cfg(test)]
mod tests;
