//! One client, from its first byte to its last reply.
//!
//! Commands take effect and are answered in the order sent. The next one runs without waiting for the last one's
//! anchor, for as long as the backlog of unanswered work has room.

mod binding;
mod dispatch;

use std::{future::poll_fn, pin::Pin, sync::Arc, task::Poll, time::Duration};

use bytes::Buf;
use futures::{StreamExt, stream::FuturesUnordered};
use keelbox_enclave::Session;
use keelbox_machine::Stream;
use keelbox_wire::Admission;
use tokio::time::Instant;

use crate::{
    Server,
    about::Client,
    batch::Batch,
    budget::{self, Budget, FREE_BYTES},
    channel::{self, Channel},
    login::Tunnel,
    multi::Multi,
    parser::{Excess, Limits, Parser, Request},
    reply::Reply,
    tenants::Shared,
};

/// The most unanswered work on one connection. At 30 ms to the ledger it allows about 500 MB/s.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// How much is read ahead from a client that takes no replies. Some send a whole pipeline before they read.
const MAX_READ_AHEAD_BYTES: usize = 64 << 20;
/// A deep pipeline lets other connections have the thread after this many requests.
const REQUESTS_PER_TURN: usize = 256;
/// When the session has ended, requests that keep coming are turned down for this long. A client learns from that
/// that they had no effect, which it could not from a closed connection.
const CLOSING_LIMIT: Duration = Duration::from_millis(500);

pub enum Origin {
    Client(Admission),
    /// Another host's tunnel. It is never relayed again, so two hosts cannot pass a client back and forth.
    Relay,
}

/// What a connection has once it has logged in.
struct Bound {
    session: Session,
    shared: Arc<Shared>,
    budget: Budget,
    /// One future, which resolves when the session ends. Polling it takes a lock that all the tenant's
    /// connections share, and this container polls it only when it has been woken.
    closed: FuturesUnordered<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>,
}

enum End {
    Close,
    Relay(Tunnel),
    Volumes(Session),
}

struct Connection {
    server: Arc<Server>,
    origin: Origin,
    channel: Channel,
    parser: Parser,
    client: Client,
    bound: Option<Bound>,
    batch: Batch,
    multi: Multi,
    closed_at: Option<Instant>,
    end: Option<End>,
}

pub async fn serve(server: Arc<Server>, stream: Stream, origin: Origin) {
    let mut connection = Connection {
        client: Client { id: server.next_client_id(), name: None },
        server,
        origin,
        channel: Channel::new(stream),
        parser: Parser::default(),
        bound: None,
        batch: Batch::default(),
        multi: Multi::default(),
        closed_at: None,
        end: None,
    };
    connection.converse().await;
    let Some((mut stream, unread)) = connection.channel.finish().await else { return };
    drop(connection.bound);
    match connection.end {
        Some(End::Relay(tunnel)) => Box::pin(tunnel.run(&mut stream, &unread)).await,
        Some(End::Volumes(session)) => Box::pin(keelbox_volume::serve(session, &mut stream, &unread)).await,
        Some(End::Close) | None => {}
    }
    channel::close(stream).await;
}

impl Connection {
    async fn converse(&mut self) {
        let mut requests = 0_usize;
        while self.end.is_none() {
            if !self.has_room() {
                self.wait_for_room().await;
                continue;
            }
            if self.batch.is_full() {
                self.run_batch().await;
                continue;
            }
            let limits = self.limits();
            let mut input = &self.channel.input[..];
            let parsed = self.parser.next(&mut input, &limits);
            let consumed = self.channel.input.len() - input.len();
            self.channel.input.advance(consumed);
            match parsed {
                Ok(Some(Request::Words(words))) => self.request(words).await,
                Ok(Some(Request::TooLarge(excess))) => self.too_large(excess, limits).await,
                // Running the batch may read ahead, so the input is parsed again before waiting for more.
                Ok(None) if !self.batch.is_empty() => self.run_batch().await,
                Ok(None) => self.receive().await,
                Err(error) => self.last_words(Reply::error(format!("ERR Protocol error: {error}"))).await,
            }
            requests += 1;
            if requests.is_multiple_of(REQUESTS_PER_TURN) && !self.channel.input.is_empty() {
                self.channel.sending_during(tokio::task::yield_now()).await;
            }
        }
    }

    fn limits(&self) -> Limits {
        match &self.bound {
            None => Limits::BEFORE_AUTH,
            Some(bound) if bound.budget.has_room() => Limits::AFTER_AUTH,
            Some(_) => Limits { request_bytes: FREE_BYTES, ..Limits::AFTER_AUTH },
        }
    }

    /// Charges what the connection holds, and says whether it may hold more than the little that is free.
    fn charge(&mut self) -> bool {
        let Some(Bound { budget, .. }) = &mut self.bound else { return false };
        let requests = self.parser.held_bytes() + self.batch.held_bytes() + self.multi.held_bytes();
        budget.hold(self.channel.input.len() + requests + self.channel.backlog_bytes());
        budget.has_room()
    }

    /// Whether another command may run.
    fn has_room(&mut self) -> bool {
        let backlog = self.channel.backlog_bytes();
        backlog < FREE_BYTES || (self.charge() && backlog < MAX_BACKLOG_BYTES)
    }

    async fn wait_for_room(&mut self) {
        poll_fn(|context| {
            loop {
                self.channel.send(context);
                if self.channel.is_broken {
                    self.end = Some(End::Close);
                }
                if self.channel.is_broken || self.has_room() {
                    return Poll::Ready(());
                }
                let reads_ahead = self.channel.is_stalled()
                    && !self.channel.is_input_ended
                    && self.channel.input.len() < MAX_READ_AHEAD_BYTES
                    && self.charge();
                if !reads_ahead || self.channel.poll_receive(context, true).is_pending() {
                    return Poll::Pending;
                }
            }
        })
        .await;
    }

    /// Waits for more input, or for the connection's end.
    async fn receive(&mut self) {
        let is_open = poll_fn(|context| {
            self.channel.send(context);
            self.charge();
            if self.bound.as_mut().is_some_and(|bound| bound.closed.poll_next_unpin(context).is_ready()) {
                self.closed_at.get_or_insert_with(Instant::now);
            }
            let is_overdue = self.closed_at.is_some_and(|at| at.elapsed() > CLOSING_LIMIT);
            if is_overdue || self.channel.is_broken || self.channel.is_input_ended {
                return Poll::Ready(false);
            }
            match self.channel.poll_receive(context, self.parser.held_bytes() > 0) {
                Poll::Pending if self.closed_at.is_some() && self.channel.backlog_bytes() == 0 => {
                    Poll::Ready(false)
                }
                poll => poll.map(|()| true),
            }
        });
        if !is_open.await {
            self.end = Some(End::Close);
        }
    }

    async fn run_batch(&mut self) {
        while !self.batch.is_empty() && self.end.is_none() {
            let bound = self.bound.as_ref().expect("commands are batched only after AUTH");
            self.batch
                .step(&bound.session, &bound.shared.bulky, &bound.budget.meter, &mut self.channel)
                .await;
            if !self.has_room() {
                self.wait_for_room().await;
            }
        }
    }

    /// Queues a reply that is known already, behind those of all earlier commands.
    async fn reply(&mut self, reply: Reply) {
        self.run_batch().await;
        self.channel.reply(reply);
    }

    /// Answers a request that was turned away before it could run or be queued.
    async fn refuse(&mut self, error: Reply) {
        self.multi.doom();
        self.reply(error).await;
    }

    async fn last_words(&mut self, reply: Reply) {
        self.reply(reply).await;
        self.end = Some(End::Close);
    }

    async fn too_large(&mut self, excess: Excess, limits: Limits) {
        let (what, limit, unit) = match excess {
            Excess::Arguments => ("the request", limits.arguments, "words"),
            Excess::ArgumentBytes => ("a value", limits.argument_bytes, "bytes"),
            Excess::RequestBytes => ("the request", limits.request_bytes, "bytes"),
        };
        if self.bound.is_none() {
            let error =
                format!("ERR Protocol error: before AUTH, {what} is over its limit of {limit} {unit}");
            return self.last_words(Reply::error(error)).await;
        }
        if excess == Excess::RequestBytes && limit < Limits::AFTER_AUTH.request_bytes {
            self.refuse(budget::overloaded()).await;
        } else {
            self.refuse(Reply::error(format!("ERR {what} is over its limit of {limit} {unit}"))).await;
        }
    }
}
