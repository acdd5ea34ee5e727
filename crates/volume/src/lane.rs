//! Lanes: connections that share one ordered stream of [`Piece`]s.
//!
//! Each has its own credit, so a reader that stalls holds up nobody else, and whoever reads the shared stream never waits.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// What one end may have sent that the other has not read.
pub const WINDOW_BYTES: usize = 128 << 10;
/// The most in one piece, and the least that is worth a piece of credit.
const PIECE_BYTES: usize = WINDOW_BYTES / 4;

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

#[derive(Default)]
struct State {
    unread: BytesMut,
    /// What has been read since the last credit.
    read_bytes: usize,
    /// What has been written, and not credited.
    written_bytes: usize,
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
        Lane { inlet: self.clone(), send: Box::new(send) }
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
            Piece::Credit(bytes) => state.written_bytes = state.written_bytes.saturating_sub(bytes as usize),
            Piece::Close => state.is_closed = true,
            Piece::Open(_) | Piece::End | Piece::Unheard | Piece::NoRoom => state.last = Some(piece),
        }
        state.wake();
    }

    /// Lets this end write its last bytes without credit.
    pub fn lift_limit(&self) {
        let state = &mut *self.0.lock();
        state.is_unlimited = true;
        state.wake();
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
    fn wake(&mut self) {
        [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
    }
}

impl Lane {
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
        let mut state = self.inlet.0.lock();
        let room = if state.is_unlimited { PIECE_BYTES } else { WINDOW_BYTES - state.written_bytes };
        if state.last.is_some() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        } else if room == 0 {
            state.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let count = bytes.len().min(room).min(PIECE_BYTES);
        state.written_bytes += count;
        drop(state);
        (self.send)(Piece::Bytes(Bytes::copy_from_slice(&bytes[..count])));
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
