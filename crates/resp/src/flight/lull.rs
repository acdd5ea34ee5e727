//! How long a client has sent nothing.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::{Instant, Sleep, sleep};

const TICK: Duration = Duration::from_millis(25);

pub struct Lull {
    tick: Pin<Box<Sleep>>,
    since: Instant,
    received_bytes: Option<u64>,
    was_late: bool,
}

impl Lull {
    pub fn since(since: Instant) -> Self {
        Self { tick: Box::pin(sleep(TICK)), since, received_bytes: None, was_late: false }
    }

    /// Ready at each tick, with the length of the lull. It holds only if the caller is listening to the socket.
    /// `received_bytes` counts under TLS, since one record can take long to cross a slow link.
    pub fn poll(&mut self, context: &mut Context, received_bytes: u64) -> Poll<Duration> {
        let now = Instant::now();
        if self.received_bytes.replace(received_bytes).is_some_and(|before| before != received_bytes) {
            self.since = now;
        }
        ready!(self.tick.as_mut().poll(context));
        // A process that wakes may hear of its timers before it hears of its sockets.
        let is_late = now > self.tick.deadline() + TICK;
        let is_sure = std::mem::replace(&mut self.was_late, is_late) || !is_late;
        self.tick.as_mut().reset(now + TICK);
        context.waker().wake_by_ref();
        Poll::Ready(if is_sure { now - self.since } else { Duration::ZERO })
    }
}
