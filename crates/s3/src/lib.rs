//! The S3 API, as a thin layer over a tenant's files.
//!
//! `http` parses a `request` once, finds the tenant that its `signature` names, and relays it or answers it here.
//! Then `operation` says what it asks for, and one of `ops` does that through a `call`, whose replies have all been
//! through the tenant's reply gate. `document` reads XML, `xml` writes it, and `code` lists the errors.

mod call;
mod checksum;
mod code;
mod conditions;
mod cors;
mod crc;
mod cutoff;
mod document;
mod elements;
mod error;
mod form;
#[doc(hidden)]
pub mod fuzz;
mod http;
mod isolation;
mod names;
mod object;
mod once;
mod operation;
mod ops;
mod payload;
mod range;
mod receive;
mod reply;
mod request;
mod signature;
#[cfg(test)]
#[path = "../../enclave/examples/support/mod.rs"]
mod support;
mod sweep;
mod xml;

use std::{sync::Arc, time::Duration};

use keelbox_enclave::{Enclave, Protocol};
use keelbox_machine::Listener;
use keelbox_seal::Certificates;

/// How long a connection may stay silent, between requests or in the middle of one.
const SILENCE: Duration = Duration::from_secs(60);

/// Serves S3 to clients on `listener`, and to those that other hosts relay here, until it is dropped.
pub async fn serve(enclave: Enclave, listener: Box<dyn Listener>, certificates: Arc<Certificates>) {
    let clients = enclave.serve_clients(listener, certificates.clone().tls_config(), Protocol::Files, {
        let enclave = enclave.clone();
        move |stream, client, relayer| {
            http::serve(enclave.clone(), stream, client, relayer, Some(certificates.clone()))
        }
    });
    tokio::join!(clients, sweep::run(&enclave));
}
