//! The Redis protocol, as a thin layer over the enclave's tenant API.
//!
//! A reply that depends on a tenant's records can only be had from a [`keelbox_enclave::Pending`], so this crate
//! cannot send one early. Its own duties are order, atomic transactions and bounded memory.

mod about;
mod batch;
mod budget;
mod bulky;
mod channel;
mod connection;
mod glob;
mod login;
mod multi;
pub mod parser;
mod records;
mod rehearsal;
mod reply;
mod scan;
mod table;
mod tenants;

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering},
};

use connection::Origin;
use keelbox_enclave::{Enclave, Protocol};
use keelbox_machine::Listener;
use keelbox_wire::{Limits, accept_clients};
use rustls::ServerConfig;
use tenants::Tenants;

struct Server {
    enclave: Enclave,
    tenants: Tenants,
    clients: AtomicI64,
}

impl Server {
    fn next_client_id(&self) -> i64 {
        self.clients.fetch_add(1, Ordering::Relaxed) + 1
    }
}

/// Serves the clients of `listener`, and those that other hosts relay, forever.
/// Dropping the future closes the port, and leaves open connections running.
pub async fn serve(enclave: Enclave, listener: Box<dyn Listener>, tls: Arc<ServerConfig>) {
    let mut tunnels = enclave.relayed(Protocol::Records);
    let server = Arc::new(Server { enclave, tenants: Tenants::default(), clients: AtomicI64::new(0) });
    let direct = server.clone();
    let clients = accept_clients(listener, tls, Limits::default(), move |stream, admission| {
        connection::serve(direct.clone(), stream, Origin::Client(admission))
    });
    let relayed = async {
        while let Some(stream) = tunnels.recv().await {
            tokio::spawn(connection::serve(server.clone(), stream, Origin::Relay));
        }
    };
    tokio::join!(clients, relayed, server.tenants.forget_idle_ones());
}
