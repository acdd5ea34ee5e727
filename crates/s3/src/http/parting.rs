//! Tells when a client has left the request that is being answered.
//!
//! A client that only shuts its sending side looks the same as one that has closed, and may since have written again. So a
//! read goes on after the end of the input. A write does only if that end came with the request, and only for a moment.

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

use super::arrival::Arrival;

/// A client whose input ends longer than this after its request has waited, and given up.
const PROMPT: Duration = Duration::from_millis(250);
/// How long after it was sent a write goes on, if the input has ended.
const GRACE: Duration = Duration::from_secs(1);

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
    /// About when the last bytes came. The time for which they lay unread counts.
    sent: Instant,
}

#[derive(Clone, Copy)]
enum End {
    Shut { writes_until: Instant },
    Broken,
}

impl Parting {
    pub fn new(stream: impl AsyncRead + Send + 'static, arrival: Arrival) -> Self {
        let (stream, now) = (Box::pin(stream), Instant::now());
        let (ahead, end, is_wanted) = Default::default();
        Self(Arc::new(
            Input { stream, arrival, ahead, end, is_wanted, was_empty: true, last_read: now, sent: now }
                .into(),
        ))
    }

    /// Resolves once the present request must be given up.
    pub async fn wait(&self, is_read: bool) {
        let deadline = poll_fn(|context| match self.0.lock().look_ahead(context) {
            Some(End::Broken) => Poll::Ready(Instant::now()),
            Some(End::Shut { writes_until }) if !is_read => Poll::Ready(writes_until),
            _ => Poll::Pending,
        })
        .await;
        // After a pause, the write could be polled before the timer has fired.
        let mut timer = pin!(sleep_until(deadline));
        poll_fn(
            |context| if deadline <= Instant::now() { Poll::Ready(()) } else { timer.as_mut().poll(context) },
        )
        .await;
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
        if std::mem::take(&mut self.was_empty) {
            self.sent = self.arrival.earliest();
        } else if gap < PROMPT {
            self.sent += gap;
        }
        Poll::Ready(Ok(true))
    }

    fn look_ahead(&mut self, context: &mut Context) -> Option<End> {
        if self.is_wanted || self.ahead.is_some() || self.end.is_some() {
            return self.end;
        }
        let mut byte = [0];
        match self.poll(context, &mut ReadBuf::new(&mut byte)) {
            Poll::Pending => {}
            Poll::Ready(Ok(true)) => self.ahead = Some(byte[0]),
            // That is how TLS reports a socket that was shut under it.
            Poll::Ready(Err(error)) if error.kind() != io::ErrorKind::UnexpectedEof => {
                self.end = Some(End::Broken)
            }
            Poll::Ready(_) => {
                let grace = if self.last_read.elapsed() < PROMPT { GRACE } else { Duration::ZERO };
                self.end = Some(End::Shut { writes_until: self.sent + grace });
            }
        }
        self.end
    }
}

impl AsyncRead for Parting {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let input = &mut *self.0.lock();
        if let Some(byte) = input.ahead.take_if(|_| buffer.remaining() > 0) {
            buffer.put_slice(&[byte]);
            // An end is met again by the next read.
            let _ = input.poll(context, buffer);
            return Poll::Ready(Ok(()));
        }
        let read = input.poll(context, buffer);
        input.is_wanted = !matches!(read, Poll::Ready(Ok(true)));
        read.map_ok(drop)
    }
}
