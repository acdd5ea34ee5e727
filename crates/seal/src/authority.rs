//! The keys from which a fleet's certificates and bundles are issued.
//!
//! Certificates never expire: the host sets the enclave's clock, so a date would protect nothing, and would
//! let a wrong clock stop the fleet.
//!
//! The recovery key and each host's own derive from the key that signs the links' certificates. No bundle has ever had that, and
//! every `authority.toml` has, so a copy of that file from any release opens every tenant. A host's new bundle has its old key.

use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use keelbox_machine::Machine;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SanType,
};
use rustls::ClientConfig;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::{
    Bundle, Error, Identity, Keyring, LedgerId, LedgerLayout, Peer, RecoveryKey, Role, Serial,
    ServerCertificate, Warrant,
    boxes::{BoxKey, Maker},
    client_tls_config,
    keyring::{FleetKey, OwnKeys},
    material::Material,
};

/// A fleet's root of trust. Whoever holds it can make an enclave, and so read every tenant.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    links: Root,
    /// Apart from `links`, so that a certificate for any DNS name can never pass as a node's.
    clients: Root,
    fleet_key: FleetKey,
    /// The one that it issues certificates for. It is stored beside the keys.
    #[serde(skip)]
    pub ledger: LedgerId,
}

impl Authority {
    pub fn generate(machine: &Machine) -> Self {
        let fleet = hex::encode(machine.random::<4>());
        Self {
            links: Root::new(format!("Keelbox nodes {fleet}"), &ed25519_key(machine)),
            clients: Root::new(format!("Keelbox fleet {fleet}"), &p256_key()),
            fleet_key: FleetKey::generate(machine),
            ledger: LedgerId::default(),
        }
    }

    /// Issues a fresh key and certificate.
    ///
    /// # Panics
    /// If the peer's name is not ASCII.
    pub fn identity(&self, machine: &Machine, peer: Peer) -> Identity {
        self.identity_with(machine, peer, Serial::default())
    }

    /// [`identity`](Self::identity) for a later machine of a replica.
    pub fn identity_with(&self, machine: &Machine, peer: Peer, serial: Serial) -> Identity {
        let box_key = (peer.role == Role::Enclave).then(|| self.own_keys(&peer.name).box_key());
        self.issue(machine, peer, serial, box_key)
    }

    fn issue(&self, machine: &Machine, peer: Peer, serial: Serial, box_key: Option<BoxKey>) -> Identity {
        let key = ed25519_key(machine);
        let mut params = CertificateParams::new([peer.dns_name()]).expect("a peer's DNS name is valid");
        params.subject_alt_names.extend(names(&peer, serial, self.ledger));
        params.subject_alt_names.extend(box_key.map(|it| uri(it.uri())));
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        let certificate =
            self.links.sign(params, &peer.to_string(), &key).expect("the authority's key signs");
        Identity { peer, ca: self.links.certificate.clone(), certificate, key: key.serialize_der() }
    }

    /// Appoints a machine of `replica` in the authority's own name: the signer has a label that nobody has, so none is revoked.
    pub fn warrant(&self, machine: &Machine, replica: &Identity) -> Result<Warrant, Error> {
        let label = format!("init-{:016x}", u64::from_le_bytes(machine.random()));
        Warrant::issue(machine, &self.identity(machine, Peer::new(Role::Administrator, label)), replica)
    }

    /// Issues the certificate that clients see, for these DNS names and IP addresses.
    pub fn server_certificate(&self, names: &[String]) -> Result<ServerCertificate, Error> {
        let key = p256_key();
        let certificate = self.clients.sign(CertificateParams::new(names)?, "Keelbox node", &key)?;
        Ok(ServerCertificate { certificate, key: key.serialize_der() })
    }

    /// Issues a node's whole bundle. Clients may reach the node under any of `server_names`.
    pub fn bundle(
        &self,
        machine: &Machine,
        peer: Peer,
        ledger: &LedgerLayout,
        copies: usize,
        server_names: &[String],
    ) -> Result<Bundle, Error> {
        Ok(Bundle {
            fleet_key: (peer.role == Role::Enclave).then(|| self.fleet_key.clone()),
            own_keys: (peer.role == Role::Enclave).then(|| self.own_keys(&peer.name)),
            identity: self.identity(machine, peer),
            ledger: ledger.clone(),
            copies,
            server: self.server_certificate(server_names)?,
            warrant: None,
            edition: Default::default(),
        })
    }

    /// The keyring that the bundle of `host` gives.
    pub fn keyring(&self, host: &str) -> Keyring {
        self.fleet_key.keyring(host, &self.links.certificate, Some(self.own_keys(host)))
    }

    /// Makes a host's bundle what 0.9.0 would have issued, for tests.
    pub fn take_own_keys_from(&self, machine: &Machine, bundle: &mut Bundle) {
        bundle.identity = self.issue(machine, bundle.identity.peer.clone(), Serial::default(), None);
        bundle.own_keys = None;
    }

    pub fn recovery_key(&self) -> RecoveryKey {
        let key = BoxKey::new(self.links.derive("keelbox recovery key v1", &[]));
        RecoveryKey { key, fleet: self.fleet_key.0.clone(), ca: self.links.certificate.clone() }
    }

    /// They depend on the ledger's id, so a lost fleet's bundles open nothing in the one that takes its place.
    fn own_keys(&self, host: &str) -> OwnKeys {
        let secret = self.links.derive("keelbox host key v1", &[&self.ledger.0, host.as_bytes()].concat());
        let endorsement = Maker::endorse(&self.links.ed25519_pair(), host, &secret);
        OwnKeys { secret, endorsement, recovery: self.recovery_key().key.public }
    }

    /// The text of `ca.pem`, which clients trust.
    pub fn ca_pem(&self) -> String {
        let lines = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        pem::encode_config(&pem::Pem::new("CERTIFICATE", self.clients.certificate.clone()), lines)
    }

    /// The TLS settings of a stock client of this fleet.
    pub fn client_tls_config(&self) -> Arc<ClientConfig> {
        client_tls_config(self.clients.certificate.as_slice().into())
    }
}

impl Identity {
    /// A fresh credential for an administrator of the same fleet. It opens nothing until the [`Roster`](crate::Roster) lists it.
    ///
    /// # Panics
    /// If the peer's name is not ASCII.
    pub fn nominate(&self, machine: &Machine, peer: Peer) -> Self {
        let (key, mut params) = (ed25519_key(machine), CertificateParams::default());
        params.distinguished_name.push(DnType::CommonName, peer.to_string());
        params.subject_alt_names.extend(names(&peer, Serial::default(), self.ledger()));
        let certificate = params.self_signed(&key).expect("a fresh key signs").der().to_vec();
        Self { peer, ca: self.ca.clone(), certificate, key: key.serialize_der() }
    }
}

fn names(peer: &Peer, serial: Serial, ledger: LedgerId) -> impl Iterator<Item = SanType> {
    let uris = [peer.uri()].into_iter().chain(serial.uri()).chain(ledger.uri());
    uris.map(uri)
}

fn uri(text: String) -> SanType {
    SanType::URI(text.try_into().expect("names are ASCII"))
}

#[derive(Clone, Serialize, Deserialize)]
struct Root {
    name: String,
    certificate: Vec<u8>,
    key: Vec<u8>,
}

impl Drop for Root {
    fn drop(&mut self) {
        self.key.zeroize();
    }
}

impl Root {
    fn new(name: String, key: &KeyPair) -> Self {
        let certificate = Self::params(&name).self_signed(key).expect("a fresh key signs").der().to_vec();
        Self { name, certificate, key: key.serialize_der() }
    }

    fn ed25519_pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_pkcs8_maybe_unchecked(&self.key).expect("the key for links is Ed25519")
    }

    /// From the key's bytes as they are stored, which never change.
    fn derive(&self, context: &'static str, input: &[u8]) -> Material {
        let root = Material::new(&Zeroizing::new(blake3::derive_key("keelbox authority v1", &self.key)));
        Material::new(&root.derive(context, input))
    }

    fn params(name: &str) -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        params
    }

    fn sign(&self, mut params: CertificateParams, subject: &str, key: &KeyPair) -> Result<Vec<u8>, Error> {
        params.distinguished_name.push(DnType::CommonName, subject);
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        // Python's strict verification, its default since 3.13, insists on this.
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(Self::params(&self.name), KeyPair::try_from(self.key.as_slice())?);
        Ok(params.signed_by(key, &issuer)?.der().to_vec())
    }
}

/// From the machine's randomness, so that a simulated fleet's links have the same keys on every replay.
fn ed25519_key(machine: &Machine) -> KeyPair {
    let pair = Ed25519KeyPair::from_seed_unchecked(&machine.random::<32>()).expect("any seed is a key");
    KeyPair::try_from(pair.to_pkcs8v1().expect("a key can be encoded").as_ref()).expect("it was just encoded")
}

fn p256_key() -> KeyPair {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).expect("the system has randomness")
}
