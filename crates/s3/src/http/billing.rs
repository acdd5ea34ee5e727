//! Bills the bodies of answers as they leave for the client, at the host that holds its connection.
//!
//! What an owner has read, or a relay has yet to pass on, may never be sent.

use std::{
    io::{self, IoSlice},
    mem,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use http_body_util::BodyExt;
use hyper::{body::Body as _, header::HeaderValue};
use keelbox_chain::TenantId;
use keelbox_enclave::{Enclave, Meter, Traffic};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

use crate::{
    error::header_value,
    reply::{Body, Response},
};

/// Names the tenant that pays for an answer's body. It reaches a relay, and never the client.
const PAYER: &str = "x-keelbox-payer";
/// More than TLS takes ahead of the socket, with an answer's headers.
const HELD_BYTES: usize = 128 << 10;

pub fn name_payer(response: &mut Response, tenant: TenantId) {
    response.headers_mut().insert(PAYER, header_value(&hex::encode(tenant.0)));
}

/// One connection's account. Cheap to clone.
#[derive(Clone, Default)]
pub struct Bill(Arc<Mutex<Open>>);

#[derive(Default)]
struct Open {
    payer: Option<(TenantId, Arc<Meter>)>,
    /// Of the bytes that are not billed yet, the bodies' that `hyper` has taken, and any that it has written.
    taken_bytes: usize,
    written_bytes: usize,
}

impl Open {
    fn charge(&mut self, bytes: usize) {
        let bytes = bytes.min(self.taken_bytes);
        (self.taken_bytes, self.written_bytes) = (self.taken_bytes - bytes, self.written_bytes - bytes);
        if let Some((_, meter)) = &self.payer {
            meter.add(Traffic { sent_bytes: bytes as u64, ..Traffic::default() });
        }
    }
}

impl Bill {
    /// Takes on an answer that names its payer, unless a relay will.
    pub fn add(&self, enclave: &Enclave, response: &mut Response, is_relayed: bool) {
        if is_relayed {
            return;
        }
        let parse = |id: HeaderValue| hex::decode(id.as_bytes()).ok()?.try_into().ok().map(TenantId);
        let Some(tenant) = response.headers_mut().remove(PAYER).and_then(parse) else { return };
        let mut open = self.0.lock();
        if open.payer.as_ref().is_none_or(|(payer, _)| *payer != tenant) {
            *open = Open { payer: Some((tenant, enclave.env().usage.meter(tenant))), ..Open::default() };
        }
        if let Some(document) = response.body().bytes() {
            open.taken_bytes += document.len();
        } else if !response.body().is_end_stream() {
            let bill = self.clone();
            let counted = mem::take(response.body_mut()).map_frame(move |frame| {
                bill.0.lock().taken_bytes += frame.data_ref().map_or(0, |data| data.len());
                frame
            });
            *response.body_mut() = Body::http_body(counted);
        }
    }

    fn note_written(&self, bytes: usize) -> usize {
        let open = &mut *self.0.lock();
        open.written_bytes += bytes;
        open.charge(open.written_bytes.saturating_sub(HELD_BYTES));
        bytes
    }

    fn note_flushed(&self) {
        let open = &mut *self.0.lock();
        open.charge(open.written_bytes);
        open.written_bytes = 0;
    }
}

/// A connection's output, which tells its [`Bill`] what has left.
pub struct Billed<W>(pub W, pub Bill);

impl<W: AsyncWrite + Unpin> AsyncWrite for Billed<W> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes).map_ok(|bytes| self.1.note_written(bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices).map_ok(|bytes| self.1.note_written(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context).map_ok(|()| self.1.note_flushed())
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
