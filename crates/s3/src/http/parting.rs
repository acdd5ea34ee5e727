//! Tells when a client has left the request that is being answered.
//!
//! A client that only shuts its sending side looks the same as one that has closed, and may since have written again. So a
//! read goes on after the end of the input. A write may begin only if that end came with the request, and only for a moment.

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
/// How long after it was sent a write may begin, if the input has ended.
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
    /// The input was still open then. The time at which its end is noticed would also count this host's delays.
    last_open: Instant,
    /// A relay ends its side only once its own client's time is up.
    is_relayed: bool,
    /// About when the last bytes came. The time for which they lay unread counts.
    sent: Instant,
}

#[derive(Clone, Copy)]
enum End {
    Shut { writes_until: Instant },
    Broken,
}

impl Parting {
    pub fn new(stream: impl AsyncRead + Send + 'static, arrival: Arrival, is_relayed: bool) -> Self {
        let (stream, now) = (Box::pin(stream), Instant::now());
        let (ahead, end, is_wanted) = Default::default();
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
                sent: now,
            }
            .into(),
        ))
    }

    /// Resolves once the present request may no longer begin. Says whether its client may still be listening.
    pub async fn wait(&self, is_read: bool) -> bool {
        let mut timer = pin!(sleep_until(Instant::now()));
        poll_fn(|context| {
            let input = &mut *self.0.lock();
            let now = Instant::now();
            let next_look = match input.look_ahead(context, now) {
                Some(End::Broken) => return Poll::Ready(false),
                _ if is_read => return Poll::Pending,
                // After a pause, the write could be polled before the timer has fired.
                Some(End::Shut { writes_until }) if writes_until <= now => return Poll::Ready(true),
                Some(End::Shut { writes_until }) => writes_until,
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
        if std::mem::take(&mut self.was_empty) {
            self.sent = self.arrival.earliest();
        } else if gap < PROMPT {
            self.sent += gap;
        }
        Poll::Ready(Ok(true))
    }

    fn look_ahead(&mut self, context: &mut Context, now: Instant) -> Option<End> {
        if self.is_wanted || self.ahead.is_some() || self.end.is_some() {
            return self.end;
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
                self.end = Some(End::Shut { writes_until: if has_waited { now } else { self.sent + GRACE } });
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_that_has_waited_is_told_from_a_host_that_was_slow_to_look() {
        for (is_watched, expected) in [(true, 2 * PROMPT), (false, GRACE)] {
            let ((mut client, stream), began) = (duplex(64), Instant::now());
            let mut parting = Parting::new(stream, Arrival::at(began), false);
            client.write_u8(0).await.unwrap();
            parting.read_u8().await.unwrap();
            let mut wait = pin!(parting.wait(false));
            assert!(futures::poll!(&mut wait).is_pending());
            tokio::select! {
                _ = &mut wait, if is_watched => panic!("the client is there"),
                () = sleep_until(began + 2 * PROMPT) => client.shutdown().await.unwrap(),
            }
            assert!(wait.await);
            assert_eq!(began.elapsed(), expected);
        }
    }
}
