//! A connection's bytes: what the client has sent, and its replies, in order, on their way out.

use std::{
    collections::VecDeque,
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes, BytesMut};
use keelbox_enclave::{Arrived, Error, Exhausted, LedgerTime, Pending, Relayer, Session, Traffic};
use keelbox_machine::Stream;
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::{Instant, timeout},
};

use crate::{
    flight::{self, FirstReply, Flight},
    inlet::Inlet,
    library::Habit,
    parser::Parser,
    relay::{Line, deadline::Deadline},
    reply::{Dialect, Encoder, Output, Reply},
    stall::Stall,
    tenants::Shared,
};

/// The buffers that an idle connection keeps.
const SMALL_BUFFER_BYTES: usize = 2 << 10;
/// One TLS record.
const BULK_READ_BYTES: usize = 16 << 10;
/// What is handed to TLS at once, which is all that it takes.
const WRITE_BYTES: usize = 64 << 10;
/// The most that is read at once to share one question to the ledger.
const SHARED_WAIT_BYTES: usize = 256 << 10;
/// How long a closing connection goes on reading, since unread input would reset it and destroy the last replies.
const LINGER: Duration = Duration::from_secs(2);

/// Bit `i` is set if command `i` of a transaction may write.
pub type Writers = u128;

/// What a transaction gives back.
pub struct Answers {
    pub replies: Vec<Reply>,
    /// The replies that hold only if the ledger's time is no later than this, by their index.
    pub presumed: Vec<(usize, u64)>,
}

/// The replies to `commands` commands that ran as one transaction.
pub struct Gated {
    pub pending: Pending<Answers>,
    pub commands: usize,
    pub writers: Writers,
    /// It stored lifetimes with this ticket, which begin at the time that comes back with its anchor.
    pub ticket: Option<u64>,
}

enum Entry {
    Ready(Vec<Reply>),
    /// With the time by which it must be answered, if a write is at stake.
    Gated(Gated, Instant),
}

/// The entry that is being encoded.
#[derive(Default)]
struct Encoding {
    /// Its memory.
    bytes: usize,
    is_unbilled: bool,
}

pub struct Channel {
    pub stream: Inlet,
    pub input: BytesMut,
    /// The size of its allocation, which it keeps as it is consumed.
    input_bytes: usize,
    /// A read has filled the buffer, and none has had to wait since. So a pipeline is coming, even if each read happens
    /// to end where a request does.
    pub is_input_deep: bool,
    /// Stands for every request in the bytes read so far. Reading more ends it.
    pub arrived: Option<Arrived>,
    /// A time of the ledger's that is no earlier than those requests. Reading more ends that too.
    pub now: Option<LedgerTime>,
    /// The client has closed its side. It may still be reading.
    pub is_input_ended: bool,
    /// Nothing more can be sent.
    pub is_broken: bool,
    /// That is because other tenants need its memory.
    pub is_shed: bool,
    /// A `WATCH` or a `MULTI` is open, which some clients would lose without a word if they had to connect again.
    pub is_in_transaction: bool,
    /// Change these only when no reply is waiting.
    pub dialect: Dialect,
    pub tenant: Option<(Session, Arc<Shared>)>,
    pub flight: Flight,
    pub first: FirstReply,
    /// The client's connection, if it ends at this host. Otherwise its relay judges each flight's first reply.
    pub direct: Option<keelbox_enclave::Client>,
    pub relayer: Option<Relayer>,
    pub relays_deadline: Deadline,
    /// As of the last look.
    has_relay_been_away: bool,
    /// The connection is waiting for input between two requests.
    is_between_requests: bool,
    /// Replies are dropped, since the client has had them from an earlier owner.
    pub is_muted: bool,
    /// What has yet to be counted toward the tenant's bill.
    traffic: Traffic,
    /// The requests that have no reply yet. They are not in it, since the next owner may be the one to answer them.
    unanswered: u64,
    /// When the limit on a stall last passed.
    was_relay_unheard: bool,
    /// What is to be left out of that: the next requests and their replies are a relay's, or have been billed before.
    pub unbilled: Traffic,
    unbilled_replies: u64,
    /// Each with the memory that it and its request hold.
    waiting: VecDeque<(Entry, usize)>,
    /// How many of them, from the front, have passed the gate.
    cleared: usize,
    encoder: Encoder,
    encoding: Encoding,
    waiting_bytes: usize,
    output: BytesMut,
    is_unflushed: bool,
    pub stall: Stall,
}

impl Channel {
    pub fn new(Line { stream, flight, input }: Line) -> Self {
        Self {
            stream,
            input_bytes: input.capacity(),
            traffic: Traffic { received_bytes: input.len() as u64, ..Traffic::default() },
            unanswered: 0,
            was_relay_unheard: false,
            input,
            is_input_deep: false,
            arrived: None,
            now: None,
            is_input_ended: false,
            is_broken: false,
            is_shed: false,
            is_in_transaction: false,
            dialect: Dialect::Resp2,
            tenant: None,
            flight,
            first: FirstReply::given(),
            direct: None,
            relayer: None,
            relays_deadline: Deadline::default(),
            has_relay_been_away: false,
            is_between_requests: false,
            is_muted: false,
            unbilled: Traffic::default(),
            unbilled_replies: 0,
            waiting: VecDeque::new(),
            cleared: 0,
            encoder: Encoder::default(),
            encoding: Encoding::default(),
            waiting_bytes: 0,
            output: BytesMut::new(),
            is_unflushed: false,
            stall: Stall::default(),
        }
    }

    /// Carries on where a relay has left off.
    pub fn resume(&mut self, first: FirstReply, output: BytesMut, billed: Traffic) {
        (self.first, self.output, self.is_muted, self.is_unflushed) = (first, output, false, true);
        (self.traffic.requests, self.unanswered) = (0, 0);
        self.excuse(billed);
    }

    /// Leaves the first requests, and their replies, out of the bill.
    pub fn excuse(&mut self, unbilled: Traffic) {
        (self.unbilled, self.unbilled_replies) = (unbilled, unbilled.requests);
    }

    /// How many of the unanswered requests an earlier owner may have counted.
    pub fn excused_requests(&self) -> usize {
        self.unbilled.requests.saturating_sub(self.traffic.requests) as usize
    }

    pub fn note_request(&mut self, may_write: bool, habit: impl FnOnce() -> Habit) {
        self.unanswered += 1;
        self.first.note_request(habit);
        self.flight.has_written |= may_write;
    }

    pub fn push(&mut self, gated: Gated, bytes: usize) {
        let deadline = self.deadline();
        self.push_entry(Entry::Gated(gated, deadline), bytes);
    }

    /// Whether an earlier reply has yet to pass the gate.
    pub fn awaits_gate(&self) -> bool {
        self.waiting.range(self.cleared..).any(|(entry, _)| matches!(entry, Entry::Gated(..)))
    }

    pub fn reply(&mut self, reply: Reply) {
        if !self.is_muted {
            let bytes = reply.bytes();
            self.push_entry(Entry::Ready(vec![reply]), bytes);
        }
    }

    fn push_entry(&mut self, entry: Entry, bytes: usize) {
        let replies = if let Entry::Gated(gated, _) = &entry { gated.commands as u64 } else { 1 };
        // A notice, or an error of the protocol, answers no request.
        let answered = replies.min(self.unanswered);
        self.unanswered -= answered;
        self.traffic.requests += answered;
        let bytes = bytes + 2 * size_of::<Entry>();
        self.waiting_bytes += bytes;
        self.waiting.push_back((entry, bytes));
    }

    /// When the requests that are being run must have their replies.
    fn deadline(&mut self) -> Instant {
        if self.stall.is_on() {
            self.flight.excuse_stall();
        }
        self.flight.deadline()
    }

    /// Whether a write may run: its client cannot have given up on it, or on a request ahead of it.
    pub fn may_write(&mut self) -> bool {
        let own = self.deadline();
        let ahead =
            if let Some((Entry::Gated(_, it), _)) = self.waiting.get(self.cleared) { *it } else { own };
        self.flight.arrival.may_write(self.flight.woke())
            && Instant::now() < ahead
            && !self.has_relay_been_away()
    }

    /// Whether the host that relays the client has been paused or cut off since it opened this tunnel, or may be about to
    /// give up what it has sent.
    pub fn has_relay_been_away(&mut self) -> bool {
        self.has_relay_been_away = self.relayer.as_ref().is_some_and(|relayer| {
            !relayer.has_stayed() || Instant::now() >= relayer.moment(*self.relays_deadline.lock())
        });
        self.has_relay_been_away
    }

    /// Waits for input, with every request so far run. Unless it `is_within_request`, a flight may begin.
    pub fn poll_listen(&mut self, context: &mut Context, is_within_request: bool) -> Poll<()> {
        let (before, is_owed) = (self.input.len(), self.backlog_bytes() > 0);
        let is_between_requests = !is_within_request && before == 0;
        let expects_bulk = self.tenant.is_some() && (is_within_request || self.is_input_deep);
        if self.poll_receive(context, expects_bulk).is_pending() {
            self.flight.note_silence(context);
            self.is_between_requests = is_between_requests && self.flight.is_listening;
            return Poll::Pending;
        }
        self.flight.note_input(self.input.len() - before, is_owed);
        if is_between_requests && !is_owed && self.tenant.is_some() && self.direct.is_some() {
            self.first.note_input(self.input.len(), true);
        }
        Poll::Ready(())
    }

    /// The memory held by requests that have run and whose replies the client has not taken.
    pub fn backlog_bytes(&self) -> usize {
        self.waiting_bytes + self.output.len()
    }

    pub fn input_bytes(&self) -> usize {
        self.input_bytes
    }

    /// Whether the tenant has room for more input than has been parsed, which may double the buffer.
    pub fn may_read_ahead(&self) -> bool {
        let has_room = |(session, _): &(Session, _)| {
            self.input.capacity() - self.input.len() >= BULK_READ_BYTES
                || session.share().try_charge(self.input_bytes + BULK_READ_BYTES).is_ok()
        };
        !self.is_input_ended && self.tenant.as_ref().is_some_and(has_room)
    }

    /// Sends every reply that may leave, as far as the client takes them.
    pub fn send(&mut self, context: &mut Context) {
        self.clear(context);
        // Only for these writes, since the connection may go on as a relay or a volume.
        let is_harmless = !self.flight.has_written && !self.is_in_transaction;
        self.direct.iter().for_each(|client| client.allow_shedding(is_harmless));
        self.write(context);
        self.direct.iter().for_each(|client| client.allow_shedding(false));
    }

    fn write(&mut self, context: &mut Context) {
        while !self.is_broken {
            self.encode(WRITE_BYTES);
            let sent = if !self.output.is_empty() {
                Pin::new(&mut self.stream).poll_write(context, &self.output).map_ok(|count| {
                    self.output.advance(count);
                    self.is_unflushed = true;
                    self.traffic.sent_bytes += count as u64;
                    count
                })
            } else if self.is_unflushed {
                Pin::new(&mut self.stream).poll_flush(context).map_ok(|()| {
                    self.is_unflushed = false;
                    self.count_traffic();
                    self.shrink();
                    usize::MAX
                })
            } else {
                return;
            };
            match sent {
                Poll::Ready(result) => {
                    self.is_broken = result.is_err();
                    self.is_shed =
                        result.as_ref().is_err_and(|it| it.get_ref().is_some_and(|it| it.is::<Exhausted>()));
                    self.deadline();
                    self.stall.note_taken(result.unwrap_or(0));
                }
                Poll::Pending => {
                    if !self.flight.is_past(self.stall.note_full(), context) {
                        return;
                    }
                    // A relay takes replies in bursts, and only it can tell whether its client is reading.
                    // It may have paused just now, so it must be unheard twice in a row.
                    let is_unheard = !self.relayer.as_ref().is_some_and(Relayer::is_waiting);
                    let was_unheard = std::mem::replace(&mut self.was_relay_unheard, is_unheard);
                    self.is_broken = is_unheard && (was_unheard || self.relayer.is_none());
                    self.stall.note_taken(0);
                }
            }
        }
    }

    /// Takes replies from the gate as soon as it lets them go, even if the client is slow, since the ledger's time at
    /// that moment is a part of the answer.
    fn clear(&mut self, context: &mut Context) {
        while let Some((entry, _)) = self.waiting.get_mut(self.cleared) {
            if let Entry::Gated(gated, deadline) = entry {
                let outcome = match gated.poll(context) {
                    Poll::Ready(outcome) => outcome,
                    Poll::Pending if self.flight.has_written && self.flight.is_past(*deadline, context) => {
                        Err(Error::Unknown(format!(
                            "the write may or may not take effect: {}",
                            flight::lateness()
                        )))
                    }
                    Poll::Pending => break,
                };
                self.first.may_have_effect |=
                    gated.writers != 0 && matches!(outcome, Ok(_) | Err(Error::Unknown(_)));
                self.flight.active = Instant::now();
                if outcome.is_ok() {
                    self.flight.renew();
                }
                let (_, shared) = self.tenant.as_ref().expect("only a tenant has transactions");
                *entry = Entry::Ready(gated.replies(outcome, shared));
            }
            if let Entry::Ready(replies) = entry {
                let error =
                    if let Some(Reply::Error(why)) = replies.first() { Some(why.as_bytes()) } else { None };
                if let Some(instead) = self.first.note_reply(error) {
                    replies[0] = Reply::Line(instead.into());
                }
            }
            self.cleared += 1;
        }
        if self.first.is_held() {
            self.judge_first(context);
        }
    }

    fn judge_first(&mut self, context: &mut Context) {
        let is_settled = self.is_between_requests && !awaits_write(&self.waiting);
        let received_bytes = self.direct.as_ref().map_or(0, |client| client.received_bytes());
        if let Some((Entry::Ready(replies), _)) = self.waiting.front_mut()
            && let Some(Reply::Error(why)) = replies.first()
            && let Poll::Ready(line) =
                self.first.poll_line(context, why, received_bytes, is_settled, self.flight.has_one_time_out)
        {
            replies[0] = Reply::Line(line.into());
        }
    }

    /// Encodes the replies that may leave, until the output has `limit` bytes.
    fn encode(&mut self, limit: usize) {
        let cursors = self.tenant.as_ref().map(|(_, shared)| &shared.cursors);
        let mut output = Output { bytes: &mut self.output, dialect: self.dialect, cursors };
        loop {
            let before = output.bytes.len();
            let is_finished = self.encoder.write(&mut output, limit);
            if self.encoding.is_unbilled {
                self.unbilled.sent_bytes += (output.bytes.len() - before) as u64;
            }
            if !is_finished {
                return;
            }
            self.waiting_bytes -= std::mem::take(&mut self.encoding).bytes;
            let next =
                if self.cleared > 0 && !self.first.is_held() { self.waiting.pop_front() } else { None };
            let Some((Entry::Ready(replies), bytes)) = next else { return };
            self.encoding = Encoding { bytes, is_unbilled: self.unbilled_replies > 0 };
            self.unbilled_replies = self.unbilled_replies.saturating_sub(replies.len() as u64);
            self.encoder.begin(replies);
            self.cleared -= 1;
        }
    }

    /// An empty buffer keeps its whole allocation, which no charge would count.
    fn shrink(&mut self) {
        if self.output.try_reclaim(SMALL_BUFFER_BYTES + 1) {
            self.output = BytesMut::new();
        }
        if self.waiting.is_empty() {
            self.flight.rest();
            self.waiting.shrink_to(SMALL_BUFFER_BYTES / size_of::<Entry>());
        }
    }

    fn count_traffic(&mut self) {
        if let Some((session, _)) = &self.tenant {
            let bill = |counted: &mut u64, unbilled: &mut u64| {
                let excused = (*counted).min(*unbilled);
                *unbilled -= excused;
                std::mem::take(counted) - excused
            };
            let Self { traffic, unbilled, .. } = self;
            session.count(Traffic {
                requests: bill(&mut traffic.requests, &mut unbilled.requests),
                received_bytes: bill(&mut traffic.received_bytes, &mut unbilled.received_bytes),
                sent_bytes: bill(&mut traffic.sent_bytes, &mut unbilled.sent_bytes),
            });
        }
    }

    /// Ready when there is more input, or its end. It reads again while the buffer fills, up to one TLS record, so that
    /// a short pipeline is not cut into two transactions.
    pub fn poll_receive(&mut self, context: &mut Context, expects_bulk: bool) -> Poll<()> {
        ready!(self.poll_read(context, if expects_bulk { BULK_READ_BYTES } else { SMALL_BUFFER_BYTES / 2 }));
        while self.input.len() == self.input.capacity()
            && self.input.len() < BULK_READ_BYTES
            && self.tenant.is_some()
            && self.poll_read(context, self.input.len()).is_ready()
        {}
        self.is_input_deep |= self.input.len() == self.input.capacity();
        Poll::Ready(())
    }

    fn poll_read(&mut self, context: &mut Context, room_bytes: usize) -> Poll<()> {
        self.input.reserve(room_bytes);
        self.input_bytes = self.input_bytes.max(self.input.capacity());
        let Poll::Ready(count) = pin!(self.stream.read_buf(&mut self.input)).poll(context) else {
            if self.input.len() < SMALL_BUFFER_BYTES && self.input_bytes > SMALL_BUFFER_BYTES {
                (self.input, self.input_bytes) = (BytesMut::from(&self.input[..]), self.input.len());
            }
            self.is_input_deep = false;
            return Poll::Pending;
        };
        let count = count.unwrap_or(0);
        self.traffic.received_bytes += count as u64;
        self.first.note_input(count, false);
        self.is_between_requests = false;
        (self.arrived, self.now, self.is_input_ended) = (None, None, count == 0);
        Poll::Ready(())
    }

    /// Counts some of what the client is sending as refused, with all that `parser` has yet to finish.
    pub fn poll_shed(&mut self, context: &mut Context, parser: &mut Parser) -> Poll<()> {
        let Some((session, _)) = &self.tenant else { return Poll::Pending };
        self.stream.poll_shed(context, session.share(), || {
            let mut unparsed = std::mem::take(&mut self.input);
            if let begun @ [_, ..] = &parser.unparse()[..] {
                unparsed = Bytes::from([begun, &unparsed].concat()).into();
            }
            self.input_bytes = 0;
            (std::mem::replace(parser, Parser::logged_in()), unparsed)
        })
    }

    /// Reads what takes no waiting, as far as the tenant has room for it.
    pub async fn read_what_has_come(&mut self) {
        poll_fn(|context| {
            while self.input.len() < SHARED_WAIT_BYTES
                && self.may_read_ahead()
                && self.poll_receive(context, true).is_ready()
            {}
            Poll::Ready(())
        })
        .await;
    }

    /// Awaits `work`, without holding up the replies that are ahead of it.
    pub async fn sending_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let poll = work.as_mut().poll(context);
            if poll.is_pending() {
                self.send(context);
            }
            poll
        })
        .await
    }

    /// [`sending_during`](Self::sending_during), but it drops `work` rather than let the client give up on a write, or
    /// keep the memory of a connection that has been shed.
    pub async fn in_time<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Error> {
        let (mut work, mut has_waited) = (pin!(work), false);
        // Work that begins after an absence has no write.
        let watches_relay = self.flight.has_written && !self.has_relay_been_away;
        poll_fn(|context| {
            // Before the work, which would otherwise go on to write after a pause of this host or of the relay.
            if !(has_waited && (self.is_overdue(context) || watches_relay && self.has_relay_been_away())) {
                if let Poll::Ready(done) = work.as_mut().poll(context) {
                    return Poll::Ready(Ok(done));
                }
                has_waited = true;
                self.send(context);
                if !self.is_shed && !self.is_overdue(context) {
                    return Poll::Pending;
                }
            }
            self.flight.active = Instant::now();
            Poll::Ready(Err(Error::TryAgain(flight::lateness())))
        })
        .await
    }

    /// Whether the deadline has passed, and a write may be at stake. Any input that has not been parsed may hold one.
    fn is_overdue(&mut self, context: &mut Context) -> bool {
        let deadline = self.deadline();
        if !self.flight.is_past(deadline, context) {
            return false;
        }
        if !self.flight.has_written && self.input.is_empty() && !self.is_input_ended {
            let _ = self.poll_receive(context, false);
        }
        self.flight.has_written |= !self.input.is_empty();
        self.flight.has_written
    }

    /// Waits until every reply has been encoded. They may not have left yet.
    pub async fn settle(&mut self) {
        self.send_until(|channel| channel.waiting_bytes == 0).await;
    }

    async fn send_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        poll_fn(|context| {
            self.send(context);
            if self.is_broken || is_done(self) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// Waits until every reply is known, whether or not the client takes any.
    pub async fn pass_gate(&mut self) {
        self.send_until(|channel| channel.cleared == channel.waiting.len()).await;
    }

    /// Gives the connection up, with the replies that have [passed the gate](Self::pass_gate) and not been sent.
    pub fn into_line(mut self) -> Option<(Line, FirstReply, BytesMut)> {
        // The relay goes on holding back a first reply.
        let first = std::mem::replace(&mut self.first, FirstReply::given());
        self.encode(usize::MAX);
        self.traffic.sent_bytes += self.output.len() as u64;
        self.count_traffic();
        let Self { stream, flight, input, output, is_broken, .. } = self;
        (!is_broken).then_some((Line { stream, flight, input }, first, output))
    }

    /// Sends every reply, and gives up the stream with what is left of its input.
    pub async fn finish(mut self) -> Option<(Stream, BytesMut)> {
        // No more of the flight will run.
        self.is_between_requests = true;
        self.send_until(|channel| channel.backlog_bytes() == 0 && !channel.is_unflushed).await;
        self.count_traffic();
        (!self.is_broken).then_some((self.stream.into_stream(), self.input))
    }
}

fn awaits_write(waiting: &VecDeque<(Entry, usize)>) -> bool {
    waiting.iter().any(|(entry, _)| matches!(entry, Entry::Gated(gated, _) if gated.writers != 0))
}

impl Gated {
    fn poll(&mut self, context: &mut Context) -> Poll<Result<(Answers, u64), Error>> {
        self.pending.poll_timed(context).map_ok(|(answers, now)| (answers, now.as_millis()))
    }

    fn replies(&self, outcome: Result<(Answers, u64), Error>, shared: &Shared) -> Vec<Reply> {
        let failure = |error: &Error, index: usize| Reply::failure(error, self.writers >> index & 1 == 1);
        let (Answers { mut replies, presumed }, now) = match outcome {
            Ok(answers) => answers,
            Err(error) => return (0..self.commands).map(|index| failure(&error, index)).collect(),
        };
        if let Some(ticket) = self.ticket {
            shared.timeline.note(ticket, now);
        }
        for (index, _) in presumed.into_iter().filter(|(_, until)| *until < now) {
            let late =
                Error::Unknown("the ledger answered so late that the key may have expired first".into());
            replies[index] = failure(&late, index);
        }
        replies
    }
}

pub async fn close(mut stream: Stream) {
    let linger = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    // The connection is over either way.
    let _ = timeout(LINGER, linger).await;
}
