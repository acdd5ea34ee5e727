//! Sealing to a platform.

use std::str::FromStr;

use keelbox_machine::Machine;
use zeroize::Zeroizing;

use crate::{Error, envelope, material::Material};

/// Encrypts bytes so that only this program, on this platform, can read them again.
pub trait Sealer {
    /// `purpose` is authenticated, so bytes sealed for one use never open for another.
    fn seal(&self, machine: &Machine, purpose: &str, plain: &[u8]) -> Vec<u8>;
    fn unseal(&self, purpose: &str, sealed: &[u8]) -> Result<Zeroizing<Vec<u8>>, Error>;
}

/// The stand-in for hardware sealing: a key kept in a file outside the host's disk.
///
/// Whoever reads that file can open everything sealed under it.
#[derive(Clone)]
pub struct PlatformKey(Material);

const FILE_PREFIX: &str = "keelbox-platform-key-1:";

impl PlatformKey {
    pub fn generate(machine: &Machine) -> Self {
        Self(Material::generate(machine))
    }

    /// The text of the key's file, which [`FromStr`] reads.
    pub fn to_file_text(&self) -> String {
        format!("{FILE_PREFIX}{}\n", hex::encode(self.0.bytes()))
    }
}

impl FromStr for PlatformKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let digits = text.trim_start_matches('\u{feff}').trim().strip_prefix(FILE_PREFIX);
        let key = digits.and_then(|digits| hex::FromHex::from_hex(digits).ok()).map(Zeroizing::new);
        key.map(|key| Self(Material::new(&key))).ok_or(Error::Malformed("a platform key"))
    }
}

impl Sealer for PlatformKey {
    fn seal(&self, machine: &Machine, purpose: &str, plain: &[u8]) -> Vec<u8> {
        envelope::seal(machine, &self.0, purpose.as_bytes(), plain)
    }

    fn unseal(&self, purpose: &str, sealed: &[u8]) -> Result<Zeroizing<Vec<u8>>, Error> {
        envelope::unseal(&self.0, purpose.as_bytes(), sealed)
    }
}
