//! A relay's link to the owner, on which only a failed read ends a request.
//!
//! An owner may refuse a request and close while its body is still being sent. `hyper` would give up at the failed
//! write, though the refusal is there to be read. If no answer is, the read fails too.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use keelbox_machine::Stream;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::oneshot,
    time::{Sleep, sleep},
};

/// How long a body may pause once the tunnel has given its host up. A former owner still finishes its downloads.
const BODY_PATIENCE: Duration = Duration::from_secs(2);

/// Has a token out while an answer's body is being passed on.
pub type Bodies = tokio_util::task::TaskTracker;

pub struct Link {
    stream: Stream,
    /// From then on all that is written is dropped, so the owner never sees a body with a gap.
    has_failed: bool,
    shut: oneshot::Receiver<()>,
    bodies: Bodies,
    /// Runs while a body pauses.
    pause: Option<Pin<Box<Sleep>>>,
}

impl Link {
    /// The second result shuts its sending side, which `hyper` has no call for.
    pub fn new(stream: Stream, bodies: Bodies) -> (Self, oneshot::Sender<()>) {
        let (shutter, shut) = oneshot::channel();
        (Self { stream, has_failed: false, shut, bodies, pause: None }, shutter)
    }

    /// Polls `write`, or gives `dropped` once any write has failed.
    fn unless_failed<T>(
        &mut self,
        dropped: T,
        write: impl FnOnce(Pin<&mut Stream>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let written = if self.has_failed { None } else { ready!(write(Pin::new(&mut self.stream))).ok() };
        self.has_failed = written.is_none();
        Poll::Ready(Ok(written.unwrap_or(dropped)))
    }
}

impl AsyncRead for Link {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.shut.is_terminated() && Pin::new(&mut self.shut).poll(context) == Poll::Ready(Ok(())) {
            // A tunnel never has to wait for this.
            let _ = self.as_mut().poll_shutdown(context);
            self.has_failed = true;
        }
        match Pin::new(&mut self.stream).poll_read(context, into) {
            // Such a tunnel can still be read, and wakes its reader when more comes.
            Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::TimedOut && !self.bodies.is_empty() => {
                let pause = self.pause.get_or_insert_with(|| Box::pin(sleep(BODY_PATIENCE)));
                pause.as_mut().poll(context).map(|()| Err(error))
            }
            read => {
                self.pause = None;
                read
            }
        }
    }
}

impl AsyncWrite for Link {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.unless_failed(bytes.len(), |stream| stream.poll_write(context, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.unless_failed((), |stream| stream.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.unless_failed((), |stream| stream.poll_shutdown(context))
    }
}
