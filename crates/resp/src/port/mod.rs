//! A records port in the customer's own enclave. It acts as a relay does, but asks for no login.
//!
//! In `keelbox run`, each conversation's tunnel is a [lane](lanes) and its answers are early: the run's gate covers them. In
//! `keelbox connect` it is [on a spur](outpost).

mod closes;
mod errors;
mod lanes;
mod outpost;
mod receipts;

use std::{
    future::{pending, poll_fn},
    io,
    mem::MaybeUninit,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::future::BoxFuture;
use keelbox_chain::TenantName;
use keelbox_enclave::{Charge, Error, PATIENCE, Pulse, Traffic, Vigil};
use keelbox_machine::{Machine, Stream, level::Levels};
use keelbox_shares::Shares;
use keelbox_volume::lane::Lane;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    task::coop::consume_budget,
    time::{Instant, sleep, timeout},
};

use self::{closes::Verdict, errors::Errors, lanes::Lanes, receipts::Receipts};
pub use self::{
    closes::{Close, Closes, Order, Place},
    outpost::Outpost,
};
use crate::{
    clock::{Alarm, Clock},
    connection::LINGER,
    conversation::{CHUNK_BYTES, Conversation, Credentials, Ending, Surroundings},
    route::Route,
    runner::Means,
    search::tenant_name,
    tunnel::Link,
};

/// A run's clients are its own, and each conversation bounds itself. So nothing is refused for want of this.
const MEMORY_BYTES: usize = 1 << 40;

/// A client that closes with replies unread resets its connection, and its kernel drops what it has yet to send. Even a short
/// write waits there until the one before is acknowledged, which a reply does, or Linux by itself within this time.
const ACKNOWLEDGEMENT: Duration = Duration::from_millis(250);

/// A pause's aftermath, and the beat after it, with some slack.
const CALMING: Duration = Duration::from_millis(600);
/// A run that is short of processor time seems to pause again and again.
const MAX_CALMINGS: usize = 5;
/// No stock client gives a request up this soon, and a busy run can take nearly as long to read it.
const NEW: Duration = Duration::from_secs(1);

/// What the kernel has taken from a client, whether or not it has been read.
pub struct Intake {
    pub bytes: u64,
    /// Those with data. The count wraps.
    pub packets: u32,
    /// Of the last one. The kernel keeps no other's.
    pub age: Duration,
}

/// How a client's connection stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Line {
    Open,
    /// The client has closed it, if only for sending.
    Shut,
    /// It has been reset, so nothing more can be learnt.
    Gone,
}

/// What the kernel knows of a client, which is on this machine.
pub trait Witness: Sync {
    fn intake(&self) -> Option<Intake>;
    fn line(&self) -> Line;
    /// Whether the client has read all that has been written so far. It holds only while the port's own side is open.
    fn has_read_all(&self) -> BoxFuture<'_, bool>;
}

/// For a client of which nothing can be known.
pub struct NoWitness;

impl Witness for NoWitness {
    fn intake(&self) -> Option<Intake> {
        None
    }

    fn line(&self) -> Line {
        Line::Gone
    }

    fn has_read_all(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }
}

/// What a client that has gone knows of its writes.
pub enum Served {
    /// Each was made, or the client has read why not.
    Whole,
    InDoubt,
}

/// What a read of a client's socket has brought.
#[derive(Clone, Copy)]
pub struct Reading {
    /// More may be waiting.
    pub is_full: bool,
    /// The client now has some that no owner has been given.
    pub has_requests: bool,
}

/// How a port's client reaches the owner.
trait Way {
    type Found;
    /// Whether anybody asks how its clients were [`Served`].
    const IS_JUDGED: bool = false;

    fn seek(
        &mut self,
        conversation: &Conversation,
        credentials: Credentials,
    ) -> BoxFuture<'static, Result<Self::Found, Error>>;
    /// The conversation wants what has been found.
    fn take(&mut self, found: Self::Found) -> Box<Link>;
    /// That link has ended. Says how.
    fn lose(&mut self, ending: Ending) -> Ending;
    fn note_input(&mut self, _: Reading) {}
    /// It is asked in each turn, before anything goes to the owner.
    fn review(&mut self, _: &mut Context, _: &mut Conversation, _: &mut Clock) -> Verdict {
        Verdict::Send
    }
}

fn out_of_reach() -> Error {
    Error::try_again("the fleet is out of reach")
}

/// One process's port.
#[derive(Clone)]
pub struct Port {
    tenant: TenantName,
    shares: Shares,
    /// The run can be paused while its program is not, and gives a write up.
    pulse: Arc<Pulse>,
    levels: Levels,
}

struct Guest<'a, W: Way> {
    stream: Stream,
    conversation: Conversation,
    route: Option<Route>,
    search: Option<BoxFuture<'static, Result<W::Found, Error>>>,
    /// It is dropped after those.
    way: W,
    charge: Charge,
    alarm: Alarm,
    vigil: Vigil,
    witness: &'a dyn Witness,
    receipts: Receipts<'a>,
    /// When all its input had last been read, and how many packets that was.
    drained: (Instant, u32),
    /// The end of the last long pause through which its input may have waited. It may have given that up.
    woke: Instant,
    received_bytes: u64,
    errors: Errors,
    /// When input last came, unless it has been acknowledged. That makes the client's kernel send what it has kept
    /// back, so if no more comes, nothing was cut.
    unacknowledged: Option<Instant>,
    /// A reply could not be written, so the rest are dropped. What the client has sent still runs.
    is_deaf: bool,
    was_reset: bool,
}

impl Port {
    /// The `machine` must be the one that dials the fleet, and so hears of its level.
    pub fn new(machine: Machine, tenant: &str) -> Result<Self, Error> {
        Ok(Self {
            tenant: tenant_name(tenant.as_bytes())?,
            levels: machine.levels.clone(),
            shares: Shares::new(machine, MEMORY_BYTES),
            pulse: Arc::new(Pulse::by_the_clock()),
        })
    }

    /// After a pause, waits until each idle connection has been found empty, so that nothing sent later seems old.
    pub async fn calm(&self) {
        for _ in (0..MAX_CALMINGS).take_while(|_| self.pulse.recent_pause().is_some()) {
            sleep(CALMING).await;
        }
    }

    /// Serves the client with this `number` for as long as it stays. `dial` opens a lane to the owner, once there is one.
    pub async fn serve<F>(
        &self,
        stream: Stream,
        number: u64,
        dial: impl Fn() -> F,
        witness: &dyn Witness,
    ) -> Served
    where
        F: Future<Output = Lane> + Send + 'static,
    {
        let conversation =
            Conversation::bound_to(self.tenant.clone(), number, Instant::now()).within(&self.levels);
        let way = Lanes { dial, levels: self.levels.clone(), inlet: None, last: None, rested_at: None };
        self.serve_by(stream, conversation, way, witness).await
    }

    async fn serve_by(
        &self,
        stream: Stream,
        conversation: Conversation,
        way: impl Way,
        witness: &dyn Witness,
    ) -> Served {
        // With no handshake, a client can connect and write during a pause.
        let empty = self.pulse.recent_pause().unwrap_or_else(Instant::now);
        let mut client = Guest {
            stream,
            conversation,
            way,
            route: None,
            search: None,
            charge: self.shares.of(self.tenant.as_str()).empty_charge(),
            alarm: Alarm::default(),
            vigil: self.pulse.vigil(empty),
            witness,
            receipts: Receipts::new(witness),
            drained: (empty, 0),
            woke: empty,
            received_bytes: 0,
            errors: Errors::default(),
            unacknowledged: None,
            is_deaf: false,
            was_reset: false,
        };
        client.conversation.note_silence();
        let is_whole = client.converse().await.is_ok();
        match () {
            () if client.conversation.has_dropped_writes => Served::InDoubt,
            () if client.was_reset && client.unacknowledged.is_some() => Served::InDoubt,
            () if client.conversation.failed_writes > client.receipts.known => Served::InDoubt,
            () if !is_whole && client.conversation.is_urgent() => Served::InDoubt,
            () => Served::Whole,
        }
    }
}

impl<W: Way> Guest<'_, W> {
    /// Fails if the client takes no replies for too long, or its requests are given up.
    async fn converse(&mut self) -> io::Result<()> {
        while !poll_fn(|context| self.turn(context)).await? {
            consume_budget().await;
        }
        self.route = None;
        if !self.is_deaf {
            self.await_receipts().await;
        }
        let _ = self.stream.shutdown().await;
        if let Ok(Err(error)) =
            timeout(LINGER, tokio::io::copy(&mut self.stream, &mut tokio::io::sink())).await
        {
            self.note_failure(&error);
        }
        Ok(())
    }

    /// It drops further input meanwhile, since the client may send all before it reads.
    async fn await_receipts(&mut self) {
        let mut failure = None;
        let drain = async {
            failure = tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.err();
            pending().await
        };
        tokio::select! {
            biased;
            () = self.receipts.settle(self.conversation.failed_writes) => {}
            () = drain => {}
        }
        failure.inspect(|error| self.note_failure(error));
    }

    /// A reset that follows an orderly close has another error.
    fn note_failure(&mut self, error: &io::Error) {
        self.is_deaf = true;
        self.was_reset |= error.kind() == io::ErrorKind::ConnectionReset;
    }

    /// Does a little of all that can be done. Ready with whether the conversation is over.
    fn turn(&mut self, context: &mut Context) -> Poll<io::Result<bool>> {
        let mut clock = Clock::at(Instant::now());
        let around = Surroundings { now: clock.now, has_room: true, has_room_to_spare: true };
        let mut has_moved = self.conversation.begin_turn(around);
        has_moved |= self.receive(context, &mut clock) | self.seek(context);
        let is_held = match self.way.review(context, &mut self.conversation, &mut clock) {
            Verdict::GiveUp => return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into())),
            verdict => verdict == Verdict::Wait,
        };
        has_moved |= self.conversation.hold(is_held) | self.exchange(context, &mut clock);
        has_moved |= self.conversation.judge(self.received_bytes) | self.send(context)?;
        if !self.is_deaf {
            self.receipts.follow(context);
        }
        let is_over = self.conversation.outcome().is_some();
        if has_moved || is_over {
            return Poll::Ready(Ok(is_over));
        }
        self.alarm.set(clock.next.into_iter().chain(self.conversation.next_turn()).min(), context);
        Poll::Pending
    }

    fn receive(&mut self, context: &mut Context, clock: &mut Clock) -> bool {
        let is_backed_up = self.route.as_ref().is_some_and(Route::is_backed_up);
        let count @ 1.. = self.conversation.readable_bytes(is_backed_up) else { return false };
        let mut buffer = [MaybeUninit::uninit(); CHUNK_BYTES];
        let mut buffer = ReadBuf::uninit(&mut buffer[..count]);
        match Pin::new(&mut self.stream).poll_read(context, &mut buffer) {
            Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                self.received_bytes += buffer.filled().len() as u64;
                self.unacknowledged = W::IS_JUDGED.then_some(clock.now);
                let (woke, earliest) = (self.vigil.woke(), self.earliest_arrival());
                // The pulse joins short pauses into one, through which this client may have been served.
                if earliest + PATIENCE <= woke {
                    self.woke = woke;
                }
                self.conversation.note_input(buffer.filled(), earliest, self.woke);
                let (is_full, has_requests) = (buffer.remaining() == 0, self.conversation.has_unsent());
                self.way.note_input(Reading { is_full, has_requests });
                // The client may answer a reply before the next read, and that must not inherit this date.
                if earliest < self.drained.0 {
                    self.conversation.note_silence();
                }
            }
            Poll::Ready(end) => {
                end.unwrap_or_else(|error| self.note_failure(&error));
                self.conversation.note_end_of_input();
            }
            Poll::Pending => {
                if self.vigil.note_silence(context) {
                    self.conversation.note_silence();
                    self.unacknowledged.take_if(|since| clock.is_past(*since + ACKNOWLEDGEMENT));
                    if !self.conversation.is_owed() {
                        self.receipts.written = self.conversation.failed_writes;
                    }
                }
                return false;
            }
        }
        true
    }

    /// Dates what has just been read. A program that was paused with its run may have sent that only now.
    fn earliest_arrival(&mut self) -> Instant {
        let (now, (mut empty, packets)) = (Instant::now(), self.drained);
        if let Some(intake) = self.witness.intake() {
            if intake.packets == packets.wrapping_add(1) && intake.age < NEW {
                empty = now;
            }
            if intake.bytes == self.received_bytes {
                self.drained = (now, intake.packets);
            }
        }
        self.vigil.earliest_arrival().max(empty)
    }

    fn seek(&mut self, context: &mut Context) -> bool {
        if let Some(credentials) = self.conversation.next_search() {
            self.search = Some(self.way.seek(&self.conversation, credentials));
        }
        let Some(Poll::Ready(found)) = self.search.as_mut().map(|search| search.as_mut().poll(context))
        else {
            return false;
        };
        self.search = None;
        if self.conversation.note_search(found.as_ref().map(drop).map_err(Error::clone))
            && let Ok(found) = found
        {
            self.route = Some(Route::Away(self.way.take(found)));
        }
        true
    }

    fn exchange(&mut self, context: &mut Context, clock: &mut Clock) -> bool {
        let Self { conversation, route: Some(route), charge, woke, .. } = self else {
            return false;
        };
        // The owner counts a port's traffic itself.
        *conversation.bill() = Traffic::default();
        charge.force(0);
        let means = Means { clock, charge, unsent_bytes: 0, is_out_of_touch: false };
        match route.exchange(context, conversation, || *woke, means) {
            Ok(has_moved) => has_moved,
            Err(ending) => {
                self.conversation.lose_owner(self.way.lose(ending));
                self.route = None;
                true
            }
        }
    }

    fn send(&mut self, context: &mut Context) -> io::Result<bool> {
        let output = self.conversation.output();
        if output.is_empty() || self.receipts.poll_writable(context).is_pending() {
            return Ok(false);
        }
        let all = output.len();
        let written = if self.is_deaf {
            Poll::Ready(Ok(all))
        } else {
            Pin::new(&mut self.stream).poll_write(context, output)
        };
        let Poll::Ready(written) = written else {
            return self.conversation.note_full().ok_or(io::ErrorKind::TimedOut.into());
        };
        let count = *written.as_ref().unwrap_or(&all);
        let errors = if W::IS_JUDGED { self.errors.count(&output[..count]) } else { 0 };
        // A command's own error comes as its owner has encoded it, so any near a write is taken for that write's.
        self.conversation.failed_writes += if self.conversation.may_be_cut_off() { 0 } else { errors };
        if let Err(error) = written {
            self.note_failure(&error);
        }
        self.unacknowledged.take_if(|_| !self.is_deaf);
        self.conversation.note_written(count);
        if self.conversation.output().is_empty() {
            self.conversation.note_flushed();
        }
        Ok(true)
    }
}
