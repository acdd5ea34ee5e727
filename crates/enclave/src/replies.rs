//! Replies waiting at the gate, and the transactions that make them.

use std::{
    future::poll_fn,
    ops::Deref,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use keelbox_chain::Head;
use keelbox_commit::{Denial, Memory, Pipeline, Published, Shared, Signal, Ticket};
use keelbox_ledger_client::{HeardTime, LedgerTime};
use keelbox_shares::Charge;
use tokio::{
    sync::{OwnedRwLockWriteGuard, RwLock},
    time::Instant,
};

use crate::{Early, Error};

/// A generation's pipeline: all that requests and the committer share, apart from the region.
pub(crate) struct Replies {
    pipeline: Shared<Charged, Error>,
    time: HeardTime,
}

/// What a commit's writes hold of their tenant's share.
pub(crate) struct Charged(Charge);

impl From<Charge> for Charged {
    fn from(charge: Charge) -> Self {
        Self(charge)
    }
}

impl Memory for Charged {
    fn merge(&mut self, other: Self) {
        self.0.merge(other.0);
    }
}

impl Deref for Replies {
    type Target = Shared<Charged, Error>;

    fn deref(&self) -> &Self::Target {
        &self.pipeline
    }
}

/// A long transaction's right to run alone.
pub(crate) struct Alone {
    replies: Arc<Replies>,
    _turn: OwnedRwLockWriteGuard<()>,
}

impl Drop for Alone {
    fn drop(&mut self) {
        self.replies.change(Pipeline::end_long);
    }
}

impl Replies {
    pub fn new(fence: &Head, version: u64, time: HeardTime, committer: Signal) -> Self {
        let pipeline = Pipeline::new(fence.clone(), version);
        Self { pipeline: Shared::new(pipeline, committer, || Instant::now().into_std()), time }
    }

    pub fn time(&self) -> &HeardTime {
        &self.time
    }

    /// Whether the time heard here has passed all that an earlier generation can have heard.
    pub fn has_heard_its_beginning(&self) -> bool {
        LedgerTime::from_millis(self.look().began_by()) <= self.time.get()
    }

    /// See [`Early::presume`].
    pub fn presume(&self, until: LedgerTime) {
        self.pipeline.presume(until.as_millis());
    }

    /// When the oldest write that awaits its anchor was applied.
    pub fn oldest_pending(&self) -> Option<Instant> {
        self.look().oldest_pending().map(Instant::from_std)
    }

    /// A write is being held back. Returns since when writes have been, without a break.
    pub fn note_held(&self) -> Instant {
        self.change(|it| *it.held_since_mut().get_or_insert_with(|| Instant::now().into_std())).into()
    }

    /// Waits until no other transaction runs. `turns` is held for reading by those that have had to wait.
    pub async fn run_alone(self: &Arc<Self>, turns: Arc<RwLock<()>>) -> Alone {
        let _turn = turns.write_owned().await;
        let alone = Alone { replies: self.clone(), _turn };
        poll_fn(|context| self.poll_alone(context.waker())).await;
        alone
    }
}

fn denied(denial: Denial<Error>) -> Error {
    match denial {
        Denial::NotApplied(cause) => cause,
        Denial::Unknown(cause) => {
            Error::Unknown(format!("the write may or may not have taken effect: {cause}"))
        }
    }
}

/// A reply that is not yet allowed out. Awaiting it is the only way to its value.
///
/// Dropping it does not undo the request.
#[must_use = "a write is acknowledged only when this resolves to `Ok`"]
pub struct Pending<T>(Option<Held<T>>);

enum Held<T> {
    AtGate {
        replies: Arc<Replies>,
        ticket: Ticket,
        reply: Result<T, Error>,
    },
    /// A failure that says nothing about the tenant's data.
    Failed(Error),
}

impl<T> Pending<T> {
    pub(crate) fn at_gate(replies: Arc<Replies>, ticket: Ticket, reply: Result<T, Error>) -> Self {
        Self(Some(Held::AtGate { replies, ticket, reply }))
    }

    pub(crate) fn failed(error: Error) -> Self {
        Self(Some(Held::Failed(error)))
    }

    /// The reply, with a time of the ledger's that is no earlier than when the request arrived.
    /// It costs nothing more, but a wrong clock in the ledger can make it far too late.
    pub async fn timed(mut self) -> Result<(T, LedgerTime), Error> {
        poll_fn(|context| self.poll_timed(context)).await
    }

    /// [`timed`](Self::timed), for a caller that polls.
    pub fn poll_timed(&mut self, context: &mut Context<'_>) -> Poll<Result<(T, LedgerTime), Error>> {
        match self.0.as_ref().expect("a reply is not polled after it is ready") {
            Held::Failed(error) => Poll::Ready(Err(error.clone())),
            Held::AtGate { replies, ticket, .. } => {
                let (cleared, latest) =
                    ready!(replies.poll_reply(*ticket, context.waker())).map_err(denied)?;
                let now = LedgerTime::from_millis(latest).max(replies.time().get());
                Poll::Ready(self.release(cleared).map(|reply| (reply, now)))
            }
        }
    }

    /// Whether this is a read that saw a write which this generation has given up. The same read can then be submitted
    /// again. It is ready once what the read saw is durable. A caller that holds other work up meanwhile `hurries` that.
    pub fn poll_undone(&self, context: &Context, hurries: bool) -> Poll<bool> {
        self.place_of_read().map_or(Poll::Ready(false), |(replies, ticket)| {
            replies.poll_undone(ticket, hurries, context.waker())
        })
    }

    /// The same, for a caller that waits for the reply anyway.
    pub(crate) fn must_run_again(&self) -> impl Future<Output = bool> + Send + use<T> {
        let place = self.place_of_read().map(|(replies, ticket)| (replies.clone(), ticket));
        poll_fn(move |context| match &place {
            Some((replies, ticket)) => replies.poll_undone(*ticket, false, context.waker()),
            None => Poll::Ready(false),
        })
    }

    fn place_of_read(&self) -> Option<(&Arc<Replies>, Ticket)> {
        match &self.0 {
            Some(Held::AtGate { replies, ticket, .. }) if ticket.is_read() => Some((replies, *ticket)),
            _ => None,
        }
    }

    /// The transaction was turned away, and has had no effect.
    pub fn is_failed(&self) -> bool {
        match &self.0 {
            Some(Held::AtGate { reply, .. }) => reply.is_err(),
            Some(Held::Failed(error)) => !matches!(error, Error::Unknown(_)),
            None => false,
        }
    }

    /// The value of a transaction that `Early` has admitted, for a program whose own output waits. What is left resolves
    /// once that answer is covered. A failure waits as usual.
    pub fn answer_early(self, _right: &Early) -> Result<(T, Pending<()>), Self> {
        match self.0 {
            Some(Held::AtGate { replies, ticket, reply: Ok(value) }) => {
                Ok((value, Pending::at_gate(replies, ticket, Ok(()))))
            }
            other => Err(Self(other)),
        }
    }

    /// See [`crate::Session::read_ungated`].
    pub(crate) fn skip_gate(self) -> Result<T, Error> {
        match self.0.expect("a reply is not taken after it is ready") {
            Held::AtGate { reply, .. } => reply,
            Held::Failed(error) => Err(error),
        }
    }

    fn release(&mut self, _proof: Published) -> Result<T, Error> {
        match self.0.take() {
            Some(Held::AtGate { reply, .. }) => reply,
            _ => unreachable!("only a reply at the gate is cleared"),
        }
    }
}

impl<T> Unpin for Pending<T> {}

impl<T> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_timed(context).map_ok(|(reply, _)| reply)
    }
}
