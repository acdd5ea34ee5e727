//! An operator's signed order about an administrator's credential, or a replica's machine.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keelbox_chain::{Digest, Label};
use serde::{Deserialize, Serialize};

use crate::{Error, Fleet, Identity, Power, Role, Roster, Serial, signature};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    Issue {
        label: Label,
        role: Role,
        certificate: Digest,
    },
    /// Also ends each credential that `label` has issued or will issue, unless its certificate is `spared`. Its
    /// appointments end likewise, unless their ids are.
    Revoke {
        label: Label,
        spared: BTreeSet<Digest>,
    },
    /// The machine that has this key may run the replica with this serial. It brings the decree itself.
    Appoint {
        replica: String,
        serial: Serial,
        key: [u8; 32],
    },
    /// Only at level 8, since from then on every later machine needs an appointment. One needs it if its serial is past its replica's here, which is 0 if not given.
    EndSpares {
        in_use: BTreeMap<String, Serial>,
    },
    /// Only release 0.8.0 made this. These appointments are an earlier fleet's, which had the same authority, and never stand in this one.
    Disown {
        appointments: BTreeSet<Digest>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decree {
    pub act: Act,
    pub by: Label,
    /// The signer's, in DER.
    pub(super) certificate: Bytes,
    signature: Bytes,
}

fn message(act: &Act) -> Vec<u8> {
    postcard::to_extend(act, b"keelbox decree v1\n".to_vec()).expect("an act can be encoded")
}

impl Decree {
    pub fn sign(signer: &Identity, act: Act) -> Result<Self, Error> {
        let by = signer.peer.name.parse().map_err(|_| Error::Malformed("an administrator's credential"))?;
        let signature = signature::sign(signer, &message(&act))?;
        Ok(Self { act, by, certificate: signer.certificate.clone().into(), signature })
    }

    pub fn id(&self) -> Digest {
        Digest::of(&postcard::to_stdvec(self).expect("a decree can be encoded"))
    }

    /// No operator can issue a node's role.
    pub(super) fn is_authentic(&self, fleet: &Fleet, roster: &Roster) -> bool {
        let signer =
            signature::signer((&self.certificate, &self.signature), &message(&self.act), fleet, roster);
        signer.is_some_and(|signer| signer.name == self.by.as_str())
            && !matches!(self.act, Act::Issue { role, .. } if !role.may(Power::Look))
    }
}
