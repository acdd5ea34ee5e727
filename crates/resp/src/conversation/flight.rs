//! Keeps a stock client from sending a write again that has taken effect, and an owner from running one that was given up.
//!
//! A **flight** is the requests that a client sends without having had all its replies in between. A client sends a whole
//! flight again if it hears nothing for five seconds, and some do after certain first replies. Nothing on the wire says
//! where a flight ends, so each rule takes the reading on which no client sends again:
//!
//! - While a write may be in the flight, no reply is awaited for longer than [`PATIENCE`].
//! - A write that has waited for that long never runs. Input counts as having waited through a pause of this host, and so
//!   does the rest of a flight that the pause has backed up in its client's socket.
//! - What may be a flight's [first reply](super::first) invites a resend only if the flight has ended, and had no effect.

use std::time::Duration;

use keelbox_enclave::PATIENCE;
use tokio::time::Instant;

use super::{first::FirstReply, intake::Intake, lag::Lag, library::TimeOut};

/// A flight of which this much has waited through a pause may have filled the socket, and have more to come.
const BACKED_UP_BYTES: usize = 16 << 10;
/// The silence that ends such a flight. A client that never rests is believed again after [`PATIENCE`]: one that had left
/// would have reset the connection on its first reply.
const DRAINED: Duration = Duration::from_secs(1);
/// A flight whose replies have kept coming for this long is slow by itself, and not for a stall.
const LONG: Duration = Duration::from_millis(1500);
/// The most that the wait for one reply counts towards that.
const STEP: Duration = Duration::from_millis(500);
/// A flight that has all come is slow by itself only if replies are still coming when it is this old.
const LAST_CALL: Duration = Duration::from_secs(3);

/// When requests came.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Arrival {
    /// When their client's time-out is taken to have begun.
    pub since: Instant,
    /// They came no sooner than this.
    pub earliest: Instant,
}

impl Arrival {
    /// That of a request which the conversation makes by itself.
    pub fn at(now: Instant) -> Self {
        Self { since: now, earliest: now }
    }
}

pub struct Flight {
    /// That of the newest input.
    pub arrival: Arrival,
    /// When the client last had reason to start its time-out afresh.
    pub renewed: Instant,
    /// Its waits are taken to have begun so much earlier.
    pub haste: Duration,
    /// For how long the flight's replies have kept coming, and until when.
    flowed: (Duration, Instant),
    began: Instant,
    /// A client that gave up now might send a write again.
    pub has_written: bool,
    /// An event loop may have left the reply unread, whatever it has sent since.
    pub has_ever_written: bool,
    /// When the last request came, or the last reply was known.
    pub active: Instant,
    /// The socket was empty, and has been watched since.
    pub is_listening: bool,
    listening_since: Instant,
    /// What has been read since the socket was last found empty before it.
    pub burst_bytes: usize,
    intake: Intake,
    /// That of the request that is arriving, once reading has stood still within it.
    pub lag: Option<Box<Lag>>,
    /// How much of the newest input counts as having waited through a long pause.
    stale_bytes: usize,
}

impl Flight {
    /// For a connection that `began` then.
    pub fn new(began: Instant, now: Instant) -> Self {
        Self {
            arrival: Arrival { since: now, earliest: began },
            renewed: began,
            haste: Duration::ZERO,
            flowed: (Duration::ZERO, now),
            began: now,
            has_written: false,
            has_ever_written: false,
            active: now,
            is_listening: false,
            listening_since: now,
            burst_bytes: 0,
            intake: Intake::new(now),
            lag: None,
            stale_bytes: 0,
        }
    }

    /// Since when the client has been waiting for requests that came then. It never goes back.
    pub fn since(&self, arrival: Arrival) -> Instant {
        arrival.since.max(self.renewed) - self.haste
    }

    pub fn renew(&mut self, now: Instant) {
        self.renewed = now;
    }

    /// Takes back what the newest input has added to the client's time, as far as that input may have lagged. The time had last
    /// been renewed `before`.
    pub fn allow_for_lag(&mut self, bytes: usize, before: Instant, now: Instant) {
        let Some(lag) = &mut self.lag else { return };
        // These bytes have lagged by as much as those before them.
        let sent = now - lag.at(now);
        lag.note_read(bytes);
        self.renewed = self.renewed.min(sent.max(before));
        self.arrival.since = self.arrival.since.min(sent);
    }

    /// A reply, or a part of one, has come in time. A flight that has proved long gets more time even if its client's habits
    /// are unknown, or it could never finish.
    pub fn note_progress(&mut self, time_out: TimeOut, now: Instant) {
        self.flowed = (self.flowed.0 + STEP.min(now - self.flowed.1), now);
        let is_long = || self.flowed.0 >= LONG && (!self.is_listening || now >= self.began + LAST_CALL);
        if time_out == TimeOut::EachReply || time_out == TimeOut::Unknown && is_long() {
            self.renew(now);
        }
    }

    pub fn note_silence(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.is_listening, true) {
            self.listening_since = now;
        }
    }

    /// Since when its client may have had no room to send more. Only a lasting silence shows that it has room: a socket that has
    /// just been emptied is filled again a round trip later.
    pub fn blocked_since(&mut self, now: Instant) -> Instant {
        if self.is_listening && now >= self.listening_since + FirstReply::LONGEST_LULL {
            self.intake = Intake::new(now);
        }
        self.intake.since
    }

    /// Dates the `bytes` that have just been read. `is_owed` if an earlier request has yet to be answered.
    pub fn note_input(
        &mut self,
        bytes: usize,
        is_owed: bool,
        now: Instant,
        earliest: Instant,
        woke: Instant,
    ) {
        self.has_written &= is_owed || now < self.active + PATIENCE;
        self.active = now;
        self.intake.note(bytes, now);
        self.burst_bytes = if self.is_listening { bytes } else { self.burst_bytes.saturating_add(bytes) };
        if std::mem::take(&mut self.is_listening) {
            if !is_owed {
                (self.flowed, self.began) = ((Duration::ZERO, now), now);
            }
            let is_draining = self.stale_bytes >= BACKED_UP_BYTES
                && now < (self.listening_since + DRAINED).min(woke + PATIENCE);
            let earliest = if is_draining { self.arrival.earliest } else { earliest };
            let is_stale = now >= earliest + PATIENCE;
            // Reads are still worth an answer.
            self.arrival = Arrival { since: if is_stale { now } else { earliest }, earliest };
        }
        self.stale_bytes =
            if self.arrival.earliest < woke { self.stale_bytes.saturating_add(bytes) } else { 0 };
    }
}
