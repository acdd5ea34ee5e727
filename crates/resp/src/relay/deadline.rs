//! Carries a deadline, on the owner's clock, with each piece of what a relay sends on a tunnel.
//!
//! The owner begins no write after the newest one that it has read, and the relay calls none unknown before it.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BufMut, BytesMut};
use keelbox_machine::Stream;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};

/// A piece's deadline in microseconds, and its length.
const HEADER_BYTES: usize = 16;

/// The relay sets it, and the owner reads it.
pub type Deadline = Arc<Mutex<Duration>>;

/// The relay's end. A write that has been begun must be finished.
pub fn sending(stream: Stream, deadline: Deadline) -> Stream {
    let (reader, writer) = tokio::io::split(stream);
    Box::new(tokio::io::join(reader, Sending { writer, deadline, header: BytesMut::new(), left: 0 }))
}

/// The owner's end.
pub fn receiving(stream: Stream, deadline: Deadline) -> Stream {
    let (reader, writer) = tokio::io::split(stream);
    Box::new(tokio::io::join(Receiving { reader: reader.take(0), deadline, header: Vec::new() }, writer))
}

struct Sending<W> {
    writer: W,
    deadline: Deadline,
    header: BytesMut,
    left: usize,
}

impl<W: AsyncWrite + Unpin> AsyncWrite for Sending<W> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { writer, deadline, header, left } = self.get_mut();
        if *left == 0 {
            header.put_u64(deadline.lock().as_micros() as u64);
            header.put_u64(bytes.len() as u64);
            *left = bytes.len();
        }
        while !header.is_empty() {
            let count = ready!(Pin::new(&mut *writer).poll_write(context, header))?;
            header.advance(count);
        }
        let count = ready!(Pin::new(writer).poll_write(context, &bytes[..bytes.len().min(*left)]))?;
        *left -= count;
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}

struct Receiving<R> {
    reader: Take<R>,
    deadline: Deadline,
    header: Vec<u8>,
}

impl<R: AsyncRead + Unpin> AsyncRead for Receiving<R> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { reader, deadline, header } = self.get_mut();
        while reader.limit() == 0 {
            let mut bytes = [0; HEADER_BYTES];
            let mut rest = ReadBuf::new(&mut bytes[header.len()..]);
            ready!(Pin::new(reader.get_mut()).poll_read(context, &mut rest))?;
            if rest.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            header.extend_from_slice(rest.filled());
            if header.len() == HEADER_BYTES {
                let mut whole = &header[..];
                *deadline.lock() = Duration::from_micros(whole.get_u64());
                reader.set_limit(whole.get_u64());
                header.clear();
            }
        }
        Pin::new(reader).poll_read(context, into)
    }
}
