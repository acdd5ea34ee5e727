//! The TLS settings of links between nodes.

use std::sync::Arc;

use keelbox_seal::{FixedDate, Identity, Peer, Serial};
use rustls::{
    ClientConfig, CommonState, Error, ServerConfig, client::Resumption, server::WebPkiClientVerifier,
    version::TLS13,
};

/// TLS 1.3 with a certificate at both ends, and a full handshake every time.
pub(crate) fn mutual(identity: &Identity) -> Result<(ClientConfig, ServerConfig), Error> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let roots = Arc::new(identity.roots());
    let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(identity.chain(), identity.private_key())?;
    client.resumption = Resumption::disabled();
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build();
    let mut server = ServerConfig::builder_with_details(provider, Arc::new(FixedDate))
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier.map_err(|error| Error::General(error.to_string()))?)
        .with_single_cert(identity.chain(), identity.private_key())?;
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// Who is at the other end of a finished handshake.
pub(crate) fn peer_of(connection: &CommonState) -> Option<Peer> {
    Peer::from_certificate(connection.peer_certificates()?.first()?).ok()
}

pub(crate) fn serial_of(connection: &CommonState) -> Serial {
    connection.peer_certificates().and_then(<[_]>::first).map(Serial::from_certificate).unwrap_or_default()
}
