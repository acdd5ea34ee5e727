//! A tenant's key, encrypted for one recipient: X25519 with a fresh key, and then [the envelope](crate::envelope).

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use bytes::Bytes;
use keelbox_chain::{Digest, PublicKey, TenantId};
use keelbox_machine::Machine;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::{Error, envelope, identity::in_uri, material::Material};

const KEY_SCHEME: &str = "keelbox-box:";

/// What a host's boxes are made for. Its certificate says which.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// Its bundle is from 0.9.0 or earlier, and has only the key that every bundle has.
    Fleet,
    Key([u8; 32]),
}

impl Recipient {
    /// From a host's certificate **that TLS has already verified**.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Self {
        let parse = |uri: &str| hex::FromHex::from_hex(uri.strip_prefix(KEY_SCHEME)?).ok();
        in_uri(certificate, parse).map_or(Self::Fleet, Self::Key)
    }
}

/// The secret half of a [`Recipient::Key`].
#[derive(Clone)]
pub(crate) struct BoxKey {
    secret: Material,
    pub public: [u8; 32],
}

impl BoxKey {
    pub fn new(secret: Material) -> Self {
        let public = private(&secret).compute_public_key().expect("an X25519 key has a public half");
        Self { public: public.as_ref().try_into().expect("it has 32 bytes"), secret }
    }

    #[cfg(feature = "issuer")]
    pub fn uri(&self) -> String {
        format!("{KEY_SCHEME}{}", hex::encode(self.public))
    }

    /// The key that this shares with `theirs`, for the box that is for `recipient`.
    fn agree(&self, theirs: &[u8; 32], recipient: &[u8; 32]) -> Result<Material, Error> {
        let theirs = UnparsedPublicKey::new(&X25519, theirs);
        agreement::agree(&private(&self.secret), theirs, Error::NotAuthentic, |shared| {
            let shared = Material::new(shared.try_into().expect("it has 32 bytes"));
            Ok(Material::new(&shared.derive("keelbox box v1", recipient)))
        })
    }
}

fn private(secret: &Material) -> PrivateKey {
    PrivateKey::from_private_key(&X25519, secret.bytes()).expect("any 32 bytes are a key")
}

/// Anyone can make one, so it proves nothing of the key that it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyBox {
    /// Tells apart the keys that its recipient has had. `None` for [`Recipient::Fleet`].
    recipient: Option<[u8; 8]>,
    /// The public half of the fresh key, which is also the envelope's salt.
    fresh: [u8; 32],
    sealed: Bytes,
}

fn id_of(recipient: Recipient) -> Option<[u8; 8]> {
    let Recipient::Key(public) = recipient else { return None };
    Digest::of(&public).0.first_chunk().copied()
}

pub(super) fn purpose(tenant: TenantId, public_key: &PublicKey) -> Vec<u8> {
    [b"box", &tenant.0[..], &public_key.0].concat()
}

impl KeyBox {
    pub(crate) fn new(
        machine: &Machine,
        fleet: &Material,
        (tenant, public_key): (TenantId, &PublicKey),
        key: &Material,
        to: Recipient,
    ) -> Result<Self, Error> {
        let fresh = BoxKey::new(Material::generate(machine));
        let shared = match &to {
            Recipient::Fleet => fleet.clone(),
            Recipient::Key(public) => fresh.agree(public, public)?,
        };
        let sealed = envelope::encrypt(&shared, &fresh.public, &purpose(tenant, public_key), key.bytes());
        Ok(Self { recipient: id_of(to), fresh: fresh.public, sealed: sealed.into() })
    }

    pub(crate) fn is_for(&self, recipient: Recipient) -> bool {
        self.recipient == id_of(recipient)
    }

    /// Nothing says yet that the result is [one of the tenant's keys](super::Boxes::keys_from).
    pub(crate) fn open(
        &self,
        fleet: &Material,
        own: Option<&BoxKey>,
        (tenant, public_key): (TenantId, &PublicKey),
    ) -> Result<Material, Error> {
        let shared = match own {
            _ if self.is_for(Recipient::Fleet) => fleet.clone(),
            Some(own) if self.is_for(Recipient::Key(own.public)) => own.agree(&self.fresh, &own.public)?,
            Some(_) => return Err(Error::NoBox),
            None => return Err(Error::OldBundle),
        };
        let plain = envelope::decrypt(&shared, &self.fresh, &purpose(tenant, public_key), &self.sealed)?;
        Material::from_plain(&plain)
    }
}
