//! Who may use a tenant besides the holder of its secret, whether anybody may, and how much.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Label, Lineage, Record, TenantLimits};

/// So many, with the longest labels, leave a reinstatement room for all its ancestors.
pub const MAX_CREDENTIALS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grants {
    /// The number of the generation whose fence suspended the tenant.
    pub suspended_since: Option<u64>,
    /// Oldest first.
    pub credentials: Vec<Credential>,
    #[serde(skip)]
    pub limits: TenantLimits,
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
    pub rotates: Option<Rotation>,
}

/// What takes the place of the kept head's secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rotation {
    /// The sealed secret that has replaced those of all the other heads.
    To(Bytes),
    /// One that nobody has, since any of the heads' may have been taken back.
    Fresh,
}

impl Rotation {
    /// A fence does not say how old its secret is. But a secret has been replaced if a fence has it, and a later head has another.
    fn of(kept: &Lineage, heads: &[&Lineage], history: &[Record]) -> Option<Self> {
        let secret = |record: &Record| record.fence().map(|it| it.descriptor.sealed_secret.clone());
        let fences = || heads.iter().map(|it| &it.head().fence);
        let mut standing = BTreeSet::from_iter(fences().map(secret));
        if standing.iter().all(|it| *it == secret(&kept.head().fence)) || kept.head().is_deleted() {
            return None;
        }
        let is_replaced = |fence: &&Record| {
            heads.iter().any(|it| secret(&it.head().fence) != secret(fence) && it.has(fence) == Some(true))
        };
        for fence in fences().chain(history).filter(is_replaced) {
            standing.remove(&secret(fence));
        }
        match standing.pop_first().flatten().filter(|_| standing.is_empty()) {
            Some(newest) => (newest != kept.head().descriptor().sealed_secret).then_some(Self::To(newest)),
            None => Some(Self::Fresh),
        }
    }
}

impl Withdrawals {
    /// What the other `heads` have suspended, revoked or rotated since they parted from `kept`. Where that is in doubt, they have.
    /// `history` is any further fences of the tenant.
    pub fn of(kept: &Lineage, heads: &[&Lineage], history: &[Record]) -> Self {
        let ours = &kept.head().descriptor().grants;
        let forks = Vec::from_iter(heads.iter().map(|other| (other.head(), kept.last_shared(other))));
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
        Self {
            suspends: suspends && !ours.is_suspended(),
            revokes,
            rotates: Rotation::of(kept, heads, history),
        }
    }

    /// For the fence of this `generation`.
    pub fn apply(&self, grants: &mut Grants, generation: u64) {
        grants.suspended_since = grants.suspended_since.or(self.suspends.then_some(generation));
        grants.credentials.retain(|it| !self.revokes.contains(&it.label));
    }
}
