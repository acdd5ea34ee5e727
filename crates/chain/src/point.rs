//! An owner's word that a version was its tenant's at some time. An anchor has no time, so an archive keeps these.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Extent, Head, Invalid, SigningKey, Version};

/// No record has this first byte, so neither can pass as the other.
const PREFIX: &[u8] = b"\0keelbox point v1";

/// A state that a tenant passed through. Times are the ledger's, in milliseconds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// It anchors `version`, or a later one of the same generation. Its fence has the tenant's sealed key.
    pub head: Head,
    pub version: Version,
    /// Bytes that are enough to open the version.
    pub needs: Vec<Extent>,
    /// The version has every write that was acknowledged before this.
    pub time: u64,
    /// The version has no write that was sent after this.
    pub until: u64,
    signature: Bytes,
}

impl Point {
    pub fn sign(
        head: Head,
        version: Version,
        needs: Vec<Extent>,
        [time, until]: [u64; 2],
        key: &SigningKey,
    ) -> Self {
        let point = Self { head, version, needs, time, until, signature: Bytes::new() };
        Self { signature: Bytes::copy_from_slice(key.sign(&point.message()).as_ref()), ..point }
    }

    /// Checks that all of it is signed by its fence's public key.
    pub fn verify(&self) -> Result<(), Invalid> {
        self.head.verify()?;
        let is_signed = self.head.descriptor().public_key.signed(&self.message(), &self.signature);
        if is_signed { Ok(()) } else { Err(Invalid::Signature) }
    }

    /// The size of all that it needs.
    pub fn bytes(&self) -> u64 {
        self.needs.iter().map(|extent| extent.len).fold(0, u64::saturating_add)
    }

    fn message(&self) -> Vec<u8> {
        let signed = (self.head.last.hash(), self.version, &self.needs, self.time, self.until);
        postcard::to_extend(&signed, PREFIX.to_vec()).expect("a point serialises")
    }
}
