//! A tenant's key and secret, and the fleet key that seals them. None of them prints its value.

use std::fmt;

use aws_lc_rs::constant_time;
use bytes::Bytes;
use keelbox_chain::{Head, HostName, Label, SegmentId, SigningKey, TenantId};
use keelbox_machine::Machine;
use serde::{Deserialize, Serialize};

use crate::{Error, envelope};

/// The root of a tenant's signing and encryption keys. It never leaves an enclave unsealed.
#[derive(Clone)]
pub struct TenantKey([u8; 32]);

impl TenantKey {
    pub fn generate(machine: &Machine) -> Self {
        Self(machine.random())
    }

    /// A known key, for tests and golden files.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The key that signs the tenant's chain.
    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.derive("keelbox signing key v1", &[]))
    }

    /// The key that encrypts one segment, and no other.
    pub fn segment_key(&self, segment: &SegmentId) -> [u8; 32] {
        let id = [&segment.generation.to_le_bytes()[..], &segment.random].concat();
        self.derive("keelbox segment key v1", &id)
    }

    /// A key for another use. `context` is a constant that names the use.
    pub fn derive(&self, context: &'static str, input: &[u8]) -> [u8; 32] {
        blake3::Hasher::new_derive_key(context).update(&self.0).update(input).finalize().into()
    }
}

/// The password of a tenant's clients.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(String);

impl Secret {
    const RANDOM_BYTES: usize = 20;

    pub fn generate(machine: &Machine) -> Self {
        Self(hex::encode(machine.random::<{ Self::RANDOM_BYTES }>()))
    }

    /// Whether it has the form of a generated one.
    pub fn is_well_formed(&self) -> bool {
        hex::decode_to_slice(&self.0, &mut [0; Self::RANDOM_BYTES]).is_ok()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Takes the same time wherever `offered` differs.
    pub fn matches(&self, offered: &[u8]) -> bool {
        constant_time::verify_slices_are_equal(self.0.as_bytes(), offered).is_ok()
    }

    /// A tag on `message` that only a holder of this secret can make.
    pub fn authorise(&self, message: &[u8]) -> [u8; 32] {
        let key = blake3::derive_key("keelbox authorisation v1", self.0.as_bytes());
        blake3::keyed_hash(&key, message).into()
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.matches(other.0.as_bytes())
    }
}

impl From<String> for Secret {
    fn from(text: String) -> Self {
        Self(text)
    }
}

/// Shared by all enclaves of a fleet, so that any of them can take over any tenant. Only this type opens what a fence seals.
#[derive(Clone, Serialize, Deserialize)]
pub struct FleetKey([u8; 32]);

fn purpose(kind: &str, tenant: TenantId) -> Vec<u8> {
    [kind.as_bytes(), &tenant.0].concat()
}

impl FleetKey {
    pub fn generate(machine: &Machine) -> Self {
        Self(machine.random())
    }

    /// Tells this fleet's files from another's, and is no secret.
    pub fn mark(&self) -> String {
        hex::encode(&blake3::derive_key("keelbox fleet mark v1", &self.0)[..8])
    }

    /// A key for one host's own use. `context` is a constant that names the use.
    pub fn host_key(&self, context: &'static str, host: &HostName) -> HostKey {
        HostKey(self.derive(context, host.as_str().as_bytes()))
    }

    pub(crate) fn derive(&self, context: &'static str, input: &[u8]) -> [u8; 32] {
        blake3::Hasher::new_derive_key(context).update(&self.0).update(input).finalize().into()
    }

    pub fn seal_key(&self, machine: &Machine, tenant: TenantId, key: &TenantKey) -> Bytes {
        envelope::seal(machine, &self.0, &purpose("key", tenant), &key.0).into()
    }

    pub fn unseal_key(&self, tenant: TenantId, sealed: &[u8]) -> Result<TenantKey, Error> {
        let plain = envelope::unseal(&self.0, &purpose("key", tenant), sealed)?;
        plain.try_into().map(TenantKey).map_err(|_| Error::Malformed("a tenant's key"))
    }

    pub fn seal_secret(&self, machine: &Machine, tenant: TenantId, secret: &Secret) -> Bytes {
        envelope::seal(machine, &self.0, &purpose("secret", tenant), secret.0.as_bytes()).into()
    }

    pub fn unseal_secret(&self, tenant: TenantId, sealed: &[u8]) -> Result<Secret, Error> {
        let plain = envelope::unseal(&self.0, &purpose("secret", tenant), sealed)?;
        String::from_utf8(plain).map(Secret).map_err(|_| Error::Malformed("a tenant's secret"))
    }

    pub fn key_of(&self, head: &Head) -> Result<TenantKey, Error> {
        self.unseal_key(head.tenant(), &head.descriptor().sealed_key)
    }

    /// The tenant's own.
    pub fn secret_of(&self, head: &Head) -> Result<Secret, Error> {
        self.unseal_secret(head.tenant(), &head.descriptor().sealed_secret)
    }

    pub fn credential_of(&self, head: &Head, label: &Label) -> Option<Result<Secret, Error>> {
        Some(self.unseal_secret(head.tenant(), &head.descriptor().grants.credential(label)?.sealed_secret))
    }

    /// The tenant's own secret and then its credentials', each with whether it is read-only.
    pub fn secrets_of(&self, head: &Head) -> Result<Vec<(Secret, bool)>, Error> {
        let further =
            head.descriptor().grants.credentials.iter().map(|it| (&it.sealed_secret, it.is_read_only));
        let all = [(&head.descriptor().sealed_secret, false)].into_iter().chain(further);
        all.map(|(sealed, is_read_only)| Ok((self.unseal_secret(head.tenant(), sealed)?, is_read_only)))
            .collect()
    }
}

/// Lets an enclave tell a file of its own from one that its host has made up, or taken from another host.
#[derive(Clone)]
pub struct HostKey([u8; 32]);

impl HostKey {
    pub fn tag(&self, message: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&self.0, message).into()
    }

    /// In constant time.
    pub fn has_tagged(&self, message: &[u8], tag: &[u8; 32]) -> bool {
        constant_time::verify_slices_are_equal(&self.tag(message), tag).is_ok()
    }
}

macro_rules! debug_without_value {
    ($($name:ident),*) => {$(
        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(concat!(stringify!($name), "(..)"))
            }
        }
    )*};
}
debug_without_value!(TenantKey, Secret, FleetKey, HostKey);
