//! Replies waiting at the gate.

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use keelbox_chain::Version;
use keelbox_commit::{Arrival, Gate, Operation, Outcome, Published, Ticket};
use keelbox_ledger_client::{HeardTime, LedgerTime};
use parking_lot::{Mutex, MutexGuard};

use crate::{Early, Error, admission::Admission, signal::Signal};

/// A generation's gate, and the tasks to wake when it moves.
pub(crate) struct Replies {
    state: Mutex<State>,
    time: HeardTime,
    pub committer: Signal,
}

/// All that requests and the committer share, apart from the region. Its lock is held for a few statements at a time.
pub(crate) struct State {
    pub gate: Gate,
    pub admission: Admission,
    /// A connection is held up until this commit is durable, so it should not wait for its batch.
    pub awaited: u64,
    /// The commits that have left for the holders, until they are released or void. Oldest first.
    pub sealed: VecDeque<Version>,
    /// The last commit that was given up with too little record of that. A reinstatement might keep it.
    pub unvoided: u64,
    /// Why the gate closed. The first cause stands.
    cause: Option<Error>,
    for_holders: BTreeMap<u64, Vec<Waker>>,
    for_version: BTreeMap<u64, Vec<Waker>>,
    for_confirmation: BTreeMap<Operation, Vec<Waker>>,
    /// The ledger's time was no later than this when the newest operation that has confirmed the generation was sent.
    latest: LedgerTime,
    /// The least such bound of any of its operations, and so a time by which it had begun.
    began_by: LedgerTime,
    /// The moments that early answers have taken not to have passed, each until the ledger has confirmed its arrival.
    presumptions: VecDeque<(Arrival, LedgerTime)>,
}

impl State {
    /// Moves the gate by the ledger's answer to an operation, which came with `latest`.
    pub fn answered<T>(&mut self, latest: LedgerTime, step: impl FnOnce(&mut Gate) -> T) -> T {
        let confirmed = self.gate.confirmation();
        let result = step(&mut self.gate);
        if self.gate.confirmation() > confirmed {
            (self.latest, self.began_by) = (latest, self.began_by.min(latest));
            let is_proved =
                |(arrival, _): &mut (Arrival, _)| arrival.is_confirmed_by(self.gate.confirmation());
            while self.presumptions.pop_front_if(is_proved).is_some() {}
        }
        result
    }

    fn to_void(&self) -> impl Iterator<Item = Version> {
        self.sealed.iter().copied().filter(|it| self.gate.has_given_up(it.number))
    }

    /// Whether some write or commit is still waiting for its holders.
    pub fn awaits_holders(&self) -> bool {
        let newest = self.admission.newest_pending().max(self.sealed.back().map(|it| it.number));
        newest > Some(self.gate.past_holders())
    }

    /// The generation's next anchors and confirmations count only if they reach the ledger by this time.
    pub fn presumed_until(&self) -> Option<LedgerTime> {
        self.presumptions.iter().map(|(_, until)| *until).min()
    }
}

impl Replies {
    pub fn new(version: u64, time: HeardTime, committer: Signal) -> Self {
        let state = State {
            gate: Gate::new(version),
            admission: Admission::default(),
            awaited: 0,
            sealed: VecDeque::new(),
            unvoided: 0,
            cause: None,
            for_holders: BTreeMap::new(),
            for_version: BTreeMap::new(),
            for_confirmation: BTreeMap::new(),
            latest: LedgerTime::MAX,
            began_by: LedgerTime::MAX,
            presumptions: VecDeque::new(),
        };
        Self { state: Mutex::new(state), time, committer }
    }

    pub fn time(&self) -> &HeardTime {
        &self.time
    }

    /// Whether the time heard here has passed all that an earlier generation can have heard.
    pub fn has_heard_its_beginning(&self) -> bool {
        self.lock().began_by <= self.time.get()
    }

    /// See [`Early::presume`].
    pub fn presume(&self, until: LedgerTime) {
        let mut state = self.lock();
        let arrival = state.gate.arrive();
        match state.presumptions.back_mut().filter(|(newest, _)| *newest == arrival) {
            Some((_, earliest)) => *earliest = until.min(*earliest),
            None => state.presumptions.push_back((arrival, until)),
        }
        drop(state);
        self.committer.raise();
    }

    /// A change made through this releases no reply.
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Uses the gate in a way that releases nobody.
    pub fn with<T>(&self, step: impl FnOnce(&mut Gate) -> T) -> T {
        step(&mut self.lock().gate)
    }

    /// Moves the gate, and wakes the replies that it has decided.
    pub fn advance(&self, step: impl FnOnce(&mut Gate)) {
        self.decide(|state| {
            step(&mut state.gate);
            None
        });
    }

    /// [`advance`](Self::advance) by a step that may close the gate, and then says why.
    pub fn decide(&self, step: impl FnOnce(&mut State) -> Option<Error>) {
        let mut woken = Vec::new();
        {
            let state = &mut *self.lock();
            if let Some(cause) = step(state) {
                state.cause.get_or_insert(cause);
            }
            let (version, operation) = (state.gate.released(), state.gate.confirmation());
            let live = state.gate.is_live();
            take_until(&mut state.for_holders, live.then_some(state.gate.past_holders()), &mut woken);
            take_until(&mut state.for_version, live.then_some(version), &mut woken);
            take_until(&mut state.for_confirmation, live.then_some(operation), &mut woken);
        }
        woken.into_iter().flatten().for_each(Waker::wake);
    }

    pub fn close(&self, cause: Error) {
        self.decide(|state| {
            state.gate.close();
            Some(cause)
        });
    }

    /// Waits for sealed commits that will never be anchored. `None` once there can be no more.
    pub async fn next_to_void(&self) -> Option<Vec<Version>> {
        poll_fn(|context| {
            let mut state = self.lock();
            let failed = Vec::from_iter(state.to_void());
            if failed.is_empty() && !state.gate.is_abandoned() {
                return enlist(state.for_version.entry(u64::MAX).or_default(), context.waker());
            }
            Poll::Ready((!failed.is_empty()).then_some(failed))
        })
        .await
    }

    pub fn cause(&self) -> Option<Error> {
        self.lock().cause.clone()
    }

    fn poll(&self, ticket: Ticket, waker: &Waker) -> Poll<Result<(Published, LedgerTime), Error>> {
        let mut state = self.lock();
        let cause = |state: &State| state.cause.clone().expect("a gate closes with a cause");
        let wakers = match state.gate.outcome(ticket) {
            Outcome::Open(cleared) => return Poll::Ready(Ok((cleared, state.latest))),
            Outcome::NotApplied
                if !ticket.is_read() && state.to_void().any(|it| it.number == ticket.version()) =>
            {
                state.for_version.entry(ticket.version()).or_default()
            }
            Outcome::NotApplied if ticket.is_read() || state.unvoided < ticket.version() => {
                return Poll::Ready(Err(cause(&state)));
            }
            Outcome::NotApplied | Outcome::Unknown => {
                let text = format!("the write may or may not have taken effect: {}", cause(&state));
                return Poll::Ready(Err(Error::Unknown(text)));
            }
            Outcome::AwaitVersion(version) => state.for_version.entry(version).or_default(),
            Outcome::AwaitConfirmation(operation) => state.for_confirmation.entry(operation).or_default(),
        };
        enlist(wakers, waker)
    }

    fn poll_undone(&self, ticket: Ticket, hurries: bool, waker: &Waker) -> Poll<bool> {
        let mut state = self.lock();
        let is_held = state.gate.saw_held_write(ticket);
        if !is_held || !state.gate.is_live() {
            return Poll::Ready(is_held);
        }
        if hurries && state.awaited < ticket.version() {
            state.awaited = ticket.version();
            self.committer.raise();
        }
        enlist(state.for_holders.entry(ticket.version()).or_default(), waker)
    }
}

fn enlist<T>(wakers: &mut Vec<Waker>, waker: &Waker) -> Poll<T> {
    if !wakers.last().is_some_and(|last| last.will_wake(waker)) {
        wakers.push(waker.clone());
    }
    Poll::Pending
}

/// Takes the wakers up to and including `last`, or all of them.
fn take_until<K: Ord + Copy>(
    from: &mut BTreeMap<K, Vec<Waker>>,
    last: Option<K>,
    into: &mut Vec<Vec<Waker>>,
) {
    while let Some(first) = from.first_entry().filter(|first| last.is_none_or(|last| *first.key() <= last)) {
        into.push(first.remove());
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
                let (cleared, latest) = ready!(replies.poll(*ticket, context.waker()))?;
                let now = latest.max(replies.time().get());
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
