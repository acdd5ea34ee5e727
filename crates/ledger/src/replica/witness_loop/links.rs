//! The hosts' links to the witness loop, and each host's share of a turn.
//!
//! Nothing here waits. A link that has bytes to read, or room for more to be written, rings its bell, and is served in
//! the order of the bells. An enclave that breaks a limit of the protocol loses its link.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::task::AtomicWaker;
use keelbox_ledger_client::{
    Claims,
    witness_protocol::{
        MAX_CLAIMS, MAX_LINKS, MAX_PIPES, MAX_QUESTIONS, Question, Testified, WITNESS_KEEPALIVE,
    },
};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, Interval, MissedTickBehavior, interval},
};

use super::{Line, pace::SocketTime};

/// A turn reads no more once it has this many claims, and no more of one host once it has the second many.
const TURN_CLAIMS: usize = 8 * MAX_CLAIMS;
const HOST_CLAIMS: usize = MAX_CLAIMS;
/// A question counts as this many claims more, for what its packets cost, and as one more for so many bytes.
const QUESTION_CLAIMS: usize = 16;
const CLAIM_BYTES: usize = 1024;
/// One more link of a host closes the one that it has used least lately. There is room for a clone, and for links that are dead.
const MAX_HOST_LINKS: usize = 3 * MAX_PIPES * MAX_LINKS;
/// Room for the most answers, each refusing every claim.
const MAX_UNSENT_BYTES: usize = MAX_QUESTIONS * (2 * MAX_CLAIMS + 256);
/// A link is closed after this many reviews without a question.
const SILENT_REVIEWS: u32 = 10;

pub(super) type LinkId = u64;

pub(super) struct Asked {
    pub link: LinkId,
    pub id: u64,
    pub claims: Claims,
    pub read_at: Instant,
}

pub(super) struct Links {
    open: BTreeMap<LinkId, Open>,
    added: LinkId,
    /// Every host that has had a link. The fleet's certificates bound them.
    hosts: Vec<Host>,
    board: Arc<Board>,
    /// Those that this turn has yet to serve, and those that it has passed over.
    ready: VecDeque<LinkId>,
    passed: Vec<LinkId>,
    /// Those with answers to be flushed.
    answered: Vec<LinkId>,
    turn: u64,
    turn_claims: usize,
    reviews: Interval,
    took: SocketTime,
}

struct Host {
    name: String,
    /// The last turn in which it was read, and how much.
    share: (u64, usize),
    /// It has had claims since the busy hosts were last counted.
    is_busy: bool,
}

struct Open {
    host: usize,
    line: Box<dyn Line>,
    bell: Arc<Bell>,
    waker: Waker,
    unanswered: usize,
    is_flushed: bool,
    last_turn: u64,
    silent_reviews: u32,
    /// The witness has its host's landmarks.
    is_cleared: Arc<AtomicBool>,
    _open: oneshot::Sender<Infallible>,
}

/// In production only the loop's own thread rings a bell, so nobody contends for the lock.
#[derive(Default)]
struct Board {
    rung: Mutex<Vec<LinkId>>,
    waiting: AtomicWaker,
}

struct Bell {
    link: LinkId,
    /// The link is on the board, or among those that are ready.
    is_rung: AtomicBool,
    board: Arc<Board>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_rung.swap(true, Relaxed) {
            self.board.rung.lock().push(self.link);
            self.board.waiting.wake();
        }
    }
}

impl Links {
    pub fn new() -> Self {
        let mut reviews = interval(WITNESS_KEEPALIVE);
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            open: BTreeMap::new(),
            added: 0,
            hosts: Vec::new(),
            board: Arc::default(),
            ready: VecDeque::new(),
            passed: Vec::new(),
            answered: Vec::new(),
            turn: 0,
            turn_claims: 0,
            reviews,
            took: SocketTime::default(),
        }
    }

    /// `open` is dropped when the link closes.
    pub fn add(
        &mut self,
        name: String,
        line: Box<dyn Line>,
        is_cleared: Arc<AtomicBool>,
        open: oneshot::Sender<Infallible>,
    ) {
        let host = self.hosts.iter().position(|host| host.name == name).unwrap_or_else(|| {
            self.hosts.push(Host { name, share: (0, 0), is_busy: false });
            self.hosts.len() - 1
        });
        let others = self.open.iter().filter(|(_, it)| it.host == host).map(|(&id, it)| (it.last_turn, id));
        if let Some((_, stalest)) = others.clone().min().filter(|_| others.count() >= MAX_HOST_LINKS) {
            self.open.remove(&stalest);
        }
        self.added += 1;
        let bell = Arc::new(Bell { link: self.added, is_rung: false.into(), board: self.board.clone() });
        bell.wake_by_ref();
        let link = Open {
            host,
            line,
            waker: bell.clone().into(),
            bell,
            unanswered: 0,
            is_flushed: true,
            last_turn: self.turn,
            silent_reviews: 0,
            is_cleared,
            _open: open,
        };
        self.open.insert(self.added, link);
    }

    pub fn close_all(&mut self) {
        self.open.clear();
    }

    /// Ready if a link is. Also closes the links that have gone silent.
    pub fn poll_ready(&mut self, context: &mut Context) -> Poll<()> {
        while !self.open.is_empty() && self.reviews.poll_tick(context).is_ready() {
            self.open.retain(|_, link| {
                link.silent_reviews += 1;
                link.silent_reviews <= SILENT_REVIEWS
            });
        }
        self.board.waiting.register(context.waker());
        if self.has_more() || !self.board.rung.lock().is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Whether the last turn left something unread.
    pub fn has_more(&self) -> bool {
        !self.ready.is_empty() || !self.passed.is_empty()
    }

    pub fn begin_turn(&mut self) {
        (self.turn, self.turn_claims) = (self.turn + 1, 0);
        // A link that has had nothing of its host's share goes before the one that used it up.
        self.passed.sort_by_key(|id| self.open.get(id).map(|link| link.last_turn));
        self.ready.extend(self.passed.drain(..).chain(self.board.rung.lock().drain(..)));
    }

    /// This turn's next question.
    pub fn next_question(&mut self) -> Option<Asked> {
        let began = Instant::now();
        while self.turn_claims < TURN_CLAIMS {
            let id = *self.ready.front()?;
            let Some(link) = self.open.get_mut(&id) else {
                self.ready.pop_front();
                continue;
            };
            let Host { share: (turn, claims), is_busy, .. } = &mut self.hosts[link.host];
            if mem::replace(turn, self.turn) != self.turn {
                *claims = 0;
            }
            if *claims >= HOST_CLAIMS {
                self.passed.extend(self.ready.pop_front());
                continue;
            }
            match link.read() {
                Ok(Some((question, read_at))) => {
                    let weight =
                        question.claims.count() + question.claims.size() / CLAIM_BYTES + QUESTION_CLAIMS;
                    *claims += weight;
                    *is_busy |= question.claims.count() > 0;
                    self.turn_claims += weight;
                    link.last_turn = self.turn;
                    self.took.note_read(read_at - began);
                    return Some(Asked { link: id, id: question.id, claims: question.claims, read_at });
                }
                Ok(None) => drop(self.ready.pop_front()),
                Err(error) => self.close(id, &error),
            }
        }
        None
    }

    /// The name of the link's host, if the link is open and the witness has its landmarks.
    pub fn cleared_host(&self, link: LinkId) -> Option<&str> {
        let link = self.open.get(&link).filter(|link| link.is_cleared.load(Relaxed))?;
        Some(&self.hosts[link.host].name)
    }

    /// Adds an answer to those that the next [`flush`](Self::flush) sends, unless its link has closed.
    pub fn answer(&mut self, id: LinkId, answer: &Testified) {
        let Some(link) = self.open.get_mut(&id) else { return };
        link.unanswered = link.unanswered.checked_sub(1).expect("a question is answered once");
        link.line.feed(answer);
        link.is_flushed = false;
        self.answered.push(id);
    }

    pub fn flush(&mut self) {
        if self.answered.is_empty() {
            return;
        }
        let began = Instant::now();
        for position in 0..self.answered.len() {
            let id = self.answered[position];
            if let Some(Err(error)) = self.open.get_mut(&id).map(Open::flush) {
                self.close(id, &error);
            }
        }
        self.answered.clear();
        self.took.writing += began.elapsed();
    }

    /// The time that sockets have taken since the last call.
    pub fn take_time(&mut self) -> SocketTime {
        mem::take(&mut self.took)
    }

    /// How many hosts have had claims since the last call.
    pub fn take_busy(&mut self) -> u32 {
        self.hosts.iter_mut().map(|host| u32::from(mem::take(&mut host.is_busy))).sum()
    }

    fn close(&mut self, id: LinkId, error: &io::Error) {
        let host = self.open.remove(&id).map(|link| &self.hosts[link.host].name);
        tracing::debug!(host, %error, "a link to the witness closed");
    }
}

impl Open {
    /// The next question, and when it was read. Without one, the bell will ring for it.
    fn read(&mut self) -> io::Result<Option<(Question, Instant)>> {
        self.bell.is_rung.store(false, Relaxed);
        let Poll::Ready(question) = self.line.poll_question(&mut Context::from_waker(&self.waker)) else {
            // The bell may have rung for room to write.
            return self.flush().map(|()| None);
        };
        self.bell.is_rung.store(true, Relaxed);
        let (question, read_at) = (question?, Instant::now());
        (self.unanswered, self.silent_reviews) = (self.unanswered + 1, 0);
        if question.claims.count() > MAX_CLAIMS || self.unanswered > MAX_QUESTIONS {
            return Err(io::Error::other("an enclave asks too much at once"));
        }
        Ok(Some((question, read_at)))
    }

    /// Writes what the socket takes. The bell will ring when it takes more.
    fn flush(&mut self) -> io::Result<()> {
        if self.is_flushed {
            return Ok(());
        }
        let flushed = self.line.poll_flush(&mut Context::from_waker(&self.waker))?;
        self.is_flushed = flushed.is_ready();
        if self.line.unsent_bytes() > MAX_UNSENT_BYTES {
            return Err(io::Error::other("an enclave does not read its answers"));
        }
        Ok(())
    }
}
