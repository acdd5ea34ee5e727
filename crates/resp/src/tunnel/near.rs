//! The end of a tunnel at the client's host.

use std::{
    future::poll_fn,
    io,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes, BytesMut};
use keelbox_chain::{Head, Owner, TenantName};
use keelbox_enclave::{Charge, Error, Tether, Traffic};
use keelbox_machine::{
    Stream,
    level::{Level, Levels},
};
use tokio::{io::AsyncWriteExt, time::Instant};

use super::{Admission, BUFFER_BYTES, Login, Ticket, ToOwner, ToRelay, Wire, envelopes::Envelopes};
use crate::{
    batch::{Answer, Draft, Footing, Kind, Order, Preview},
    clock::{Clock, ROOM_POLL},
    commands::Command,
    message::Message,
    reply::{Dialect, Reply},
};

/// A tunnel on which an owner has accepted the client.
pub struct Link {
    /// Only a host knows it by name. A lane lacks its tether too.
    pub owner: Option<Owner>,
    /// Whom it named as it left.
    pub heir: Option<Head>,
    wire: Wire,
    tether: Option<Tether>,
    /// The batch that is being sent.
    order: Option<Order>,
    /// When it was last given one.
    pushed: Option<Instant>,
    /// How much the owner has been sent of that, or of a draft.
    position: Position,
    /// What is left of the word that is being sent, and the frame that follows it.
    rest: (Bytes, Option<ToOwner>),
    /// The draft has words that have not been sent.
    is_lagging: bool,
    /// It has lagged ever since this owner was found.
    is_catching_up: bool,
    /// The next bytes will be those of volumes.
    is_finished: bool,
    /// It has yet to say [`ToOwner::TakesFlushes`].
    wants_flushes: bool,
    /// The same for [`ToOwner::TakesFooting`], once these allow that.
    wants_footing: Option<Levels>,
    envelopes: Envelopes,
    /// The bills that are to be sent, and the sum of those that have been.
    unsent: Traffic,
    sent: Traffic,
}

#[derive(Default)]
struct Position {
    number: Option<u64>,
    commands: usize,
    words: usize,
}

impl Link {
    /// The inner error is the owner's own.
    pub async fn log_in(
        (stream, owner, tether): (Stream, Option<Owner>, Tether),
        ticket: Option<Ticket>,
        name: TenantName,
        secret: Bytes,
        assurance: crate::search::Assurance,
        levels: &Levels,
    ) -> io::Result<Result<Box<Self>, Error>> {
        let mut link = Self::new(Wire::new(stream), owner, Some(tether));
        link.wire.put(&Login { ticket, name, secret, assurance });
        link.wants_footing = ticket.map(|_| levels.clone());
        let has_asked = link.ask_for_footing();
        link.wire.send_all().await?;
        let admission = link.wire.receive::<Admission>().await?;
        // It is just behind, and the client's first write is to have an envelope too.
        while has_asked && admission.is_ok() && link.wire.peek::<ToRelay>()?.is_none() {
            poll_fn(|context| link.wire.poll_fill(context)).await?;
        }
        Ok(admission.map(|()| link))
    }

    /// A run's lane, which needs no login.
    pub fn on_lane(lane: Stream, levels: &Levels) -> Box<Self> {
        let mut link = Self::new(Wire::new(lane), None, None);
        link.wants_flushes = true;
        link.wants_footing = Some(levels.clone());
        link.ask_for_footing();
        link
    }

    /// Says whether it has. There must be room for a frame.
    fn ask_for_footing(&mut self) -> bool {
        let is_due = self.wants_footing.take_if(|levels| levels.allow(Level::TEN)).is_some();
        if is_due {
            self.wire.put(&ToOwner::TakesFooting);
        }
        is_due
    }

    fn new(wire: Wire, owner: Option<Owner>, tether: Option<Tether>) -> Box<Self> {
        Box::new(Self {
            owner,
            heir: None,
            wire,
            tether,
            order: None,
            pushed: None,
            position: Position::default(),
            rest: Default::default(),
            is_lagging: false,
            is_catching_up: true,
            is_finished: false,
            wants_flushes: false,
            wants_footing: None,
            envelopes: Envelopes::default(),
            unsent: Traffic::default(),
            sent: Traffic::default(),
        })
    }

    pub fn held_bytes(&self) -> usize {
        self.wire.held_bytes()
    }

    pub fn bill(&mut self, traffic: Traffic) {
        self.unsent += traffic;
    }

    /// What the owner is known not to have billed.
    pub fn unbilled(&self) -> Traffic {
        self.unsent
    }

    pub fn takes_orders(&mut self) -> bool {
        self.encode_order() && self.has_room()
    }

    /// Whether the way to the owner is stalled, for a client that has had no answer `since` then.
    pub fn is_stalled(&self, since: Instant, now: Instant) -> bool {
        self.tether.as_ref().is_some_and(|tether| tether.is_stalled(since, now))
    }

    /// An owner that has been asked for a footing can read one.
    pub fn takes_card(&mut self) -> bool {
        self.wants_footing.is_none() && self.takes_orders()
    }

    pub fn show(&mut self, card: crate::stay::roll::Card) {
        self.wire.put(&ToOwner::Card(card));
    }

    pub fn crowded_trip(&self, now: Instant) -> Option<Duration> {
        self.tether.as_ref()?.crowded_trip(now)
    }

    /// When a crowded path is due another short batch.
    pub fn spaced_until(&self) -> Option<Instant> {
        Some(self.pushed? + self.tether.as_ref()?.gap())
    }

    pub fn push(&mut self, order: Order, now: Instant) {
        (self.order, self.pushed, self.is_lagging) = (Some(order), Some(now), false);
    }

    /// Whether the owner has not been told to run the last batch, since its words are still being sent.
    pub fn is_within_order(&self) -> bool {
        self.order.is_some()
    }

    /// Sends what it has room for of a long batch that is still coming.
    pub fn send_ahead(&mut self, Draft { number, commands, words }: Draft, dialect: Dialect) {
        let is_sent = self.takes_orders() && self.encode(number, commands, words, dialect);
        self.is_lagging = number.is_some() && !is_sent;
        self.is_catching_up &= !is_sent;
    }

    /// Whether the client should be made to wait. It would time out if it had to while a new owner caught up.
    pub fn is_backed_up(&self) -> bool {
        self.is_lagging && !self.is_catching_up
    }

    /// Goes on with the word that is being sent, and says whether another frame may follow.
    fn has_room(&mut self) -> bool {
        let (rest, then) = &mut self.rest;
        if !rest.is_empty() {
            let count = rest.len().min(BUFFER_BYTES.saturating_sub(self.wire.output.len()));
            self.wire.output.extend_from_slice(&rest.split_to(count));
        }
        if let Some(frame) = then.take_if(|_| rest.is_empty()) {
            self.wire.put(&frame);
        }
        rest.is_empty() && self.wire.output.len() < BUFFER_BYTES && !self.is_finished
    }

    fn put_word(&mut self, word: &Bytes) {
        self.wire.put(&ToOwner::Word(word.len()));
        if word.len() < BUFFER_BYTES / 2 {
            self.wire.output.extend_from_slice(word);
        } else {
            self.rest.0 = word.clone();
        }
    }

    /// Says whether nothing is left of the order.
    fn encode_order(&mut self) -> bool {
        if self.unsent != Traffic::default() && self.has_room() {
            self.sent += self.unsent;
            self.wire.put(&ToOwner::Bill(std::mem::take(&mut self.unsent)));
        }
        let Some(order) = self.order.take() else { return true };
        let Order { batch, done, deadline, terms, envelope, .. } = &order;
        let (kind, dialect, range) = (batch.kind, batch.dialect, *done..batch.requests());
        if !self.encode(Some(batch.number), batch.commands_of(range.clone()), &[], dialect) {
            self.order = Some(order);
            return false;
        }
        if self.wants_flushes && batch.has_script() {
            self.wants_flushes = false;
            self.wire.put(&ToOwner::TakesFlushes);
        }
        if kind != Kind::Volumes {
            self.ask_for_footing();
        }
        if let Some(envelope) = envelope {
            self.wire.put(&self.envelopes.frame(*envelope, range.len()));
        }
        let deadline = self
            .tether
            .as_ref()
            .map_or_else(|| *deadline - Instant::now(), |it| it.on_owners_clock(*deadline));
        self.wire.put(&ToOwner::Run {
            kind,
            dialect,
            database: batch.database,
            requests: range.len(),
            deadline,
            terms: *terms,
        });
        (self.position, self.is_finished) =
            (Position::default(), kind == Kind::Volumes && self.owner.is_some());
        true
    }

    /// Goes on with the commands of the batch with this `number`, and then with the `words` of its next. Says whether it has
    /// got to their end, with room for another frame.
    fn encode(
        &mut self,
        number: Option<u64>,
        commands: &[Command],
        words: &[Bytes],
        dialect: Dialect,
    ) -> bool {
        while self.has_room() {
            if self.position.number != number {
                if self.position.number.is_some() {
                    self.wire.put(&ToOwner::Forget);
                }
                self.position = Position { number, ..Position::default() };
            }
            let command = commands.get(self.position.commands);
            let stand_in = command.and_then(Command::as_stand_in);
            let words = match command {
                _ if let Some((words, _)) = stand_in => words,
                Some(Command::Keys(_, words)) => words,
                Some(Command::Answered(_)) => &[][..],
                None => words,
            };
            match (words.get(self.position.words), command) {
                (Some(word), _) => {
                    self.put_word(word);
                    self.position.words += 1;
                    continue;
                }
                (None, None) => return true,
                (None, Some(Command::Keys(..))) => self
                    .wire
                    .put(&stand_in.map_or(ToOwner::Command, |(_, flushes)| ToOwner::StandIn(flushes))),
                (None, Some(Command::Answered(reply))) => {
                    let error =
                        if let Reply::Error(text) = reply { Some(text.to_string().into()) } else { None };
                    self.rest.1 = Some(ToOwner::Answered { is_error: error.is_some() });
                    self.put_word(&error.unwrap_or_else(|| reply.clone().encode(dialect)));
                }
            }
            (self.position.commands, self.position.words) = (self.position.commands + 1, 0);
        }
        false
    }

    /// Says whether anything went. What the owner has sent before a failure is still to be read, and says how it ended.
    /// The tunnel rests unless it is within a batch, or its client `awaits` something.
    pub fn send(&mut self, context: &mut Context, awaits: bool) -> bool {
        self.encode_order();
        self.set_resting(!awaits && self.position.number.is_none() && self.wire.output.is_empty());
        self.wire.send(context).unwrap_or(false)
    }

    fn set_resting(&self, is_resting: bool) {
        self.tether.iter().for_each(|tether| tether.set_resting(is_resting));
    }

    /// Whether the next answer has come, and is a footing.
    pub fn has_footing(&self) -> bool {
        matches!(self.wire.peek(), Ok(Some((ToRelay::Footing(_), _))))
    }

    /// Passes the next answer to `take`. A long message is left with the owner until the connection's `charge` has room for it.
    pub fn poll_answer<T>(
        &mut self,
        context: &mut Context,
        (charge, clock): (&mut Charge, &mut Clock),
        take: impl FnOnce(Answer) -> T,
    ) -> Poll<io::Result<T>> {
        loop {
            let (answer, len) = match self.wire.peek()? {
                Some((ToRelay::Noted, len)) => {
                    self.wire.input.advance(len);
                    continue;
                }
                Some((ToRelay::Failed { error, requests }, len)) => (Answer::Failed { error, requests }, len),
                Some((ToRelay::Blocked(blocked), len)) => (Answer::Blocked(blocked), len),
                Some((ToRelay::Unstored, len)) => (Answer::Unstored(None), len),
                Some((ToRelay::UnstoredAt(flushes), len)) => (Answer::Unstored(Some(flushes)), len),
                Some((ToRelay::Footing(told), len)) => (
                    Answer::Footing(told.map(|(history, date)| Footing { history, date, is_far: true })),
                    len,
                ),
                Some((ToRelay::Strained(strain), len)) => (Answer::Strained(strain), len),
                Some((ToRelay::Refused { strain, requests }, len)) => {
                    (Answer::Refused { strain, requests }, len)
                }
                Some((ToRelay::Previewed(tag), len)) => (Answer::Previewed(tag), len),
                Some((ToRelay::Preview { number, tag, len }, start))
                    if let Some(reply) = self.wire.input.get(start..start + len as usize) =>
                {
                    (
                        Answer::Preview(Preview { number, tag, reply: Bytes::copy_from_slice(reply) }),
                        start + reply.len(),
                    )
                }
                Some((ToRelay::Woken, len)) => (Answer::Woken, len),
                Some((ToRelay::MessagesLost, len)) => (Answer::MessagesLost, len),
                Some((ToRelay::Bookmark(bookmark), len)) => (Answer::Bookmark(bookmark), len),
                Some((ToRelay::Message(scope, lens), len)) => {
                    let (input, end) =
                        (&mut self.wire.input, lens.iter().fold(len, |sum, it| sum + *it as usize));
                    if end > BUFFER_BYTES.max(input.capacity()) {
                        if charge.resize_or_claim(charge.bytes() + end).is_err() {
                            clock.is_past(clock.now + ROOM_POLL);
                            return Poll::Pending;
                        }
                        input.reserve(end + BUFFER_BYTES - input.len());
                    }
                    let Some(mut bytes) = input.get(len..end) else {
                        ready!(self.wire.poll_fill(context))?;
                        continue;
                    };
                    let [pattern, channel, payload] = lens.map(|len| bytes.copy_to_bytes(len as usize));
                    (Answer::Messages(vec![Message { scope, pattern, channel, payload }.into()]), end)
                }
                Some((ToRelay::Left(billed, heir), len)) => {
                    self.heir = heir;
                    self.unsent += std::mem::take(&mut self.sent) - billed;
                    (Answer::Left, len)
                }
                Some((ToRelay::Replies(numbers), len))
                    if let [ends, part, requests] = numbers.map(|it| u32::from_le_bytes(it) as usize)
                        && let Some(bytes) = self.wire.input.get(len..len + ends + part) =>
                {
                    let (ends, part) = bytes.split_at(ends);
                    (Answer::Encoded { ends, requests, part }, len + bytes.len())
                }
                _ => {
                    ready!(self.wire.poll_fill(context))?;
                    continue;
                }
            };
            let taken = take(answer);
            self.wire.input.advance(len);
            return Poll::Ready(Ok(taken));
        }
    }

    /// Returns once the owner has had the last bill.
    pub async fn close(mut self: Box<Self>) -> io::Result<u64> {
        self.set_resting(false);
        self.encode_order();
        self.wire.send_all().await?;
        self.wire.stream.shutdown().await?;
        tokio::io::copy(&mut self.wire.stream, &mut tokio::io::sink()).await
    }

    /// With what has been read from it behind the last answer.
    pub fn into_stream(self) -> (Stream, BytesMut) {
        self.set_resting(false);
        (self.wire.stream, self.wire.input)
    }
}
