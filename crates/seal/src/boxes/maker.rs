//! The proof that a host of this fleet made a tenant's key. Without it, whoever can write to an archive could invent a tenant.
//!
//! Every fence repeats it, so the authority endorses the host's signing key in 96 bytes, where a certificate would take 500.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use bytes::Bytes;
use keelbox_chain::{HostName, PublicKey, TenantId, TenantName};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::material::Material;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Maker {
    host: HostName,
    signing_key: [u8; 32],
    /// The authority's signature on those two.
    endorsement: Bytes,
    /// On the tenant's id, public key and name.
    signature: Bytes,
}

fn signer(host_secret: &Material) -> (Ed25519KeyPair, [u8; 32]) {
    let seed = host_secret.derive("keelbox maker key v1", &[]);
    let pair = Ed25519KeyPair::from_seed_unchecked(&*seed).expect("any 32 bytes are a seed");
    let public = pair.public_key().as_ref().try_into().expect("a public key has 32 bytes");
    (pair, public)
}

/// No certificate begins so, which is all else that the authority's key signs.
fn endorsed(host: &str, signing_key: &[u8; 32]) -> Vec<u8> {
    [b"keelbox maker v1\n", &signing_key[..], host.as_bytes()].concat()
}

fn signed(tenant: TenantId, name: &TenantName, public_key: &PublicKey) -> Vec<u8> {
    [b"keelbox tenant key v1\n", &tenant.0[..], &public_key.0, name.as_str().as_bytes()].concat()
}

impl Maker {
    #[cfg(feature = "issuer")]
    pub fn endorse(authority: &Ed25519KeyPair, host: &str, host_secret: &Material) -> Bytes {
        Bytes::copy_from_slice(authority.sign(&endorsed(host, &signer(host_secret).1)).as_ref())
    }

    pub fn sign(
        (host, host_secret, endorsement): (HostName, &Material, Bytes),
        tenant: TenantId,
        name: &TenantName,
        public_key: &PublicKey,
    ) -> Self {
        let (pair, signing_key) = signer(host_secret);
        let signature = Bytes::copy_from_slice(pair.sign(&signed(tenant, name, public_key)).as_ref());
        Self { host, signing_key, endorsement, signature }
    }

    /// `ca` is the certificate of the fleet's authority for links.
    pub fn has_made(&self, ca: &[u8], tenant: TenantId, name: &TenantName, public_key: &PublicKey) -> bool {
        let (ca, message) = (CertificateDer::from(ca), endorsed(self.host.as_str(), &self.signing_key));
        let endorses =
            |ca: EndEntityCert| ca.verify_signature(webpki::aws_lc_rs::ED25519, &message, &self.endorsement);
        let own = UnparsedPublicKey::new(&ED25519, &self.signing_key);
        EndEntityCert::try_from(&ca).and_then(endorses).is_ok()
            && own.verify(&signed(tenant, name, public_key), &self.signature).is_ok()
    }
}
