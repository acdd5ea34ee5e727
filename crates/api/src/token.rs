//! Bearer tokens. Each is an administrator's whole credential.

use axum::http::{HeaderMap, header::AUTHORIZATION};
use keelbox_seal::{Identity, Peer};
use rustls::{crypto::CryptoProvider, sign::CertifiedKey};

/// It is also the `credential` of an administrator's file.
pub fn of(credential: &Identity) -> String {
    hex::encode(postcard::to_stdvec(credential).expect("a credential serialises"))
}

pub fn in_headers(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// The credential, if its key, role and name are its certificate's. Who issued that is not checked.
pub fn parse(token: &str, provider: &CryptoProvider) -> Option<Identity> {
    let given: Identity = postcard::from_bytes(&hex::decode(token).ok()?).ok()?;
    // A certificate is no secret, and its owner's links may be open already.
    CertifiedKey::from_der(given.chain(), given.private_key(), provider).ok()?.keys_match().ok()?;
    let peer = Peer::from_certificate(&given.certificate.as_slice().into()).ok()?;
    (peer == given.peer).then_some(given)
}
