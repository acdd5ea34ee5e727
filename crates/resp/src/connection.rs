//! One client, from its first byte to its last reply.
//!
//! Commands take effect and are answered in the order sent. The next one runs without waiting for the last one's
//! anchor, for as long as the backlog of unanswered work has room.

mod binding;
mod departure;
mod dispatch;

use std::{future::poll_fn, pin::Pin, sync::Arc, task::Poll, time::Duration};

use bytes::{Buf, Bytes};
use futures::{StreamExt, stream::FuturesUnordered};
use keelbox_enclave::{Charge, Client, Exhausted, FREE_BYTES, Session, pause};
use keelbox_machine::Stream;
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, Sleep, sleep, timeout},
};

use crate::{
    Server,
    batch::{Batch, TenantLeft},
    channel::{self, Channel, STALL_LIMIT},
    commands::{about::Profile, table},
    multi::Multi,
    parser::{Excess, Limits, Parser, Request},
    relay::{Departure, LEFT, Relay},
    reply::Reply,
};

/// The most unanswered work on one connection. At 30 ms to the ledger it allows about 500 MB/s.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// How much is read ahead from a client that takes no replies. Some send a whole pipeline before they read.
const MAX_READ_AHEAD_BYTES: usize = 64 << 20;
/// A deep pipeline looks this often whether its slice of the processor is over.
const REQUESTS_PER_LOOK: usize = 32;
/// How long an unfinished request waits for memory before it is refused.
const ROOM_PATIENCE: Duration = Duration::from_secs(2);
const ROOM_POLL: Duration = Duration::from_millis(10);
/// When the session has ended and the client cannot follow its tenant, requests that keep coming are turned down for this long. A client learns from that
/// that they had no effect, which it could not from a closed connection.
pub const CLOSING_LIMIT: Duration = Duration::from_millis(500);

/// What a connection has once it has logged in.
struct Bound {
    session: Session,
    batch: Batch,
    /// For all that it holds beyond what every connection may.
    charge: Charge,
    /// One future, which resolves when the session ends. Polling it takes a lock that all the tenant's
    /// connections share, and this container polls it only when it has been woken.
    closed: FuturesUnordered<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>,
}

enum End {
    Close,
    /// With the charge for the relay's buffers.
    Relay(Box<Relay>, Charge),
    /// The tenant has left this host, and the client is to follow it.
    Follow(Box<Departure>, Charge),
    /// The same, but the client is another host's relay, which does the following.
    Left,
    Volumes(Session),
}

struct Connection {
    server: Arc<Server>,
    client: Client,
    channel: Channel,
    parser: Parser,
    profile: Profile,
    bound: Option<Bound>,
    multi: Multi,
    /// Runs from the end of the session.
    closing: Option<Pin<Box<Sleep>>>,
    end: Option<End>,
}

pub async fn serve(server: Arc<Server>, stream: Stream, client: Client) {
    let mut connection = Connection {
        profile: Profile::new(client.number() as i64),
        server,
        client,
        channel: Channel::new(stream),
        parser: Parser::default(),
        bound: None,
        multi: Multi::default(),
        closing: None,
        end: None,
    };
    connection.converse().await;
    let Some((mut stream, unread)) = connection.channel.finish().await else { return };
    drop((connection.bound, connection.multi, connection.parser));
    match connection.end {
        Some(End::Relay(relay, _charge)) => {
            Box::pin(relay.run(&connection.server, &mut stream, unread[..].into())).await;
        }
        Some(End::Follow(departure, _charge)) => {
            Box::pin(departure.follow(&connection.server, &mut stream, &unread)).await;
        }
        Some(End::Left) => drop(Box::pin(timeout(STALL_LIMIT, stream.write_all(LEFT))).await),
        Some(End::Volumes(session)) => Box::pin(keelbox_volume::serve(session, &mut stream, &unread)).await,
        Some(End::Close) | None => {}
    }
    drop(unread);
    Box::pin(channel::close(stream)).await;
}

impl Connection {
    async fn converse(&mut self) {
        let mut requests = 0_usize;
        while self.end.is_none() {
            if !self.has_room() {
                self.wait_for_room().await;
                continue;
            }
            if self.bound.as_ref().is_some_and(|bound| bound.batch.is_full()) {
                self.run_batch_or_leave(&[]).await;
                continue;
            }
            let limits = if self.bound.is_some() { Limits::AFTER_AUTH } else { Limits::BEFORE_AUTH };
            let mut input = &self.channel.input[..];
            let parsed = self.parser.next(&mut input, &limits);
            let consumed = self.channel.input.len() - input.len();
            self.channel.input.advance(consumed);
            match parsed {
                Ok(Some(Request::Words(words))) => self.request(words).await,
                Ok(Some(Request::TooLarge(excess))) => Box::pin(self.too_large(excess, limits)).await,
                // Running the batch may read ahead, so the input is parsed again before waiting for more.
                Ok(None) if self.has_batch() => self.run_batch_or_leave(&[]).await,
                Ok(None) if self.parser.held_bytes() > FREE_BYTES / 2 && !self.charge() => {
                    Box::pin(self.wait_to_receive()).await
                }
                Ok(None) => self.receive().await,
                Err(error) => {
                    Box::pin(self.last_words(Reply::error(format!("ERR Protocol error: {error}")))).await
                }
            }
            requests += 1;
            if requests.is_multiple_of(REQUESTS_PER_LOOK) || consumed > FREE_BYTES {
                self.channel.sending_during(pause()).await;
            }
        }
    }

    fn has_batch(&self) -> bool {
        self.bound.as_ref().is_some_and(|bound| !bound.batch.is_empty())
    }

    /// Charges what the connection holds, and says whether the tenant has room for that. What a stranger sends is
    /// charged at the door.
    fn charge(&mut self) -> bool {
        let Some(Bound { charge, batch, .. }) = &mut self.bound else { return true };
        let requests = self.parser.held_bytes() + batch.held_bytes() + self.multi.held_bytes();
        let held = self.channel.input_bytes() + requests + self.channel.backlog_bytes();
        charge.force(held.saturating_sub(FREE_BYTES).next_multiple_of(FREE_BYTES));
        charge.bytes() == 0 || charge.is_within_share()
    }

    /// Whether another command may run.
    fn has_room(&mut self) -> bool {
        let backlog = self.channel.backlog_bytes();
        backlog < FREE_BYTES / 2 || (self.bound.is_some() && self.charge() && backlog < MAX_BACKLOG_BYTES)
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
                    && self.channel.input.len() < MAX_READ_AHEAD_BYTES
                    && self.channel.may_read_ahead();
                if !reads_ahead || self.channel.poll_receive(context, true).is_pending() {
                    return Poll::Pending;
                }
            }
        })
        .await;
    }

    /// Reads no more of a request that its tenant has no room for. If none comes, the request is refused.
    async fn wait_to_receive(&mut self) {
        let deadline = Instant::now() + ROOM_PATIENCE;
        // Only earlier requests of its own are sure to make room. Others may be waiting for this one's.
        while self.channel.backlog_bytes() > 0 && !self.channel.is_broken && Instant::now() < deadline {
            self.channel.sending_during(sleep(ROOM_POLL)).await;
            if self.charge() {
                return;
            }
        }
        self.parser.abandon();
        self.refuse_skipped(overloaded()).await;
    }

    /// Waits for more input, or for the connection's end.
    async fn receive(&mut self) {
        let is_within_request = self.parser.is_within_request() || !self.channel.input.is_empty();
        let (mut has_waited, mut has_ended) = (false, false);
        let is_open = poll_fn(|context| {
            self.channel.send(context);
            if self.closing.is_none()
                && self.bound.as_mut().is_some_and(|bound| bound.closed.poll_next_unpin(context).is_ready())
            {
                (self.closing, has_ended) = (Some(Box::pin(sleep(CLOSING_LIMIT))), true);
                return Poll::Ready(true);
            }
            let is_overdue =
                self.closing.as_mut().is_some_and(|limit| limit.as_mut().poll(context).is_ready());
            if is_overdue || self.channel.is_broken || self.channel.is_input_ended {
                return Poll::Ready(false);
            }
            let is_continued = self.parser.is_within_request() || self.channel.is_input_deep;
            match self.channel.poll_receive(context, self.bound.is_some() && is_continued) {
                Poll::Ready(()) => {
                    self.channel.note_arrival(has_waited, !is_continued && !is_within_request);
                    Poll::Ready(true)
                }
                Poll::Pending => {
                    has_waited = true;
                    self.channel.mend_flight(is_within_request, context);
                    self.charge();
                    Poll::Pending
                }
            }
        });
        if !is_open.await {
            self.end = Some(End::Close);
        } else if has_ended {
            self.channel.note_arrival(true, false);
            Box::pin(self.leave(&[])).await;
        }
    }

    /// Runs the batch, unless the tenant leaves and the client can follow it. `next` is a request that has been parsed since.
    async fn run_batch_or_leave(&mut self, next: &[Bytes]) {
        while self.try_batch().await.is_err() {
            Box::pin(self.leave(next)).await;
        }
    }

    async fn run_batch(&mut self) {
        while self.try_batch().await.is_err() {}
    }

    async fn try_batch(&mut self) -> Result<(), TenantLeft> {
        while self.has_batch() && self.end.is_none() {
            self.charge();
            let Bound { session, batch, charge, .. } = self.bound.as_mut().expect("a batch has a tenant");
            batch.step(session, &mut self.channel, charge).await?;
            if !self.has_room() {
                self.wait_for_room().await;
            }
            self.channel.sending_during(pause()).await;
        }
        Ok(())
    }

    /// Queues a reply that is known already, behind those of all earlier commands.
    async fn reply(&mut self, reply: Reply) {
        if self.has_batch() {
            Box::pin(self.run_batch()).await;
        }
        self.channel.reply(reply);
    }

    /// Answers a request that was turned away before it could run or be queued.
    async fn refuse(&mut self, error: Reply) {
        self.multi.doom();
        self.reply(error).await;
    }

    /// Answers a request that the parser has dropped.
    async fn refuse_skipped(&mut self, error: Reply) {
        if self.parser.skipped_name().is_some_and(|name| table::is(name, "watch")) {
            self.multi.lose_watch(&error);
        }
        self.refuse(error).await;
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
        self.refuse_skipped(Reply::error(format!("ERR {what} is over its limit of {limit} {unit}"))).await;
    }
}

fn overloaded() -> Reply {
    Reply::failure(&Exhausted.into(), false)
}
