//! The bytes of a key.

use std::sync::Arc;

use aws_lc_rs::constant_time;
use keelbox_machine::Machine;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Error;

/// They stay in one place on the heap, so that moving or cloning a key leaves no copy, and are wiped with the last clone.
#[derive(Clone)]
pub(crate) struct Material(Arc<Zeroizing<[u8; 32]>>);

impl Material {
    pub(crate) fn new(bytes: &[u8; 32]) -> Self {
        Self(Arc::new(Zeroizing::new(*bytes)))
    }

    pub(crate) fn generate(machine: &Machine) -> Self {
        Self::new(&Zeroizing::new(machine.random()))
    }

    pub(crate) fn from_plain(bytes: &[u8]) -> Result<Self, Error> {
        bytes.try_into().map(Self::new).map_err(|_| Error::Malformed("a tenant's key"))
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        constant_time::verify_slices_are_equal(self.bytes(), other.bytes()).is_ok()
    }

    /// Whether it has any clone but those among `known`.
    pub(crate) fn has_clones_beside<'a>(&self, known: impl Iterator<Item = &'a Self>) -> bool {
        Arc::strong_count(&self.0) > known.filter(|it| Arc::ptr_eq(&it.0, &self.0)).count()
    }

    pub(crate) fn bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// `context` is a constant that names the new key's use.
    pub(crate) fn derive(&self, context: &'static str, input: &[u8]) -> Zeroizing<[u8; 32]> {
        let hash = blake3::Hasher::new_derive_key(context).update(self.bytes()).update(input).finalize();
        Zeroizing::new(hash.into())
    }
}

impl Serialize for Material {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bytes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Material {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::new(&Zeroizing::new(Deserialize::deserialize(deserializer)?)))
    }
}
