//! Links that are refused for a cause that only an operator can end: another version, or a revoked host.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use keelbox_machine::Stream;
use keelbox_seal::{Peer, Role};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const REVOKED: &str = "the host is revoked";

/// It has an entry at most for each certificate of the fleet.
#[derive(Default)]
pub(crate) struct Refusals {
    /// Why the last try at a link with each peer was refused, by either end.
    causes: Mutex<BTreeMap<Peer, String>>,
    /// Each host's flag is shared with its open links.
    revoked: Mutex<BTreeMap<String, Arc<AtomicBool>>>,
}

impl Refusals {
    /// Peers try again and again, so a cause is logged only when it is new.
    pub fn note(&self, peer: &Peer, outcome: Result<(), &String>) {
        let mut causes = self.causes.lock();
        match outcome {
            Ok(()) => drop(causes.remove(peer)),
            Err(cause) if causes.insert(peer.clone(), cause.clone()).as_ref() == Some(cause) => {}
            Err(cause) => tracing::warn!(%peer, cause, "a link was refused"),
        }
    }

    pub fn causes(&self) -> BTreeMap<Peer, String> {
        self.causes.lock().clone()
    }

    fn flag(&self, host: &str) -> Arc<AtomicBool> {
        self.revoked.lock().entry(host.to_owned()).or_default().clone()
    }

    pub fn revoke(&self, host: &str) {
        self.flag(host).store(true, Relaxed);
    }

    pub fn admit(&self, peer: &Peer) -> Result<(), String> {
        let is_revoked = peer.role == Role::Enclave && self.flag(&peer.name).load(Relaxed);
        if is_revoked { Err(REVOKED.to_owned()) } else { Ok(()) }
    }

    /// A stream that carries no more bytes once `peer` is revoked, whichever task has it by then.
    pub fn guard(&self, peer: &Peer, stream: Stream) -> Stream {
        match peer.role {
            Role::Enclave => Box::new(Revocable { stream, is_revoked: self.flag(&peer.name) }),
            _ => stream,
        }
    }
}

struct Revocable {
    stream: Stream,
    is_revoked: Arc<AtomicBool>,
}

impl Revocable {
    fn stream(&mut self) -> io::Result<Pin<&mut Stream>> {
        if self.is_revoked.load(Relaxed) {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, REVOKED));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Revocable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Revocable {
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
