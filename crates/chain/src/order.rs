//! What an administrator has ordered. From level 8 on, each fence repeats the last few orders, so they outlast a ledger that loses their own fences.

use serde::{Deserialize, Serialize};

use crate::{Descriptor, FenceKind, HostName, Label, Record, Slot, TenantLimits};

/// So many, with the longest labels, take about 1 KiB of a fence.
pub(crate) const KEPT_ORDERS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ordered {
    pub slot: Slot,
    pub by: Label,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Change {
    Create,
    Delete,
    Restore,
    Reinstate,
    RotateSecret,
    SetQuota {
        bytes: u64,
    },
    Suspend,
    Resume,
    AddCredential {
        label: Label,
    },
    RevokeCredential {
        label: Label,
    },
    Move {
        to: HostName,
    },
    /// It asked for what was already so, or the fence before it has expired.
    Other,
    /// From level 10 on.
    SetLimits(TenantLimits),
    /// From level 10 on.
    Rekey,
}

impl Ordered {
    /// The order that `record` carries out, if it names an administrator. `before` is an earlier fence of its chain.
    pub fn of(record: &Record, before: Option<&Record>) -> Option<Self> {
        let (fence, by) = (record.fence()?, record.asked_by()?.clone());
        let before = before.filter(|it| it.generation().number + 1 == record.generation().number);
        let change = match (fence.kind, before.and_then(Record::fence)) {
            (FenceKind::Create, _) => Change::Create,
            (FenceKind::Tombstone, _) => Change::Delete,
            (FenceKind::Restore { .. }, _) => Change::Restore,
            (FenceKind::Reinstate { .. }, _) => Change::Reinstate,
            (FenceKind::Boot, Some(before)) => difference(&before.descriptor, &fence.descriptor),
            (FenceKind::Boot, None) => Change::Other,
        };
        Some(Self { slot: record.slot(), by, change })
    }
}

/// An order changes one thing.
fn difference(old: &Descriptor, new: &Descriptor) -> Change {
    let only_in = |one: &Descriptor, other: &Descriptor| {
        one.grants
            .credentials
            .iter()
            .map(|it| it.label.clone())
            .find(|it| other.grants.credential(it).is_none())
    };
    if let Some(label) = only_in(new, old) {
        return Change::AddCredential { label };
    } else if let Some(label) = only_in(old, new) {
        return Change::RevokeCredential { label };
    }
    match (old.grants.is_suspended(), new.grants.is_suspended()) {
        (false, true) => Change::Suspend,
        (true, false) => Change::Resume,
        _ if old.later_key() != new.later_key() => Change::Rekey,
        _ if old.sealed_secret != new.sealed_secret => Change::RotateSecret,
        _ if old.quota_bytes != new.quota_bytes => Change::SetQuota { bytes: new.quota_bytes },
        _ if old.grants.limits != new.grants.limits => Change::SetLimits(new.grants.limits),
        _ if (&old.owner.host, &old.placement) != (&new.owner.host, &new.placement) => {
            Change::Move { to: new.owner.host.clone() }
        }
        _ => Change::Other,
    }
}
