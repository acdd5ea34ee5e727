//! Who may use a tenant besides the holder of its secret, and whether anybody may.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Label;

/// So many, with the longest labels, leave a reinstatement room for all its ancestors.
pub const MAX_CREDENTIALS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grants {
    /// The number of the generation whose fence suspended the tenant.
    pub suspended_since: Option<u64>,
    /// Oldest first.
    pub credentials: Vec<Credential>,
}

/// One more secret of a tenant.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credential {
    pub label: Label,
    pub is_read_only: bool,
    /// The number of the generation whose fence added it.
    pub since: u64,
    pub sealed_secret: Bytes,
}

impl Grants {
    pub fn is_suspended(&self) -> bool {
        self.suspended_since.is_some()
    }

    pub fn credential(&self, label: &Label) -> Option<&Credential> {
        self.credentials.iter().find(|it| it.label == *label)
    }
}
