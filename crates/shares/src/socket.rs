//! A client's socket, under its TLS.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use futures::FutureExt;
use keelbox_machine::Stream;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    task::coop::unconstrained,
    time::Instant,
};

use crate::{Charge, Client, Exhausted, Share, Shed, outlet::UNSENT_BYTES};

/// rustls reads 4 KiB at a time, so a buffer under it saves most system calls of a large transfer.
const READ_AHEAD_BYTES: usize = 64 << 10;
/// More than a client's first message in TLS.
const GREETING_BYTES: usize = 4 << 10;

/// A connection that has had no handshake, and what has been read from it.
pub(crate) struct Newcomer {
    pub came: Instant,
    stream: Stream,
    greeting: BytesMut,
}

impl Newcomer {
    pub fn new(stream: Stream) -> Self {
        Self { came: Instant::now(), stream, greeting: BytesMut::new() }
    }

    /// Whether its client has hung up, as far as that shows without a wait. What it has sent can still be read.
    pub fn has_gone(&mut self) -> bool {
        reaches_end(&mut self.stream, &mut self.greeting)
    }
}

/// Adds to a `greeting` what has come, and says whether the stream ends behind that.
fn reaches_end(stream: &mut Stream, greeting: &mut BytesMut) -> bool {
    let mut buffer = [0; GREETING_BYTES];
    while greeting.len() < GREETING_BYTES {
        match unconstrained(stream.read(&mut buffer)).now_or_never() {
            Some(Ok(count @ 1..)) => greeting.extend_from_slice(&buffer[..count]),
            end => return end.is_some(),
        }
    }
    false
}

/// Counts what a stranger sends, and reads ahead for a tenant that sends in bulk and has room for it.
pub(crate) struct Socket {
    stream: Stream,
    pub client: Client,
    /// What was read before the handshake.
    greeting: BytesMut,
    ahead: Option<(BytesMut, Charge)>,
    /// Held from when the socket is full until it has been flushed.
    unsent: Option<(Share, Shed)>,
}

impl Socket {
    pub fn new(Newcomer { stream, greeting, .. }: Newcomer, client: Client) -> Self {
        client.note_received(greeting.len());
        Self { stream, client, greeting, ahead: None, unsent: None }
    }

    /// Waits for the client's first bytes, and fails if it has hung up since it sent them. They can still be read.
    pub async fn require_open(&mut self) -> io::Result<()> {
        let Self { stream, client, greeting, .. } = self;
        let known_bytes = greeting.len();
        if known_bytes == 0 {
            greeting.reserve(GREETING_BYTES);
            stream.read_buf(greeting).await?;
        }
        let has_gone = reaches_end(stream, greeting);
        client.note_received(greeting.len() - known_bytes);
        if has_gone { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    /// What a client leaves unread cannot be refused, so its connection ends before that takes other tenants' room.
    fn charge_if_full(
        &mut self,
        context: &mut Context,
        written: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let Poll::Ready(result) = &written {
            self.unsent.iter_mut().for_each(|(_, shed)| shed.note_progress(*result.as_ref().unwrap_or(&0)));
            return written;
        }
        if self.unsent.is_none() {
            match self.client.tenant() {
                Some(share) => self.unsent = Some((share, Shed::default())),
                None => self.client.charge_stranger(UNSENT_BYTES),
            }
        }
        let Some((share, shed)) = &mut self.unsent else { return Poll::Pending };
        if !share.is_in_others_part() {
            if !self.client.may_be_shed() {
                *shed = Shed::default();
                return Poll::Pending;
            }
            ready!(shed.poll(context, share));
        }
        Poll::Ready(Err(io::Error::other(Exhausted)))
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, client, greeting, ahead, .. } = self.get_mut();
        if !greeting.is_empty() {
            let (read, rest) = greeting.split_at(greeting.len().min(into.remaining()));
            into.put_slice(read);
            // A copy, so that nothing is kept once all has been read.
            *greeting = rest.into();
            return Poll::Ready(Ok(()));
        }
        if let Some((buffer, _)) = ahead {
            if buffer.is_empty() {
                buffer.reserve(READ_AHEAD_BYTES);
                let Poll::Ready(read) = std::pin::pin!(stream.read_buf(buffer)).poll(context) else {
                    *ahead = None;
                    return Poll::Pending;
                };
                client.note_received(read?);
            }
            let count = buffer.len().min(into.remaining());
            into.put_slice(&buffer[..count]);
            buffer.advance(count);
            return Poll::Ready(Ok(()));
        }
        let room = into.remaining();
        ready!(Pin::new(stream).poll_read(context, into))?;
        client.note_received(room - into.remaining());
        if into.remaining() == 0 && !client.is_relayed() {
            let charge = client.tenant().and_then(|share| share.try_charge(READ_AHEAD_BYTES).ok());
            *ahead = charge.map(|charge| (BytesMut::new(), charge));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.charge_if_full(context, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.charge_if_full(context, written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(context);
        self.unsent.take_if(|_| flushed.is_ready());
        self.charge_if_full(context, flushed.map_ok(|()| 0)).map_ok(drop)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.client.closes_first() {
            return self.poll_flush(context);
        }
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
