//! One end of a tunnel on a trunk, as a stream of bytes.
//!
//! It ends as a TLS connection does: a reader sees a clean end only after `shutdown`, and otherwise an error. What has
//! arrived and is not yet read is charged to the tenant, so an idle tunnel costs next to nothing.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use h2::{FlowControl, Reason, RecvStream, SendStream};
use keelbox_machine::{Stream, in_crew};
use keelbox_shares::{Charge, FREE_BYTES, Share};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use super::{Presence, Relayer, Slot, WINDOW_BYTES, broken};

/// Nothing says when a tenant has room again.
const ROOM_POLL: Duration = Duration::from_millis(100);
/// What a window that is widened leaves of the tenant's share, for its connections to pass their replies on with.
const SPARE_BYTES: usize = 16 << 20;

pub(super) struct End {
    sender: SendStream<Bytes>,
    window: FlowControl,
    inbox: Arc<Mutex<Inbox>>,
    side: Side,
}

enum Side {
    /// It keeps the trunk open.
    Relay(Arc<Slot>),
    Owner(Arc<Presence>),
}

pub(super) struct Inbox {
    /// A copy, since each frame would keep the whole buffer that it was read into.
    bytes: VecDeque<u8>,
    /// So many of them no longer count against the window.
    widened_bytes: usize,
    charge: Charge,
    ending: Option<Ending>,
    reader: Option<Waker>,
    /// This end has been dropped.
    is_deaf: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Clean,
    Broken,
    /// The tenant's unread bytes were crowding the others out.
    Shed,
}

impl Inbox {
    pub fn is_broken(&self) -> bool {
        self.ending == Some(Ending::Broken)
    }

    fn wake_reader(&mut self) {
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }

    fn push(&mut self, frame: &[u8]) {
        let len = self.bytes.len() + frame.len();
        if len > self.bytes.capacity() {
            // Doubling would take twice a full window, or twice an owner's last replies.
            let capacity = if len <= WINDOW_BYTES as usize { len.next_power_of_two() } else { len + len / 8 };
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend(frame);
        self.recharge();
    }

    /// Lets another whole window arrive, if the tenant has room for it. Says whether it had.
    fn widen(&mut self, window: &mut FlowControl) -> bool {
        // Its other tunnels may each have a window on the way, and their connections as much again as it holds.
        let share = self.charge.share();
        let has_room = share.try_charge(share.held_bytes() + SPARE_BYTES).is_ok();
        if has_room {
            let _ = window.release_capacity(self.bytes.len() - self.widened_bytes);
            self.widened_bytes = self.bytes.len();
        }
        has_room
    }

    /// Drops the first bytes, and lets as many more arrive unless the window was widened for them.
    fn consume(&mut self, count: usize, window: &mut FlowControl) {
        let widened_bytes = self.widened_bytes.min(count);
        self.widened_bytes -= widened_bytes;
        let _ = window.release_capacity(count - widened_bytes);
        self.bytes.advance(count);
        self.recharge();
    }

    fn recharge(&mut self) {
        if self.bytes.is_empty() {
            self.bytes = VecDeque::new();
        } else if self.bytes.capacity() > 2 * self.bytes.len().max(WINDOW_BYTES as usize) {
            self.bytes.shrink_to_fit();
        }
        self.charge.force(self.bytes.capacity().saturating_sub(FREE_BYTES));
    }
}

impl End {
    /// The relay's end.
    pub fn near(sender: SendStream<Bytes>, receiver: RecvStream, share: &Share, slot: Arc<Slot>) -> Self {
        Self::new(sender, receiver, share, Side::Relay(slot))
    }

    /// The owner's end.
    pub fn far(
        sender: SendStream<Bytes>,
        receiver: RecvStream,
        share: &Share,
        presence: Arc<Presence>,
    ) -> (Stream, Relayer) {
        let end = Self::new(sender, receiver, share, Side::Owner(presence.clone()));
        let relayer = Relayer::new(presence, end.inbox.clone());
        (Box::new(end), relayer)
    }

    fn new(sender: SendStream<Bytes>, mut receiver: RecvStream, share: &Share, side: Side) -> Self {
        let (bytes, charge) = (VecDeque::new(), share.empty_charge());
        let inbox = Arc::new(Mutex::new(Inbox {
            bytes,
            widened_bytes: 0,
            charge,
            ending: None,
            reader: None,
            is_deaf: false,
        }));
        let window = receiver.flow_control().clone();
        let exiting = match &side {
            Side::Relay(slot) => slot.get().map(|trunk| trunk.exiting.child_token()),
            Side::Owner(_) => None,
        };
        tokio::spawn(in_crew(fill(receiver, inbox.clone(), exiting)));
        Self { sender, window, inbox, side }
    }
}

/// Takes each frame as it arrives, whether or not anybody reads, so that it is counted. It keeps the stream open until
/// the other end has ended it, since a reset from here could overtake the last bytes that were sent.
///
/// A relay is told when the owner is `exiting`. The owner's last replies then do not wait for the client.
async fn fill(mut receiver: RecvStream, inbox: Arc<Mutex<Inbox>>, exiting: Option<CancellationToken>) {
    let is_relay = exiting.is_some();
    let ending = loop {
        let next = match &exiting {
            Some(exiting) if !exiting.is_cancelled() => exiting.run_until_cancelled(receiver.data()).await,
            Some(_) if !inbox.lock().widen(receiver.flow_control()) => {
                timeout(ROOM_POLL, receiver.data()).await.ok()
            }
            _ => Some(receiver.data().await),
        };
        let Some(next) = next else { continue };
        let frame = match next {
            Some(Ok(frame)) => frame,
            None if matches!(receiver.trailers().await, Ok(None)) => break Ending::Clean,
            _ => break Ending::Broken,
        };
        let inbox = &mut *inbox.lock();
        if inbox.is_deaf {
            let _ = receiver.flow_control().release_capacity(frame.len());
            continue;
        }
        inbox.push(&frame);
        // A relay narrows its windows instead. It sheds only if what was on its way by then overflows the pool.
        // Connections with narrow windows hold some memory too, so those cannot stay without limit.
        let must_go = match inbox.bytes.len() {
            _ if !is_relay => inbox.charge.is_crowding_others(),
            unread if unread > FREE_BYTES => inbox.charge.is_past_pool(8),
            unread => unread > FREE_BYTES / 2 && inbox.charge.is_past_pool(9),
        };
        if must_go {
            inbox.bytes.clear();
            inbox.recharge();
            break Ending::Shed;
        }
        inbox.wake_reader();
    };
    let inbox = &mut *inbox.lock();
    inbox.ending = Some(ending);
    inbox.wake_reader();
}

impl Drop for End {
    fn drop(&mut self) {
        let mut inbox = self.inbox.lock();
        let count = inbox.bytes.len();
        inbox.consume(count, &mut self.window);
        inbox.is_deaf = true;
        if matches!(self.side, Side::Relay(_)) {
            self.sender.send_reset(Reason::CANCEL);
        } else {
            // They come after the owner's last replies, and mark an end that is not clean. After `shutdown` this fails.
            let _ = self.sender.send_trailers(Default::default());
        }
    }
}

impl AsyncRead for End {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { window, inbox, side, .. } = self.get_mut();
        let inbox = &mut *inbox.lock();
        let count = inbox.bytes.len().min(into.remaining());
        if count > 0 {
            if let Side::Owner(presence) = side {
                // The relay has given these requests up.
                if inbox.is_broken() {
                    return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
                }
                ready!(presence.poll(context.waker()))?;
            }
            let (front, back) = inbox.bytes.as_slices();
            let of_front = count.min(front.len());
            into.put_slice(&front[..of_front]);
            into.put_slice(&back[..count - of_front]);
            inbox.consume(count, window);
            return Poll::Ready(Ok(()));
        }
        Poll::Ready(match inbox.ending {
            None => {
                inbox.reader = Some(context.waker().clone());
                return Poll::Pending;
            }
            Some(Ending::Clean) => Ok(()),
            Some(Ending::Broken) => Err(io::ErrorKind::ConnectionReset.into()),
            Some(Ending::Shed) => Err(io::ErrorKind::OutOfMemory.into()),
        })
    }
}

impl AsyncWrite for End {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        self.sender.reserve_capacity(bytes.len());
        while self.sender.capacity() == 0 {
            ready!(self.sender.poll_capacity(context)).ok_or(io::ErrorKind::BrokenPipe)?.map_err(broken)?;
        }
        let count = self.sender.capacity().min(bytes.len());
        self.sender.send_data(Bytes::copy_from_slice(&bytes[..count]), false).map_err(broken)?;
        Poll::Ready(Ok(count))
    }

    /// The trunk's task sends all that it is given.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.sender.send_data(Bytes::new(), true).map_err(broken))
    }
}
