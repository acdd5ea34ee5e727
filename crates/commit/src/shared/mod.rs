//! A [`Pipeline`] under its one lock, with the tasks that wait for it.
//!
//! Every change goes through here, so none can forget to wake those that it decides for. The lock is held for a few
//! statements at a time, and nobody is woken under it.

use std::{
    collections::VecDeque,
    ops::Deref,
    task::{Poll, Waker},
    time::Instant,
};

use keelbox_chain::Version;

use crate::{
    Arrival, Memory, News, Operation, Outcome, Pipeline, Published, Refusal, Reply, Signal, Ticket,
    pipeline::IDLE_ROOM,
    sync::{Lock, MutexGuard},
};

/// `Cause` says why a gate has closed.
pub struct Shared<M, Cause> {
    state: Lock<State<M, Cause>>,
    signal: Signal,
    clock: fn() -> Instant,
}

struct State<M, Cause> {
    pipeline: Pipeline<M>,
    /// The first one stands.
    cause: Option<Cause>,
    for_holders: Waiting<u64>,
    for_version: Waiting<u64>,
    for_confirmation: Waiting<Operation>,
    /// A long transaction, while it waits for the others to end.
    for_stillness: Option<Waker>,
}

/// Tasks in the order of what they wait for, which is nearly the order in which they come.
#[derive(Default)]
struct Waiting<K>(VecDeque<(K, Waker)>);

impl<K: Copy + Ord> Waiting<K> {
    fn enlist<T>(&mut self, key: K, waker: &Waker) -> Poll<T> {
        let is_last = self.0.back().is_none_or(|(last, _)| *last <= key);
        let place = if is_last { self.0.len() } else { self.0.partition_point(|(it, _)| *it <= key) };
        let before = place.checked_sub(1).map(|place| &self.0[place]);
        if !before.is_some_and(|(it, known)| *it == key && known.will_wake(waker)) {
            self.0.insert(place, (key, waker.clone()));
        }
        Poll::Pending
    }

    /// Takes those up to and including `last`, or all of them.
    fn take(&mut self, last: Option<K>, into: &mut Woken) {
        while let Some((_, waker)) = self.0.pop_front_if(|(it, _)| last.is_none_or(|last| *it <= last)) {
            into.push(waker);
        }
        if self.0.is_empty() {
            self.0.shrink_to(IDLE_ROOM);
        }
    }
}

type Woken = smallvec::SmallVec<[Waker; 8]>;

/// Why a reply does not leave.
#[derive(Debug, PartialEq, Eq)]
pub enum Denial<Cause> {
    NotApplied(Cause),
    Unknown(Cause),
}

struct Look<'a, M, Cause>(MutexGuard<'a, State<M, Cause>>);

impl<M, Cause> Deref for Look<'_, M, Cause> {
    type Target = Pipeline<M>;

    fn deref(&self) -> &Pipeline<M> {
        &self.0.pipeline
    }
}

impl<M: Memory, Cause: Clone> Shared<M, Cause> {
    pub fn new(pipeline: Pipeline<M>, signal: Signal, clock: fn() -> Instant) -> Self {
        let (for_holders, for_version, for_confirmation, for_stillness) = Default::default();
        let state =
            State { pipeline, cause: None, for_holders, for_version, for_confirmation, for_stillness };
        Self { state: Lock::new(state), signal, clock }
    }

    pub fn look(&self) -> impl Deref<Target = Pipeline<M>> {
        Look(self.state.lock())
    }

    /// Changes the pipeline, and wakes those for whom that decides anything. `step` must leave the gate open.
    pub fn change<T>(&self, step: impl FnOnce(&mut Pipeline<M>) -> T) -> T {
        self.decide(|pipeline| (step(pipeline), None))
    }

    /// [`change`](Self::change) by a step that may close the gate, and then says why.
    pub fn decide<T>(&self, step: impl FnOnce(&mut Pipeline<M>) -> (T, Option<Cause>)) -> T {
        let (mut woken, mut guard) = (Woken::new(), self.state.lock());
        let state = &mut *guard;
        let (result, cause) = step(&mut state.pipeline);
        if state.cause.is_none() {
            state.cause = cause;
        }
        let gate = state.pipeline.gate();
        state.for_holders.take(gate.is_live().then(|| gate.past_holders()), &mut woken);
        state.for_version.take(gate.is_live().then(|| gate.released()), &mut woken);
        state.for_confirmation.take(gate.is_live().then(|| gate.confirmation()), &mut woken);
        woken.extend(state.for_stillness.take_if(|_| state.pipeline.is_still()));
        drop(guard);
        woken.into_iter().for_each(Waker::wake);
        result
    }

    /// A request's change, which decides no reply. Its `step` also says what news it has made.
    fn ask<T>(&self, step: impl FnOnce(&mut Pipeline<M>) -> (T, Option<News>)) -> T {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let (result, news) = step(&mut state.pipeline);
        // A generation that has stopped has a turn after each request, since any may have been the last.
        let news = if state.pipeline.has_stopped() { Some(News::Work) } else { news };
        let long = state.for_stillness.take_if(|_| state.pipeline.is_still());
        drop(guard);
        long.into_iter().for_each(Waker::wake);
        news.into_iter().for_each(|news| self.signal.tell(news));
        result
    }

    /// Sends no more anchors.
    pub fn close(&self, cause: Cause) {
        self.decide(|pipeline| (pipeline.close(), Some(cause)));
    }

    /// Stops waiting for verdicts too, which decides every reply.
    pub fn abandon(&self, cause: Cause) {
        self.decide(|pipeline| (pipeline.abandon(), Some(cause)));
    }

    pub fn cause(&self) -> Option<Cause> {
        self.state.lock().cause.clone()
    }

    /// See [`Pipeline::enter`].
    pub fn enter(&self, is_long: bool) -> Result<Running<'_, M, Cause>, Refusal> {
        self.state.lock().pipeline.enter(is_long).map(|()| Running(Some(self)))
    }

    /// See [`Pipeline::arrive`].
    pub fn arrive(&self) -> Arrival {
        self.ask(|pipeline| (pipeline.arrive(), Some(News::Check)))
    }

    /// See [`Pipeline::presume`].
    pub fn presume(&self, until: u64) {
        self.ask(|pipeline| (pipeline.presume(until), Some(News::Check)));
    }

    pub fn drain(&self) {
        self.ask(|pipeline| (pipeline.drain(), Some(News::Work)));
    }

    pub fn pause(&self) {
        self.ask(|pipeline| (pipeline.pause(), Some(News::Work)));
    }

    pub fn resume(&self) {
        self.ask(|pipeline| (pipeline.resume(), Some(News::Work)));
    }

    /// Keeps other transactions out until [`Pipeline::end_long`], and is ready once none is running.
    pub fn poll_alone(&self, waker: &Waker) -> Poll<()> {
        let state = &mut *self.state.lock();
        state.pipeline.begin_long();
        if state.pipeline.is_still() {
            return Poll::Ready(());
        }
        state.for_stillness = Some(waker.clone());
        Poll::Pending
    }

    /// The proof comes with a time of the ledger's that is no earlier than the request.
    pub fn poll_reply(&self, ticket: Ticket, waker: &Waker) -> Poll<Result<(Published, u64), Denial<Cause>>> {
        let state = &mut *self.state.lock();
        let cause = || state.cause.clone().expect("a gate closes with a cause");
        match state.pipeline.reply(ticket) {
            Reply::Open(proof, latest) => Poll::Ready(Ok((proof, latest))),
            Reply::Shut(Outcome::AwaitVersion(version)) => state.for_version.enlist(version, waker),
            Reply::Shut(Outcome::AwaitConfirmation(check)) => state.for_confirmation.enlist(check, waker),
            Reply::Shut(Outcome::NotApplied) => Poll::Ready(Err(Denial::NotApplied(cause()))),
            Reply::Shut(_) => Poll::Ready(Err(Denial::Unknown(cause()))),
        }
    }

    /// Whether a read saw a write that has been given up. It is ready once what the read saw is durable, and one that
    /// `hurries` has that write's batch sent at once.
    pub fn poll_undone(&self, ticket: Ticket, hurries: bool, waker: &Waker) -> Poll<bool> {
        let mut state = self.state.lock();
        let is_held = state.pipeline.gate().saw_held_write(ticket);
        if !is_held || !state.pipeline.gate().is_live() {
            return Poll::Ready(is_held);
        }
        let is_news = hurries && state.pipeline.hurry(ticket.version());
        let pending = state.for_holders.enlist(ticket.version(), waker);
        drop(state);
        if is_news {
            self.signal.tell(News::Check);
        }
        pending
    }

    /// Waits for sealed commits that will never be anchored. `None` once there can be no more.
    pub fn poll_to_void(&self, waker: &Waker) -> Poll<Option<Vec<Version>>> {
        let state = &mut *self.state.lock();
        let failed = Vec::from_iter(state.pipeline.to_void());
        if failed.is_empty() && !state.pipeline.gate().is_abandoned() {
            return state.for_version.enlist(u64::MAX, waker);
        }
        Poll::Ready((!failed.is_empty()).then_some(failed))
    }
}

/// A transaction that has been counted in. It is counted out when this is dropped.
pub struct Running<'a, M: Memory, Cause: Clone>(Option<&'a Shared<M, Cause>>);

impl<M: Memory, Cause: Clone> Running<'_, M, Cause> {
    /// The place at the gate of a transaction that wrote into version `saw`. `memory` is kept until that is released.
    pub fn wrote(mut self, saw: u64, memory: impl Into<M>) -> Ticket {
        self.end(|pipeline, clock| {
            let (ticket, is_first) = pipeline.wrote(saw, memory.into(), clock);
            (ticket, is_first.then_some(News::Work))
        })
    }

    /// The place of one that saw version `saw` and wrote nothing. With an `arrival`, its confirmation has been asked for.
    pub fn read(mut self, saw: u64, arrival: Option<Arrival>) -> Ticket {
        self.end(|pipeline, _| match arrival {
            Some(arrival) => (arrival.ticket(saw), None),
            None => (pipeline.read(saw), pipeline.gate().wants_check().then_some(News::Check)),
        })
    }

    fn end<T>(
        &mut self,
        last_step: impl FnOnce(&mut Pipeline<M>, fn() -> Instant) -> (T, Option<News>),
    ) -> T {
        let shared = self.0.take().expect("a transaction ends once");
        shared.ask(|pipeline| {
            pipeline.exit();
            last_step(pipeline, shared.clock)
        })
    }
}

impl<M: Memory, Cause: Clone> Drop for Running<'_, M, Cause> {
    fn drop(&mut self) {
        if self.0.is_some() {
            self.end(|_, _| ((), None));
        }
    }
}

#[cfg(test)]
mod tests;
