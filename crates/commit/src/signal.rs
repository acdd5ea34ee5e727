//! How a generation tells its committer that it has work, whichever committer that is.

use std::{
    array,
    sync::{Arc, atomic::Ordering::SeqCst},
    task::Waker,
};

use crate::{
    MAX_COMMITTERS,
    sync::{AtomicU8, AtomicU64, AtomicUsize, Lock},
};

/// Names one generation to the committers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignalId(u64);

/// The kinds of news, from the least urgent. A busy committer sleeps through the lesser ones until its tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum News {
    /// A reply waits for a confirmation, or for a batch.
    #[default]
    Check,
    /// There is something to seal, or the generation is ending.
    Work,
    /// A commit has become durable.
    Durable,
}

/// A host's inboxes, one for each committer that it may have.
pub struct Signals {
    inboxes: [Lock<Inbox>; MAX_COMMITTERS],
    issued: AtomicU64,
}

#[derive(Default)]
struct Inbox {
    /// A generation is listed at most once for each of the lesser kinds, and for each commit.
    news: Vec<(SignalId, News)>,
    most_urgent: Option<News>,
    listener: Option<(News, Waker)>,
}

/// One generation's way to its committer. Cheap to clone.
#[derive(Clone)]
pub struct Signal(Arc<Flag>);

struct Flag {
    id: SignalId,
    /// A bit for each of the lesser kinds that is listed.
    raised: AtomicU8,
    committer: AtomicUsize,
    signals: Arc<Signals>,
}

impl Default for Signals {
    fn default() -> Self {
        Self { inboxes: array::from_fn(|_| Lock::new(Inbox::default())), issued: AtomicU64::new(0) }
    }
}

impl Signals {
    pub fn issue(self: &Arc<Self>) -> Signal {
        let (id, signals) = (SignalId(self.issued.fetch_add(1, SeqCst)), self.clone());
        Signal(Arc::new(Flag { id, raised: AtomicU8::new(0), committer: AtomicUsize::new(0), signals }))
    }

    /// Nobody is woken from now until the next [`listen`](Self::listen). It may name generations that the committer lacks.
    pub fn take(&self, committer: usize, into: &mut Vec<(SignalId, News)>) {
        let inbox = &mut *self.inboxes[committer].lock();
        (inbox.most_urgent, inbox.listener) = (None, None);
        into.append(&mut inbox.news);
    }

    /// Wakes `waker` once there is news of the kind `least`, or a more urgent one.
    pub fn listen(&self, committer: usize, least: News, waker: &Waker) {
        let mut inbox = self.inboxes[committer].lock();
        if inbox.most_urgent < Some(least) {
            inbox.listener = Some((least, waker.clone()));
        } else {
            drop(inbox);
            waker.wake_by_ref();
        }
    }
}

impl Signal {
    pub fn id(&self) -> SignalId {
        self.0.id
    }

    /// Has the committer give the generation a turn in its next tick.
    pub fn raise(&self) {
        self.tell(News::Work);
    }

    pub fn tell(&self, news: News) {
        let Flag { id, raised, committer, signals } = &*self.0;
        if news < News::Durable && raised.fetch_or(1 << news as u8, SeqCst) & 1 << news as u8 != 0 {
            return;
        }
        let mut inbox = signals.inboxes[committer.load(SeqCst)].lock();
        inbox.news.push((*id, news));
        inbox.most_urgent = inbox.most_urgent.max(Some(news));
        let listener = inbox.listener.take_if(|(least, _)| *least <= news);
        drop(inbox);
        listener.into_iter().for_each(|(_, waker)| waker.wake());
    }

    /// The committer calls this before it looks at the generation, so that it misses no later change.
    pub fn lower(&self, news: News) {
        self.0.raised.fetch_and(!(1 << news as u8), SeqCst);
    }

    /// Sends later news to another committer. That one must then be given the generation, and hear both of
    /// the lesser kinds, which makes up for any news that has gone astray.
    pub fn redirect(&self, committer: usize) {
        self.0.committer.store(committer, SeqCst);
    }
}
