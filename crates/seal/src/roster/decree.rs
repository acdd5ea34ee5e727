//! An operator's signed order that issues or revokes an administrator's credential.

use std::collections::BTreeSet;

use bytes::Bytes;
use keelbox_chain::{Digest, Label};
use serde::{Deserialize, Serialize};

use crate::{Error, Identity, Power, Role, Roster, signature};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    Issue {
        label: Label,
        role: Role,
        certificate: Digest,
    },
    /// Also ends each credential that `label` has issued or will issue, unless its certificate is `spared`.
    Revoke {
        label: Label,
        spared: BTreeSet<Digest>,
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
    pub(super) fn is_authentic(&self, ca: &[u8], roster: &Roster) -> bool {
        let signer = signature::signer((&self.certificate, &self.signature), &message(&self.act), ca, roster);
        signer.is_some_and(|signer| signer.name == self.by.as_str())
            && !matches!(self.act, Act::Issue { role, .. } if !role.may(Power::Look))
    }
}
