//! Moves bytes between a trunk's link and its [`Switch`]. An idle one holds no buffer of its own.

use std::{
    io,
    mem::MaybeUninit,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use keelbox_shares::Charge;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::Instant,
};

use super::{
    frame::{TrunkFrame, TunnelNumber},
    presence::PAUSE,
    switch::Switch,
};

/// What the link itself takes at one end, with its TLS.
pub(super) const IDLE_BYTES: usize = 48 << 10;
/// One record of TLS, behind the start of a frame.
const READ_BYTES: usize = (16 << 10) + MAX_FRAME_BYTES;
/// Without the bytes of a tunnel. The longest has a time for each of the ledger's groups.
const MAX_FRAME_BYTES: usize = 8 << 10;
/// Only the frames for thousands of tunnels that nobody reads could make a batch so long.
const BACKLOG_BYTES: usize = 1 << 20;
/// So many reads, or a quarter as many writes, and then other tasks have their turn.
const TURN_READS: usize = 16;

/// Dropping it breaks all the tunnels.
pub(super) struct Pump<S> {
    stream: S,
    switch: Arc<Switch>,
    /// The start of a frame.
    unparsed: Vec<u8>,
    /// So many of the next bytes are this tunnel's.
    arriving: (TunnelNumber, usize),
    write: Vec<u8>,
    written_bytes: usize,
    is_flushed: bool,
    charge: Charge,
    shrunk: Instant,
    /// How many reads have brought anything.
    pub reads: u64,
    /// What they have brought, since whoever asks last took this.
    pub read_bytes: usize,
    /// How often a tunnel's bytes have come.
    pub deliveries: u64,
    /// The other end has shut its side down, and may still be reading.
    pub is_closed: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Pump<S> {
    pub fn new(stream: S, switch: Arc<Switch>, mut charge: Charge) -> Self {
        let (unparsed, arriving, write) = Default::default();
        charge.force(IDLE_BYTES);
        Self {
            stream,
            switch,
            unparsed,
            arriving,
            write,
            written_bytes: 0,
            is_flushed: false,
            charge,
            shrunk: Instant::now(),
            reads: 0,
            read_bytes: 0,
            deliveries: 0,
            is_closed: false,
        }
    }

    /// Charges what has yet to be sent, and says whether that is too much. It is for a peer that may ask and never read.
    pub fn is_overloaded(&mut self) -> bool {
        let (batch_bytes, line_bytes) = self.switch.unsent_bytes();
        self.charge.force(IDLE_BYTES + batch_bytes + line_bytes + self.write.capacity());
        batch_bytes + line_bytes > BACKLOG_BYTES
            && (batch_bytes > BACKLOG_BYTES || !self.charge.is_within_share())
    }

    /// Passes each frame that has come to `take`, but for the tunnels' bytes.
    pub fn receive(
        &mut self,
        context: &mut Context,
        mut take: impl FnMut(TrunkFrame) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut buffer = [MaybeUninit::uninit(); READ_BYTES];
        for _ in 0..TURN_READS {
            let mut read = ReadBuf::uninit(&mut buffer);
            read.put_slice(&self.unparsed);
            if Pin::new(&mut self.stream).poll_read(context, &mut read)?.is_pending() {
                return Ok(());
            } else if read.filled().len() == self.unparsed.len() {
                self.is_closed = true;
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.reads += 1;
            self.read_bytes = self.read_bytes.saturating_add(read.filled().len());
            self.unparsed = self.parse(read.filled(), &mut take)?.to_vec();
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    /// Returns what is left.
    fn parse<'a>(
        &mut self,
        mut bytes: &'a [u8],
        mut take: impl FnMut(TrunkFrame) -> io::Result<()>,
    ) -> io::Result<&'a [u8]> {
        while !bytes.is_empty() {
            bytes = match self.arriving {
                (_, 0) => match postcard::take_from_bytes(bytes) {
                    Ok((TrunkFrame::Data(tunnel, len), rest)) => {
                        self.arriving = (tunnel, len);
                        rest
                    }
                    Ok((frame, rest)) => take(frame).map(|()| rest)?,
                    Err(postcard::Error::DeserializeUnexpectedEnd) if bytes.len() < MAX_FRAME_BYTES => break,
                    Err(error) => return Err(io::Error::new(io::ErrorKind::InvalidData, error)),
                },
                (tunnel, len) => {
                    let (own, rest) = bytes.split_at(len.min(bytes.len()));
                    self.switch.deliver(tunnel, own);
                    self.deliveries += 1;
                    self.arriving.1 -= own.len();
                    rest
                }
            };
        }
        Ok(bytes)
    }

    /// Sends what the link has room for. Each write takes the `rider` along, if there is one. Ready only with an error.
    pub fn poll_send<T>(
        &mut self,
        context: &mut Context,
        now: Instant,
        mut rider: impl FnMut() -> Option<TrunkFrame>,
    ) -> Poll<io::Result<T>> {
        if self.is_flushed && now >= self.shrunk + PAUSE {
            self.shrink(now);
        }
        for _ in 0..TURN_READS / 4 {
            while self.written_bytes < self.write.len() {
                match ready!(
                    Pin::new(&mut self.stream).poll_write(context, &self.write[self.written_bytes..])
                )? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => self.written_bytes += count,
                }
            }
            if !self.is_flushed {
                ready!(Pin::new(&mut self.stream).poll_flush(context))?;
                self.write.clear();
                (self.written_bytes, self.is_flushed) = (0, true);
            }
            let batch_bytes = ready!(self.switch.poll_take(&mut self.write, context));
            rider().inspect(|frame| frame.put(&mut self.write));
            self.charge.force(IDLE_BYTES + batch_bytes + self.write.capacity());
            self.is_flushed = false;
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Gives back the memory of a burst.
    fn shrink(&mut self, now: Instant) {
        (self.write, self.shrunk) = (Vec::new(), now);
        self.switch.shrink();
        self.charge.force(IDLE_BYTES);
    }
}

impl<S> Drop for Pump<S> {
    fn drop(&mut self) {
        self.switch.close();
    }
}
