//! The S3 API, as a thin layer over a tenant's files.
//!
//! `http` finds the tenant that a request names, and relays the request or hands it to `s3s`, which checks the
//! signature and calls one of `ops`. Whatever the answer, it leaves only through the tenant's reply gate.

mod call;
mod checksum;
mod conditions;
mod crc;
mod error;
mod http;
mod names;
mod object;
mod ops;
mod receive;
mod screen;
#[cfg(test)]
#[path = "../../enclave/examples/support/mod.rs"]
mod support;
mod sweep;
mod transfers;

use std::{sync::Arc, time::Duration};

use keelbox_enclave::{Enclave, Protocol};
use keelbox_machine::Listener;
use keelbox_wire::{Admission, Limits, accept_clients};
use rustls::ServerConfig;

use crate::http::{Origin, Server};

/// How long a connection may stay silent, between requests or in the middle of one.
const SILENCE: Duration = Duration::from_secs(60);

/// Serves S3 to clients on `listener`, and to those that other hosts relay here, until it is dropped.
pub async fn serve(enclave: Enclave, listener: Box<dyn Listener>, tls: Arc<ServerConfig>) {
    let server = Arc::new(Server::new(enclave.clone()));
    let relayed = async {
        let mut arrivals = enclave.relayed(Protocol::Files);
        while let Some(stream) = arrivals.recv().await {
            tokio::spawn(server.clone().serve(stream, Admission::exempt(), Origin::Relay));
        }
    };
    let direct = accept_clients(listener, tls, Limits::default(), {
        let server = server.clone();
        move |stream, admission| server.clone().serve(stream, admission, Origin::Client)
    });
    tokio::join!(direct, relayed, sweep::run(&enclave));
}
