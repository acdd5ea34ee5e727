//! How long a client that is sending may have been waiting for room in its socket.
//!
//! Linux wakes such a client only once a third of its buffer has gone, which can be 1.4 MB, and the reader's window opens in steps too.

use std::collections::VecDeque;

use tokio::time::Instant;

/// So many steps of so many bytes surely make room.
const STEPS: usize = 8;
const STEP_BYTES: usize = 256 << 10;

pub struct Intake {
    /// The client has had room at some time since then.
    pub since: Instant,
    /// When each later step had been read, and how much of the next has.
    steps: VecDeque<Instant>,
    bytes: usize,
}

impl Intake {
    /// For a client that has room `now`.
    pub fn new(now: Instant) -> Self {
        Self { since: now, steps: VecDeque::new(), bytes: 0 }
    }

    pub fn note(&mut self, bytes: usize, now: Instant) {
        self.bytes += bytes;
        if self.bytes >= STEP_BYTES {
            self.bytes -= STEP_BYTES;
            self.steps.push_back(now);
            if self.steps.len() > STEPS {
                self.since = self.steps.pop_front().expect("it is not empty");
            }
        }
    }
}
