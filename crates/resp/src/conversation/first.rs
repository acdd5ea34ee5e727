//! A flight's first reply. On [some errors](invites_resend) there, a client sends the whole flight again.
//!
//! So such a reply is held back, with all behind it, until the client has stopped sending and every write's fate is known.
//! If a write may have taken effect, or the flight may go on, it gives way to an error on which none does.

use std::time::Duration;

use keelbox_enclave::PATIENCE;
use tokio::time::Instant;

use super::{
    backlog::is_for_limit,
    library::{Habit, Habits, invites_resend},
    lull::Lull,
};
use crate::{clock::Clock, reply::Reply};

/// Less than this fits in a client's first TLS record, so it cannot be the start of a longer write.
const WHOLE_BYTES: usize = 1 << 10;
/// Clients write less than this at one go.
pub const SHORT_BYTES: usize = 4 << 10;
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
    /// The reply that is being taken is that of a script which has run, and may have kept its writes.
    pub is_from_script: bool,
    /// The flight before it [may only have paused](Self::may_be_cut_in_two).
    may_be_a_rest: bool,
}

enum State {
    Owed,
    /// Until this time at most.
    Held(Box<Lull>, Instant),
    Given,
}

impl FirstReply {
    /// For the flight with which a client logs in.
    pub fn given(now: Instant) -> Self {
        Self {
            state: State::Given,
            began: now,
            heard: now,
            bytes: 0,
            requests: 0,
            habit: Habit::None,
            may_have_effect: false,
            is_from_script: false,
            may_be_a_rest: false,
        }
    }

    /// Input `may_begin` a flight if the client had been sent every reply, and was not within a request.
    pub fn note_input(&mut self, bytes: usize, may_begin: bool, now: Instant) {
        if may_begin {
            *self = Self { state: State::Owed, may_be_a_rest: self.may_be_cut_in_two(), ..Self::given(now) };
        } else {
            self.heard = now;
        }
        self.bytes = self.bytes.saturating_add(bytes);
    }

    pub fn note_request(&mut self, habit: impl FnOnce() -> Habit) {
        if self.requests == 0 {
            self.habit = habit();
        }
        self.requests += 1;
    }

    /// Whether the flight has had only one request.
    pub fn is_alone(&self) -> bool {
        self.requests <= 1
    }

    pub fn is_owed(&self) -> bool {
        matches!(self.state, State::Owed)
    }

    /// The next reply is no error.
    pub fn note_success(&mut self) {
        if self.is_owed() {
            self.state = State::Given;
        }
    }

    /// Takes the next reply. It may reword a failure of Keelbox's own, and never what a command has answered.
    pub fn note_reply(&mut self, reply: &mut Reply, now: Instant) {
        let (Reply::Error(error), State::Owed) = (&*reply, &self.state) else { return self.note_success() };
        if self.is_from_script && self.habit != Habit::Counting {
            // A script can return any text, even one that asks for a resend, as on Valkey. No other command can.
            self.state = State::Given;
        } else if invites_resend(&self.habit.failure(error)) {
            let until = (self.began + PATIENCE).clamp(now + HOLD.0, now + HOLD.1);
            self.state = State::Held(Box::new(Lull::since(self.heard, now)), until);
        } else {
            (*reply, self.state) = (self.habit.reply(error), State::Given);
        }
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Held(..))
    }

    /// The silence after which the client is taken to have sent the whole flight.
    pub fn ending_lull(&self) -> Duration {
        if self.bytes < SHORT_BYTES { LULL.0 } else { LULL.1 }
    }

    /// Whether a silence may be only a pause between two pieces of a pipeline that has had an effect.
    pub fn may_be_cut_in_two(&self) -> bool {
        self.bytes >= SHORT_BYTES && (self.may_have_effect || self.may_be_a_rest)
    }

    /// When the flight began, if it is a pipeline that can have filled its client's socket.
    pub fn long_since(&self) -> Option<Instant> {
        (self.bytes >= SHORT_BYTES && !self.is_alone()).then_some(self.began)
    }

    /// How long the flight has taken to arrive.
    pub fn sending_time(&self) -> Duration {
        self.heard - self.began
    }

    /// The silence that ends a flight of any length.
    pub const LONGEST_LULL: Duration = LULL.1;

    /// What to say for the `error` that is held back, once it may go. The flight `is_settled` if the socket is being
    /// listened to between two requests, and no write awaits its answer.
    pub fn verdict(
        &mut self,
        error: &str,
        clock: &mut Clock,
        socket_bytes: u64,
        is_settled: bool,
        habits: Habits,
    ) -> Option<Reply> {
        let is_alone = self.is_alone();
        // No silence proves that a longer flight has ended. One long request is given the benefit of the doubt, unless its
        // client would send the flight again.
        let may_go_on = self.bytes >= WHOLE_BYTES && (!is_alone || habits.resends_after_tryagain);
        let State::Held(lull, until) = &mut self.state else { return None };
        let stands = !self.may_have_effect && !may_go_on && {
            let lull = lull.measure(clock, socket_bytes)?;
            let has_ended = is_settled && lull >= LULL.0;
            // A request that is refused for its size may take long to arrive.
            if !has_ended && (clock.now < *until || is_alone && lull < HOLD.1) {
                return None;
            }
            has_ended
        };
        self.state = State::Given;
        let error = match error {
            _ if stands => self.habit.failure(error),
            // Whoever sends a pipeline judges each reply by itself.
            _ if !is_alone && !invites_resend(error) => error.into(),
            // It is no sign of a fault, and the others' replies say what became of them.
            _ if is_for_limit(error) && self.habit == Habit::None => {
                error.replacen("TRYAGAIN", "ERR", 1).into()
            }
            _ => {
                let cause = error.trim_start_matches("TRYAGAIN ");
                format!("UNKNOWN this request had no effect, but a write sent with it may have: {cause}")
                    .into()
            }
        };
        Some(self.habit.reply(&error))
    }
}
