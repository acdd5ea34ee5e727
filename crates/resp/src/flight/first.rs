//! A flight's first reply. On `TRYAGAIN` there, go-redis sends the whole flight again.
//!
//! So such a reply is held back, with all behind it, until the client has stopped sending and every write's fate is known.
//! If a write may have taken effect, or the client does not stop, it becomes `UNKNOWN`.

use std::{
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::Instant;

use super::{Lull, PATIENCE};

/// Clients write less than this at one go.
const SHORT_BYTES: usize = 4 << 10;
/// The silence that ends a short flight, and a long one. The second outlasts a lost packet.
const LULL: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(400));
/// How long a reply is held back at least, and at most, before it is given up for `UNKNOWN`.
const HOLD: (Duration, Duration) = (Duration::from_millis(300), Duration::from_secs(1));

pub struct FirstReply {
    state: State,
    began: Instant,
    /// When the last input came.
    pub heard: Instant,
    bytes: usize,
    pub requests: usize,
    /// A write has been given an answer other than "no effect".
    pub may_have_effect: bool,
}

enum State {
    Owed,
    /// Until this time at most.
    Held(Box<Lull>, Instant),
    Given,
}

impl FirstReply {
    /// For a flight whose first reply is not this host's to judge.
    pub fn given() -> Self {
        let now = Instant::now();
        Self { state: State::Given, began: now, heard: now, bytes: 0, requests: 0, may_have_effect: false }
    }

    /// Input `may_begin` a flight if the client had been sent every reply, and was not within a request.
    pub fn note_input(&mut self, bytes: usize, may_begin: bool) {
        if may_begin {
            *self = Self { state: State::Owed, ..Self::given() };
        } else {
            self.heard = Instant::now();
        }
        self.bytes = self.bytes.saturating_add(bytes);
    }

    /// Takes each reply as it becomes known, in order, with its text if it is an error.
    pub fn note_reply(&mut self, error: Option<&[u8]>) {
        if !matches!(self.state, State::Owed) {
            return;
        }
        self.state = State::Given;
        if error.is_some_and(|error| error.starts_with(b"TRYAGAIN ")) {
            let now = Instant::now();
            let until = (self.began + PATIENCE).clamp(now + HOLD.0, now + HOLD.1);
            self.state = State::Held(Box::new(Lull::since(self.heard)), until);
        }
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Held(..))
    }

    /// The silence after which the client is taken to have sent the whole flight.
    pub fn ending_lull(&self) -> Duration {
        if self.bytes < SHORT_BYTES { LULL.0 } else { LULL.1 }
    }

    /// Ready when a held reply may go, with whether it stands. The flight `is_settled` if the caller is listening between
    /// two requests, and no write awaits its answer.
    pub fn poll_stands(
        &mut self,
        context: &mut Context,
        received_bytes: u64,
        is_settled: bool,
    ) -> Poll<bool> {
        let is_alone = self.requests <= 1;
        let enough = if is_alone { LULL.0 } else { self.ending_lull() };
        let State::Held(lull, until) = &mut self.state else { return Poll::Pending };
        let stands = !self.may_have_effect && {
            let lull = ready!(lull.poll(context, received_bytes));
            let has_ended = is_settled && lull >= enough;
            // A request that is refused for its size may take long to arrive.
            if !has_ended && (Instant::now() < *until || is_alone && lull < HOLD.1) {
                return Poll::Pending;
            }
            has_ended
        };
        self.state = State::Given;
        Poll::Ready(stands)
    }
}

/// What is said in place of a `TRYAGAIN` that does not stand.
pub fn in_doubt(try_again: &str) -> String {
    let cause = try_again.trim_start_matches("TRYAGAIN ");
    format!("UNKNOWN this request had no effect, but a write sent with it may have: {cause}")
}
