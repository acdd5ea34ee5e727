//! Keeps a stock client from sending a write again that has taken effect, and a host from running one that was given up.
//!
//! A **flight** is the requests that a client sends without having had all its replies in between. A client sends a whole
//! flight again if it hears nothing for five seconds, and go-redis does if the first reply is `TRYAGAIN`. Nothing on the
//! wire says where a flight ends, so each rule takes the reading on which no client sends again:
//!
//! - While a write may be in the flight, no reply is awaited for longer than [`PATIENCE`].
//! - A write that has waited for that long never runs. Input counts as having waited through [a pause](Pulse) of this host,
//!   and so does the rest of a flight that the pause has backed up in its client's socket.
//! - What may be a flight's [first reply](first) invites a resend only if the flight has ended, and had no effect.
//!
//! A flight stays with its client's connection, whether this host serves that or relays it.

mod first;
mod lull;

use std::{pin::Pin, task::Context, time::Duration};

pub use keelbox_enclave::PATIENCE;
use keelbox_enclave::{Pulse, Vigil};
use tokio::{
    task::coop::has_budget_remaining,
    time::{Instant, Sleep, sleep_until},
};

pub use self::{first::FirstReply, lull::Lull};

/// A flight of which this much has waited through a pause may have filled the socket, and have more to come.
const BACKED_UP_BYTES: usize = 16 << 10;
/// The silence that ends such a flight. A client that never rests is believed again after [`PATIENCE`]: one that had left
/// would have reset the connection on its first reply.
const DRAINED: Duration = Duration::from_secs(1);

/// When requests came.
#[derive(Clone, Copy)]
pub struct Arrival {
    /// When their client last had reason to start its time-out afresh.
    pub since: Instant,
    /// They came no sooner than this.
    pub earliest: Instant,
}

impl Arrival {
    /// This host last `woke` from a long pause at that time.
    pub fn may_write(&self, woke: Instant) -> bool {
        self.earliest >= woke && self.since.elapsed() < PATIENCE
    }
}

pub struct Flight {
    /// That of the newest input.
    pub arrival: Arrival,
    /// A client that gave up now might send a write again.
    pub has_written: bool,
    /// When the last request came, or the last reply was known.
    pub active: Instant,
    /// A reply does not start the client's time-out afresh, so each request's deadline runs from its arrival.
    pub has_one_time_out: bool,
    /// Input has come during a pause of this host, which may have lost the tenant meanwhile.
    pub has_woken: bool,
    /// The socket was empty, and has been watched since.
    pub is_listening: bool,
    listening_since: Instant,
    /// How much of the newest input counts as having waited through a long pause.
    stale_bytes: usize,
    vigil: Vigil,
    alarm: Option<Pin<Box<Sleep>>>,
}

impl Flight {
    /// For a connection that `began` then.
    pub fn new(pulse: &Pulse, began: Instant) -> Self {
        let now = Instant::now();
        Self {
            arrival: Arrival { since: now, earliest: began },
            has_written: false,
            active: now,
            has_one_time_out: false,
            has_woken: false,
            is_listening: false,
            listening_since: now,
            stale_bytes: 0,
            vigil: pulse.vigil(began),
            alarm: None,
        }
    }

    /// When this host last ended a pause that no client would have waited out.
    pub fn woke(&self) -> Instant {
        self.vigil.woke()
    }

    pub fn deadline(&self) -> Instant {
        self.arrival.since + PATIENCE
    }

    /// Whether a reply would give more time to a client that has waited `since` then. It may have given up already.
    pub fn can_renew(&self, since: Instant) -> bool {
        !self.has_one_time_out && since.elapsed() < PATIENCE
    }

    /// The client has been answered.
    pub fn renew(&mut self) {
        if self.can_renew(self.arrival.since) {
            self.arrival.since = Instant::now();
        }
    }

    /// The client is taking no replies, which is no silence however long it lasts. Says whether that gives it more time.
    pub fn excuse_stall(&mut self) -> bool {
        if !self.has_one_time_out {
            self.arrival.since = Instant::now();
        }
        !self.has_one_time_out
    }

    /// The socket has nothing to read. The caller must look again whenever it is woken, or clear `is_listening`.
    pub fn note_silence(&mut self, context: &mut Context) {
        // A task that has spent its budget is told that every socket is empty.
        if has_budget_remaining() {
            if !std::mem::replace(&mut self.is_listening, true) {
                self.listening_since = Instant::now();
            }
            self.vigil.note_silence(context);
        }
    }

    /// Dates the `bytes` that have just been read. `is_owed` if an earlier request has yet to be answered.
    pub fn note_input(&mut self, bytes: usize, is_owed: bool) {
        let (now, woke) = (Instant::now(), self.woke());
        self.has_written &= is_owed || now < self.active + PATIENCE;
        self.active = now;
        if std::mem::take(&mut self.is_listening) {
            let is_draining = self.stale_bytes >= BACKED_UP_BYTES
                && now < (self.listening_since + DRAINED).min(woke + PATIENCE);
            let earliest = if is_draining { self.arrival.earliest } else { self.vigil.earliest_arrival() };
            self.has_woken |= earliest < now;
            let is_stale = now >= earliest + PATIENCE;
            // Reads are still worth an answer.
            self.arrival = Arrival { since: if is_stale { now } else { earliest }, earliest };
        } else if !is_owed {
            self.renew();
        }
        self.stale_bytes =
            if self.arrival.earliest < woke { self.stale_bytes.saturating_add(bytes) } else { 0 };
    }

    /// Whether `deadline` has passed. If not, the task is woken by then.
    pub fn is_past(&mut self, deadline: Instant, context: &mut Context) -> bool {
        if Instant::now() >= deadline {
            return true;
        }
        let alarm = self.alarm.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if alarm.deadline() > deadline || alarm.is_elapsed() {
            alarm.as_mut().reset(deadline);
        }
        if alarm.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
        false
    }

    /// Nothing is being waited for.
    pub fn rest(&mut self) {
        self.alarm = None;
    }
}

/// The cause of a wait that [`PATIENCE`] has ended.
pub fn lateness() -> String {
    format!("the ledger, a disk or the tenant's earlier work has held it up for {} s", PATIENCE.as_secs())
}
