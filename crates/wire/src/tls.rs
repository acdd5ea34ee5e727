//! The TLS settings of links between nodes.

use std::{io, sync::Arc};

use keelbox_chain::Digest;
use keelbox_seal::{FixedDate, Identity, LedgerId, Peer, Recipient, Serial};
use rustls::{
    ClientConfig, CommonState, ConnectionCommon, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, Side, SignatureScheme,
    client::Resumption,
    client::danger::HandshakeSignatureValid,
    pki_types::{CertificateDer, UnixTime},
    server::WebPkiClientVerifier,
    server::danger::{ClientCertVerified, ClientCertVerifier},
    version::TLS13,
};

use crate::Administrators;

/// TLS 1.3 with a certificate at both ends, and a full handshake every time.
pub(crate) fn mutual(
    identity: &Identity,
    administrators: Administrators,
) -> Result<(ClientConfig, ServerConfig), Error> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let roots = Arc::new(identity.roots());
    let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(identity.chain(), identity.private_key())?;
    client.resumption = Resumption::disabled();
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build();
    let authority = verifier.map_err(|error| Error::General(error.to_string()))?;
    let mut server = ServerConfig::builder_with_details(provider, Arc::new(FixedDate))
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(Arc::new(Diallers { authority, administrators }))
        .with_single_cert(identity.chain(), identity.private_key())?;
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// Takes the certificates of the fleet's authority, and those that the roster lists.
#[derive(Debug)]
struct Diallers {
    authority: Arc<dyn ClientCertVerifier>,
    administrators: Administrators,
}

impl ClientCertVerifier for Diallers {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.authority.verify_client_cert(certificate, intermediates, now).or_else(|error| {
            self.administrators.roster().lists(certificate).then(ClientCertVerified::assertion).ok_or(error)
        })
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.authority.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authority.supported_verify_schemes()
    }
}

/// Who is at the other end of a finished handshake.
pub(crate) fn peer_of(connection: &CommonState) -> Option<Peer> {
    Peer::from_certificate(connection.peer_certificates()?.first()?).ok()
}

/// What else a finished handshake has proved.
pub(crate) struct Handshake {
    /// These four are the peer's.
    pub certificate: Digest,
    pub serial: Serial,
    pub ledger: LedgerId,
    pub recipient: Recipient,
    /// Secrets of this link, for each end to sign if it has a warrant. They differ, so that no proof can be sent back.
    pub ours: [u8; 32],
    pub theirs: [u8; 32],
}

impl Handshake {
    pub fn of<Data>(connection: &ConnectionCommon<Data>, side: Side) -> io::Result<Self> {
        let secret = |is_diallers: bool| {
            let context = [u8::from(is_diallers)];
            connection
                .export_keying_material([0; 32], b"keelbox warrant", Some(&context))
                .map_err(io::Error::other)
        };
        let certificate = connection.peer_certificates().and_then(<[_]>::first);
        Ok(Self {
            certificate: certificate.map(|it| Digest::of(it)).unwrap_or_default(),
            serial: certificate.map(Serial::from_certificate).unwrap_or_default(),
            ledger: certificate.map(LedgerId::from_certificate).unwrap_or_default(),
            recipient: certificate.map_or(Recipient::Fleet, Recipient::from_certificate),
            ours: secret(side == Side::Client)?,
            theirs: secret(side == Side::Server)?,
        })
    }
}
