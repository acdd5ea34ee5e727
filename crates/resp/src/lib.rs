//! The Redis protocol, as a layer over the enclave's tenant API.
//!
//! A reply that depends on a tenant's records can only be had from a [`keelbox_enclave::Pending`], so this crate
//! cannot send one early, except to [a run](port) that has a gate of its own. Its own duties are order, atomic transactions, expiry, and charging what it holds.
//!
//! ```text
//!          the client's host                                  the tenant's owner, which may be the same
//! connection <-> conversation <-> route <-> [tunnel <->] runner -> commands -> keyspace -> the tenant's transaction
//!   (I/O)       (RESP, MULTI,           batches ->
//!             order, time-outs)         <- answers
//! ```

mod batch;
mod clock;
mod commands;
mod connection;
mod conversation;
mod cursors;
mod glob;
mod keyspace;
mod message;
pub mod parser;
mod port;
mod preface;
mod prefetch;
mod reply;
mod room;
mod route;
mod runner;
mod search;
mod stall;
mod stay;
mod sweeper;
mod tenants;
mod tunnel;

use std::sync::{Arc, atomic::AtomicU64};

pub use conversation::OUTPOSTS_UNREAD_BYTES;
#[cfg(feature = "fuzz")]
pub use conversation::model::check as check_conversation;
use futures::FutureExt;
use keelbox_enclave::{Client, Enclave, Protocol, Relayer, Session};
pub use keelbox_enclave::{Error, Spur};
use keelbox_machine::{Listener, Stream};
use keelbox_volume::{Services, Switchboard};
pub use port::{
    Close, Closes, Intake, Line, NoWitness, Order, Outpost, Place, Port, Reading, Served, Witness,
};
pub use preface::{Bearings, Doorway};
use rustls::ServerConfig;
use tenants::Tenants;
use tokio::time::Instant;
pub use tunnel::may_hold_answer;
use tunnel::{Seats, spurs::Spurs};

/// The Redis front end of one enclave, which must have no other.
pub struct Server {
    enclave: Enclave,
    tenants: Tenants,
    began: Instant,
    /// The tunnels that lead here, and how many this host has opened to others.
    seats: Seats,
    tunnels_opened: AtomicU64,
    spurs: Spurs,
    switchboard: Arc<Switchboard>,
    doorway: Option<Doorway>,
}

impl Server {
    /// Starts the background work, such as deleting expired keys.
    pub fn start(enclave: Enclave) -> Arc<Self> {
        Self::start_behind(enclave, None)
    }

    fn start_behind(enclave: Enclave, doorway: Option<Doorway>) -> Arc<Self> {
        let server = Arc::new(Self {
            tenants: Tenants::new(enclave.env()),
            enclave,
            began: Instant::now(),
            seats: Seats::default(),
            tunnels_opened: AtomicU64::new(0),
            spurs: Spurs::default(),
            switchboard: Arc::default(),
            doorway,
        });
        let Self { enclave, .. } = &*server;
        let (owned, stopping) = (server.clone(), enclave.env().stopping.clone());
        tokio::spawn(stopping.run_until_cancelled_owned(async move {
            let Self { enclave, tenants, .. } = &*owned;
            tokio::join!(biased; tenants.forget_idle_ones(), sweeper::watch_for_new_generations(enclave, tenants), sweeper::take_calls(enclave, tenants))
        }));
        enclave.env().pulse();
        server
    }

    /// Serves one client whose stream needs no TLS, such as one in the same process. Its login is never relayed.
    pub fn attach(self: &Arc<Self>, stream: Stream) {
        let serve = |stream, client| connection::serve(self.clone(), stream, client);
        self.enclave.env().shares.accept_relayed(stream, serve);
    }

    /// Serves a client of the port, or the far end of another host's tunnel.
    async fn serve(self: Arc<Self>, stream: Stream, client: Client, relayer: Option<Relayer>) {
        match relayer {
            None => connection::serve(self, stream, client).await,
            Some(relayer) => _ = tunnel::serve(self, stream, client, relayer, None).await,
        }
    }
}

/// Turns a connection over to volumes or a spur, with what has been read behind its last request.
async fn serve_volumes(
    server: Arc<Server>,
    session: Session,
    stream: &mut Stream,
    mut unread: Vec<u8>,
    is_relayed: bool,
) {
    if unread.is_empty() {
        let Ok(Some(read)) = Box::pin(preface::serve(&server, &session, stream, is_relayed)).await else {
            return;
        };
        unread = read;
    }
    let mut charge = session.share().empty_charge();
    charge.force(unread.len());
    let (switchboard, runs) = (server.switchboard.clone(), session.clone());
    let records =
        move |guard, client, lane| tunnel::serve_lane(&server, runs.clone(), guard, client, lane).boxed();
    let services = Services { switchboard, records: Arc::new(records) };
    Box::pin(keelbox_volume::serve(session, stream, &unread, Some(services))).await;
}

/// Serves the clients of `listener`, and those that other hosts relay, forever.
/// Dropping the future closes the port, and leaves open connections running. With a `doorway`, the tenants' own processes come straight here.
pub async fn serve(
    enclave: Enclave,
    listener: Box<dyn Listener>,
    tls: Arc<ServerConfig>,
    doorway: Option<Doorway>,
) {
    let server = Server::start_behind(enclave.clone(), doorway);
    let serve = move |stream, client, relayer| server.clone().serve(stream, client, relayer);
    enclave.serve_clients(listener, tls, Protocol::Records, serve).await;
}
