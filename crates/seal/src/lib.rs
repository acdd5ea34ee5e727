//! Keys, sealing and certificates.
//!
//! An `Authority` (with the feature `issuer`, which no enclave has)
//! gives each node an [`Identity`] inside a [`Bundle`], which a [`Sealer`] encrypts so that
//! the node's host can neither read nor change it. Enclaves also hold the [`FleetKey`], which seals each
//! tenant's [`TenantKey`] and [`Secret`] into its fences.

#[cfg(feature = "issuer")]
mod authority;
mod bundle;
mod envelope;
mod files;
mod identity;
mod keys;
mod label;
mod layout;
mod power;
mod public;
mod revocation;
mod roster;
mod sealer;
mod signature;
mod tagged;
mod warrant;

#[cfg(feature = "issuer")]
pub use authority::Authority;
pub use bundle::{Bundle, Edition};
pub use files::FileError;
pub use identity::{
    FixedDate, Fleet, Identity, LedgerId, Peer, Role, Serial, ServerCertificate, client_tls_config,
};
pub use keys::{FleetKey, HostKey, Secret, TenantKey};
pub use label::Label;
pub use layout::{LedgerLayout, ReplicaAddress};
pub use power::Power;
pub use public::{CertificateKey, Certificates, is_certificate_for};
pub use revocation::Revocation;
pub use roster::{Act, Administrator, Decree, FIRST_LABEL, MAX_ADMINISTRATORS, Objection, Roster};
pub use sealer::{PlatformKey, Sealer};
pub use tagged::TaggedFile;
pub use warrant::{Warrant, WarrantProof};

/// Why sealed bytes or a certificate cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("it was sealed under another key, or has been changed")]
    NotAuthentic,
    #[error("it has format version {0}, which is newer than this program or not a sealed value at all")]
    UnknownVersion(u8),
    #[error("it is not {0}")]
    Malformed(&'static str),
    #[cfg(feature = "issuer")]
    #[error("cannot issue the certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}
