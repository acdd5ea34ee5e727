//! An administrator's signed order to shut a host out. Anyone can keep it and pass it on, and no host can make one up.

use aws_lc_rs::signature::Ed25519KeyPair;
use bytes::Bytes;
use keelbox_chain::HostName;
use rustls::{pki_types::CertificateDer, time_provider::TimeProvider};
use serde::{Deserialize, Serialize};
use webpki::{EndEntityCert, KeyUsage};

use crate::{Error, FixedDate, Identity, Peer, Role};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub host: HostName,
    /// The signer's, in DER.
    certificate: Bytes,
    signature: Bytes,
}

/// The same key signs TLS handshakes, whose messages begin with spaces.
fn message(host: &HostName) -> String {
    format!("keelbox revocation v1\n{host}")
}

impl Revocation {
    pub fn sign(signer: &Identity, host: HostName) -> Result<Self, Error> {
        let key = Ed25519KeyPair::from_pkcs8_maybe_unchecked(&signer.key)
            .map_err(|_| Error::Malformed("a node's key"))?;
        let signature = Bytes::copy_from_slice(key.sign(message(&host).as_bytes()).as_ref());
        Ok(Self { host, certificate: signer.certificate.clone().into(), signature })
    }

    /// Whether an administrator of `reader`'s fleet has signed it.
    pub fn is_authentic(&self, reader: &Identity) -> bool {
        let (der, ed25519) = (CertificateDer::from(&self.certificate[..]), webpki::aws_lc_rs::ED25519);
        let (Ok(signer), Some(now)) = (EndEntityCert::try_from(&der), FixedDate.current_time()) else {
            return false;
        };
        let roots = reader.roots().roots;
        signer.verify_for_usage(&[ed25519], &roots, &[], now, KeyUsage::client_auth(), None, None).is_ok()
            && Peer::from_certificate(&der).is_ok_and(|peer| peer.role == Role::Administrator)
            && signer.verify_signature(ed25519, message(&self.host).as_bytes(), &self.signature).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use keelbox_machine::Machine;

    use super::*;
    use crate::Authority;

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
        assert!(real.is_authentic(&reader));
        let forged = [
            signed(&fleet, Role::Enclave),
            signed(&fleet, Role::Auditor),
            signed(&other, Role::Administrator),
            Revocation { host: "host-2".parse().unwrap(), ..real.clone() },
            Revocation { certificate: real.certificate.clone(), ..signed(&fleet, Role::Enclave) },
        ];
        assert!(!forged.iter().any(|it| it.is_authentic(&reader)));
    }
}
