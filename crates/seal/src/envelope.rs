//! The one sealed format: `version (1) | salt (32) | AES-256-GCM ciphertext | tag (16)`.
//!
//! Each envelope has its own key, derived from the sealing key and the salt, so the nonce is constant.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use keelbox_machine::Machine;
use zeroize::Zeroizing;

use crate::{Error, material::Material};

const VERSION: u8 = 1;
const SALT_BYTES: usize = 32;

fn cipher(key: &Material, salt: &[u8; SALT_BYTES]) -> LessSafeKey {
    let key = key.derive("keelbox envelope v1", salt);
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("the key has 32 bytes"))
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

/// Encrypts `plain` so that it opens only under `key`, and only for the same `purpose`.
pub(crate) fn seal(machine: &Machine, key: &Material, purpose: &[u8], plain: &[u8]) -> Vec<u8> {
    let salt = machine.random();
    [&[VERSION][..], &salt, &encrypt(key, &salt, purpose, plain)].concat()
}

/// The ciphertext and the tag. `salt` must never be used again.
pub(crate) fn encrypt(key: &Material, salt: &[u8; SALT_BYTES], purpose: &[u8], plain: &[u8]) -> Vec<u8> {
    let mut body = plain.to_vec();
    let tag = cipher(key, salt)
        .seal_in_place_separate_tag(nonce(), Aad::from(purpose), &mut body)
        .expect("a sealed value is far below the cipher's limit");
    [&body, tag.as_ref()].concat()
}

pub(crate) fn unseal(key: &Material, purpose: &[u8], sealed: &[u8]) -> Result<Zeroizing<Vec<u8>>, Error> {
    let (&version, rest) = sealed.split_first().ok_or(Error::NotAuthentic)?;
    if version != VERSION {
        return Err(Error::UnknownVersion(version));
    }
    let (salt, body) = rest.split_first_chunk().ok_or(Error::NotAuthentic)?;
    decrypt(key, salt, purpose, body)
}

pub(crate) fn decrypt(
    key: &Material,
    salt: &[u8; SALT_BYTES],
    purpose: &[u8],
    body: &[u8],
) -> Result<Zeroizing<Vec<u8>>, Error> {
    let mut body = Zeroizing::new(body.to_vec());
    let plain = cipher(key, salt).open_in_place(nonce(), Aad::from(purpose), &mut body);
    Ok(plain.map_err(|_| Error::NotAuthentic)?.to_vec().into())
}
