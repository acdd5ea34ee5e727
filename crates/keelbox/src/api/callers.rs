//! Who a request is from, and each caller's own links to the fleet.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use axum::http::{HeaderMap, StatusCode};
use keelbox_admin::Admin;
use keelbox_api::{BadRequest, token};
use keelbox_chain::Digest;
use keelbox_fleet::Access;
use keelbox_seal::{FixedDate, Identity, Power};
use parking_lot::Mutex;
use rustls::{
    crypto::CryptoProvider,
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    time_provider::TimeProvider,
};

use crate::operate;

const UNKNOWN: &str = "this is no token of this fleet's administrators";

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
        let Some(token) = token::in_headers(headers) else {
            return Err(unauthorised("expected `Bearer` and the token that `keelbox api token` prints"));
        };
        let credential = self.parse(token).ok_or_else(|| unauthorised(UNKNOWN))?;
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
        token::parse(token, &self.provider).filter(|given| {
            given.peer.role.may(Power::Look) && given.fleet() == self.access.credential.fleet()
        })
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
