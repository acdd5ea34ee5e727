//! A relay's link to the owner, on which only a failed read ends a request.
//!
//! An owner may refuse a request and close while its body is still being sent. `hyper` would give up at the failed
//! write, though the refusal is there to be read. If no answer is, the read fails too.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use keelbox_machine::Stream;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::oneshot,
};

pub struct Link {
    stream: Stream,
    /// From then on all that is written is dropped, so the owner never sees a body with a gap.
    has_failed: bool,
    shut: oneshot::Receiver<()>,
}

impl Link {
    /// The second result shuts its sending side, which `hyper` has no call for.
    pub fn new(stream: Stream) -> (Self, oneshot::Sender<()>) {
        let (shutter, shut) = oneshot::channel();
        (Self { stream, has_failed: false, shut }, shutter)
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
        Pin::new(&mut self.stream).poll_read(context, into)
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
