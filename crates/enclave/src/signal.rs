//! How a generation tells the host's committer that it has work.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Names one generation to the committer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SignalId(u64);

/// The generations that have work. Each is listed at most once.
#[derive(Default)]
pub(crate) struct Signals {
    raised: Mutex<Vec<SignalId>>,
    wake: Notify,
    issued: AtomicU64,
}

/// One generation's way to wake the committer. Cheap to clone.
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

    /// Resolves once a signal has been raised since the last [`take`](Self::take), and perhaps sooner.
    pub async fn raised(&self) {
        self.wake.notified().await;
    }

    pub fn take(&self, into: &mut Vec<SignalId>) {
        into.append(&mut self.raised.lock());
    }
}

impl Signal {
    pub fn id(&self) -> SignalId {
        self.0.id
    }

    pub fn raise(&self) {
        if self.0.is_raised.swap(true, SeqCst) {
            return;
        }
        let mut raised = self.0.signals.raised.lock();
        raised.push(self.0.id);
        let is_first = raised.len() == 1;
        drop(raised);
        if is_first {
            self.0.signals.wake.notify_one();
        }
    }

    /// The committer calls this before it looks at the generation, so that it misses no later change.
    pub fn lower(&self) {
        self.0.is_raised.store(false, SeqCst);
    }
}
