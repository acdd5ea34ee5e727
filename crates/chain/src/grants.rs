//! Who may use a tenant besides the holder of its secret, and whether anybody may.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Label, Lineage};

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

/// What a reinstatement takes from the head that it keeps, since another branch of the chain has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawals {
    pub suspends: bool,
    pub revokes: Vec<Label>,
}

impl Withdrawals {
    /// What `others` have suspended or revoked since they parted from `kept`. Where that is in doubt, they have.
    pub fn of<'a>(kept: &Lineage, others: impl IntoIterator<Item = &'a Lineage>) -> Self {
        let ours = &kept.head().descriptor().grants;
        let forks = Vec::from_iter(others.into_iter().map(|other| (other.head(), kept.last_shared(other))));
        let suspends = forks.iter().any(|(other, shared)| {
            other.era() >= kept.head().era() && other.descriptor().grants.suspended_since > *shared
        });
        let is_revoked = |it: &&Credential| {
            forks.iter().any(|(other, shared)| {
                it.since <= shared.unwrap_or(other.generation().number)
                    && !other.descriptor().grants.credentials.contains(it)
            })
        };
        let revokes = ours.credentials.iter().filter(is_revoked).map(|it| it.label.clone()).collect();
        Self { suspends: suspends && !ours.is_suspended(), revokes }
    }

    /// For the fence of this `generation`.
    pub fn apply(&self, grants: &mut Grants, generation: u64) {
        grants.suspended_since = grants.suspended_since.or(self.suspends.then_some(generation));
        grants.credentials.retain(|it| !self.revokes.contains(&it.label));
    }
}
