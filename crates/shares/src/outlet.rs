//! A client's stream above its TLS, which keeps whatever it is given and a full socket does not take.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{Charge, Client, FREE_BYTES};

/// The most that rustls keeps for a client that does not read.
pub(crate) const UNSENT_BYTES: usize = 64 << 10;
/// What it is given between two flushes without a charge.
const UNPAID_BYTES: usize = FREE_BYTES / 2;

/// Gives TLS only what the tenant has room for. A tenant that has none is served in smaller records.
pub(crate) struct Outlet<S> {
    tls: S,
    client: Client,
    unflushed_bytes: usize,
    /// Kept until the next flush.
    charge: Option<Charge>,
}

impl<S: AsyncWrite + Unpin> Outlet<S> {
    pub fn new(tls: S, client: Client) -> Self {
        Self { tls, client, unflushed_bytes: 0, charge: None }
    }

    /// A stranger is charged at its socket instead.
    fn can_pay_for(&mut self, bytes: usize) -> bool {
        if self.charge.is_some() || self.unflushed_bytes + bytes <= UNPAID_BYTES {
            return true;
        }
        let Some(share) = self.client.tenant() else { return true };
        self.charge = share.try_charge(UNSENT_BYTES).ok();
        self.charge.is_some()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Outlet<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tls).poll_read(context, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Outlet<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let count = if self.can_pay_for(slices.iter().map(|slice| slice.len()).sum()) {
            ready!(Pin::new(&mut self.tls).poll_write_vectored(context, slices))?
        } else {
            ready!(self.as_mut().poll_flush(context))?;
            let first = slices.iter().find(|slice| !slice.is_empty()).map_or(&[][..], |slice| slice);
            ready!(Pin::new(&mut self.tls).poll_write(context, &first[..first.len().min(UNPAID_BYTES)]))?
        };
        self.unflushed_bytes += count;
        Poll::Ready(Ok(count))
    }

    fn is_write_vectored(&self) -> bool {
        self.tls.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.tls).poll_flush(context))?;
        (self.unflushed_bytes, self.charge) = (0, None);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tls).poll_shutdown(context)
    }
}
