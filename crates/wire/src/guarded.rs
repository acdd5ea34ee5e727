//! A stream that can be cut off, whichever task has it by then.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};

use keelbox_machine::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Every call fails once `check` does. `on_read` is called after each read.
pub(crate) fn guarded(
    stream: Stream,
    check: impl Fn() -> io::Result<()> + Send + Sync + Unpin + 'static,
    on_read: impl Fn() + Send + Sync + Unpin + 'static,
) -> Stream {
    Box::new(Guarded { stream, check, on_read })
}

struct Guarded<C, R> {
    stream: Stream,
    check: C,
    on_read: R,
}

impl<C: Fn() -> io::Result<()>, R> Guarded<C, R> {
    fn stream(&mut self) -> io::Result<Pin<&mut Stream>> {
        (self.check)().map(|()| Pin::new(&mut self.stream))
    }
}

impl<C: Fn() -> io::Result<()> + Unpin, R: Fn() + Unpin> AsyncRead for Guarded<C, R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(context, buffer).map_ok(|()| (self.on_read)())
    }
}

impl<C: Fn() -> io::Result<()> + Unpin, R: Unpin> AsyncWrite for Guarded<C, R> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(context)
    }
}
