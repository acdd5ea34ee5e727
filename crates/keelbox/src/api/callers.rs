//! Who a request is from, and each caller's own links to the fleet.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use axum::http::{HeaderMap, StatusCode, header::AUTHORIZATION};
use keelbox_admin::Admin;
use keelbox_chain::Digest;
use keelbox_fleet::Access;
use keelbox_seal::{FixedDate, Identity, Peer, Power};
use parking_lot::Mutex;
use rustls::{
    crypto::CryptoProvider,
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::CertifiedKey,
    time_provider::TimeProvider,
};

use super::reply::BadRequest;
use crate::operate;

const UNKNOWN: &str = "this is no token of this fleet's administrators";

/// It is also the `credential` of an administrator's file.
pub fn token(credential: &Identity) -> String {
    hex::encode(postcard::to_stdvec(credential).expect("a credential serialises"))
}

fn unauthorised(why: &str) -> anyhow::Error {
    BadRequest::about("Authorization", why).with(StatusCode::UNAUTHORIZED).into()
}

pub fn revoked() -> anyhow::Error {
    unauthorised("this token has been revoked")
}

pub struct Callers {
    pub access: Access,
    /// The process's own connection, with which it only reads the roster of administrators.
    pub own: Arc<Admin>,
    via: BTreeMap<String, String>,
    patience: Duration,
    provider: Arc<CryptoProvider>,
    verifier: Arc<dyn ClientCertVerifier>,
    /// By certificate, so there are at most as many as have been issued.
    connected: Mutex<BTreeMap<Vec<u8>, Arc<Admin>>>,
}

impl Callers {
    pub fn new(access: Access, via: BTreeMap<String, String>, patience: Duration) -> Result<Self> {
        let (roots, provider) =
            (access.credential.roots(), Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
        let own = Arc::new(operate::connect_as(&access.credential, &access, via.clone(), patience)?);
        Ok(Self { access, own, via, patience, provider, verifier, connected: Mutex::default() })
    }

    /// The request's credential, if it is an administrator's of this fleet. The nodes check that again; this check gives a
    /// stranger a quick answer, and no links.
    pub async fn identify(&self, headers: &HeaderMap) -> Result<Identity> {
        let words = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let Some((_, token)) = words.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) else {
            return Err(unauthorised("expected `Bearer` and the token that `keelbox api token` prints"));
        };
        let credential = self.parse(token.trim()).ok_or_else(|| unauthorised(UNKNOWN))?;
        if !self.is_issued(&credential) {
            self.own.refresh_roster().await?;
            ensure!(self.is_issued(&credential), unauthorised(UNKNOWN));
        }
        // The links of a revoked caller would be dialled for ever.
        self.connected.lock().retain(|_, admin| !admin.is_revoked_credential());
        let Identity { peer, certificate, .. } = &credential;
        ensure!(!self.own.heard_roster().has_revoked(&peer.name, Digest::of(certificate)), revoked());
        Ok(credential)
    }

    fn parse(&self, token: &str) -> Option<Identity> {
        let given: Identity = postcard::from_bytes(&hex::decode(token).ok()?).ok()?;
        // A certificate is no secret, and its owner's links may be open already.
        CertifiedKey::from_der(given.chain(), given.private_key(), &self.provider).ok()?.keys_match().ok()?;
        let peer = Peer::from_certificate(&given.certificate.as_slice().into()).ok()?;
        (peer == given.peer && peer.role.may(Power::Look) && given.ca == self.access.credential.ca)
            .then_some(given)
    }

    fn is_issued(&self, credential: &Identity) -> bool {
        let certificate = &credential.certificate.as_slice().into();
        let is_signed = |now| self.verifier.verify_client_cert(certificate, &[], now).is_ok();
        self.own.heard_roster().lists(certificate) || FixedDate.current_time().is_some_and(is_signed)
    }

    pub fn connect(&self, credential: &Identity) -> Result<Arc<Admin>> {
        let mut connected = self.connected.lock();
        if let Some(admin) = connected.get(&credential.certificate) {
            return Ok(admin.clone());
        }
        let admin = operate::connect_as(credential, &self.access, self.via.clone(), self.patience)?;
        let admin = Arc::new(admin.staying_linked());
        connected.insert(credential.certificate.clone(), admin.clone());
        Ok(admin)
    }
}
