//! Early answers: what a generation tells a tenant's own programs before it is anchored.
//!
//! Such a program has a gate of its own, at which its output waits until all that it has heard is **covered**: everything
//! that the generation had applied by then is anchored and durable, and the ledger has since confirmed the generation.
//!
//! - A transaction that [`Early::admits`] waits at the gate for just that. So its reply covers every earlier answer.
//! - An answer that takes a key for alive [binds](Early::presume) the whole generation, until the ledger has answered in time.
//! - A planned end admits no more, and then anchors a mark. That tells its successors that all its answers were covered.
//! - If that end is taken back, answers begin again only once the mark's removal is anchored.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_chain::Generation;
use keelbox_machine::planted::{self, Bug};
use keelbox_region::{Error as RegionError, Space, Txn};
use tokio_util::sync::CancellationToken;

use crate::{Error, LedgerTime, Session, replies::Replies, serving::Serving};

/// A region remembers the marks of so many generations. A program that has been away for longer is given up.
const MARKS: u64 = 64;
/// A key that an early answer takes for alive has this long left. A generation gives up on the ledger sooner.
const LEAST_LIFE: Duration = Duration::from_secs(6);
const UNMARK_RETRY: Duration = Duration::from_millis(100);

/// The right to early answers from one generation.
#[derive(Clone)]
pub struct Early {
    generation: Generation,
    replies: Arc<Replies>,
    ended: CancellationToken,
}

/// Whether a generation gives early answers.
#[derive(Default)]
pub(crate) enum Answering {
    #[default]
    NotYet,
    /// With the session that will write the mark.
    Until(CancellationToken, Box<Session>),
    /// With that session, if there may be a mark.
    NoMore(Option<Box<Session>>),
    /// [`Until`](Self::Until), once the mark is gone.
    Soon(CancellationToken, Box<Session>),
}

impl Answering {
    /// Returns the session with which to write a mark, if one is needed.
    fn end(&mut self) -> Option<Box<Session>> {
        let (closer, needs_mark) = match std::mem::take(self) {
            Self::NotYet => (None, false),
            Self::NoMore(closer) => (closer, false),
            Self::Until(ended, closer) | Self::Soon(ended, closer) => {
                ended.cancel();
                (Some(closer), true)
            }
        };
        *self = Self::NoMore(closer.clone());
        closer.filter(|_| needs_mark)
    }
}

impl Early {
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Cancelled before the generation ends. Cancelling it ends only this right and its clones.
    pub fn ended(&self) -> &CancellationToken {
        &self.ended
    }

    /// Whether the transaction is one of this generation's, and comes before the right's end.
    pub fn admits(&self, txn: &mut Txn) -> bool {
        // So it is applied before the mark, and before whatever else follows the end.
        txn.exclude_others();
        if !planted::is_on(Bug::OutputSkipsEarlyAnswers) {
            txn.see_everything();
        }
        !self.ended.is_cancelled()
    }

    /// How long after the time last heard a key must live, for an early answer to take it for alive.
    pub fn margin(&self) -> Duration {
        LEAST_LIFE.saturating_add(self.replies.time().age())
    }

    /// The answer holds only if the ledger's time has not passed `until`. Call it in the answer's transaction, so that no
    /// later commit is sealed first.
    pub fn presume(&self, until: LedgerTime) {
        if !planted::is_on(Bug::PresumptionBindsNothing) {
            self.replies.presume(until);
        }
    }

    /// Whether the chain covers all the early answers of a generation that has ended.
    pub fn covers(txn: &mut Txn, generation: Generation) -> Result<bool, RegionError> {
        Ok(txn.get(Space::Holders, &mark_key(generation))? == Some(mark(generation)))
    }
}

impl Serving {
    pub fn answer_early(&self, closer: impl FnOnce() -> Session) -> Result<Early, Error> {
        let answering = &mut *self.answering.lock();
        if matches!(answering, Answering::NotYet) {
            *answering = Answering::Until(self.retired.child_token(), Box::new(closer()));
        }
        let Answering::Until(ended, _) = answering else {
            return Err(Error::try_again("the generation is ending"));
        };
        Ok(Early { generation: self.generation, replies: self.replies.clone(), ended: ended.child_token() })
    }

    /// Call it before a planned drain, which then anchors the mark.
    pub async fn end_early_answers(&self) {
        let Some(session) = self.answering.lock().end() else { return };
        let (generation, retired) = (self.generation, self.retired.clone());
        let write = move |txn: &mut Txn| {
            if retired.is_cancelled() || planted::is_on(Bug::DrainLeavesNoMark) {
                return Ok(());
            }
            txn.waive_quota();
            txn.put(Space::Holders, &mark_key(generation), mark(generation))
        };
        // Without the mark, the programs that have heard too much start again.
        drop(self.retired.run_until_cancelled(session.submit(write)).await);
    }

    /// Takes [`end_early_answers`](Self::end_early_answers) back.
    pub fn resume_early_answers(self: &Arc<Self>) {
        let answering = &mut *self.answering.lock();
        let Answering::NoMore(Some(session)) = std::mem::take(answering) else { return };
        let (serving, ended, key) = (self.clone(), self.retired.child_token(), mark_key(self.generation));
        *answering = Answering::Soon(ended.clone(), session.clone());
        let called_off = ended.clone();
        let unmark = move |txn: &mut Txn| {
            // So it cannot follow the next mark.
            txn.exclude_others();
            txn.waive_quota();
            if called_off.is_cancelled() { Ok(()) } else { txn.delete(Space::Holders, &key).map(drop) }
        };
        tokio::spawn(ended.clone().run_until_cancelled_owned(async move {
            while session.transact(unmark.clone()).await.is_err() {
                tokio::time::sleep(UNMARK_RETRY).await;
            }
            let answering = &mut *serving.answering.lock();
            if !ended.is_cancelled() {
                *answering = Answering::Until(ended, session);
            }
        }));
    }
}

/// A restore leaves this space out. No volume's id is as long.
fn mark_key(generation: Generation) -> Vec<u8> {
    [&b"ended"[..], &[(generation.number % MARKS) as u8]].concat()
}

fn mark(generation: Generation) -> Bytes {
    Bytes::copy_from_slice(&generation.fence.0)
}
