//! An administrator's signed order to shut a host out. Anyone can keep it and pass it on, and no host can make one up.

use bytes::Bytes;
use keelbox_chain::HostName;
use serde::{Deserialize, Serialize};

use crate::{Error, Identity, Roster, signature};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub host: HostName,
    /// The signer's, in DER.
    certificate: Bytes,
    signature: Bytes,
}

fn message(host: &HostName) -> String {
    format!("keelbox revocation v1\n{host}")
}

impl Revocation {
    pub fn sign(signer: &Identity, host: HostName) -> Result<Self, Error> {
        let signature = signature::sign(signer, message(&host).as_bytes())?;
        Ok(Self { host, certificate: signer.certificate.clone().into(), signature })
    }

    /// Whether an operator of `reader`'s fleet has signed it. It outlasts that operator's own revocation.
    pub fn is_authentic(&self, reader: &Identity, roster: &Roster) -> bool {
        let signed = (&*self.certificate, &*self.signature);
        signature::signer(signed, message(&self.host).as_bytes(), &reader.fleet(), roster).is_some()
    }
}

#[cfg(test)]
mod tests {
    use keelbox_machine::Machine;

    use super::*;
    use crate::{Authority, LedgerId, Peer, Role};

    #[test]
    fn only_the_fleets_administrator_can_make_one_and_only_for_the_host_that_it_names() {
        let machine = Machine::os();
        let (fleet, other) = (Authority::generate(&machine), Authority::generate(&machine));
        let signed = |authority: &Authority, role| {
            let signer = authority.identity(&machine, Peer::new(role, "admin"));
            Revocation::sign(&signer, "host-1".parse().unwrap()).unwrap()
        };
        let (reader, real) =
            (fleet.identity(&machine, Peer::new(Role::Ledger, "a")), signed(&fleet, Role::Administrator));
        assert!(real.is_authentic(&reader, &Roster::default()));
        let mut successor = fleet.clone();
        successor.ledger = LedgerId([1; 16]);
        let forged = [
            signed(&successor, Role::Administrator),
            signed(&fleet, Role::Enclave),
            signed(&fleet, Role::Auditor),
            signed(&other, Role::Administrator),
            Revocation { host: "host-2".parse().unwrap(), ..real.clone() },
            Revocation { certificate: real.certificate.clone(), ..signed(&fleet, Role::Enclave) },
        ];
        assert!(!forged.iter().any(|it| it.is_authentic(&reader, &Roster::default())));
    }
}
