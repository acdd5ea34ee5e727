//! Lanes: connections that share one ordered stream of [`Piece`]s.
//!
//! Each has its own credit, so a reader that stalls holds up nobody else, and whoever reads the shared stream never waits.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
};

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// What one end may have sent that the other has not read.
pub const WINDOW_BYTES: usize = 128 << 10;
/// The most in one piece, and the least that is worth a piece of credit.
const PIECE_BYTES: usize = WINDOW_BYTES / 4;
/// While the lanes of one [`Flight`] have this much under way, each may have only one piece.
const FLIGHT_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// A lane's first. The number is a port, or a Redis client's.
    Open(u64),
    Bytes(Bytes),
    /// So many more bytes have been read. A run also sends one of 0 once its program has accepted the lane.
    Credit(u32),
    /// No more bytes will come.
    Close,
    /// A lane's last. Without a close before it, it is a reset.
    End,
    /// The same, from an owner that has acted on none of the lane's bytes.
    Unheard,
    /// The same, since the tenant's share has no room for another lane.
    NoRoom,
}

/// The side of a lane that takes the other end's pieces.
#[derive(Clone, Default)]
pub struct Inlet(Arc<Mutex<State>>);

/// What some lanes have written, in all, that has not been credited.
#[derive(Clone, Default)]
pub struct Flight(Arc<AtomicUsize>);

/// Copies some of the bytes that are being written, once there is memory for them.
type Pack = dyn FnMut(&mut Context, &[u8]) -> Poll<Bytes> + Send + Sync;

#[derive(Default)]
struct State {
    unread: BytesMut,
    /// What has been read since the last credit.
    read_bytes: usize,
    /// What has been written, and not credited.
    written_bytes: usize,
    /// All that has been written, and how much of that has [left](Inlet::let_go).
    offset: u64,
    left_offset: u64,
    is_withdrawn: bool,
    flight: Flight,
    is_unlimited: bool,
    is_closed: bool,
    is_answered: bool,
    last: Option<Piece>,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

/// One end of a lane. Dropping it sends [`Piece::End`].
pub struct Lane {
    inlet: Inlet,
    send: Box<dyn Fn(Piece) + Send + Sync>,
    pack: Box<Pack>,
}

impl Piece {
    pub fn is_last(&self) -> bool {
        matches!(self, Self::End | Self::Unheard | Self::NoRoom)
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        4 * size_of::<Self>() + if let Self::Bytes(bytes) = self { bytes.len() } else { 0 }
    }
}

impl Inlet {
    /// The lane itself. `send` must not wait, and is called with no lock held.
    pub fn lane(&self, send: impl Fn(Piece) + Send + Sync + 'static) -> Lane {
        Lane {
            inlet: self.clone(),
            send: Box::new(send),
            pack: Box::new(|_, bytes| Poll::Ready(Bytes::copy_from_slice(bytes))),
        }
    }

    /// What has come, and has not been read.
    pub fn unread_bytes(&self) -> usize {
        self.0.lock().unread.len()
    }

    pub fn take(&self, piece: Piece) {
        let state = &mut *self.0.lock();
        state.is_answered |= state.last.is_none() && !piece.is_last();
        match piece {
            _ if state.last.is_some() => {}
            Piece::Bytes(bytes) => state.unread.extend_from_slice(&bytes),
            Piece::Credit(bytes) => state.credit(bytes as usize),
            Piece::Close => state.is_closed = true,
            Piece::Open(_) | Piece::End | Piece::Unheard | Piece::NoRoom => state.last = Some(piece),
        }
        state.wake();
    }

    /// Waits until a write would not, and says how much it may take.
    pub async fn room(&self) -> usize {
        poll_fn(|context| self.0.lock().poll_room(context)).await
    }

    /// Lets this end write its last bytes without credit.
    pub fn lift_limit(&self) {
        let state = &mut *self.0.lock();
        state.is_unlimited = true;
        state.wake();
    }

    /// How many bytes have been written.
    pub fn offset(&self) -> u64 {
        self.0.lock().offset
    }

    /// How many of those the other end has yet to read. It does not tell of less than a piece, so that counts as read.
    pub fn backlog_bytes(&self) -> u64 {
        Some(self.0.lock().written_bytes).filter(|&bytes| bytes >= PIECE_BYTES).unwrap_or(0) as u64
    }

    /// Says whether the next piece of so many `bytes` may leave this process, which it then counts as having done.
    pub fn let_go(&self, bytes: usize) -> bool {
        let state = &mut *self.0.lock();
        state.left_offset += if state.is_withdrawn { 0 } else { bytes as u64 };
        !state.is_withdrawn
    }

    /// Says whether no byte past this `offset` has left. If none has, none will.
    pub fn withdraw_past(&self, offset: u64) -> bool {
        let state = &mut *self.0.lock();
        state.is_withdrawn |= state.left_offset <= offset;
        state.is_withdrawn
    }

    /// Whether any piece but a last one has come.
    pub fn is_answered(&self) -> bool {
        self.0.lock().is_answered
    }

    /// The piece that has ended it.
    pub fn last(&self) -> Option<Piece> {
        self.0.lock().last.clone()
    }
}

impl State {
    fn poll_room(&mut self, context: &mut Context) -> Poll<usize> {
        let window = if self.flight.0.load(Relaxed) < FLIGHT_BYTES { WINDOW_BYTES } else { PIECE_BYTES };
        if self.is_unlimited || self.last.is_some() {
            Poll::Ready(PIECE_BYTES)
        } else if self.written_bytes < window {
            Poll::Ready(PIECE_BYTES.min(window - self.written_bytes))
        } else {
            self.writer = Some(context.waker().clone());
            Poll::Pending
        }
    }

    fn credit(&mut self, bytes: usize) {
        let bytes = bytes.min(self.written_bytes);
        self.written_bytes -= bytes;
        self.flight.0.fetch_sub(bytes, Relaxed);
    }

    fn wake(&mut self) {
        [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.credit(usize::MAX);
    }
}

impl Lane {
    /// Call it before any write.
    pub fn sharing(self, flight: &Flight) -> Self {
        self.inlet.0.lock().flight = flight.clone();
        self
    }

    pub fn packed_by(
        mut self,
        pack: impl FnMut(&mut Context, &[u8]) -> Poll<Bytes> + Send + Sync + 'static,
    ) -> Self {
        self.pack = Box::new(pack);
        self
    }

    pub fn inlet(&self) -> Inlet {
        self.inlet.clone()
    }

    /// Tells the end that opened it that somebody is there.
    pub fn answer(&self) {
        (self.send)(Piece::Credit(0));
    }
}

impl AsyncRead for Lane {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut state = self.inlet.0.lock();
        if state.unread.is_empty() && !state.is_closed {
            if state.last.is_some() {
                return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
            }
            state.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let count = state.unread.len().min(buffer.remaining());
        buffer.put_slice(&state.unread[..count]);
        state.unread.advance(count);
        if state.unread.is_empty() {
            state.unread = BytesMut::new();
        }
        state.read_bytes += count;
        if state.read_bytes >= PIECE_BYTES {
            let credit = Piece::Credit(std::mem::take(&mut state.read_bytes) as u32);
            drop(state);
            (self.send)(credit);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Lane {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { inlet, send, pack } = self.get_mut();
        let mut state = inlet.0.lock();
        if state.last.is_some() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let room = ready!(state.poll_room(context));
        let packed = ready!(pack(context, &bytes[..bytes.len().min(room)]));
        let count = packed.len();
        state.written_bytes += count;
        state.offset += count as u64;
        state.flight.0.fetch_add(count, Relaxed);
        drop(state);
        send(Piece::Bytes(packed));
        Poll::Ready(Ok(count))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        (self.send)(Piece::Close);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        (self.send)(Piece::End);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn pair() -> (Lane, Lane) {
        let (one, other) = (Inlet::default(), Inlet::default());
        let (to_one, to_other) = (one.clone(), other.clone());
        (one.lane(move |piece| to_other.take(piece)), other.lane(move |piece| to_one.take(piece)))
    }

    #[test]
    fn a_writer_waits_for_its_reader() {
        let (mut writer, mut reader) = pair();
        let mut bytes = vec![7; WINDOW_BYTES];
        writer.write_all(&bytes).now_or_never().unwrap().unwrap();
        assert!(writer.write(&bytes).now_or_never().is_none());
        reader.read_exact(&mut bytes).now_or_never().unwrap().unwrap();
        writer.write_all(&bytes).now_or_never().unwrap().unwrap();
    }

    #[test]
    fn many_stalled_lanes_hold_a_piece_each_and_stop_no_other() {
        let (flight, mut bytes) = (Flight::default(), vec![7; WINDOW_BYTES]);
        let mut stalled = Vec::new();
        for (writer, reader) in std::iter::repeat_with(pair).take(1000) {
            let mut writer = writer.sharing(&flight);
            writer.write_all(&bytes).now_or_never();
            stalled.push((writer, reader));
        }
        let held_bytes: usize = stalled.iter().map(|(_, reader)| reader.inlet.unread_bytes()).sum();
        assert!(held_bytes <= FLIGHT_BYTES + stalled.len() * PIECE_BYTES);
        let (writer, reader) = stalled.last_mut().unwrap();
        reader.read_exact(&mut bytes[..PIECE_BYTES]).now_or_never().unwrap().unwrap();
        writer.write_all(&bytes[..PIECE_BYTES]).now_or_never().unwrap().unwrap();
        drop(stalled);
        assert_eq!(flight.0.load(Relaxed), 0);
    }

    #[test]
    fn only_a_close_is_an_orderly_end() {
        for closes in [true, false] {
            let ((mut writer, mut reader), mut bytes) = (pair(), Vec::new());
            writer.write_all(b"half").now_or_never().unwrap().unwrap();
            if closes {
                writer.shutdown().now_or_never().unwrap().unwrap();
            }
            drop(writer);
            assert_eq!(reader.read_to_end(&mut bytes).now_or_never().unwrap().is_ok(), closes);
            assert_eq!(bytes, b"half");
        }
    }
}
