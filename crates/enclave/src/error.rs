//! What a request can be told, named by what the caller does next.

use keelbox_shares::{Exhausted, Panicked};
use serde::{Deserialize, Serialize};

const HEALING: &str = "healing: ";

/// Why a request failed. A write that failed took no effect, unless the error is [`Error::Unknown`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// No copy matches the newest anchor. It ends by itself when the right bytes are back.
    #[error("{0}")]
    Refused(String),
    /// Another generation owns the tenant. Connect again.
    #[error("{0}")]
    Fenced(String),
    /// Booting, healing, overloaded, out of disk, or the ledger is out of reach.
    #[error("{0}")]
    TryAgain(String),
    /// The write may or may not have taken effect. Read to find out.
    #[error("{0}")]
    Unknown(String),
    /// Delete something, or have the quota raised.
    #[error("the tenant's quota is used up; reads and deletes still work")]
    Quota,
    #[error("wrong secret")]
    WrongSecret,
    #[error("no such tenant")]
    NoSuchTenant,
    /// The request is past a stated limit.
    #[error("{0}")]
    TooLarge(String),
    /// The secret is right, and works again once the operator resumes the tenant.
    #[error("the tenant is suspended; its data is kept")]
    Suspended,
    #[error("this credential is read-only")]
    ReadOnly,
}

impl From<Exhausted> for Error {
    fn from(exhausted: Exhausted) -> Self {
        Self::try_again(exhausted)
    }
}

impl From<Panicked> for Error {
    fn from(panicked: Panicked) -> Self {
        Self::try_again(panicked)
    }
}

impl Error {
    /// For a write that dead data keeps from fitting.
    pub fn unswept() -> Self {
        Self::try_again("expired or deleted keys have yet to give their quota back")
    }

    pub fn try_again(cause: impl ToString) -> Self {
        Self::TryAgain(cause.to_string())
    }

    pub(crate) fn healing(why: impl std::fmt::Display) -> Self {
        Self::TryAgain(format!("{HEALING}{why}"))
    }

    /// Whether it is how an owner says that it cannot find the anchored version.
    pub fn is_lack_of_bytes(&self) -> bool {
        matches!(self, Self::Refused(_)) || matches!(self, Self::TryAgain(why) if why.starts_with(HEALING))
    }

    pub(crate) fn disk(error: keelbox_region::Error) -> Self {
        match error {
            keelbox_region::Error::Io(cause) => Self::TryAgain(format!("the disk failed: {cause}")),
            other => Self::try_again(other),
        }
    }
}
