//! Keeps a link open to one replica of one group, and delays its messages if asked to.

use std::{
    collections::VecDeque,
    pin::pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use keelbox_wire::{Link, Receiver, Sender};
use tokio::time::{Instant, sleep};

use crate::{
    exchange::Event,
    group::Surroundings,
    protocol::{BATCH_SERVICE, ToClient, ToReplica},
};

/// The first and the longest pause between dials.
const REDIAL: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(200));

enum State {
    Dialling(BoxFuture<'static, Link>),
    Open(Sender<ToReplica>, Receiver<ToClient>),
    /// It is dialled again once the news is out, so that nothing meant for the old link goes on a new one.
    Ended,
}

pub(crate) struct ReplicaLink {
    around: Arc<Surroundings>,
    group: usize,
    member: usize,
    state: State,
    opened_at: Instant,
    /// Each with the time at which it has been on its way for half of the added round trip. The protocol's
    /// window bounds both.
    outgoing: VecDeque<(Instant, ToReplica)>,
    incoming: VecDeque<(Instant, Event)>,
    needs_flush: bool,
}

impl ReplicaLink {
    pub fn new(around: Arc<Surroundings>, group: usize, member: usize) -> Self {
        let (outgoing, incoming, needs_flush) = Default::default();
        let state = State::Dialling(dial(around.clone(), group, member, Duration::ZERO).boxed());
        Self { around, group, member, state, opened_at: Instant::now(), outgoing, incoming, needs_flush }
    }

    /// Drops the connection and all that is under way on it, and dials again.
    pub fn redial(&mut self) {
        // A replica that closes each link at once is not dialled any quicker than one that is down.
        let pause = if self.opened_at.elapsed() > REDIAL.1 { REDIAL.0 } else { REDIAL.1 };
        self.state = State::Dialling(dial(self.around.clone(), self.group, self.member, pause).boxed());
        self.outgoing.clear();
        self.incoming.clear();
    }

    pub fn send(&mut self, message: ToReplica, now: Instant) {
        self.outgoing.push_back((self.due(now), message));
    }

    /// When a message that is in hand has been on its way long enough. The thread may have slept since `now`, and the
    /// message have come meanwhile, so a delay runs from the clock.
    fn due(&self, now: Instant) -> Instant {
        let delay = self.around.config.added_rtt / 2;
        if delay.is_zero() { now } else { Instant::now() + delay }
    }

    /// When a delayed message is due.
    pub fn deadline(&self) -> Option<Instant> {
        let outgoing = self.outgoing.front().map(|(due, _)| *due);
        outgoing.into_iter().chain(self.incoming.front().map(|(due, _)| *due)).min()
    }

    pub fn poll_event(&mut self, context: &mut Context, now: Instant) -> Option<Event> {
        if let State::Dialling(dialling) = &mut self.state {
            let Poll::Ready(link) = dialling.poll_unpin(context) else { return None };
            let (sender, receiver) = link.split();
            (self.state, self.opened_at) = (State::Open(sender, receiver), now);
            let presence = self.around.config.presence.clone();
            self.outgoing.push_back((now, ToReplica::Open { presence }));
            return Some(Event::Opened);
        }
        while self.incoming.front().is_none_or(|(due, _)| now < *due)
            && let State::Open(_, receiver) = &mut self.state
        {
            let Poll::Ready(received) = pin!(receiver.recv()).poll(context) else { break };
            let event = received.map_or_else(
                |error| {
                    tracing::debug!(%error, self.group, self.member, "a link to the ledger closed");
                    self.state = State::Ended;
                    Event::Closed
                },
                Event::Message,
            );
            self.incoming.push_back((self.due(now), event));
        }
        let (_, event) = self.incoming.pop_front_if(|(due, _)| *due <= now)?;
        if matches!(event, Event::Closed) {
            self.redial();
        }
        Some(event)
    }

    /// Writes what is due, in one piece.
    pub fn poll_flush(&mut self, context: &mut Context, now: Instant) {
        let State::Open(sender, _) = &mut self.state else { return self.outgoing.clear() };
        let mut written = Ok(());
        while let Some((_, message)) = self.outgoing.pop_front_if(|(due, _)| *due <= now) {
            (written, self.needs_flush) = (written.and_then(|()| sender.feed(&message)), true);
        }
        if self.needs_flush
            && let Poll::Ready(flushed) = pin!(sender.flush()).poll(context)
        {
            (written, self.needs_flush) = (written.and(flushed), false);
        }
        if let Err(error) = written {
            tracing::debug!(%error, self.group, self.member, "a link to the ledger broke");
            self.state = State::Ended;
            self.incoming.push_back((now, Event::Closed));
            context.waker().wake_by_ref();
        }
    }
}

async fn dial(around: Arc<Surroundings>, group: usize, member: usize, mut pause: Duration) -> Link {
    loop {
        if !pause.is_zero() {
            sleep(around.machine.jitter(pause)).await;
        }
        match around.directory.connect(group, member, BATCH_SERVICE).await {
            Ok(link) => return link,
            Err(error) => tracing::debug!(%error, group, "cannot reach a ledger replica"),
        }
        pause = (pause * 2).clamp(REDIAL.0, REDIAL.1);
    }
}
