//! A flight's first reply. On [some errors](invites_resend) there, a client sends the whole flight again.
//!
//! So such a reply is held back, with all behind it, until the client has stopped sending and every write's fate is known.
//! If a write may have taken effect, or the flight may go on, it gives way to an error on which none does.

use std::{
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::Instant;

use super::{Lull, PATIENCE};
use crate::library::{Habit, invites_resend};

/// Less than this fits in a client's first TLS record, so it cannot be the start of a longer write.
const WHOLE_BYTES: usize = 1 << 10;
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
    requests: usize,
    /// That of its first request.
    habit: Habit,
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
        Self {
            state: State::Given,
            began: now,
            heard: now,
            bytes: 0,
            requests: 0,
            habit: Habit::None,
            may_have_effect: false,
        }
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

    pub fn note_request(&mut self, habit: impl FnOnce() -> Habit) {
        if self.requests == 0 {
            self.habit = habit();
        }
        self.requests += 1;
    }

    /// Takes each reply as it becomes known, in order, with its text if it is an error. May return a line to give instead.
    pub fn note_reply(&mut self, error: Option<&[u8]>) -> Option<String> {
        if !matches!(self.state, State::Owed) {
            return None;
        }
        self.state = State::Given;
        let error = String::from_utf8_lossy(error?);
        if !invites_resend(&self.habit.failure(&error)) {
            return Some(self.habit.line(&error));
        }
        let now = Instant::now();
        let until = (self.began + PATIENCE).clamp(now + HOLD.0, now + HOLD.1);
        self.state = State::Held(Box::new(Lull::since(self.heard)), until);
        None
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Held(..))
    }

    /// The silence after which the client is taken to have sent the whole flight.
    pub fn ending_lull(&self) -> Duration {
        if self.bytes < SHORT_BYTES { LULL.0 } else { LULL.1 }
    }

    /// Ready when a held reply may go, with what to say for its `error`, type and all. The flight `is_settled` if the caller is listening between
    /// two requests, and no write awaits its answer.
    pub fn poll_line(
        &mut self,
        context: &mut Context,
        error: &str,
        received_bytes: u64,
        is_settled: bool,
        is_go_redis: bool,
    ) -> Poll<String> {
        let is_alone = self.requests <= 1;
        // No silence proves that a longer flight has ended. One long request is given the benefit of the doubt, unless its
        // client would send the flight again.
        let may_go_on = self.bytes >= WHOLE_BYTES && (!is_alone || is_go_redis);
        let State::Held(lull, until) = &mut self.state else { return Poll::Pending };
        let stands = !self.may_have_effect && !may_go_on && {
            let lull = ready!(lull.poll(context, received_bytes));
            let has_ended = is_settled && lull >= LULL.0;
            // A request that is refused for its size may take long to arrive.
            if !has_ended && (Instant::now() < *until || is_alone && lull < HOLD.1) {
                return Poll::Pending;
            }
            has_ended
        };
        self.state = State::Given;
        let error = match error {
            _ if stands => self.habit.failure(error),
            // Whoever sends a pipeline judges each reply by itself.
            _ if !is_alone && !invites_resend(error) => error.into(),
            _ => {
                let cause = error.trim_start_matches("TRYAGAIN ");
                format!("UNKNOWN this request had no effect, but a write sent with it may have: {cause}")
                    .into()
            }
        };
        Poll::Ready(self.habit.line(&error))
    }
}
