//! Frames on a stream: a little-endian `u32` length, then that many bytes of postcard.

use std::{io, marker::PhantomData, time::Duration};

use bytes::{Buf, BytesMut};
use keelbox_chain::Digest;
use keelbox_machine::Stream;
use keelbox_seal::Serial;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    time::timeout,
};

use crate::room::Room;

/// The largest message.
pub const MAX_FRAME_BYTES: usize = 64 << 20;
const HEADER_BYTES: usize = 4;
/// The least and the most room made for one read. A frame's buffer grows only as its bytes arrive.
const READ_BYTES: (usize, usize) = (16 << 10, 4 << 20);
/// A send buffer that a burst has grown past this is given back.
const KEPT_BUFFER_BYTES: usize = 4 << 20;

/// A connection to one service of an authenticated peer.
pub struct Link {
    stream: Stream,
    max_incoming_bytes: usize,
    /// The room for replies, if it shares that with its peer's other links.
    pub(crate) shared_room: Option<Room>,
    /// On a link that was accepted, the serial in the dialler's certificate.
    pub serial: Serial,
    /// And that certificate's digest.
    pub certificate: Digest,
}

impl Link {
    /// Frames on `stream`, which the caller has authenticated.
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            max_incoming_bytes: MAX_FRAME_BYTES,
            shared_room: None,
            serial: Serial::default(),
            certificate: Digest::default(),
        }
    }

    /// A longer message is then an error.
    pub fn receiving_at_most(self, max_incoming_bytes: usize) -> Self {
        Self { max_incoming_bytes, ..self }
    }

    /// Such a link also keeps no send buffer while it is idle, since nothing would be charged for that.
    pub(crate) fn sharing(self, room: Room) -> Self {
        Self { shared_room: Some(room), ..self }
    }

    /// The two directions, each with its type of message. The connection closes when both are dropped.
    pub fn split<Out: Serialize, In: DeserializeOwned>(self) -> (Sender<Out>, Receiver<In>) {
        let (reader, writer) = tokio::io::split(self.stream);
        let kept_bytes = if self.shared_room.is_some() { 0 } else { KEPT_BUFFER_BYTES };
        (
            Sender { writer, buffer: Vec::new(), written: 0, kept_bytes, message: PhantomData },
            Receiver {
                reader,
                max_bytes: self.max_incoming_bytes,
                buffer: BytesMut::new(),
                message: PhantomData,
            },
        )
    }

    /// The bare byte stream, for a relay. Writes to it must be flushed.
    pub fn into_stream(self) -> Stream {
        self.stream
    }
}

/// The sending half of a [`Link`].
pub struct Sender<T> {
    writer: WriteHalf<Stream>,
    buffer: Vec<u8>,
    written: usize,
    kept_bytes: usize,
    message: PhantomData<fn(&T)>,
}

impl<T: Serialize> Sender<T> {
    /// Adds a message to those that the next [`flush`](Self::flush) sends. One that is too large is
    /// refused, and leaves the link usable.
    pub fn feed(&mut self, message: &T) -> io::Result<()> {
        encode(message, &mut self.buffer)
    }

    /// The bytes fed and not yet written.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len() - self.written
    }

    /// The same with those that are written, which stay in the buffer until it is empty.
    pub(crate) fn held_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Sends all that was fed. If it is cancelled, the next call carries on.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.written < self.buffer.len() {
            match self.writer.write(&self.buffer[self.written..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => self.written += written,
            }
        }
        self.written = 0;
        self.buffer.clear();
        self.buffer.shrink_to(self.kept_bytes);
        self.writer.flush().await
    }

    /// Feeds one message and flushes.
    pub async fn send(&mut self, message: &T) -> io::Result<()> {
        self.feed(message)?;
        self.flush().await
    }
}

/// The receiving half of a [`Link`].
pub struct Receiver<T> {
    reader: ReadHalf<Stream>,
    max_bytes: usize,
    buffer: BytesMut,
    message: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The next message. A closed link is `UnexpectedEof`. Cancelling loses nothing.
    pub async fn recv(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = self.try_recv()? {
                return Ok(message);
            }
            self.read_more().await?;
        }
    }

    /// [`recv`](Self::recv), unless no byte of it arrives for `patience`. So a long message may take a slow link long.
    pub async fn recv_while_arriving(&mut self, patience: Duration) -> io::Result<T> {
        loop {
            let before = self.buffer.len();
            match timeout(patience, self.recv()).await {
                Err(_) if self.buffer.len() > before => {}
                received => return received?,
            }
        }
    }

    /// [`recv`](Self::recv), or `None` after each `period` in which more of a long message has arrived.
    pub(crate) async fn recv_or_progress(&mut self, period: Duration) -> io::Result<Option<T>> {
        // An idle link needs no timer.
        if self.buffer.is_empty() {
            self.read_more().await?;
        }
        loop {
            let before = self.buffer.len();
            match timeout(period, self.recv()).await {
                Ok(received) => return received.map(Some),
                Err(_) if self.buffer.len() > before => return Ok(None),
                Err(_) => {}
            }
        }
    }

    async fn read_more(&mut self) -> io::Result<()> {
        let missing = self.frame_bytes()?.map_or(0, |frame| frame - self.buffer.len());
        self.buffer.reserve(missing.clamp(READ_BYTES.0, READ_BYTES.1));
        match self.reader.read_buf(&mut self.buffer).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the link")),
            _ => Ok(()),
        }
    }

    /// The next message, if it has been read already.
    pub fn try_recv(&mut self) -> io::Result<Option<T>> {
        let Some(frame) = self.frame_bytes()?.filter(|&frame| frame <= self.buffer.len()) else {
            return Ok(None);
        };
        let message = decode(&self.buffer[HEADER_BYTES..frame])?;
        self.buffer.advance(frame);
        Ok(Some(message))
    }

    /// The bytes that have been read of messages that are yet to be returned.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The size of the next frame with its header, once the header is in.
    fn frame_bytes(&self) -> io::Result<Option<usize>> {
        let Some(header) = self.buffer.first_chunk() else { return Ok(None) };
        Ok(Some(HEADER_BYTES + within(u32::from_le_bytes(*header) as usize, self.max_bytes)?))
    }
}

/// Sends two frames of a greeting, in one piece.
pub(crate) async fn write_two(
    stream: &mut Stream,
    first: &impl Serialize,
    second: &impl Serialize,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    encode(first, &mut buffer)?;
    encode(second, &mut buffer)?;
    stream.write_all(&buffer).await?;
    stream.flush().await
}

/// Reads one frame of a greeting, and not a byte more, so that the stream can be handed on. It passes over whatever
/// a later release has added to the frame.
pub(crate) async fn read_one<T: DeserializeOwned>(stream: &mut Stream, max_bytes: usize) -> io::Result<T> {
    Ok(read_extended::<T, ()>(stream, max_bytes).await?.0)
}

/// The same, with what follows in the frame, unless an earlier release has sent it.
pub(crate) async fn read_extended<T: DeserializeOwned, Added: DeserializeOwned>(
    stream: &mut Stream,
    max_bytes: usize,
) -> io::Result<(T, Option<Added>)> {
    let mut body = vec![0; within(stream.read_u32_le().await? as usize, max_bytes)?];
    stream.read_exact(&mut body).await?;
    let (first, rest) = postcard::take_from_bytes(&body).map_err(invalid)?;
    Ok((first, (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose().map_err(invalid)?))
}

fn encode(message: &impl Serialize, buffer: &mut Vec<u8>) -> io::Result<()> {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    let encoded = postcard::to_io(message, &mut *buffer).map(drop).map_err(invalid);
    match encoded.and_then(|()| within(buffer.len() - start - HEADER_BYTES, MAX_FRAME_BYTES)) {
        Ok(bytes) => {
            buffer[start..][..HEADER_BYTES].copy_from_slice(&(bytes as u32).to_le_bytes());
            Ok(())
        }
        Err(error) => {
            buffer.truncate(start);
            Err(error)
        }
    }
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(body).map_err(invalid)? {
        (message, []) => Ok(message),
        _ => Err(invalid("a frame has bytes after its message")),
    }
}

fn within(bytes: usize, limit: usize) -> io::Result<usize> {
    if bytes > limit {
        return Err(invalid(format!("a frame of {bytes} bytes is over the limit of {limit}")));
    }
    Ok(bytes)
}

fn invalid(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
