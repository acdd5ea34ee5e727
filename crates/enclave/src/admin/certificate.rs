//! What is said of the fleet's public certificate: by the administrator, and by one host to another.

use serde::{Deserialize, Serialize};

/// Answers each [`CertificateOrder`] with a `Result` of a [`CertificateReply`]. It is new in level 7.
pub const CERTIFICATE_SERVICE: &str = "certificate";
/// Every handshake carries it.
pub const MAX_CHAIN_BYTES: usize = 32 << 10;
pub const MAX_CHAIN_CERTIFICATES: usize = 8;
/// How far a certificate's number may be past the ledger's time in milliseconds. The ceiling rises, so nobody can take the last
/// number.
pub const MAX_NUMBER_LEAD: u64 = 1 << 62;

/// Of two, a host keeps the greater.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicCertificate {
    /// Above that of every one before it. Zero until the first is installed.
    pub number: u64,
    /// In seconds since the Unix epoch. It is only reported.
    pub expires: i64,
    /// In DER, starting with the fleet's. Empty once it has been removed.
    pub chain: Vec<Vec<u8>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CertificateOrder {
    Show,
    /// For a signing request, with the fleet's key of this number.
    Request {
        key: u8,
        names: Vec<String>,
    },
    Install(PublicCertificate),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CertificateReply {
    Shown(ShownCertificates),
    /// In DER.
    Request(Vec<u8>),
}

/// What one host shows its clients.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShownCertificates {
    /// The one from its bundle, in DER.
    pub own: Vec<u8>,
    pub public: PublicCertificate,
    /// The number of the public one's key.
    pub key: Option<u8>,
    /// The public one is on its disk.
    pub is_saved: bool,
}
