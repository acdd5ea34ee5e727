//! The TLS accept loop.
//!
//! Strangers cannot use a port up: when too many connections have yet to authenticate, the oldest of them
//! makes room for the newest.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_machine::{Listener, Stream};
use parking_lot::Mutex;
use rustls::ServerConfig;
use tokio::{io::BufReader, time::timeout};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::sync::CancellationToken;

/// rustls reads 4 KiB at a time, so a buffer under it saves most system calls of a large transfer.
pub(crate) const SOCKET_BUFFER_BYTES: usize = 32 << 10;
/// The pause after `accept` fails, which it does when the process is out of descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(20);

/// What one port admits.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The time allowed for the TLS handshake.
    pub handshake: Duration,
    /// Connections that have not authenticated. One more closes the oldest.
    pub unauthenticated_connections: usize,
    /// All connections. One more closes the oldest unauthenticated one, or else is closed itself.
    pub connections: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { handshake: Duration::from_secs(10), unauthenticated_connections: 512, connections: 50_000 }
    }
}

#[derive(Default)]
struct Door {
    open: usize,
    /// By order of arrival.
    strangers: BTreeMap<u64, CancellationToken>,
}

/// A connection's place among the unauthenticated. Dropping it changes nothing.
pub struct Admission {
    door: Arc<Mutex<Door>>,
    number: u64,
}

impl Admission {
    /// The client has proved who it is, so its connection is no longer closed to make room.
    pub fn authenticated(&self) {
        self.door.lock().strangers.remove(&self.number);
    }
}

/// Counts a connection until its task ends.
struct Counted(Arc<Mutex<Door>>, u64);

impl Drop for Counted {
    fn drop(&mut self) {
        let mut door = self.0.lock();
        door.open -= 1;
        door.strangers.remove(&self.1);
    }
}

/// Accepts TLS clients forever, and runs `handler` for each in a task of its own. The handler calls
/// [`Admission::authenticated`] once its client has; until then it may be dropped at any await.
/// Dropping this future closes the port, and leaves open connections running.
pub async fn accept_clients<H, F>(
    listener: Box<dyn Listener>,
    tls: Arc<ServerConfig>,
    limits: Limits,
    handler: H,
) where
    H: Fn(Stream, Admission) -> F + Send + Sync + 'static,
    F: Future<Output = ()> + Send + 'static,
{
    accept(listener, tls, limits, move |stream, admission| handler(Box::new(stream), admission)).await;
}

pub(crate) async fn accept<H, F>(
    listener: Box<dyn Listener>,
    tls: Arc<ServerConfig>,
    limits: Limits,
    handler: H,
) where
    H: Fn(TlsStream<BufReader<Stream>>, Admission) -> F + Send + Sync + 'static,
    F: Future<Output = ()> + Send + 'static,
{
    let (acceptor, handler) = (TlsAcceptor::from(tls), Arc::new(handler));
    let door = Arc::new(Mutex::new(Door::default()));
    for number in 0.. {
        let stream = match listener.accept().await {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!(%error, address = listener.address(), "cannot accept a connection");
                door.lock().evict();
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        let Some(evicted) = door.lock().admit(number, &limits) else { continue };
        let counted = Counted(door.clone(), number);
        let admission = Admission { door: door.clone(), number };
        let handshake = acceptor.accept(BufReader::with_capacity(SOCKET_BUFFER_BYTES, stream));
        let handler = handler.clone();
        tokio::spawn(evicted.run_until_cancelled_owned(async move {
            let _counted = counted;
            match timeout(limits.handshake, handshake).await {
                Ok(Ok(stream)) => handler(stream, admission).await,
                Ok(Err(error)) => tracing::debug!(%error, "a TLS handshake failed"),
                Err(_) => tracing::debug!("a TLS handshake timed out"),
            }
        }));
    }
}

impl Door {
    fn admit(&mut self, number: u64, limits: &Limits) -> Option<CancellationToken> {
        if self.strangers.len() >= limits.unauthenticated_connections {
            self.evict();
        }
        if self.open >= limits.connections && !self.evict() {
            return None;
        }
        self.open += 1;
        Some(self.strangers.entry(number).or_default().clone())
    }

    fn evict(&mut self) -> bool {
        self.strangers.pop_first().map(|(_, oldest)| oldest.cancel()).is_some()
    }
}
