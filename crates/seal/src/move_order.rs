//! An operator's signed order to move a tenant. A holder is given the tenant's key, so no host's own word may make it one.

use bytes::Bytes;
use keelbox_chain::{Digest, Head, HostName, Label};
use serde::{Deserialize, Serialize};

use crate::{Error, Fleet, Identity, Roster, signature};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveOrder {
    /// The number of the tenant's newest generation when it was signed.
    generation: u64,
    /// The signer's, in DER.
    certificate: Bytes,
    signature: Bytes,
}

fn message(head: &Head, to: &HostName, generation: u64) -> String {
    format!("keelbox move v1\n{} {} {generation} {to}", head.tenant(), head.era())
}

impl MoveOrder {
    pub fn sign(signer: &Identity, head: &Head, to: &HostName) -> Result<Self, Error> {
        let generation = head.generation().number;
        let signature = signature::sign(signer, message(head, to, generation).as_bytes())?;
        Ok(Self { generation, certificate: signer.certificate.clone().into(), signature })
    }

    /// The operator, if one that is not revoked has ordered the tenant of `head` to `to`. The order outlasts one fence, since a
    /// silent owner is first replaced by a mirror. It outlasts no more, so it cannot be used again.
    pub fn operator(&self, head: &Head, to: &HostName, fleet: &Fleet, roster: &Roster) -> Option<Label> {
        let is_current = matches!(head.generation().number.checked_sub(self.generation), Some(0 | 1));
        let (signed, message) = ((&*self.certificate, &*self.signature), message(head, to, self.generation));
        let signer = signature::signer(signed, message.as_bytes(), fleet, roster)?;
        let is_revoked = roster.has_revoked(&signer.name, Digest::of(&self.certificate));
        signer.name.parse().ok().filter(|_| is_current && !is_revoked)
    }
}
