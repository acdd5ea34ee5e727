//! Keeps a link open to one service of one replica of one group.

use std::{
    io,
    pin::pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use keelbox_wire::{Link, Receiver, Sender};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    task::coop::unconstrained,
    time::{Instant, sleep},
};

use crate::{group::Surroundings, witness_protocol::WITNESS_SERVICE};

/// The first and the longest pause between dials.
const REDIAL: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(200));

pub(crate) enum Event<In> {
    Opened,
    Message(In),
    Closed,
}

enum State<Out, In> {
    Dialling(BoxFuture<'static, Link>),
    Open(Sender<Out>, Receiver<In>),
    /// A write has failed. It is dialled again once the news is out, so that nothing meant for the old link goes on a new one.
    Ended,
}

pub(crate) struct ReplicaLink<Out, In> {
    around: Arc<Surroundings>,
    service: &'static str,
    group: usize,
    member: usize,
    state: State<Out, In>,
    opened_at: Instant,
    needs_flush: bool,
}

impl<Out: Serialize, In: DeserializeOwned> ReplicaLink<Out, In> {
    pub fn new(around: Arc<Surroundings>, service: &'static str, group: usize, member: usize) -> Self {
        let state = State::Dialling(dial(around.clone(), service, group, member, Duration::ZERO).boxed());
        Self { around, service, group, member, state, opened_at: Instant::now(), needs_flush: false }
    }

    /// Drops the connection and all that is under way on it, and dials again.
    pub fn redial(&mut self) {
        // A replica that closes each link at once is not dialled any quicker than one that is down.
        let pause = if self.opened_at.elapsed() > REDIAL.1 { REDIAL.0 } else { REDIAL.1 };
        self.state =
            State::Dialling(dial(self.around.clone(), self.service, self.group, self.member, pause).boxed());
    }

    /// Adds to what the next flush writes. A link that is not open drops the message.
    pub fn send(&mut self, message: &Out) {
        let State::Open(sender, _) = &mut self.state else { return };
        self.needs_flush = true;
        if let Err(error) = sender.feed(message) {
            self.end(&error);
        }
    }

    pub fn poll_event(&mut self, context: &mut Context, now: Instant) -> Option<Event<In>> {
        match &mut self.state {
            State::Dialling(dialling) => {
                let Poll::Ready(link) = dialling.poll_unpin(context) else { return None };
                let (sender, receiver) = link.split();
                (self.state, self.opened_at) = (State::Open(sender, receiver), now);
                return Some(Event::Opened);
            }
            State::Open(_, receiver) => {
                let Poll::Ready(received) = pin!(receiver.recv()).poll(context) else { return None };
                match received {
                    Ok(message) => return Some(Event::Message(message)),
                    Err(error) => self.end(&error),
                }
            }
            State::Ended => {}
        }
        self.redial();
        Some(Event::Closed)
    }

    /// How much has come of a message that is not yet whole.
    pub fn partial_bytes(&self) -> usize {
        if let State::Open(_, receiver) = &self.state { receiver.buffered_bytes() } else { 0 }
    }

    /// Writes what has been sent, in one piece.
    pub fn poll_flush(&mut self, context: &mut Context) {
        if let State::Open(sender, _) = &mut self.state
            && self.needs_flush
        {
            // A task that has used up its share of the runtime would otherwise send a turn later.
            let Poll::Ready(flushed) = pin!(unconstrained(sender.flush())).poll(context) else { return };
            self.needs_flush = false;
            if let Err(error) = flushed {
                self.end(&error);
            }
        }
        if matches!(self.state, State::Ended) {
            context.waker().wake_by_ref();
        }
    }

    fn end(&mut self, error: &io::Error) {
        tracing::debug!(%error, self.group, self.member, "a link to the ledger closed");
        self.state = State::Ended;
    }
}

async fn dial(
    around: Arc<Surroundings>,
    service: &'static str,
    group: usize,
    member: usize,
    mut pause: Duration,
) -> Link {
    loop {
        if !pause.is_zero() {
            sleep(around.machine.jitter(pause)).await;
        }
        let dialled = match service {
            WITNESS_SERVICE => around.connect_to_witness(group, member).await,
            _ => around.directory.connect(group, member, service).await,
        };
        match dialled {
            Ok(link) => return link,
            Err(error) => tracing::debug!(%error, group, "cannot reach a ledger replica"),
        }
        pause = (pause * 2).clamp(REDIAL.0, REDIAL.1);
    }
}
