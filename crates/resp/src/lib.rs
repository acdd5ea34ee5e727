//! The Redis protocol, as a layer over the enclave's tenant API.
//!
//! A reply that depends on a tenant's records can only be had from a [`keelbox_enclave::Pending`], so this crate
//! cannot send one early. Its own duties are order, atomic transactions, expiry, and charging what it holds.
//!
//! ```text
//! connection -> parser -> batch -> commands -> keyspace -> the tenant's transaction
//!            <- channel: replies in order, once they have passed the gate
//! ```

mod astray;
mod batch;
mod channel;
mod commands;
mod connection;
mod cursors;
mod flight;
mod glob;
mod inlet;
mod keyspace;
mod library;
mod login;
mod multi;
pub mod parser;
mod prefetch;
mod refusal;
mod relay;
mod reply;
mod room;
mod stall;
mod sweeper;
mod tenants;

use std::sync::{Arc, atomic::AtomicU64};

use keelbox_enclave::{Client, Enclave, Protocol, Relayer};
use keelbox_machine::{Listener, Stream};
#[cfg(feature = "fuzz")]
pub use relay::check_transcript;
use relay::{Preface, Tunnels};
use rustls::ServerConfig;
use tenants::Tenants;
use tokio::time::Instant;

/// The Redis front end of one enclave, which must have no other.
pub struct Server {
    enclave: Enclave,
    tenants: Tenants,
    began: Instant,
    /// Those that lead here, and how many this host has opened to others.
    tunnels: Tunnels,
    tunnels_opened: AtomicU64,
}

impl Server {
    /// Starts the background work, such as deleting expired keys.
    pub fn start(enclave: Enclave) -> Arc<Self> {
        let server = Arc::new(Self {
            tenants: Tenants::new(enclave.env().limits.client_memory_bytes),
            enclave,
            began: Instant::now(),
            tunnels: Tunnels::default(),
            tunnels_opened: AtomicU64::new(0),
        });
        let Self { enclave, .. } = &*server;
        let (owned, stopping) = (server.clone(), enclave.env().stopping.clone());
        tokio::spawn(stopping.run_until_cancelled_owned(async move {
            let Self { enclave, tenants, .. } = &*owned;
            tokio::join!(biased; tenants.forget_idle_ones(), sweeper::watch_for_new_generations(enclave, tenants))
        }));
        enclave.env().pulse();
        server
    }

    /// Serves one client whose stream needs no TLS, such as one in the same process. Its login is never relayed.
    pub fn attach(self: &Arc<Self>, stream: Stream) {
        let serve = |stream, client| connection::serve(self.clone(), stream, client, None);
        self.enclave.env().shares.accept_relayed(stream, serve);
    }

    /// Serves a client of the port, or the far end of another host's tunnel.
    async fn serve(self: Arc<Self>, mut stream: Stream, client: Client, relayer: Option<Relayer>) {
        let Some(relayer) = relayer else { return connection::serve(self, stream, client, None).await };
        let deadline = relay::deadline::Deadline::default();
        stream = relay::deadline::receiving(stream, deadline.clone());
        if let Ok(preface) = Preface::read(&mut stream).await {
            let served = Box::pin(connection::serve(
                self.clone(),
                stream,
                client,
                Some((relayer, deadline, preface.unbilled)),
            ));
            self.tunnels.in_turn(&preface, served).await;
        }
    }
}

/// Serves the clients of `listener`, and those that other hosts relay, forever.
/// Dropping the future closes the port, and leaves open connections running.
pub async fn serve(enclave: Enclave, listener: Box<dyn Listener>, tls: Arc<ServerConfig>) {
    let server = Server::start(enclave.clone());
    let serve = move |stream, client, relayer| server.clone().serve(stream, client, relayer);
    enclave.serve_clients(listener, tls, Protocol::Records, serve).await;
}
