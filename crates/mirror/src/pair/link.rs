//! One link between two processes, and the task that reads it. Its two ends are alike, whichever dialled.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    ops::Deref,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use keelbox_chain::{Head, HostName, RunId};
use keelbox_store::Room;
use keelbox_wire::Receiver;
use parking_lot::Mutex;
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use super::outbox::Outbox;
use crate::{
    hold::{Holder, Session},
    host::Host,
    protocol::{Frame, LinkId, Order},
    ship::Peer,
};

/// How often each end checks that it has given a sign of life, and has had one.
const CHECK: Duration = Duration::from_millis(250);
/// After this many checks in a row with neither end using the link, it is closed. So it is after as many with nothing heard,
/// unless the host has more [patience](crate::Mirrors::set_patience).
const MISSED_CHECKS: u32 = 8;
/// Half as long again as the time between two heartbeats.
const OVERDUE: Duration = Duration::from_millis(150);
/// A link that takes longer to answer a `Show`, and yet brings commits, has a backlog of those.
const CROWDED: Duration = Duration::from_millis(500);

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
    has_beaten: AtomicBool,
    /// A notice has come since the last check.
    has_notice: AtomicBool,
    heard: Mutex<Heard>,
    /// The other end's latest heartbeat.
    news: watch::Sender<Option<Bytes>>,
    /// Those who wait for a `Shown`, oldest first.
    showing: Mutex<VecDeque<Showing>>,
    ended: CancellationToken,
}

struct Showing {
    sent: Instant,
    answer: oneshot::Sender<Vec<Head>>,
}

/// What the other end last said.
struct Heard {
    at: Instant,
    news_at: Instant,
    crowded_at: Option<Instant>,
    /// When the last `Show` that it has answered was sent, and how long that took.
    shown: (Instant, Duration),
    is_in_use: bool,
    disk: Option<Room>,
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
    pub fn new(id: LinkId, host: HostName, run: RunId, is_dialled_here: bool, outbox: Outbox) -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self {
            id,
            host,
            run,
            is_dialled_here,
            outbox,
            owner: Mutex::default(),
            users: AtomicUsize::new(0),
            has_beaten: AtomicBool::new(false),
            has_notice: AtomicBool::new(false),
            heard: Mutex::new(Heard {
                at: now,
                news_at: now,
                crowded_at: None,
                shown: (now, Duration::ZERO),
                is_in_use: false,
                disk: None,
            }),
            news: watch::Sender::default(),
            showing: Mutex::default(),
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
        self.heard.lock().at
    }

    /// When the other end's commits last kept its answers waiting.
    pub fn last_crowded(&self) -> Option<Instant> {
        self.heard.lock().crowded_at
    }

    /// What the other end last said of its disk.
    pub fn disk(&self) -> Option<Room> {
        self.heard.lock().disk
    }

    /// It has said so on another link.
    pub fn note_disk(&self, disk: Room) {
        self.heard.lock().disk = Some(disk);
    }

    pub fn news(&self) -> watch::Receiver<Option<Bytes>> {
        self.news.subscribe()
    }

    pub fn beat(&self, me: &Host, news: Option<Bytes>) {
        self.has_beaten.store(true, Relaxed);
        let disk = me.log.store().headroom().room_for_mirrors();
        self.outbox.ride(Frame::Beat { is_in_use: self.is_in_use(), disk, news });
    }

    /// Shows the other end some heads, and returns the ones seen there that they lack.
    pub async fn show(&self, heads: Vec<Head>) -> Option<Vec<Head>> {
        self.ended.run_until_cancelled(self.send_show(heads)).await?.ok()
    }

    fn send_show(&self, heads: Vec<Head>) -> oneshot::Receiver<Vec<Head>> {
        let (answer, answered) = oneshot::channel();
        // Held while the frame is queued, so that the answers come in this order.
        let mut showing = self.showing.lock();
        showing.push_back(Showing { sent: Instant::now(), answer });
        self.outbox.ride(Frame::Show(heads));
        answered
    }

    /// Tells a slow link from a slow disk, if commits have gone unanswered: a `Show` waits for no disk.
    fn sound(&self) {
        let owner = self.owner.lock().upgrade();
        let is_unanswered =
            !self.has_notice.swap(false, Relaxed) && owner.is_some_and(|it| it.is_owed_answers());
        if is_unanswered {
            self.sound_after(Duration::ZERO, Instant::now());
        }
    }

    /// Times the path, unless that is being done or was begun within the last `pause`.
    pub fn sound_after(&self, pause: Duration, now: Instant) {
        let is_due = now >= self.heard.lock().shown.0 + pause;
        if is_due && self.showing.lock().is_empty() {
            drop(self.send_show(Vec::new()));
        }
    }

    /// How long the path took when it was last timed, or has been taking.
    pub fn trip(&self, now: Instant) -> Duration {
        let waited = self.showing.lock().front().map_or(Duration::ZERO, |oldest| now - oldest.sent);
        waited.max(self.heard.lock().shown.1)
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
    pub async fn converse(self: &Arc<Self>, holder: &Arc<Holder>, receiver: Receiver<Frame>) -> io::Error {
        let mut listening = pin!(self.listen(holder, receiver));
        let (mut checking, mut ended) = (pin!(self.check(&holder.host)), pin!(self.ended()));
        poll_fn(|context| {
            if ended.as_mut().poll(context).is_ready() {
                return Poll::Ready(io::Error::other("this host has closed it"));
            }
            if let Poll::Ready(Err(error)) = listening.as_mut().poll(context) {
                return Poll::Ready(error);
            }
            if let Poll::Ready(error) = checking.as_mut().poll(context) {
                return Poll::Ready(error);
            }
            self.outbox.poll_send(context)
        })
        .await
    }

    async fn listen(
        self: &Arc<Self>,
        holder: &Arc<Holder>,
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
                self.heard.lock().at = now;
            }
            let mut notices = Vec::new();
            // All that has arrived is queued before any work starts, so that it shares a sync.
            while let Some(frame) = next {
                match frame {
                    Frame::Order(order) => {
                        if matches!(order, Order::Put(..)) {
                            self.note_commit(now);
                        }
                        session.take(order);
                    }
                    Frame::Notice(notice) => notices.push(notice),
                    Frame::Beat { is_in_use, disk, news } => {
                        let mut heard = self.heard.lock();
                        *heard = Heard { at: now, news_at: now, is_in_use, disk: Some(disk), ..*heard };
                        drop(heard);
                        if news.is_some() {
                            self.news.send_replace(news);
                        }
                    }
                    Frame::Show(heads) => {
                        self.outbox.ride(Frame::Shown(holder.host.heads.seen.compare(&heads)));
                    }
                    Frame::Shown(heads) => {
                        let oldest = self.showing.lock().pop_front();
                        if let Some(Showing { sent, answer }) = oldest {
                            self.heard.lock().shown = (sent, now - sent);
                            // Whoever asked may have given up.
                            let _ = answer.send(heads);
                        }
                    }
                    Frame::Hello { .. } => return Err(io::Error::other("it has said hello twice")),
                }
                next = receiver.try_recv()?;
            }
            session.start_work();
            self.has_notice.fetch_or(!notices.is_empty(), Relaxed);
            // Looked up last, since a notice may answer an owner that came while the frames were being read.
            let owner = self.owner.lock().upgrade();
            if let Some(owner) = owner {
                notices.into_iter().for_each(|notice| owner.hear(notice));
            }
            self.outbox.flush();
        }
    }

    /// Heartbeats and answers can be held up behind the commits in a socket's buffer. Those show life as well as they would.
    fn note_commit(&self, now: Instant) {
        let is_crowded = self.showing.lock().front().is_some_and(|oldest| now > oldest.sent + CROWDED);
        let mut heard = self.heard.lock();
        heard.crowded_at = is_crowded.then_some(now).or(heard.crowded_at);
        if now > heard.news_at + OVERDUE {
            heard.news_at = now;
            self.news.send_if_modified(|news| news.is_some());
        }
    }

    /// Returns why the link should be closed. It counts checks and not time, so a pause of this process ends no link.
    async fn check(&self, me: &Host) -> io::Error {
        let (mut last_heard, mut silent, mut unused) = (self.last_heard(), 0, 0);
        loop {
            sleep(CHECK).await;
            if !self.has_beaten.load(Relaxed) {
                self.beat(me, None);
            }
            self.has_beaten.store(false, Relaxed);
            self.sound();
            let heard = self.heard.lock();
            silent = if heard.at == last_heard { silent + 1 } else { 0 };
            unused = if heard.is_in_use || self.is_in_use() { 0 } else { unused + 1 };
            last_heard = heard.at;
            if silent >= MISSED_CHECKS && CHECK * silent >= *me.patience.lock() {
                return io::Error::new(io::ErrorKind::TimedOut, "it has stopped answering");
            } else if unused >= MISSED_CHECKS {
                return io::Error::other("neither end uses it");
            }
        }
    }
}
