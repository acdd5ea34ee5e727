//! The keys and secrets that a [`Keyring`](crate::Keyring) gives out. None prints its value, and each is wiped when dropped.

use std::fmt;

use aws_lc_rs::constant_time;
use keelbox_machine::Machine;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::{TenantKey, material::Material};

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
        let key = Zeroizing::new(blake3::derive_key("keelbox authorisation v1", self.0.as_bytes()));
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

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

/// Lets an enclave tell a file of its own from one that its host has made up, or taken from another host.
#[derive(Clone)]
pub struct HostKey(pub(crate) Material);

impl HostKey {
    pub fn tag(&self, message: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(self.0.bytes(), message).into()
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
debug_without_value!(TenantKey, Secret, HostKey);
pub(crate) use debug_without_value;
