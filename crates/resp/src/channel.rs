//! A connection's bytes: what the client has sent, and its replies, in order, on their way out.

use std::{
    collections::VecDeque,
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use keelbox_enclave::{Arrived, Pending};
use keelbox_machine::Stream;
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::{Sleep, sleep, timeout},
};

use crate::{
    budget::FREE_BYTES,
    reply::{Dialect, Encoder, Reply},
    tenants::Shared,
};

const LEAST_READ_BYTES: usize = 2 << 10;
/// One TLS record.
const BULK_READ_BYTES: usize = 16 << 10;
/// A client that takes none of its replies for this long is dropped.
pub const STALL_LIMIT: Duration = Duration::from_secs(60);
/// How long a closing connection goes on reading, since unread input would reset it and destroy the last replies.
const LINGER: Duration = Duration::from_secs(2);

/// Bit `i` is set if command `i` of a transaction may write.
pub type Writers = u128;

pub enum Entry {
    Ready(Reply),
    /// The replies to `commands` commands that ran as one transaction.
    AtGate {
        replies: Pending<Vec<Reply>>,
        commands: usize,
        writers: Writers,
    },
}

pub struct Channel {
    stream: Stream,
    pub input: BytesMut,
    /// Stands for every request in the bytes read so far. Reading more ends it.
    pub arrived: Option<Arrived>,
    /// The client has closed its side. It may still be reading.
    pub is_input_ended: bool,
    /// Nothing more can be sent.
    pub is_broken: bool,
    /// Change these only when no reply is waiting.
    pub dialect: Dialect,
    pub tenant: Option<Arc<Shared>>,
    /// Each with the memory that it and its request hold.
    waiting: VecDeque<(Entry, usize)>,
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
            arrived: None,
            is_input_ended: false,
            is_broken: false,
            dialect: Dialect::Resp2,
            tenant: None,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            output: BytesMut::new(),
            is_unflushed: false,
            stall: None,
        }
    }

    pub fn push(&mut self, entry: Entry, bytes: usize) {
        let bytes = bytes + size_of::<Entry>();
        self.waiting_bytes += bytes;
        self.waiting.push_back((entry, bytes));
    }

    pub fn reply(&mut self, reply: Reply) {
        let bytes = reply.bytes();
        self.push(Entry::Ready(reply), bytes);
    }

    /// The memory held by requests that have run and whose replies the client has not taken.
    pub fn backlog_bytes(&self) -> usize {
        self.waiting_bytes + self.output.len()
    }

    /// The client is not taking its replies.
    pub fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }

    /// Sends every reply that may leave, as far as the client takes them.
    pub fn send(&mut self, context: &mut Context) {
        while !self.is_broken {
            self.encode(context);
            let sent = if !self.output.is_empty() {
                Pin::new(&mut self.stream).poll_write(context, &self.output).map_ok(|count| {
                    self.output.advance(count);
                    self.is_unflushed = true;
                })
            } else if self.is_unflushed {
                Pin::new(&mut self.stream).poll_flush(context).map_ok(|()| self.is_unflushed = false)
            } else {
                return release_if_large(&mut self.output);
            };
            match sent {
                Poll::Ready(result) => (self.is_broken, self.stall) = (result.is_err(), None),
                Poll::Pending => {
                    let stall = self.stall.get_or_insert_with(|| Box::pin(sleep(STALL_LIMIT)));
                    self.is_broken = stall.as_mut().poll(context).is_ready();
                    return;
                }
            }
        }
    }

    fn encode(&mut self, context: &mut Context) {
        let cursors = self.tenant.as_ref().map(|tenant| &tenant.cursors);
        let mut encoder = Encoder { out: &mut self.output, dialect: self.dialect, cursors };
        while encoder.out.len() < FREE_BYTES
            && let Some((entry, bytes)) = self.waiting.front_mut()
        {
            match entry {
                Entry::Ready(reply) => encoder.reply(std::mem::replace(reply, Reply::OK)),
                Entry::AtGate { replies, commands, writers } => match Pin::new(replies).poll(context) {
                    Poll::Pending => return,
                    Poll::Ready(Ok(replies)) => replies.into_iter().for_each(|reply| encoder.reply(reply)),
                    Poll::Ready(Err(error)) => (0..*commands)
                        .for_each(|index| encoder.reply(Reply::failure(&error, *writers >> index & 1 == 1))),
                },
            }
            self.waiting_bytes -= *bytes;
            self.waiting.pop_front();
        }
    }

    /// Reads once. Ready when there is more input, or its end.
    pub fn poll_receive(&mut self, context: &mut Context, expects_bulk: bool) -> Poll<()> {
        release_if_large(&mut self.input);
        self.input.reserve(if expects_bulk { BULK_READ_BYTES } else { LEAST_READ_BYTES });
        let read = pin!(self.stream.read_buf(&mut self.input)).poll(context);
        read.map(|count| (self.arrived, self.is_input_ended) = (None, !matches!(count, Ok(1..))))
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

    /// Waits until every reply has passed the gate. They may not have left yet.
    pub async fn settle(&mut self) {
        self.send_until(|channel| channel.waiting.is_empty()).await;
    }

    async fn send_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        poll_fn(|context| {
            self.send(context);
            if self.is_broken || is_done(self) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// Sends every reply, and gives up the stream with what is left of its input.
    pub async fn finish(mut self) -> Option<(Stream, BytesMut)> {
        self.send_until(|channel| channel.backlog_bytes() == 0 && !channel.is_unflushed).await;
        (!self.is_broken).then_some((self.stream, self.input))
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

/// An empty buffer keeps its whole allocation, which no budget would count.
fn release_if_large(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.try_reclaim(2 * FREE_BYTES) {
        *buffer = BytesMut::new();
    }
}
