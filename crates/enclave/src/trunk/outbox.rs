//! What one end of a trunk has yet to send, and how much more each tunnel may. No I/O.
//!
//! A tunnel's bytes go straight into the **batch**, which is the link's next write. If that is full, the tunnel leaves one
//! **piece** in a line, and waits until the piece has gone. So on a slow link the busy tunnels take turns, and hold one piece
//! each. Probes, credits and short requests join the batch, and wait behind none of that.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    task::{Poll, Waker},
};

use super::{
    frame::{TrunkFrame, TunnelNumber},
    inbox::WINDOW_BYTES,
};

/// A batch takes about this much from long writes, as much again from short ones, and as much again from the line.
const BATCH_BYTES: usize = 64 << 10;
const SHORT_BYTES: usize = 2 << 10;
const PIECE_BYTES: usize = 32 << 10;
/// The most that goes ahead of a tunnel's bytes.
const HEADER_BYTES: usize = 16;

pub(super) struct Outbox {
    batch: Vec<u8>,
    line: VecDeque<(TunnelNumber, Vec<u8>)>,
    line_bytes: usize,
    window_bytes: usize,
    senders: BTreeMap<TunnelNumber, Sender>,
    /// The writers that may now go on.
    pub woken: Vec<Waker>,
}

#[derive(Default)]
struct Sender {
    /// Sent, and not yet credited.
    owed_bytes: usize,
    has_piece: bool,
    state: Sending,
    writer: Option<Waker>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Sending {
    #[default]
    Open,
    Shut,
    /// The owner is gone. Its last replies may refuse an upload, and the relay must not fail before it has read them.
    Unheard,
}

impl Outbox {
    pub fn new() -> Self {
        let (batch, line, senders, woken) = Default::default();
        Self { batch, line, line_bytes: 0, window_bytes: WINDOW_BYTES, senders, woken }
    }

    pub fn is_empty(&self) -> bool {
        self.batch.is_empty() && self.line.is_empty()
    }

    pub fn batch_capacity(&self) -> usize {
        self.batch.capacity()
    }

    /// The memory of the batch, and about that of the line.
    pub fn unsent_bytes(&self) -> (usize, usize) {
        (self.batch.len(), self.line_bytes)
    }

    /// Ahead of the line.
    pub fn put(&mut self, frame: &TrunkFrame) {
        frame.put(&mut self.batch);
    }

    /// Behind all of the tunnel's bytes.
    pub fn put_last(&mut self, tunnel: TunnelNumber, frame: &TrunkFrame) {
        let has_piece = self.senders.get(&tunnel).is_some_and(|it| it.has_piece);
        match has_piece.then(|| self.line.iter_mut().rfind(|(of, _)| *of == tunnel)).flatten() {
            Some((_, piece)) => frame.put(piece),
            None => self.put(frame),
        }
    }

    pub fn add(&mut self, tunnel: TunnelNumber) {
        self.senders.insert(tunnel, Sender::default());
    }

    /// Its writes fail from now on. What it has written still goes.
    pub fn remove(&mut self, tunnel: TunnelNumber) {
        self.woken.extend(self.senders.remove(&tunnel).and_then(|it| it.writer));
    }

    /// Its writes succeed from now on, and go nowhere.
    pub fn mute(&mut self, tunnel: TunnelNumber) {
        self.change(tunnel, |sender| sender.state = Sending::Unheard);
    }

    /// All writes fail from now on.
    pub fn close(&mut self) {
        let writers = std::mem::replace(self, Self::new()).senders.into_values();
        self.woken.extend(writers.filter_map(|it| it.writer));
    }

    pub fn credit(&mut self, tunnel: TunnelNumber, bytes: usize) {
        self.change(tunnel, |sender| sender.owed_bytes = sender.owed_bytes.saturating_sub(bytes));
    }

    pub fn set_window(&mut self, bytes: usize) {
        self.window_bytes = bytes;
        self.woken.extend(self.senders.values_mut().filter_map(|it| it.writer.take()));
    }

    fn change(&mut self, tunnel: TunnelNumber, change: impl FnOnce(&mut Sender)) {
        if let Some(sender) = self.senders.get_mut(&tunnel) {
            change(sender);
            self.woken.extend(sender.writer.take());
        }
    }

    pub fn write(&mut self, tunnel: TunnelNumber, bytes: &[u8], writer: &Waker) -> Poll<io::Result<usize>> {
        let sender = match self.senders.get_mut(&tunnel) {
            Some(sender) if sender.state == Sending::Open && !bytes.is_empty() => sender,
            Some(sender) if sender.state != Sending::Shut => return Poll::Ready(Ok(bytes.len())),
            _ => return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into())),
        };
        let count = bytes.len().min(self.window_bytes.saturating_sub(sender.owed_bytes));
        if count == 0 || sender.has_piece {
            sender.writer = Some(writer.clone());
            return Poll::Pending;
        }
        let full_bytes = if count <= SHORT_BYTES { 2 * BATCH_BYTES } else { BATCH_BYTES };
        let (into, count) = match full_bytes.saturating_sub(self.batch.len()) {
            0 => {
                let count = count.min(PIECE_BYTES);
                sender.has_piece = true;
                self.line_bytes += HEADER_BYTES + count;
                (&mut self.line.push_back_mut((tunnel, Vec::with_capacity(HEADER_BYTES + count))).1, count)
            }
            room => (&mut self.batch, count.min(room.max(PIECE_BYTES))),
        };
        TrunkFrame::Data(tunnel, count).put(into);
        into.extend_from_slice(&bytes[..count]);
        sender.owed_bytes += count;
        Poll::Ready(Ok(count))
    }

    pub fn shut(&mut self, tunnel: TunnelNumber) -> io::Result<()> {
        let sender = self.senders.get_mut(&tunnel).ok_or(io::ErrorKind::BrokenPipe)?;
        if sender.state == Sending::Open {
            sender.state = Sending::Shut;
            self.put_last(tunnel, &TrunkFrame::End(tunnel));
        }
        Ok(())
    }

    /// Gives the next write in exchange for an empty buffer.
    pub fn take(&mut self, write: &mut Vec<u8>) {
        std::mem::swap(write, &mut self.batch);
        let full_bytes = write.len() + BATCH_BYTES;
        while write.len() < full_bytes
            && let Some((tunnel, piece)) = self.line.pop_front()
        {
            write.extend_from_slice(&piece);
            self.line_bytes =
                if self.line.is_empty() { 0 } else { self.line_bytes.saturating_sub(piece.len()) };
            self.change(tunnel, |sender| sender.has_piece = false);
        }
    }

    /// Gives back the memory of a burst that is over.
    pub fn shrink(&mut self) {
        self.batch.shrink_to_fit();
        self.line.shrink_to_fit();
    }
}
