//! The Ed25519 key that signs one tenant's chain.

use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, Signature, UnparsedPublicKey};

use crate::{Digest, id::byte_id};

pub(crate) const SIGNATURE_BYTES: usize = 64;

byte_id!(
    /// The public half of a [`SigningKey`].
    PublicKey, 32
);

byte_id!(
    /// Names a key that a rekey has given a tenant. It is no secret.
    KeyId, 8
);

/// Starts a signed backup digest. No record has this first byte, so neither can pass as the other.
const BACKUP_PREFIX: &[u8] = b"\0keelbox backup v1";

impl PublicKey {
    /// Whether `signature` came from [`SigningKey::sign_backup`].
    pub fn signed_backup(&self, digest: Digest, signature: &[u8]) -> bool {
        self.signed(&[BACKUP_PREFIX, &digest.0].concat(), signature)
    }

    pub(crate) fn signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}

/// Signs records, points and backups, and nothing else. Cheap to clone.
#[derive(Clone)]
pub struct SigningKey(Arc<Ed25519KeyPair>);

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Arc::new(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed")))
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("an Ed25519 public key is 32 bytes"))
    }

    /// Vouches for the digest of a backup, so that it can be checked without any secret.
    pub fn sign_backup(&self, digest: Digest) -> Vec<u8> {
        self.sign(&[BACKUP_PREFIX, &digest.0].concat()).as_ref().to_vec()
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Signature {
        self.0.sign(message)
    }
}
