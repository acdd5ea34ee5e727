//! An operator's signature, which lets nodes keep an order and pass it on without being able to make one up.

use aws_lc_rs::signature::Ed25519KeyPair;
use bytes::Bytes;
use rustls::{pki_types::CertificateDer, time_provider::TimeProvider};
use webpki::{EndEntityCert, KeyUsage};

use crate::{Error, FixedDate, Fleet, Identity, LedgerId, Peer, Role, Roster};

/// `message` must begin with `keelbox`: the same key signs TLS handshakes, whose messages begin with spaces.
pub(crate) fn sign(signer: &Identity, message: &[u8]) -> Result<Bytes, Error> {
    let key = Ed25519KeyPair::from_pkcs8_maybe_unchecked(&signer.key);
    Ok(Bytes::copy_from_slice(key.map_err(|_| Error::Malformed("a node's key"))?.sign(message).as_ref()))
}

/// The operator of `fleet` that has signed `message`, even if it has been revoked since.
pub(crate) fn signer(
    (certificate, signature): (&[u8], &[u8]),
    message: &[u8],
    fleet: &Fleet,
    roster: &Roster,
) -> Option<Peer> {
    let (der, ca, ed25519) =
        (CertificateDer::from(certificate), fleet.ca.as_slice().into(), webpki::aws_lc_rs::ED25519);
    let (signer, roots) =
        (EndEntityCert::try_from(&der).ok()?, [webpki::anchor_from_trusted_cert(&ca).ok()?]);
    let (now, usage) = (FixedDate.current_time()?, KeyUsage::client_auth());
    if !roster.lists(&der) {
        signer.verify_for_usage(&[ed25519], &roots, &[], now, usage, None, None).ok()?;
    }
    signer.verify_signature(ed25519, message, signature).ok()?;
    let peer = Peer::from_certificate(&der).ok()?;
    (peer.role == Role::Administrator && LedgerId::from_certificate(&der) == fleet.ledger).then_some(peer)
}
