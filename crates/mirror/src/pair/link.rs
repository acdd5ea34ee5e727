//! One link between two processes, and the task that reads it. Its two ends are alike, whichever dialled.

use std::{
    future::poll_fn,
    io,
    ops::Deref,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use keelbox_chain::{HostName, RunId};
use keelbox_store::Room;
use keelbox_wire::{Receiver, Sender};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::outbox::Outbox;
use crate::{
    hold::{Holder, Session},
    protocol::{Frame, LinkId},
    ship::Peer,
};

/// How often an end that uses the link asks for a sign of life.
const PING: Duration = Duration::from_millis(250);
/// For how many such times nothing may come: at an end that uses the link, and at one that does not.
const MISSED_PINGS: u32 = 8;
const UNUSED_PINGS: u32 = 40;

pub(crate) struct PairLink {
    pub id: LinkId,
    /// The process at the other end.
    pub host: HostName,
    pub run: RunId,
    pub is_dialled_here: bool,
    pub outbox: Outbox,
    /// Hears the mirror's notices, once this host ships on the link.
    pub owner: Mutex<Weak<Peer>>,
    users: AtomicUsize,
    last_heard: Mutex<Instant>,
    disk: Mutex<Option<Room>>,
    ended: CancellationToken,
}

/// This process's use of a link, which keeps it open for as long as the other end answers.
pub(crate) struct InUse(Arc<PairLink>);

impl Deref for InUse {
    type Target = Arc<PairLink>;
    fn deref(&self) -> &Arc<PairLink> {
        &self.0
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        self.0.users.fetch_sub(1, Relaxed);
    }
}

impl PairLink {
    pub fn new(
        id: LinkId,
        host: HostName,
        run: RunId,
        is_dialled_here: bool,
        to: Sender<Frame>,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            host,
            run,
            is_dialled_here,
            outbox: Outbox::new(to),
            owner: Mutex::default(),
            users: AtomicUsize::new(0),
            last_heard: Mutex::new(Instant::now()),
            disk: Mutex::default(),
            ended: CancellationToken::new(),
        })
    }

    pub fn begin_use(self: &Arc<Self>) -> InUse {
        self.users.fetch_add(1, Relaxed);
        InUse(self.clone())
    }

    pub fn is_in_use(&self) -> bool {
        self.users.load(Relaxed) > 0
    }

    pub fn last_heard(&self) -> Instant {
        *self.last_heard.lock()
    }

    /// What the other end last said of its disk.
    pub fn disk(&self) -> Option<Room> {
        *self.disk.lock()
    }

    pub fn end(&self) {
        self.outbox.close();
        self.ended.cancel();
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }

    pub async fn ended(&self) {
        self.ended.cancelled().await;
    }

    /// Reads the link, and sends what others could not, until it fails or is ended.
    pub async fn converse(self: &Arc<Self>, holder: Arc<Holder>, receiver: Receiver<Frame>) -> io::Error {
        let mut listening = pin!(self.listen(holder, receiver));
        let (mut pinging, mut ended) = (pin!(self.ping()), pin!(self.ended()));
        poll_fn(|context| {
            if ended.as_mut().poll(context).is_ready() {
                return Poll::Ready(io::Error::other("this host has closed it"));
            }
            if let Poll::Ready(Err(error)) = listening.as_mut().poll(context) {
                return Poll::Ready(error);
            }
            if pinging.as_mut().poll(context).is_ready() {
                return Poll::Ready(io::Error::new(io::ErrorKind::TimedOut, "it has stopped answering"));
            }
            self.outbox.poll_send(context)
        })
        .await
    }

    async fn listen(
        self: &Arc<Self>,
        holder: Arc<Holder>,
        mut receiver: Receiver<Frame>,
    ) -> io::Result<std::convert::Infallible> {
        let mut session = Session::new(holder.clone(), self.clone());
        loop {
            let mut next = tokio::select! {
                biased;
                () = session.answer() => None,
                frame = receiver.recv() => Some(frame?),
            };
            let now = Instant::now();
            if next.is_some() {
                *self.last_heard.lock() = now;
            }
            let (mut notices, owner) = (Vec::new(), self.owner.lock().upgrade());
            // All that has arrived is queued before any work starts, so that it shares a sync.
            while let Some(frame) = next {
                self.outbox.hear(&frame, now);
                match frame {
                    Frame::Order(order) => session.take(order),
                    Frame::Notice(notice) => notices.push(notice),
                    Frame::Ping => {
                        self.outbox.ride(Frame::Pong(holder.host.log.store().headroom().room_for_mirrors()))
                    }
                    Frame::Pong(room) => *self.disk.lock() = Some(room),
                    Frame::Hello { .. } => return Err(io::Error::other("it has said hello twice")),
                }
                next = receiver.try_recv()?;
            }
            session.start_work();
            if let Some(owner) = owner {
                notices.into_iter().for_each(|notice| owner.hear(notice));
            }
            self.outbox.flush();
        }
    }

    /// Returns when the other end has been silent for too long. It counts pings and not time, so a pause of this
    /// process ends no link.
    async fn ping(&self) {
        let (mut heard, mut missed, mut unused) = (self.last_heard(), 0, 0);
        while missed < MISSED_PINGS && unused < UNUSED_PINGS {
            if self.is_in_use() {
                self.outbox.ride(Frame::Ping);
                missed += 1;
            }
            unused += 1;
            sleep(PING).await;
            if std::mem::replace(&mut heard, self.last_heard()) != heard {
                (missed, unused) = (0, 0);
            }
        }
    }
}
