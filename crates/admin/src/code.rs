//! Sorts failures by what a script should do next.

use std::fmt::Display;

use keelbox_enclave::Error;
use keelbox_ledger_client::{Forbidden, HistoryError};
use serde::Serialize;

use crate::Failure;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    AlreadyExists,
    NoSuchTenant,
    NoSuchHost,
    NoSuchPoint,
    NoSuchCredential,
    Forbidden,
    /// It may pass, and the command may have taken effect.
    Unavailable,
    Refused,
    Damaged,
    Usage,
    /// Any other cause.
    Failed,
}

#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub struct Coded(Code, String);

impl Code {
    /// An error of this kind, or the context for another.
    pub fn saying(self, message: impl Display) -> Coded {
        Coded(self, message.to_string())
    }

    pub fn of(error: &anyhow::Error) -> Self {
        if let Some(Coded(code, _)) = error.downcast_ref() {
            return *code;
        }
        if error.is::<Forbidden>() || error.downcast_ref() == Some(&HistoryError::Forbidden) {
            return Self::Forbidden;
        }
        let said = match error.downcast_ref() {
            Some(Failure::Silent(..)) => return Self::Unavailable,
            Some(Failure::Forbidden(..)) => return Self::Forbidden,
            Some(Failure::Declined(_, said)) => Some(said),
            None => error.downcast_ref(),
        };
        match said {
            Some(Error::Refused(_) | Error::Quota | Error::TooLarge(_)) => Self::Refused,
            Some(Error::Fenced(_) | Error::TryAgain(_) | Error::Unknown(_)) => Self::Unavailable,
            Some(Error::WrongSecret | Error::Suspended | Error::ReadOnly) => Self::Forbidden,
            Some(Error::NoSuchTenant) => Self::NoSuchTenant,
            None => Self::Failed,
        }
    }
}
