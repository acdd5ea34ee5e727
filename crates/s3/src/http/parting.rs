//! Tells when a client has left the request that is being answered.
//!
//! A client that only shuts its sending side looks the same as one that has closed, and may since have written again. So a
//! read goes on after the end of the input. A write may begin only if that end came with the request, and only for a moment.
//! The same holds if further requests hide whether the input has ended.

use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, ReadBuf},
    task::coop::has_budget_remaining,
    time::{Instant, sleep_until},
};

use super::{arrival::Arrival, backlog::Backlog};

/// A client whose input ends longer than this after its request has waited, and given up.
const PROMPT: Duration = Duration::from_millis(250);
/// How long after it was sent a write may begin, if the input has ended.
const GRACE: Duration = Duration::from_secs(1);
/// How long a closed socket's reset is taken to need.
const RESET: Duration = Duration::from_millis(50);

/// A client's input, in which a clone can look one byte ahead. All are polled by one task.
#[derive(Clone)]
pub struct Parting(Arc<Mutex<Input>>);

struct Input {
    stream: Pin<Box<dyn AsyncRead + Send>>,
    arrival: Arrival,
    ahead: Option<u8>,
    end: Option<End>,
    /// The reader is waiting for more, or has met the end itself. A request that is cut short fails on its own.
    is_wanted: bool,
    was_empty: bool,
    last_read: Instant,
    /// The input was still open then. The time at which its end is noticed would also count this host's delays.
    last_open: Instant,
    /// A relay ends its side only once its own client's time is up.
    is_relayed: bool,
    backlog: Backlog,
    /// The present request has been read to its end, so what lies ahead is another.
    is_whole: bool,
    /// The last two times at which the socket has taken output, [`RESET`] or more apart. The older is first.
    outputs: [Option<Instant>; 2],
}

#[derive(Clone, Copy)]
enum End {
    Shut { writes_until: Instant },
    Broken,
}

impl Parting {
    pub fn new(stream: impl AsyncRead + Send + 'static, arrival: Arrival, is_relayed: bool) -> Self {
        let (stream, now) = (Box::pin(stream), Instant::now());
        let (ahead, end, is_wanted, backlog) = Default::default();
        Self(Arc::new(
            Input {
                stream,
                arrival,
                ahead,
                end,
                is_wanted,
                was_empty: true,
                last_read: now,
                last_open: now,
                is_relayed,
                backlog,
                is_whole: false,
                outputs: [None; 2],
            }
            .into(),
        ))
    }

    /// Notes how much of the present request has been read.
    pub fn note_request(&self, is_whole: bool) {
        self.0.lock().is_whole = is_whole;
    }

    pub fn note_answer(&self) {
        self.0.lock().backlog.note_answer();
    }

    pub fn note_output(&self) {
        let (outputs, now) = (&mut self.0.lock().outputs, Instant::now());
        if outputs[1].is_none_or(|last| now >= last + RESET) {
            *outputs = [outputs[1], Some(now)];
        }
    }

    /// Whether a write is known to be too late. Any task may ask.
    pub fn is_over(&self) -> bool {
        self.0.lock().possible_end().is_some_and(|end| match end {
            End::Shut { writes_until } => writes_until <= Instant::now(),
            End::Broken => true,
        })
    }

    /// Resolves once the present request may no longer begin. Says whether its client may still be listening.
    pub async fn wait(&self, is_read: bool) -> bool {
        let mut timer = pin!(sleep_until(Instant::now()));
        poll_fn(|context| {
            let input = &mut *self.0.lock();
            let now = Instant::now();
            input.look_ahead(context, now);
            let next_look = match input.possible_end() {
                Some(End::Broken) => return Poll::Ready(false),
                _ if is_read => return Poll::Pending,
                // After a pause, the write could be polled before the timer has fired.
                Some(End::Shut { writes_until }) if writes_until <= now => return Poll::Ready(true),
                Some(End::Shut { writes_until }) => writes_until,
                // Another task may read the rest of the body.
                None if input.ahead.is_some() => input.blind_deadline(),
                None => input.last_read + PROMPT,
            };
            if next_look > now {
                timer.as_mut().reset(next_look);
                if timer.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            Poll::Pending
        })
        .await
    }
}

impl Input {
    /// Says whether there were any bytes.
    fn poll(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<bool>> {
        let room = buffer.remaining();
        if self.stream.as_mut().poll_read(context, buffer)?.is_pending() {
            self.was_empty |= has_budget_remaining();
            return Poll::Pending;
        }
        if buffer.remaining() == room {
            return Poll::Ready(Ok(false));
        }
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut self.last_read, now);
        let mut held = gap;
        if std::mem::take(&mut self.was_empty) {
            let unheard = now - self.arrival.earliest();
            self.backlog.note_silence(gap.saturating_sub(unheard));
            // Many reads are dated from one pause of this host, which counts once.
            held = unheard.min(gap).max(unheard.saturating_sub(self.backlog.held()));
        }
        self.backlog.note_input(room - buffer.remaining(), held);
        Poll::Ready(Ok(true))
    }

    /// Until when a write may begin, if the end came with the last bytes.
    fn deadline(&self) -> Instant {
        self.last_read + GRACE.saturating_sub(self.backlog.held())
    }

    /// The same, if unread input may hide the end. Output to a closed socket resets it, and later output then fails.
    /// So the client was still there at the last output but one.
    fn blind_deadline(&self) -> Instant {
        self.outputs[0].map_or(self.deadline(), |heard| self.deadline().max(heard + GRACE))
    }

    fn possible_end(&self) -> Option<End> {
        let is_hidden = self.is_whole && self.ahead.is_some();
        self.end.or_else(|| is_hidden.then(|| End::Shut { writes_until: self.blind_deadline() }))
    }

    fn look_ahead(&mut self, context: &mut Context, now: Instant) {
        if self.is_wanted || self.ahead.is_some() || self.end.is_some() {
            return;
        }
        let mut byte = [0];
        match self.poll(context, &mut ReadBuf::new(&mut byte)) {
            Poll::Pending => self.last_open = now,
            Poll::Ready(Ok(true)) => self.ahead = Some(byte[0]),
            // That is how TLS reports a socket that was shut under it.
            Poll::Ready(Err(error)) if error.kind() != io::ErrorKind::UnexpectedEof => {
                self.end = Some(End::Broken)
            }
            Poll::Ready(_) => {
                let has_waited = self.is_relayed || self.last_open >= self.last_read + PROMPT;
                self.end = Some(End::Shut { writes_until: if has_waited { now } else { self.deadline() } });
            }
        }
    }
}

impl AsyncRead for Parting {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let input = &mut *self.0.lock();
        let read = if let Some(byte) = input.ahead.take_if(|_| buffer.remaining() > 0) {
            buffer.put_slice(&[byte]);
            // An end is met again by the next read.
            let _ = input.poll(context, buffer);
            Poll::Ready(Ok(true))
        } else {
            input.poll(context, buffer)
        };
        input.is_wanted = !matches!(read, Poll::Ready(Ok(true)));
        // These may be a body's last bytes, which another task relays at once.
        if input.backlog.held() >= GRACE {
            input.look_ahead(context, input.last_read);
        }
        read.map_ok(drop)
    }
}

#[cfg(test)]
mod tests;
