//! Carries a client's connection to its tenant's owner, and on to the next owner after a failover or a move.
//!
//! While this host lives, every request that it has read gets one true reply, in order. A client sends its pipeline again
//! after a close, so a relay closes only:
//!
//! - if the owner is lost in the middle of a reply that was too long to keep back;
//! - when the secret has ended, or the client has taken no replies for a minute;
//! - [between two flights](parting), when the host is stopping or can serve the tenant no more;
//! - when the host is stopping and finds no owner, if nothing that the client would send again has had an effect.
//!
//! Only the host that holds the client's own connection ever sends its requests on. That host alone knows what the client
//! has been told, so it alone can keep a write that was answered `UNKNOWN` from passing a later one.

mod buffers;
pub mod deadline;
mod frames;
mod link;
mod parting;
mod script;
mod search;
mod standing;
mod transcript;
mod tunnel;

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
};

use bytes::BytesMut;
use keelbox_enclave::{Charge, Client, Session, pause};
use keelbox_machine::Stream;
use tokio::{io::AsyncWrite, time::Instant};

#[cfg(feature = "fuzz")]
pub use self::transcript::model::check as check_transcript;
use self::{link::Link, parting::Parting};
pub use self::{
    script::Script,
    search::{Found, SEARCH_LIMIT, SEARCH_PAUSE, Search, Upstream},
    standing::{Queue, Role, Settings, Transaction, Unfinished, Watch},
    transcript::{Homecoming, LEFT, Transcript},
    tunnel::{Preface, Tunnels},
};
use crate::{
    Server,
    connection::{ROOM_PATIENCE, ROOM_POLL},
    flight::Flight,
    inlet::{self, Inlet},
    stall::{JAM, Stall},
};

/// What an idle relay holds besides its client's connection. Bytes on their way through are charged as they come.
pub const RELAY_BYTES: usize = 8 << 10;
/// What its buffers may hold of that.
const UNCHARGED_BYTES: usize = 4 << 10;
/// The requests that may await their replies before reading waits too, and the longest reply that is kept until it is
/// whole. At 30 ms to the ledger it allows about 250 MB/s.
const WINDOW_BYTES: usize = 8 << 20;
/// The replies that are taken from the owner ahead of a client that is reading.
const UNREAD_BYTES: usize = 256 << 10;

pub struct Relay {
    server: Arc<Server>,
    client: Client,
    stream: Inlet,
    flight: Flight,
    /// What has been read from the client and cannot be followed yet.
    input: BytesMut,
    transcript: Transcript,
    link: Link,
    parting: Option<Parting>,
    charge: Charge,
    stall: Stall,
    /// Since when its next request has had no room.
    starved: Option<Instant>,
    is_unflushed: bool,
    /// The owner was lost in the middle of a reply.
    is_torn: bool,
}

/// A client's connection, on its way from this host's own service to a relay, or back.
pub struct Line {
    pub stream: Inlet,
    pub flight: Flight,
    /// What has been read and not parsed.
    pub input: BytesMut,
}

pub enum Outcome {
    Close(Stream),
    Broken,
    /// This host has become the owner.
    Home(Box<(Session, Line, Homecoming)>),
}

/// Why a relay stops following its client.
enum Exit {
    Close,
    Broken,
    Home,
    Volumes,
}

impl Relay {
    /// Without an `upstream`, the tenant has just left this host.
    pub fn new(
        server: Arc<Server>,
        client: Client,
        Line { stream, flight, input }: Line,
        transcript: Transcript,
        upstream: Option<Box<Upstream>>,
    ) -> Self {
        let lost = || Link::after(server.enclave.me().clone());
        Self {
            link: upstream.map_or_else(lost, |upstream| Link::Up(upstream, BytesMut::new())),
            charge: server.enclave.share(&transcript.settings.name).empty_charge(),
            server,
            client,
            stream,
            flight,
            input,
            transcript,
            parting: None,
            stall: Stall::default(),
            starved: None,
            is_unflushed: true,
            is_torn: false,
        }
    }

    /// A host that is stopping waits for as long as `claim` is kept.
    pub async fn run(mut self, claim: &mut Option<impl Sized>) -> Outcome {
        let mut stopping = pin!(self.server.enclave.env().stopping.child_token().cancelled_owned());
        self.take_input();
        let exit = loop {
            let turn = poll_fn(|context| {
                if self.parting.is_none() && stopping.as_mut().poll(context).is_ready() {
                    self.parting = Some(Parting::new(&self.transcript));
                }
                self.turn(context)
            });
            match turn.await {
                Some(exit) => break exit,
                None => pause().await,
            }
        };
        let Self { mut stream, mut flight, input, transcript, link, charge, .. } = self;
        match (exit, link) {
            (Exit::Broken, _) => Outcome::Broken,
            (Exit::Home, Link::Home(session)) => {
                flight.arrival.since = transcript.waiting_since().unwrap_or(flight.arrival.since);
                let mut homecoming = transcript.go_home(&input);
                stream.stand_ins += homecoming.stand_ins;
                let input = std::mem::take(&mut homecoming.input);
                Outcome::Home(Box::new((session, Line { stream, flight, input }, homecoming)))
            }
            (Exit::Volumes, Link::Up(upstream, _)) => {
                // `keelbox run` resumes at another host, and its connection has no end to wait for.
                let (share, mut stream) = (charge.share().clone(), stream.into_stream());
                drop((claim.take(), transcript, flight, charge));
                Box::pin(buffers::join((&mut stream, input), (upstream.stream, upstream.input), &share))
                    .await;
                Outcome::Close(stream)
            }
            _ => Outcome::Close(stream.into_stream()),
        }
    }

    /// Does a little of all that can be done. Ready with `None` if there may be more.
    fn turn(&mut self, context: &mut Context) -> Poll<Option<Exit>> {
        let was_asking = self.transcript.is_asking();
        let mut has_moved = self.receive(context);
        has_moved |= self.tend_link(context);
        if was_asking {
            self.flight.active = Instant::now();
        }
        self.judge_pauses(context);
        let Ok(has_sent) = self.send(context) else { return Poll::Ready(Some(Exit::Broken)) };
        let held_bytes = self.transcript.held_bytes() + self.input.len() + self.link.held_bytes();
        self.charge.force(held_bytes.saturating_sub(UNCHARGED_BYTES).next_multiple_of(UNCHARGED_BYTES));

        let Self { transcript, link, .. } = self;
        let is_sent = !self.is_unflushed && transcript.output(0).is_empty();
        let is_done = is_sent && !transcript.is_owed();
        Poll::Ready(match link {
            _ if self.is_torn && is_sent || is_done && transcript.is_over() => Some(Exit::Close),
            Link::Up(..) if is_done && transcript.has_switched() => Some(Exit::Volumes),
            Link::Home(_) if transcript.can_go_home() => Some(Exit::Home),
            _ if has_moved || has_sent => None,
            _ => return Poll::Pending,
        })
    }

    fn has_room(&self) -> bool {
        self.charge.bytes() == 0 || self.charge.is_within_share()
    }

    /// Many clients write a whole pipeline before they read. For one that is stuck, either more requests or more replies must
    /// be kept. Nobody knows which would take less, so they grow together. This is the room for requests, if it is stuck.
    fn jammed_window(&mut self, context: &mut Context) -> Option<usize> {
        let is_stuck =
            self.stall.stuck_since().is_some_and(|since| self.flight.is_past(since + JAM, context));
        is_stuck.then(|| WINDOW_BYTES + self.transcript.output_bytes())
    }

    /// Whether it is the replies' turn.
    fn is_jammed(&mut self, context: &mut Context) -> bool {
        self.jammed_window(context).is_some_and(|window| self.transcript.asked_bytes() >= window)
    }

    /// Whether the tenant has room for more input, or none will come by waiting.
    fn may_read(&mut self, context: &mut Context) -> bool {
        let is_full = !self.has_room();
        if !is_full || !self.transcript.is_owed() && self.transcript.unfinished_bytes() < UNCHARGED_BYTES {
            self.starved = None;
            return match self.jammed_window(context) {
                Some(window) => self.transcript.asked_bytes() < window,
                None if matches!(self.link, Link::Up(..)) && self.transcript.is_backed_up() => false,
                None => self.transcript.asked_bytes() < WINDOW_BYTES,
            };
        }
        // Nothing says when another connection frees memory.
        let now = Instant::now();
        self.flight.is_past(now + ROOM_POLL, context);
        if self.transcript.is_owed() || now < *self.starved.get_or_insert(now) + ROOM_PATIENCE {
            return false;
        }
        self.transcript.abandon(self.flight.arrival);
        true
    }

    /// Reads from the client, and says whether anything came.
    fn receive(&mut self, context: &mut Context) -> bool {
        if !self.transcript.takes_input() || self.is_torn || !self.may_read(context) {
            self.flight.is_listening = false;
            return self.shed(context);
        }
        // What came behind a request for volumes that was then refused.
        if !self.input.is_empty() && self.take_input() {
            return true;
        }
        let is_owed = self.transcript.is_owed();
        let may_begin = !is_owed && !self.transcript.is_within_request() && self.input.is_empty();
        match inlet::poll_read(&mut self.stream, &mut self.input, context) {
            Poll::Pending => {
                self.flight.note_silence(context);
                return false;
            }
            Poll::Ready(Ok(count @ 1..)) => {
                self.flight.note_input(count, is_owed);
                self.transcript.first.note_input(count, may_begin);
                self.take_input();
            }
            // The client may still be reading.
            Poll::Ready(_) => self.transcript.end_with(b""),
        }
        true
    }

    /// Counts requests as refused if their client will take no replies before it has sent them, and the share is full.
    fn shed(&mut self, context: &mut Context) -> bool {
        let is_stuck = self.transcript.takes_input()
            && !self.has_room()
            && self
                .stall
                .stuck_since()
                .is_some_and(|since| self.flight.is_past(since + ROOM_PATIENCE, context));
        let give_up = || self.transcript.give_up(&std::mem::take(&mut self.input));
        is_stuck && self.stream.poll_shed(context, self.charge.share(), give_up).is_ready()
    }

    /// Says whether any could be followed.
    fn take_input(&mut self) -> bool {
        let (before, is_full) = (self.input.len(), self.starved.is_some());
        self.transcript.stand_ins += std::mem::take(&mut self.stream.stand_ins);
        self.flight.has_written |= self.transcript.take(&mut self.input, self.flight.arrival, is_full);
        buffers::shrink(&mut self.input);
        self.input.len() < before
    }

    /// Makes the two decisions that wait for the client to stop sending.
    fn judge_pauses(&mut self, context: &mut Context) {
        let Self { transcript, flight, .. } = self;
        let is_between = flight.is_listening && !transcript.is_within_request() && self.input.is_empty();
        let received_bytes = self.client.received_bytes();
        transcript.judge_first(context, received_bytes, is_between || !transcript.takes_input());
        if let Some(parting) = self.parting.as_mut().filter(|_| transcript.takes_input())
            && parting.is_due(context, transcript, flight, received_bytes, is_between)
        {
            transcript.end_with(parting::last_words(transcript));
        }
    }

    /// Writes to the client, and says whether it took anything. An error ends the connection.
    fn send(&mut self, context: &mut Context) -> Result<bool, ()> {
        let parting = self.parting.as_ref().filter(|_| self.transcript.takes_input() && !self.is_torn);
        let output =
            self.transcript.output(parting.map_or(0, |parting| parting.kept_bytes(&self.transcript)));
        let sent = if !output.is_empty() {
            Pin::new(&mut self.stream).poll_write(context, output).map_ok(|count| {
                self.transcript.consume_output(count);
                self.is_unflushed = true;
                count
            })
        } else if self.is_unflushed {
            Pin::new(&mut self.stream).poll_flush(context).map_ok(|()| {
                self.is_unflushed = false;
                usize::MAX
            })
        } else {
            if !self.transcript.is_owed() && matches!(self.link, Link::Up(..)) && self.has_room() {
                self.flight.rest();
            }
            return Ok(false);
        };
        if self.stall.is_on() && self.flight.excuse_stall() {
            self.transcript.renew();
        }
        match sent {
            Poll::Ready(result) => {
                self.stall.note_taken(result.map_err(drop)?);
                Ok(true)
            }
            Poll::Pending => {
                // A stall that has just begun needs a turn in which its timers are set.
                let has_begun = !self.stall.is_on();
                if self.flight.is_past(self.stall.note_full(), context) { Err(()) } else { Ok(has_begun) }
            }
        }
    }
}
