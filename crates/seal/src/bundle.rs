//! A node's sealed configuration.

use keelbox_machine::Machine;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Identity, Keyring, LedgerLayout, Role, Sealer, ServerCertificate, Warrant,
    keyring::{FleetKey, OwnKeys},
};

/// Everything that a node must know and its host must not change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    pub identity: Identity,
    pub ledger: LedgerLayout,
    /// How many hosts keep each new tenant's region, its owner included.
    pub copies: usize,
    /// Only enclaves have it.
    pub(crate) fleet_key: Option<FleetKey>,
    /// For the ports that clients and monitoring connect to.
    pub server: ServerCertificate,
    /// Only a replica's later machine has one. It is sealed after the rest, where 0.7.0 passes over it.
    #[serde(skip)]
    pub warrant: Option<Warrant>,
    /// Only a host's has one, in the warrant's place.
    #[serde(skip)]
    pub edition: Edition,
    /// Only a host's has them, after its edition, where 0.9.0 passes over them.
    #[serde(skip)]
    pub(crate) own_keys: Option<OwnKeys>,
}

/// Orders the runs of `keelbox init` for one fleet. It is 0 for those before level 8.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition(pub u64);

const PURPOSE: &str = "bundle";
const MAGIC: &[u8] = b"keelbox bundle\n";
const VERSION: u8 = 1;

impl Bundle {
    /// Only an enclave has one.
    pub fn keyring(&self) -> Option<Keyring> {
        Some(self.fleet_key.as_ref()?.keyring(
            &self.identity.peer.name,
            &self.identity.ca,
            self.own_keys.clone(),
        ))
    }

    pub fn seal(&self, machine: &Machine, sealer: &dyn Sealer) -> Vec<u8> {
        let plain = postcard::to_stdvec(&(VERSION, self)).expect("a bundle can be encoded");
        let rest = match &self.warrant {
            Some(warrant) => postcard::to_stdvec(warrant),
            None if self.identity.peer.role == Role::Enclave => {
                postcard::to_stdvec(&(self.edition, &self.own_keys))
            }
            None => Ok(Vec::new()),
        };
        [MAGIC, &sealer.seal(machine, PURPOSE, &[plain, rest.expect("it can be encoded")].concat())].concat()
    }

    pub fn unseal(sealed: &[u8], sealer: &dyn Sealer) -> Result<Self, Error> {
        const MALFORMED: Error = Error::Malformed("a sealed bundle");
        match sealer.unseal(PURPOSE, sealed.strip_prefix(MAGIC).ok_or(MALFORMED)?)?.split_first() {
            Some((&VERSION, body)) => {
                let (bundle, rest): (Self, _) = postcard::take_from_bytes(body).map_err(|_| MALFORMED)?;
                let whole = match bundle.identity.peer.role {
                    _ if rest.is_empty() => Ok(bundle),
                    Role::Enclave => postcard::take_from_bytes(rest).and_then(|(edition, rest)| {
                        let own_keys = if rest.is_empty() { None } else { postcard::from_bytes(rest)? };
                        Ok(Self { edition, own_keys, ..bundle })
                    }),
                    _ => postcard::from_bytes(rest).map(|it| Self { warrant: Some(it), ..bundle }),
                };
                whole.map_err(|_| MALFORMED)
            }
            Some((&other, _)) => Err(Error::UnknownVersion(other)),
            None => Err(MALFORMED),
        }
    }
}
