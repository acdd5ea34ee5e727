//! How long a client has sent nothing.

use std::time::Duration;

use tokio::time::Instant;

use crate::clock::Clock;

const TICK: Duration = Duration::from_millis(25);

pub struct Lull {
    tick: Instant,
    since: Instant,
    socket_bytes: Option<u64>,
    was_late: bool,
}

impl Lull {
    pub fn since(since: Instant, now: Instant) -> Self {
        Self { tick: now + TICK, since, socket_bytes: None, was_late: false }
    }

    /// The length of the lull, at each tick. It holds only if the socket is being listened to.
    pub fn measure(&mut self, clock: &mut Clock, socket_bytes: u64) -> Option<Duration> {
        let now = clock.now;
        if self.socket_bytes.replace(socket_bytes).is_some_and(|before| before != socket_bytes) {
            self.since = now;
        }
        if !clock.is_past(self.tick) {
            return None;
        }
        // A process that wakes may hear of its timers before it hears of its sockets.
        let is_late = now > self.tick + TICK;
        let is_sure = std::mem::replace(&mut self.was_late, is_late) || !is_late;
        self.tick = now + TICK;
        clock.is_past(self.tick);
        Some(if is_sure { now - self.since } else { Duration::ZERO })
    }
}
