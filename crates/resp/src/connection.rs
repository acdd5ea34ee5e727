//! One client, from its first byte to its last reply.
//!
//! Commands take effect and are answered in the order sent. The next one runs without waiting for the last one's
//! anchor, for as long as the backlog of unanswered work has room.

mod binding;
mod departure;
mod dispatch;

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use bytes::{Buf, Bytes, BytesMut};
use futures::{StreamExt, stream::FuturesUnordered};
use keelbox_enclave::{Charge, Client, FREE_BYTES, Relayer, Session, Shed, Traffic, pause};
use keelbox_machine::Stream;
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, sleep, timeout},
};
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::departure::Relaying;
use crate::{
    Server,
    batch::{Batch, TenantLeft},
    channel::{self, Channel},
    commands::{Command, about::Profile},
    flight::Flight,
    inlet::Inlet,
    multi::Multi,
    parser::{Excess, Limits, Parser, Request},
    refusal::{Cause, Refusal},
    relay::{LEFT, Line, Outcome, deadline::Deadline},
    reply::Reply,
    stall::{JAM, STALL_LIMIT},
};

/// The most unanswered work on one connection. At 30 ms to the ledger it allows about 500 MB/s.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// How much is read ahead from a client that takes no replies. Some send a whole pipeline before they read.
const MAX_READ_AHEAD_BYTES: usize = 64 << 20;
/// What the backlog may then grow by, each time that such a client is found to be stuck.
const JAM_STEP_BYTES: usize = 1 << 20;
/// A deep pipeline looks this often whether its slice of the processor is over.
const REQUESTS_PER_LOOK: usize = 32;
/// How long an unfinished request waits for memory before it is refused.
pub const ROOM_PATIENCE: Duration = Duration::from_secs(2);
pub const ROOM_POLL: Duration = Duration::from_millis(10);

/// What a connection has once it has logged in.
struct Bound {
    session: Session,
    batch: Batch,
    /// For all that it holds beyond what every connection may.
    charge: Charge,
    /// One future, which resolves when the session ends. Polling it takes a lock that all the tenant's
    /// connections share, and this container polls it only when it has been woken.
    closed: FuturesUnordered<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>,
    /// A host that is stopping waits for the connection to end.
    _claim: TaskTrackerToken,
}

enum End {
    Close,
    /// With the charge for the relay's buffers.
    Relay(Box<Relaying>, Charge),
    /// The client is another host's relay, which sends what has not run to the tenant's owner, on a new tunnel.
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
    backlog_limit: usize,
    /// Kept from when a large request or transaction first has to be waited for until it has come.
    shed: Option<Shed>,
    end: Option<End>,
}

/// Serves a client here, or relays it, for as long as it stays. One that comes through a `tunnel` has its
/// relay, and first requests that are not billed.
pub async fn serve(
    server: Arc<Server>,
    stream: Stream,
    client: Client,
    tunnel: Option<(Relayer, Deadline, Traffic)>,
) {
    let line = Line {
        stream: Inlet::new(stream),
        flight: Flight::new(server.enclave.env().pulse(), client.began()),
        input: BytesMut::new(),
    };
    let mut connection = Connection::new(server.clone(), client.clone(), Channel::new(line));
    if let Some((relayer, deadline, unbilled)) = tunnel {
        connection.channel.relays_deadline = deadline;
        connection.channel.relayer = Some(relayer);
        connection.channel.excuse(unbilled);
    }
    let stream = loop {
        connection.converse().await;
        let (relaying, _charge) = match connection.end.take() {
            Some(End::Relay(relaying, charge)) => (relaying, charge),
            end => break Box::pin(connection.finish(end)).await,
        };
        let mut claim = Some(server.enclave.env().relayed_clients.token());
        let Some(relay) = Box::pin(connection.into_relay(*relaying)).await else { return };
        match Box::pin(relay.run(&mut claim)).await {
            Outcome::Close(stream) => break Some(stream),
            Outcome::Broken => return,
            Outcome::Home(home) => {
                connection = Box::pin(Connection::come_home(server.clone(), client.clone(), home)).await;
            }
        }
    };
    if let Some(stream) = stream {
        Box::pin(channel::close(stream)).await;
    }
}

impl Connection {
    fn new(server: Arc<Server>, client: Client, mut channel: Channel) -> Box<Self> {
        channel.direct = Some(client.clone()).filter(|client| !client.is_relayed());
        Box::new(Self {
            profile: Profile::new(client.number() as i64),
            server,
            client,
            channel,
            parser: Parser::default(),
            bound: None,
            multi: Multi::default(),
            backlog_limit: MAX_BACKLOG_BYTES,
            shed: None,
            end: None,
        })
    }

    /// Sends the last replies, and gives up the stream unless it is broken.
    async fn finish(self: Box<Self>, end: Option<End>) -> Option<Stream> {
        let Self { channel, bound, .. } = *{ self };
        let (mut stream, input) = channel.finish().await?;
        match end {
            Some(End::Left) => {
                drop(input);
                drop(timeout(STALL_LIMIT, stream.write_all(LEFT)).await);
            }
            Some(End::Volumes(session)) => {
                // The buffer may have held a long pipeline.
                let (unread, mut charge) = (input.to_vec(), session.share().empty_charge());
                charge.force(unread.len());
                drop((input, bound));
                Box::pin(keelbox_volume::serve(session, &mut stream, &unread)).await;
            }
            _ => {}
        }
        Some(stream)
    }

    async fn converse(&mut self) {
        let mut requests = 0_usize;
        // A client that has been shed sends its flight again, so no more of it may run.
        while self.end.is_none() && !self.channel.is_shed {
            self.channel.is_in_transaction = self.multi.is_unfinished();
            if !self.has_room() {
                if self.wait_for_room().await.is_err() {
                    self.leave(&[]);
                }
                continue;
            }
            if self.bound.as_ref().is_some_and(|Bound { batch, charge, .. }| {
                batch.is_full() || batch.held_bytes() > FREE_BYTES / 4 && !charge.is_within_share()
            }) {
                self.run_batch(&[]).await;
                continue;
            }
            let limits = if self.bound.is_some() { Limits::AFTER_AUTH } else { Limits::BEFORE_AUTH };
            let mut input = &self.channel.input[..];
            let parsed = self.parser.next(&mut input, &limits);
            let consumed = self.channel.input.len() - input.len();
            self.channel.input.advance(consumed);
            if self.shed.is_some() && !self.holds_unfinished() {
                self.shed = None;
            }
            match parsed {
                Ok(Some(Request::Words(words))) => self.take(words).await,
                Ok(Some(Request::TooLarge(excess))) => Box::pin(self.too_large(excess, limits)).await,
                // Running the batch may read ahead, so the input is parsed again before waiting for more.
                Ok(None) if self.has_batch() => self.run_batch(&[]).await,
                Ok(None) if self.parser.held_bytes() > FREE_BYTES / 2 && !self.charge() => {
                    Box::pin(self.wait_to_receive()).await
                }
                Ok(None) => self.receive().await,
                Err(error) => Box::pin(self.end_with(format!("ERR Protocol error: {error}"))).await,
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
        if !self.channel.stall.is_on() {
            self.backlog_limit = MAX_BACKLOG_BYTES;
        }
        backlog < FREE_BYTES / 2 || (self.bound.is_some() && self.charge() && backlog < self.backlog_limit)
    }

    fn has_session_ended(&mut self, context: &mut Context) -> bool {
        self.bound.as_mut().is_some_and(|bound| bound.closed.poll_next_unpin(context).is_ready())
    }

    /// Lets a client that has taken no replies `since` then get on with writing its pipeline. That is read ahead, then run
    /// past the backlog's limit, and at last refused.
    fn poll_stalled(&mut self, context: &mut Context, since: Instant) -> Poll<()> {
        if self.channel.input.len() < MAX_READ_AHEAD_BYTES && self.channel.may_read_ahead() {
            return self.channel.poll_receive(context, true);
        }
        if self.channel.is_input_ended || !self.channel.flight.is_past(since + JAM, context) {
            return Poll::Pending;
        }
        // With room to spare, or each command would wait for memory that only the client can free.
        if self.bound.as_ref().is_some_and(|it| it.session.share().try_charge(4 * JAM_STEP_BYTES).is_ok())
            && self.charge()
        {
            self.backlog_limit = self.channel.backlog_bytes() + JAM_STEP_BYTES;
            return Poll::Ready(());
        }
        if !self.channel.flight.is_past(since + ROOM_PATIENCE, context) {
            return Poll::Pending;
        }
        self.channel.poll_shed(context, &mut self.parser)
    }

    /// Returns when another command may run.
    async fn wait_for_room(&mut self) -> Result<(), TenantLeft> {
        loop {
            let turn = poll_fn(|context| {
                self.channel.send(context);
                if self.channel.is_broken {
                    self.end = Some(End::Close);
                }
                if self.channel.is_broken || self.has_room() {
                    return Poll::Ready(Some(Ok(())));
                }
                if self.has_session_ended(context) {
                    return Poll::Ready(Some(Err(TenantLeft)));
                }
                let Some(since) = self.channel.stall.stuck_since() else { return Poll::Pending };
                self.poll_stalled(context, since).map(|()| None)
            });
            match turn.await {
                Some(outcome) => return outcome,
                None => pause().await,
            }
        }
    }

    /// Reads no more of a request that its tenant has no room for. If none comes, the request is refused.
    async fn wait_to_receive(&mut self) {
        let deadline = Instant::now() + ROOM_PATIENCE;
        let claim =
            |it: &Self| it.bound.as_ref().is_some_and(|Bound { charge, .. }| charge.claim(charge.bytes()));
        // Only shedding and earlier requests of its own are sure to make room. Others may be waiting for this one's.
        while (claim(self) || self.channel.backlog_bytes() > 0)
            && !self.channel.is_broken
            && Instant::now() < deadline
        {
            self.channel.sending_during(sleep(ROOM_POLL)).await;
            if self.charge() {
                return;
            }
        }
        self.refuse_unfinished().await;
    }

    async fn refuse_unfinished(&mut self) {
        self.parser.abandon();
        self.refuse_skipped(Cause::Overloaded).await;
    }

    fn holds_unfinished(&self) -> bool {
        self.parser.held_bytes().max(self.multi.held_bytes()) > FREE_BYTES
    }

    /// Whether that must make room for a smaller tenant.
    fn is_shed(&mut self, context: &mut Context) -> bool {
        let Some(bound) = self.bound.as_ref().filter(|_| self.holds_unfinished()) else {
            return false;
        };
        self.shed.get_or_insert_default().poll(context, bound.session.share()).is_ready()
    }

    /// Waits for more input, or for the connection's end.
    async fn receive(&mut self) {
        let is_within_request = self.parser.is_within_request();
        let is_shed = poll_fn(|context| {
            self.channel.send(context);
            if self.channel.is_broken || self.channel.is_input_ended {
                self.end = Some(End::Close);
            } else if self.channel.poll_listen(context, is_within_request).is_ready() {
            } else if self.has_session_ended(context) {
                // What comes from here on is no older than this.
                self.channel.flight.note_input(0, self.channel.backlog_bytes() > 0);
                self.leave(&[]);
            } else {
                self.charge();
                return if self.is_shed(context) { Poll::Ready(true) } else { Poll::Pending };
            }
            Poll::Ready(false)
        })
        .await;
        if !is_shed {
            return;
        }
        self.shed = None;
        if self.multi.held_bytes() > FREE_BYTES {
            self.multi.shed();
        }
        if self.parser.held_bytes() > FREE_BYTES {
            // It no longer watches the socket.
            self.channel.flight.note_input(0, self.channel.backlog_bytes() > 0);
            Box::pin(self.refuse_unfinished()).await;
        }
    }

    /// Runs the batch, unless the session ends first. `next` is a request that has been parsed since.
    async fn run_batch(&mut self, next: &[Bytes]) {
        if self.try_batch().await.is_err() {
            self.leave(next);
        }
    }

    async fn try_batch(&mut self) -> Result<(), TenantLeft> {
        while self.has_batch() && self.end.is_none() {
            self.charge();
            let Bound { session, batch, charge, .. } = self.bound.as_mut().expect("a batch has a tenant");
            // Only the relay knows whether the client still waits for these writes.
            if self.channel.has_relay_been_away() && batch.unrun().any(Command::may_write) {
                return Err(TenantLeft);
            }
            batch.step(session, &mut self.channel, charge).await?;
            if !self.has_room() {
                self.wait_for_room().await?;
            }
            self.channel.sending_during(pause()).await;
        }
        Ok(())
    }

    /// Answers a request that the parser has dropped.
    async fn refuse_skipped(&mut self, cause: Cause) {
        self.request(Refusal::of(self.parser.skipped_name(), cause).words()).await;
    }

    fn last_words(&mut self, reply: Reply) {
        self.channel.reply(reply);
        self.end = Some(End::Close);
    }

    /// Closes a connection whose input cannot be followed. What it has asked before gets its replies first.
    async fn end_with(&mut self, error: String) {
        if self.try_batch().await.is_ok() {
            self.channel.reply(Reply::error(error));
        }
        self.end = Some(End::Close);
    }

    async fn too_large(&mut self, excess: Excess, limits: Limits) {
        match self.bound {
            None => self.end_with(format!("ERR Protocol error: before AUTH, {}", excess.of(&limits))).await,
            Some(_) => self.refuse_skipped(Cause::TooLarge(excess)).await,
        }
    }
}
