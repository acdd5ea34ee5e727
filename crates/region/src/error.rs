//! Errors, named by what the caller does next. None holds a key or a value.

use std::io;

use keelbox_store::Mismatch;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The disk does not hold the right bytes: heal, or refuse the tenant.
    #[error("{0}")]
    Mismatch(Mismatch),
    /// The transaction needs the disk, and had no effect: call [`crate::Region::warm`] and try again.
    #[error("not in memory")]
    Cold,
    /// The write had no effect. The verdict depends on version `saw`, so it is gated like a read.
    #[error("the tenant's quota is used up")]
    Quota { saw: u64 },
    /// The request had no effect. The verdict depends on version `saw`, so it is gated like a read.
    #[error(
        "the Rust API reads only plain records, and this key is a list, a set, a stream or a hash or has an expiry"
    )]
    NotPlain { saw: u64 },
    /// The write had no effect. Only a transaction's body gives this.
    #[error("the transaction may only read")]
    ReadOnly,
    /// The write had no effect, and the region carries on.
    #[error("the host's disk is full")]
    DiskFull,
    /// The request had no effect, and would fail again.
    #[error("{what} is over its limit of {limit_bytes} bytes")]
    TooLarge { what: &'static str, limit_bytes: u64 },
    /// The offered bytes are not the ones for their place. Nothing was written: ask another copy.
    #[error("the bytes offered for a segment are not authentic")]
    Forged,
    /// The blob is from before the tenant's last boot. The write had no effect: stage the value again.
    #[error("the value was staged before the tenant last booted")]
    ForeignBlob,
    /// The disk failed. After a failed write or sync the region writes no more: boot the tenant again.
    #[error("disk error: {0}")]
    Io(String),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Io(error.to_string())
    }
}

impl From<Mismatch> for Error {
    fn from(mismatch: Mismatch) -> Self {
        Self::Mismatch(mismatch)
    }
}

impl From<keelbox_store::Error> for Error {
    fn from(error: keelbox_store::Error) -> Self {
        match error {
            keelbox_store::Error::Mismatch(mismatch) => Self::Mismatch(mismatch),
            keelbox_store::Error::DiskFull => Self::DiskFull,
            keelbox_store::Error::Forged => Self::Forged,
            keelbox_store::Error::Io(cause) => Self::Io(cause),
        }
    }
}
