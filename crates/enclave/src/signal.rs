//! How a generation tells the host's committer that it has work.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    task::Waker,
};

use parking_lot::Mutex;

/// Names one generation to the committer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SignalId(u64);

/// What generations have to tell. The two kinds are apart so that a busy committer can sleep through requests until its
/// next tick, and still wake for a commit that has become durable.
#[derive(Default)]
pub(crate) struct Signals {
    /// Those with something to seal or to confirm, or that are ending. Each is listed at most once.
    pub work: List,
    /// Those with a newly durable commit. Each is listed at most once for each commit.
    pub durable: List,
    issued: AtomicU64,
}

#[derive(Default)]
pub(crate) struct List(Mutex<(Vec<SignalId>, Option<Waker>)>);

/// One generation's way to the committer. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Signal(Arc<Flag>);

struct Flag {
    id: SignalId,
    is_raised: AtomicBool,
    signals: Arc<Signals>,
}

impl Signals {
    pub fn issue(self: &Arc<Self>) -> Signal {
        let id = SignalId(self.issued.fetch_add(1, SeqCst));
        Signal(Arc::new(Flag { id, is_raised: AtomicBool::new(false), signals: self.clone() }))
    }
}

impl List {
    fn push(&self, id: SignalId) {
        let mut list = self.0.lock();
        list.0.push(id);
        let waker = list.1.take();
        drop(list);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Nobody is woken from now until the next [`listen`](Self::listen).
    pub fn take(&self, into: &mut Vec<SignalId>) {
        let (ids, waker) = &mut *self.0.lock();
        *waker = None;
        into.append(ids);
    }

    /// Wakes `waker` once the list is not empty.
    pub fn listen(&self, waker: &Waker) {
        let mut list = self.0.lock();
        if list.0.is_empty() {
            list.1 = Some(waker.clone());
        } else {
            waker.wake_by_ref();
        }
    }
}

impl Signal {
    pub fn id(&self) -> SignalId {
        self.0.id
    }

    /// Has the committer look at the generation in its next tick.
    pub fn raise(&self) {
        if !self.0.is_raised.swap(true, SeqCst) {
            self.0.signals.work.push(self.0.id);
        }
    }

    /// The committer calls this before it looks at the generation, so that it misses no later change.
    pub fn lower(&self) {
        self.0.is_raised.store(false, SeqCst);
    }

    /// Tells the committer that a commit has become durable.
    pub fn note_durable(&self) {
        self.0.signals.durable.push(self.0.id);
    }
}
