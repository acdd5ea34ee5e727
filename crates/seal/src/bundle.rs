//! A node's sealed configuration.

use keelbox_machine::Machine;
use serde::{Deserialize, Serialize};

use crate::{Error, FleetKey, Identity, LedgerLayout, Sealer, ServerCertificate, Warrant};

/// Everything that a node must know and its host must not change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    pub identity: Identity,
    pub ledger: LedgerLayout,
    /// How many hosts keep each new tenant's region, its owner included.
    pub copies: usize,
    /// Only enclaves have it.
    pub fleet_key: Option<FleetKey>,
    /// For the ports that clients and monitoring connect to.
    pub server: ServerCertificate,
    /// Only a replica's later machine has one. It is sealed after the rest, where 0.7.0 passes over it.
    #[serde(skip)]
    pub warrant: Option<Warrant>,
}

const PURPOSE: &str = "bundle";
const MAGIC: &[u8] = b"keelbox bundle\n";
const VERSION: u8 = 1;

impl Bundle {
    pub fn seal(&self, machine: &Machine, sealer: &dyn Sealer) -> Vec<u8> {
        let plain = postcard::to_stdvec(&(VERSION, self)).expect("a bundle can be encoded");
        let warrant =
            self.warrant.as_ref().map(|it| postcard::to_stdvec(it).expect("a warrant can be encoded"));
        [MAGIC, &sealer.seal(machine, PURPOSE, &[plain, warrant.unwrap_or_default()].concat())].concat()
    }

    pub fn unseal(sealed: &[u8], sealer: &dyn Sealer) -> Result<Self, Error> {
        const MALFORMED: Error = Error::Malformed("a sealed bundle");
        match sealer.unseal(PURPOSE, sealed.strip_prefix(MAGIC).ok_or(MALFORMED)?)?.split_first() {
            Some((&VERSION, body)) => {
                let (bundle, rest) = postcard::take_from_bytes(body).map_err(|_| MALFORMED)?;
                let warrant = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose();
                Ok(Self { warrant: warrant.map_err(|_| MALFORMED)?, ..bundle })
            }
            Some((&other, _)) => Err(Error::UnknownVersion(other)),
            None => Err(MALFORMED),
        }
    }
}
