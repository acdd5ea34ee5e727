//! Keys, sealing and certificates.
//!
//! An `Authority` (with the feature `issuer`, which no enclave has)
//! gives each node an [`Identity`] inside a [`Bundle`], which a [`Sealer`] encrypts so that
//! the node's host can neither read nor change it. An enclave's also gives it a [`Keyring`], which seals each
//! tenant's [`TenantKey`] and [`Secret`] into its fences, in [`Boxes`] that only its holders and the [`RecoveryKey`] open.

#[cfg(feature = "issuer")]
mod authority;
mod boxes;
mod bundle;
mod envelope;
mod files;
mod identity;
mod keyring;
mod keys;
mod label;
mod layout;
mod material;
mod move_order;
mod power;
mod public;
mod revocation;
mod roster;
mod sealer;
mod signature;
mod tagged;
mod tenant_key;
mod warrant;

#[cfg(feature = "issuer")]
pub use authority::Authority;
pub use boxes::{Boxes, KeyBox, Recipient, RecoveryKey};
pub use bundle::{Bundle, Edition};
pub use files::FileError;
pub use identity::{
    FixedDate, Fleet, Identity, LedgerId, Peer, Role, Serial, ServerCertificate, client_tls_config,
};
pub use keyring::{Keyring, NewKeys};
pub use keys::{HostKey, Secret};
pub use label::Label;
pub use layout::{LedgerLayout, ReplicaAddress};
pub use move_order::MoveOrder;
pub use power::Power;
pub use public::{CertificateKey, Certificates, is_certificate_for};
pub use revocation::Revocation;
pub use roster::{Act, Administrator, Decree, FIRST_LABEL, MAX_ADMINISTRATORS, Objection, Roster};
pub use sealer::{PlatformKey, Sealer};
pub use tagged::TaggedFile;
pub use tenant_key::TenantKey;
pub use warrant::{Warrant, WarrantProof};

/// Why sealed bytes or a certificate cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("it was sealed under another key, or has been changed")]
    NotAuthentic,
    #[error("it has format version {0}, which is newer than this program or not a sealed value at all")]
    UnknownVersion(u8),
    #[error("this host has not been given the tenant's key")]
    NoBox,
    #[error(
        "it is sealed to this host's own key, which its bundle is too old to have; give it the one that `keelbox init` last wrote"
    )]
    OldBundle,
    #[error("it is not {0}")]
    Malformed(&'static str),
    #[cfg(feature = "issuer")]
    #[error("cannot issue the certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}
