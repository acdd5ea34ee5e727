//! What has arrived on one tunnel and is not yet read. It is charged to the tenant, so an idle tunnel costs next to nothing.

use std::{
    collections::VecDeque,
    io,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::Buf;
use keelbox_shares::{Charge, FREE_BYTES, Share, Shares};
use tokio::io::ReadBuf;

use super::presence::Presence;

/// What a tunnel may have on its way in each direction.
pub(super) const WINDOW_BYTES: usize = 256 << 10;
/// Nothing says when a tenant has room again.
pub(super) const ROOM_POLL: Duration = Duration::from_millis(100);
/// What a window that is widened leaves of the tenant's share, for its connections to pass their replies on with.
const SPARE_BYTES: usize = 16 << 20;

/// A reply that has arrived can be dropped only with its client's connection, so a relay that is short of memory lets less
/// arrive. It narrows in two steps, since what is on its way still comes. The narrowest window costs no charge.
pub(super) fn relays_window_bytes(shares: &Shares) -> usize {
    match shares.used_sixteenths() {
        ..10 => WINDOW_BYTES,
        10..13 => WINDOW_BYTES / 4,
        13.. => FREE_BYTES,
    }
}

pub(super) struct Inbox {
    /// A copy, since each frame would keep the whole buffer that it was read into.
    bytes: VecDeque<u8>,
    /// So many of them no longer count against the window.
    widened_bytes: usize,
    /// What no longer counts against the window, and the other end has not been told of.
    credit_bytes: usize,
    charge: Charge,
    ending: Option<Ending>,
    reader: Option<Waker>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    Clean,
    Broken,
    /// The tenant's unread bytes were crowding the others out.
    Shed,
}

impl Inbox {
    pub fn new(share: &Share) -> Self {
        let (bytes, charge) = (VecDeque::new(), share.empty_charge());
        Self { bytes, widened_bytes: 0, credit_bytes: 0, charge, ending: None, reader: None }
    }

    pub fn ending(&self) -> Option<Ending> {
        self.ending
    }

    /// The first ending stands.
    pub fn end(&mut self, ending: Ending) {
        self.ending.get_or_insert(ending);
        self.wake_reader();
    }

    fn wake_reader(&mut self) {
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }

    pub fn push(&mut self, frame: &[u8], is_relay: bool) {
        if self.ending.is_some() {
            return;
        }
        let len = self.bytes.len() + frame.len();
        if len > self.bytes.capacity() {
            // Doubling would take twice a full window, or twice an owner's last replies.
            let capacity = if len <= WINDOW_BYTES { len.next_power_of_two() } else { len + len / 8 };
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend(frame);
        self.recharge();
        // A relay narrows its windows instead. It sheds only if what was on its way by then overflows the pool.
        // Connections with narrow windows hold some memory too, so those cannot stay without limit.
        let must_go = match len {
            _ if !is_relay => self.charge.is_crowding_others(),
            unread if unread > FREE_BYTES => self.charge.is_past_pool(8),
            unread => unread > FREE_BYTES / 2 && self.charge.is_past_pool(9),
        };
        if must_go {
            (self.bytes, self.widened_bytes, self.ending) = (VecDeque::new(), 0, Some(Ending::Shed));
            self.recharge();
        }
        self.wake_reader();
    }

    /// Lets another whole window arrive, if the tenant has room for it. Says whether it had.
    pub fn widen(&mut self) -> bool {
        // Its other tunnels may each have a window on the way, and their connections as much again as it holds.
        let share = self.charge.share();
        let has_room = share.try_charge(share.held_bytes() + SPARE_BYTES).is_ok();
        if has_room {
            self.credit_bytes += self.bytes.len() - self.widened_bytes;
            self.widened_bytes = self.bytes.len();
        }
        has_room
    }

    /// The credit that the other end is owed, once that is `least_bytes` or more.
    pub fn take_credit(&mut self, least_bytes: usize) -> Option<usize> {
        (self.credit_bytes >= least_bytes).then(|| std::mem::take(&mut self.credit_bytes))
    }

    pub fn discard(&mut self) {
        self.consume(self.bytes.len());
    }

    /// Drops the first bytes, and lets as many more arrive unless the window was widened for them.
    fn consume(&mut self, count: usize) {
        let widened_bytes = self.widened_bytes.min(count);
        self.widened_bytes -= widened_bytes;
        self.credit_bytes += count - widened_bytes;
        self.bytes.advance(count);
        self.recharge();
    }

    fn recharge(&mut self) {
        if self.bytes.is_empty() {
            self.bytes = VecDeque::new();
        } else if self.bytes.capacity() > 2 * self.bytes.len().max(WINDOW_BYTES) {
            self.bytes.shrink_to_fit();
        }
        self.charge.force(self.bytes.capacity().saturating_sub(FREE_BYTES));
    }

    /// An owner gives its relay's `presence`.
    pub fn poll_read(
        &mut self,
        context: &mut Context,
        into: &mut ReadBuf,
        presence: Option<&Presence>,
    ) -> Poll<io::Result<()>> {
        let count = self.bytes.len().min(into.remaining());
        if count > 0 {
            if let Some(presence) = presence {
                // The relay has given these requests up.
                if self.ending == Some(Ending::Broken) {
                    return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
                }
                ready!(presence.poll(context.waker()))?;
            }
            let (front, back) = self.bytes.as_slices();
            let of_front = count.min(front.len());
            into.put_slice(&front[..of_front]);
            into.put_slice(&back[..count - of_front]);
            self.consume(count);
            return Poll::Ready(Ok(()));
        }
        Poll::Ready(match self.ending {
            None => {
                self.reader.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
                return Poll::Pending;
            }
            Some(Ending::Clean) => Ok(()),
            Some(Ending::Broken) => Err(io::ErrorKind::ConnectionReset.into()),
            Some(Ending::Shed) => Err(io::ErrorKind::OutOfMemory.into()),
        })
    }
}
