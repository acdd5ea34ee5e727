//! The tunnels at one end of a trunk. Their own tasks and the trunk's all work on this, so no tunnel needs another.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use keelbox_machine::QueueLock;
use keelbox_shares::Share;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{
    Side,
    frame::{TrunkFrame, TunnelNumber},
    inbox::{Ending, Inbox, WINDOW_BYTES},
    outbox::Outbox,
};

pub(super) struct Switch {
    is_relay: bool,
    state: QueueLock<State>,
    /// Each tunnel's towards this end.
    window_bytes: AtomicUsize,
    /// The owner is about to exit, so its last replies do not wait for their clients.
    is_widening: AtomicBool,
}

struct State {
    outbox: Outbox,
    /// `None` once the trunk has ended. Nobody locks one of them while it has the state's lock.
    inboxes: Option<BTreeMap<TunnelNumber, Arc<Mutex<Inbox>>>>,
    /// The trunk's task, while it waits for something to send.
    sender: Option<Waker>,
}

impl Switch {
    pub fn new(is_relay: bool) -> Arc<Self> {
        let state =
            QueueLock::new(State { outbox: Outbox::new(), inboxes: Some(BTreeMap::new()), sender: None });
        Arc::new(Self { is_relay, state, window_bytes: WINDOW_BYTES.into(), is_widening: false.into() })
    }

    /// Then wakes whom the change concerns, without the lock.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let (outcome, sender, writers) = {
            let state = &mut *self.state.lock();
            let outcome = change(state);
            let sender = state.sender.take_if(|_| !state.outbox.is_empty());
            (outcome, sender, std::mem::take(&mut state.outbox.woken))
        };
        sender.into_iter().chain(writers).for_each(Waker::wake);
        outcome
    }

    pub fn put(&self, frame: &TrunkFrame) {
        self.change(|state| state.inboxes.is_some().then(|| state.outbox.put(frame)));
    }

    /// Adds a tunnel, and sends the `first` frame about it.
    pub fn add(
        self: &Arc<Self>,
        tunnel: TunnelNumber,
        first: &TrunkFrame,
        share: &Share,
        side: Side,
    ) -> io::Result<End> {
        let inbox = Arc::new(Mutex::new(Inbox::new(share)));
        self.change(|state| {
            let inboxes = state.inboxes.as_mut().ok_or(io::ErrorKind::ConnectionReset)?;
            let Entry::Vacant(place) = inboxes.entry(tunnel) else {
                return Err(io::ErrorKind::InvalidData.into());
            };
            place.insert(inbox.clone());
            state.outbox.add(tunnel);
            state.outbox.put(first);
            io::Result::Ok(())
        })?;
        Ok(End { switch: self.clone(), tunnel, inbox, side })
    }

    /// Ready with the link's next write in the empty buffer, and the memory of the buffer after that.
    pub fn poll_take(&self, write: &mut Vec<u8>, context: &mut Context) -> Poll<usize> {
        self.change(|state| {
            if state.outbox.is_empty() {
                state.sender.get_or_insert_with(|| context.waker().clone());
                return Poll::Pending;
            }
            state.outbox.take(write);
            Poll::Ready(state.outbox.batch_capacity())
        })
    }

    pub fn unsent_bytes(&self) -> (usize, usize) {
        self.state.lock().outbox.unsent_bytes()
    }

    pub fn shrink(&self) {
        self.state.lock().outbox.shrink();
    }

    fn inbox(&self, tunnel: TunnelNumber) -> Option<Arc<Mutex<Inbox>>> {
        self.state.lock().inboxes.as_ref()?.get(&tunnel).cloned()
    }

    /// Takes a tunnel's bytes as they arrive, whether or not anybody reads, so that they are counted.
    pub fn deliver(&self, tunnel: TunnelNumber, bytes: &[u8]) {
        let Some(inbox) = self.inbox(tunnel) else { return };
        inbox.lock().push(bytes, self.is_relay);
        if self.is_widening.load(Relaxed) {
            self.settle(tunnel, &inbox, Inbox::widen);
        }
    }

    /// Takes a frame that means the same at both ends.
    pub fn take(&self, frame: TrunkFrame) -> io::Result<()> {
        let end = |tunnel, ending| drop(self.inbox(tunnel).inspect(|inbox| inbox.lock().end(ending)));
        match frame {
            TrunkFrame::Credit(tunnel, bytes) => self.change(|it| it.outbox.credit(tunnel, bytes)),
            TrunkFrame::Window(bytes) => self.change(|it| it.outbox.set_window(bytes)),
            TrunkFrame::End(tunnel) => end(tunnel, Ending::Clean),
            TrunkFrame::Gone(tunnel) => {
                end(tunnel, Ending::Broken);
                self.change(
                    |it| if self.is_relay { it.outbox.mute(tunnel) } else { it.outbox.remove(tunnel) },
                );
            }
            _ => {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "a frame came from a trunk's wrong end",
                ));
            }
        }
        Ok(())
    }

    /// Works on an inbox, and then sends the credit that is due. Short requests need none for thousands of requests.
    fn settle<T>(&self, tunnel: TunnelNumber, inbox: &Mutex<Inbox>, work: impl FnOnce(&mut Inbox) -> T) -> T {
        let (outcome, credit) = {
            let inbox = &mut *inbox.lock();
            (work(inbox), inbox.take_credit(self.window_bytes.load(Relaxed) / 4))
        };
        credit.inspect(|bytes| self.put(&TrunkFrame::Credit(tunnel, *bytes)));
        outcome
    }

    fn settle_all<T>(&self, work: impl Fn(&mut Inbox) -> T) {
        let inboxes = self.state.lock().inboxes.clone();
        inboxes.iter().flatten().for_each(|(tunnel, inbox)| drop(self.settle(*tunnel, inbox, &work)));
    }

    /// Sends a frame that changes nothing.
    pub fn nudge(&self) {
        let frame = || TrunkFrame::Window(self.window_bytes.load(Relaxed));
        self.change(|state| state.inboxes.is_some().then(|| state.outbox.put(&frame())));
    }

    pub fn set_window(&self, bytes: usize) {
        if self.window_bytes.load(Relaxed) != bytes {
            self.window_bytes.store(bytes, Relaxed);
            self.put(&TrunkFrame::Window(bytes));
            // A credit that was too small to send could fill a narrower window for ever.
            self.settle_all(|_| ());
        }
    }

    /// From now on, takes all the replies that their tenants have room for.
    pub fn widen(&self) {
        self.is_widening.store(true, Relaxed);
        self.settle_all(Inbox::widen);
    }

    /// Breaks every tunnel.
    pub fn close(&self) {
        let inboxes = self.change(|state| {
            state.outbox.close();
            state.sender = None;
            state.inboxes.take()
        });
        inboxes.iter().flatten().for_each(|(_, inbox)| inbox.lock().end(Ending::Broken));
    }
}

/// One end of a tunnel, as a stream of bytes.
///
/// It ends as a TLS connection does: a reader sees a clean end only after `shutdown`, and otherwise an error.
pub(super) struct End {
    switch: Arc<Switch>,
    tunnel: TunnelNumber,
    pub inbox: Arc<Mutex<Inbox>>,
    side: Side,
}

impl Drop for End {
    fn drop(&mut self) {
        let (tunnel, gone) = (self.tunnel, TrunkFrame::Gone(self.tunnel));
        self.switch.change(|State { outbox, inboxes, .. }| {
            match inboxes.as_mut().and_then(|it| it.remove(&tunnel)) {
                Some(_) if self.switch.is_relay => outbox.put(&gone),
                Some(_) => outbox.put_last(tunnel, &gone),
                None => {}
            }
            outbox.remove(tunnel);
        });
        // A `Relayer` may outlive this, and will hear of the tunnel no more.
        let inbox = &mut *self.inbox.lock();
        inbox.end(Ending::Broken);
        inbox.discard();
    }
}

impl AsyncRead for End {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let presence = self.side.presence();
        self.switch.settle(self.tunnel, &self.inbox, |inbox| inbox.poll_read(context, into, presence))
    }
}

impl AsyncWrite for End {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.switch.change(|state| state.outbox.write(self.tunnel, bytes, context.waker()))
    }

    /// The trunk's task sends all that it is given.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.switch.change(|state| state.outbox.shut(self.tunnel)))
    }
}
