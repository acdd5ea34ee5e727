//! Who a node is, and the certificates that prove it.

use std::{fmt, sync::Arc, time::Duration};

use keelbox_chain::{Head, TenantName};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    time_provider::TimeProvider,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{Certificates, Error};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    Enclave,
    Ledger,
    /// An administrator with every [`Power`](crate::Power), whom users call an operator.
    Administrator,
    /// May read one tenant's chain, and nothing else. See [`Peer::auditor`].
    Auditor,
    /// May read heads, and the ciphertext of segments.
    Archiver,
    Viewer,
    Provisioner,
}

impl Role {
    const ALL: [Self; 7] = [
        Self::Enclave,
        Self::Ledger,
        Self::Administrator,
        Self::Auditor,
        Self::Archiver,
        Self::Viewer,
        Self::Provisioner,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Enclave => "enclave",
            Self::Ledger => "ledger",
            Self::Administrator => "administrator",
            Self::Auditor => "auditor",
            Self::Archiver => "archiver",
            Self::Viewer => "viewer",
            Self::Provisioner => "provisioner",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// The other end of a link, as its certificate names it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub role: Role,
    pub name: String,
}

const URI_SCHEME: &str = "keelbox://";
const SERIAL_SCHEME: &str = "keelbox-serial:";
const LEDGER_SCHEME: &str = "keelbox-ledger:";

/// Orders the machines that have run one replica. A later one shuts out those before it. It is in the certificate, so
/// only the authority can give one out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u32);

impl Serial {
    /// From a certificate **that TLS has already verified**. The first machine's names none.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Self {
        Self(in_uri(certificate, |uri| uri.strip_prefix(SERIAL_SCHEME)?.parse().ok()).unwrap_or(0))
    }

    #[cfg(feature = "issuer")]
    pub(crate) fn uri(self) -> Option<String> {
        (self.0 > 0).then(|| format!("{SERIAL_SCHEME}{}", self.0))
    }
}

/// Tells apart the fleets that have had one authority, so that a lost fleet's bundles and credentials open nothing in the one
/// that takes its place. It is in every certificate but those of an authority's first ledger, whose id is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerId(pub [u8; 16]);

impl LedgerId {
    /// From a certificate **that TLS has already verified**.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Self {
        let parse = |uri: &str| hex::FromHex::from_hex(uri.strip_prefix(LEDGER_SCHEME)?).ok();
        Self(in_uri(certificate, parse).unwrap_or_default())
    }

    pub fn is_first(&self) -> bool {
        *self == Self::default()
    }

    #[cfg(feature = "issuer")]
    pub(crate) fn uri(self) -> Option<String> {
        (!self.is_first()).then(|| format!("{LEDGER_SCHEME}{self}"))
    }
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// What `parse` makes of the first of a certificate's URIs that it takes.
pub(crate) fn in_uri<T>(certificate: &CertificateDer<'_>, parse: impl FnMut(&str) -> Option<T>) -> Option<T> {
    webpki::EndEntityCert::try_from(certificate).ok()?.valid_uri_names().find_map(parse)
}

impl Peer {
    pub fn new(role: Role, name: impl Into<String>) -> Self {
        Self { role, name: name.into() }
    }

    /// The auditor of this head's tenant. Its name has the tenant's id, since another tenant may get the same name.
    pub fn auditor(head: &Head) -> Self {
        Self::new(Role::Auditor, format!("{}/{}", head.descriptor().name, head.tenant()))
    }

    /// Whether this is the auditor of a tenant that has, or had, this name.
    pub fn audits(&self, name: &TenantName) -> bool {
        self.role == Role::Auditor && self.name.split_once('/').is_some_and(|(own, _)| own == name.as_str())
    }

    /// Whether this is the auditor of some other tenant than this head's.
    pub fn is_barred_from(&self, head: &Head) -> bool {
        self.role == Role::Auditor && *self != Self::auditor(head)
    }

    /// The name that TLS must verify when dialling this peer.
    pub fn server_name(&self) -> ServerName<'static> {
        self.dns_name().try_into().expect("hex digits and a role make a DNS name")
    }

    /// Reads the role and name from a certificate **that TLS has already verified**.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Result<Self, Error> {
        let parse = |uri: &str| {
            let (role, name) = uri.strip_prefix(URI_SCHEME)?.split_once('/')?;
            Some(Self::new(Role::ALL.into_iter().find(|known| known.as_str() == role)?, name))
        };
        in_uri(certificate, parse).ok_or(Error::Malformed("a node's certificate"))
    }

    /// DNS ignores case and allows few characters, so it gets a hash of the name.
    pub(crate) fn dns_name(&self) -> String {
        format!("{}.{}.keelbox", &blake3::hash(self.name.as_bytes()).to_hex()[..48], self.role)
    }

    #[cfg(feature = "issuer")]
    pub(crate) fn uri(&self) -> String {
        format!("{URI_SCHEME}{}/{}", self.role, self.name)
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.role, self.name)
    }
}

/// What a node needs for mutually authenticated links. Certificates are DER, and the key is PKCS #8.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    pub peer: Peer,
    /// The fleet's authority for links, which is not the one that clients trust.
    pub ca: Vec<u8>,
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

impl Identity {
    pub fn roots(&self) -> RootCertStore {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates([CertificateDer::from(self.ca.as_slice())]);
        roots
    }

    pub fn serial(&self) -> Serial {
        Serial::from_certificate(&self.certificate.as_slice().into())
    }

    pub fn ledger(&self) -> LedgerId {
        LedgerId::from_certificate(&self.certificate.as_slice().into())
    }

    pub fn fleet(&self) -> Fleet {
        Fleet { ca: self.ca.clone(), ledger: self.ledger() }
    }

    pub fn chain(&self) -> Vec<CertificateDer<'static>> {
        vec![self.certificate.clone().into()]
    }

    pub fn private_key(&self) -> PrivateKeyDer<'static> {
        PrivatePkcs8KeyDer::from(self.key.clone()).into()
    }
}

/// What all of one fleet's certificates have in common.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fleet {
    pub ca: Vec<u8>,
    pub ledger: LedgerId,
}

impl Fleet {
    /// Bytes that no other fleet has, for its disks to be marked with.
    pub fn mark(&self) -> Vec<u8> {
        [&self.ca[..], if self.ledger.is_first() { &[] } else { &self.ledger.0 }].concat()
    }
}

impl Drop for Identity {
    fn drop(&mut self) {
        self.key.zeroize();
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({})", self.peer)
    }
}

/// What a node shows to stock clients: a P-256 certificate, which every TLS library accepts.
#[derive(Clone, Serialize, Deserialize)]
pub struct ServerCertificate {
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

/// The host sets the clock, so a certificate's dates would prove nothing, and a clock that jumped would
/// cut every link. Before 1970 `rustls` would panic. Certificates are checked
/// as of the start of 2040.
#[derive(Debug)]
pub struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(2_208_988_800)))
    }
}

impl ServerCertificate {
    pub fn tls_config(&self) -> Result<Arc<ServerConfig>, rustls::Error> {
        Certificates::new(self).map(Certificates::tls_config)
    }
}

impl Drop for ServerCertificate {
    fn drop(&mut self) {
        self.key.zeroize();
    }
}

impl fmt::Debug for ServerCertificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ServerCertificate(..)")
    }
}

/// The TLS settings of a client that trusts `ca`, and nothing else.
pub fn client_tls_config(ca: CertificateDer<'_>) -> Arc<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates([ca]);
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    Arc::new(builder.expect("the defaults agree").with_root_certificates(roots).with_no_client_auth())
}
