//! A connection's bytes: what the client has sent, and its replies, in order, on their way out.

use std::{
    collections::VecDeque,
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use keelbox_enclave::{Arrived, Error, FREE_BYTES, LedgerTime, Pending, Session, Traffic};
use keelbox_machine::Stream;
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::{Instant, Sleep, sleep, timeout},
};

use crate::{
    flight::{self, Flight},
    reply::{Dialect, Encoder, Output, Reply},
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
/// What a cut flight's replies may hold while they are kept back. More would stop the connection from reading.
const HELD_BACK_BYTES: usize = FREE_BYTES / 4;
/// A client that takes none of its replies for this long is dropped.
pub const STALL_LIMIT: Duration = Duration::from_secs(60);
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

pub struct Channel {
    stream: Stream,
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
    /// Change these only when no reply is waiting.
    pub dialect: Dialect,
    pub tenant: Option<(Session, Arc<Shared>)>,
    pub flight: Flight,
    /// The caller needs every reply out, even of a cut flight.
    is_settling: bool,
    /// What has yet to be counted toward the tenant's bill.
    pub traffic: Traffic,
    /// Each with the memory that it and its request hold.
    waiting: VecDeque<(Entry, usize)>,
    /// How many of them, from the front, have passed the gate.
    cleared: usize,
    encoder: Encoder,
    /// The memory of the entry that is being encoded.
    encoding_bytes: usize,
    waiting_bytes: usize,
    output: BytesMut,
    is_unflushed: bool,
    /// Runs while the client takes nothing.
    stall: Option<Pin<Box<Sleep>>>,
}

impl Channel {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            input: BytesMut::new(),
            input_bytes: 0,
            is_input_deep: false,
            arrived: None,
            now: None,
            is_input_ended: false,
            is_broken: false,
            dialect: Dialect::Resp2,
            tenant: None,
            flight: Flight::new(),
            is_settling: false,
            traffic: Traffic::default(),
            waiting: VecDeque::new(),
            cleared: 0,
            encoder: Encoder::default(),
            encoding_bytes: 0,
            waiting_bytes: 0,
            output: BytesMut::new(),
            is_unflushed: false,
            stall: None,
        }
    }

    pub fn push(&mut self, gated: Gated, bytes: usize) {
        self.flight.has_written |= gated.writers != 0 && !gated.pending.is_failed();
        self.cut_if_late();
        self.push_entry(Entry::Gated(gated, self.flight.deadline()), bytes);
    }

    pub fn reply(&mut self, reply: Reply) {
        let bytes = reply.bytes();
        self.push_entry(Entry::Ready(vec![reply]), bytes);
    }

    fn push_entry(&mut self, entry: Entry, bytes: usize) {
        let bytes = bytes + 2 * size_of::<Entry>();
        self.waiting_bytes += bytes;
        self.waiting.push_back((entry, bytes));
    }

    /// Time in which the client takes no replies is no silence.
    fn cut_if_late(&mut self) {
        if self.is_stalled() {
            self.flight.renew();
        }
        self.flight.cut_if_late();
    }

    /// Whether another write of this flight may run.
    pub async fn may_write(&mut self) -> bool {
        if self.flight.is_first_owed && !self.waiting.is_empty() {
            poll_fn(|context| {
                self.clear(context);
                Poll::Ready(())
            })
            .await;
        }
        self.cut_if_late();
        !self.flight.is_cut()
    }

    /// Notes input that the connection was waiting for. It `is_fresh` if it cannot have lain unread, and `may_begin` a
    /// flight if it continues nothing.
    pub fn note_arrival(&mut self, is_fresh: bool, may_begin: bool) {
        let is_owed = self.backlog_bytes() > 0;
        if self.flight.is_cut() {
        } else if may_begin && !is_owed {
            self.flight = Flight::new();
        } else if is_fresh || !is_owed {
            self.flight.renew();
        }
    }

    /// Lets a cut flight's replies go once it has ended. Call it when all input has been read and run.
    pub fn mend_flight(&mut self, is_within_request: bool, context: &mut Context) {
        if self.flight.is_cut()
            && !awaits_write(&self.waiting)
            && self.flight.mend(is_within_request, context)
        {
            self.send(context);
        }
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

    /// The client is not taking its replies.
    pub fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }

    /// Sends every reply that may leave, as far as the client takes them.
    pub fn send(&mut self, context: &mut Context) {
        self.clear(context);
        while !self.is_broken {
            self.encode();
            let sent = if !self.output.is_empty() {
                Pin::new(&mut self.stream).poll_write(context, &self.output).map_ok(|count| {
                    self.output.advance(count);
                    self.is_unflushed = true;
                    self.traffic.sent_bytes += count as u64;
                })
            } else if self.is_unflushed {
                Pin::new(&mut self.stream).poll_flush(context).map_ok(|()| {
                    self.is_unflushed = false;
                    self.count_traffic();
                    self.shrink();
                })
            } else {
                return;
            };
            match sent {
                Poll::Ready(result) => {
                    self.is_broken = result.is_err();
                    if self.stall.take().is_some() {
                        self.flight.renew();
                    }
                }
                Poll::Pending => {
                    let stall = self.stall.get_or_insert_with(|| Box::pin(sleep(STALL_LIMIT)));
                    self.is_broken = stall.as_mut().poll(context).is_ready();
                    return;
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
                    Poll::Pending => return,
                };
                self.flight.may_have_effect |=
                    gated.writers != 0 && matches!(outcome, Ok(_) | Err(Error::Unknown(_)));
                if outcome.is_ok() {
                    self.flight.renew();
                }
                let (_, shared) = self.tenant.as_ref().expect("only a tenant has transactions");
                *entry = Entry::Ready(gated.replies(outcome, shared));
            }
            if let (Entry::Ready(replies), Some(_)) = (entry, &self.tenant) {
                replies.first().inspect(|reply| self.flight.note(reply));
            }
            self.cleared += 1;
        }
    }

    fn encode(&mut self) {
        let cursors = self.tenant.as_ref().map(|(_, shared)| &shared.cursors);
        let mut output = Output { bytes: &mut self.output, dialect: self.dialect, cursors };
        while self.encoder.write(&mut output, WRITE_BYTES) {
            self.waiting_bytes -= std::mem::take(&mut self.encoding_bytes);
            let is_held_back = self.flight.is_cut()
                && !self.is_settling
                && self.waiting_bytes < HELD_BACK_BYTES
                || self.flight.is_first_in_doubt && (awaits_write(&self.waiting) || self.flight.is_write_due);
            let next = if self.cleared > 0 && !is_held_back { self.waiting.pop_front() } else { None };
            let Some((Entry::Ready(mut replies), bytes)) = next else { return };
            replies.iter_mut().take(1).for_each(|first| self.flight.settle_first(first));
            self.encoder.begin(replies);
            (self.cleared, self.encoding_bytes) = (self.cleared - 1, bytes);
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
            session.count(std::mem::take(&mut self.traffic));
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
        self.flight.hear(count);
        (self.arrived, self.now, self.is_input_ended) = (None, None, count == 0);
        Poll::Ready(())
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

    /// [`sending_during`](Self::sending_during), but it drops `work` rather than let the client give up on a write.
    pub async fn in_time<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Error> {
        let mut work = pin!(work);
        poll_fn(|context| {
            if let Poll::Ready(done) = work.as_mut().poll(context) {
                return Poll::Ready(Ok(done));
            }
            self.send(context);
            let is_watched = self.flight.is_write_at_stake() && !self.is_stalled();
            if is_watched && self.flight.is_past(self.flight.deadline(), context) {
                return Poll::Ready(Err(Error::TryAgain(flight::lateness())));
            }
            Poll::Pending
        })
        .await
    }

    /// Waits until every reply has been encoded. They may not have left yet.
    pub async fn settle(&mut self) {
        self.send_until(|channel| channel.waiting_bytes == 0).await;
    }

    async fn send_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        self.is_settling = true;
        poll_fn(|context| {
            self.send(context);
            if self.is_broken || is_done(self) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        self.is_settling = false;
    }

    /// Sends every reply, and gives up the stream with what is left of its input.
    pub async fn finish(mut self) -> Option<(Stream, BytesMut)> {
        self.send_until(|channel| channel.backlog_bytes() == 0 && !channel.is_unflushed).await;
        self.count_traffic();
        (!self.is_broken).then_some((self.stream, self.input))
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
