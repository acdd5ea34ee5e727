//! The certificate that a public authority signs for a fleet: its key, the request for it, and who is shown it.

use std::sync::Arc;

use aws_lc_rs::{
    agreement::{ECDH_P256, PrivateKey},
    encoding::{AsDer, Pkcs8V1Der},
    rand::SystemRandom,
    signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, KeyPair},
};
use parking_lot::RwLock;
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use webpki::EndEntityCert;
use yasna::{DERWriter, Tag, models::ObjectIdentifier};

use crate::{FixedDate, Keyring, ServerCertificate};

const COMMON_NAME: &[u64] = &[2, 5, 4, 3];
const SUBJECT_ALT_NAME: &[u64] = &[2, 5, 29, 17];
const EXTENSION_REQUEST: &[u64] = &[1, 2, 840, 113_549, 1, 9, 14];
const ECDSA_WITH_SHA256: &[u64] = &[1, 2, 840, 10_045, 4, 3, 2];
const MAX_COMMON_NAME_BYTES: usize = 64;

/// A P-256 key that follows from the fleet's key and a number. So every enclave has it, and it is never stored or sent.
pub struct CertificateKey {
    pub number: u8,
    pair: EcdsaKeyPair,
}

impl CertificateKey {
    pub fn new(keys: &Keyring, number: u8) -> Self {
        let mut scalar = keys.common_key("keelbox certificate key v1", &[number]);
        // Below the curve's order.
        scalar[0] &= 0x7f;
        let key = PrivateKey::from_private_key(&ECDH_P256, &*scalar).expect("it is in range");
        let der: Pkcs8V1Der = key.as_der().expect("a key can be encoded");
        let pair = EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_ASN1_SIGNING, der.as_ref());
        Self { number, pair: pair.expect("it was just encoded") }
    }

    /// The one that `certificate` is for, if it is any of this fleet's.
    pub fn of(keys: &Keyring, certificate: &[u8]) -> Option<Self> {
        let wanted = EndEntityCert::try_from(&certificate.into()).ok()?.subject_public_key_info();
        (0..=u8::MAX).map(|number| Self::new(keys, number)).find(|key| key.public_info() == *wanted)
    }

    fn public_info(&self) -> Vec<u8> {
        self.pair.public_key().as_der().expect("a key can be encoded").as_ref().into()
    }

    /// A PKCS #10 request for these DNS names. It is built here, since signing bytes that came from outside would let their
    /// sender pose as the fleet.
    pub fn signing_request(&self, names: &[String]) -> Vec<u8> {
        let set = |of: Vec<u8>| der(|it| it.write_set(|set| set.next().write_der(&of)));
        let dns = |name: &String| {
            der(|it| it.write_tagged_implicit(Tag::context(2), |it| it.write_bytes(name.as_bytes())))
        };
        let alternatives = sequence(names.iter().map(dns));
        let extension = sequence([oid(SUBJECT_ALT_NAME), der(|it| it.write_bytes(&alternatives))]);
        let attribute = sequence([oid(EXTENSION_REQUEST), set(sequence([extension]))]);
        let common = names.iter().find(|name| name.len() <= MAX_COMMON_NAME_BYTES);
        let signed = sequence([
            der(|it| it.write_u8(0)),
            sequence(
                common.map(|name| set(sequence([oid(COMMON_NAME), der(|it| it.write_utf8_string(name))]))),
            ),
            self.public_info(),
            der(|it| it.write_tagged(Tag::context(0), |it| it.write_der(&attribute))),
        ]);
        let signature = self.pair.sign(&SystemRandom::new(), &signed).expect("the system has randomness");
        let bits = der(|it| it.write_bitvec_bytes(signature.as_ref(), 8 * signature.as_ref().len()));
        sequence([signed, sequence([oid(ECDSA_WITH_SHA256)]), bits])
    }
}

fn der(write: impl FnOnce(DERWriter)) -> Vec<u8> {
    yasna::construct_der(write)
}

fn oid(numbers: &[u64]) -> Vec<u8> {
    der(|it| it.write_oid(&ObjectIdentifier::from_slice(numbers)))
}

fn sequence(items: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    der(|it| it.write_sequence(|all| items.into_iter().for_each(|item| all.next().write_der(&item))))
}

/// Whether a client that dials `name` finds it in `certificate`.
pub fn is_certificate_for(certificate: &[u8], name: &str) -> bool {
    let (certificate, Ok(name)) = (CertificateDer::from(certificate), ServerName::try_from(name)) else {
        return false;
    };
    EndEntityCert::try_from(&certificate).is_ok_and(|it| it.verify_is_valid_for_subject_name(&name).is_ok())
}

/// Chooses a client's certificate by the name that it has dialled. A name that the node's own certificate has always gets
/// that one, since its clients may trust nothing else.
#[derive(Debug)]
pub struct Certificates {
    own: Arc<CertifiedKey>,
    public: RwLock<Option<Arc<CertifiedKey>>>,
}

impl Certificates {
    pub fn new(own: &ServerCertificate) -> Result<Arc<Self>, rustls::Error> {
        Ok(Arc::new(Self {
            own: certified(std::slice::from_ref(&own.certificate), &own.key)?,
            public: None.into(),
        }))
    }

    pub fn own(&self) -> &[u8] {
        &self.own.cert[0]
    }

    /// Whether a client that dials `name` finds it in one of them.
    pub fn cover(&self, name: &str) -> bool {
        self.any(|it| is_certificate_for(it, name))
    }

    /// The same, with no help from a wildcard.
    pub fn spell_out(&self, name: &str) -> bool {
        let spells = |it: EndEntityCert| it.valid_dns_names().any(|own| own.eq_ignore_ascii_case(name));
        self.any(|it| EndEntityCert::try_from(it).is_ok_and(spells))
    }

    fn any(&self, holds: impl Fn(&CertificateDer) -> bool) -> bool {
        self.public.read().iter().chain([&self.own]).any(|it| holds(&it.cert[0]))
    }

    /// From the next handshake on. Open connections stay.
    pub fn show(&self, chain: &[Vec<u8>], key: Option<&CertificateKey>) -> Result<(), rustls::Error> {
        let key = key.map(|key| key.pair.to_pkcs8v1().expect("a key can be encoded"));
        *self.public.write() = key.map(|key| certified(chain, key.as_ref())).transpose()?;
        Ok(())
    }

    pub fn tls_config(self: Arc<Self>) -> Arc<ServerConfig> {
        let builder = ServerConfig::builder_with_details(default_provider().into(), Arc::new(FixedDate));
        let builder = builder.with_safe_default_protocol_versions().expect("the defaults agree");
        Arc::new(builder.with_no_client_auth().with_cert_resolver(self))
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let has_name =
            |it: &CertifiedKey| hello.server_name().is_some_and(|name| is_certificate_for(&it.cert[0], name));
        let public = self.public.read().clone().filter(|public| has_name(public) && !has_name(&self.own));
        public.or_else(|| Some(self.own.clone()))
    }
}

fn certified(chain: &[Vec<u8>], key: &[u8]) -> Result<Arc<CertifiedKey>, rustls::Error> {
    let (chain, key) =
        (chain.iter().cloned().map(Into::into).collect(), PrivatePkcs8KeyDer::from(key.to_vec()));
    CertifiedKey::from_der(chain, key.into(), &default_provider()).map(Arc::new)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Installed certificates, and requests that operators keep for renewals, rest on this.
    #[test]
    fn a_fleet_always_has_the_same_keys() {
        let keys = Keyring::from_bytes([3; 32], "host");
        let digest = |number| {
            blake3::hash(&CertificateKey::new(&keys, number).public_info()).to_hex()[..16].to_owned()
        };
        assert_eq!([0, 255].map(digest), ["3db4134edc7d1472", "df3ec25c6d974f60"]);
    }
}
