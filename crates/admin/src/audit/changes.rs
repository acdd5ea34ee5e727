//! What administrators have ordered, read from the fences that name them.

use keelbox_chain::{Descriptor, FenceKind, HostName, Label, Record, Slot};
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Ordered {
    pub slot: Slot,
    pub by: Label,
    #[serde(flatten)]
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "change", rename_all = "kebab-case")]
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
}

/// `fences` are in order.
pub(super) fn ordered(fences: &[Record]) -> Vec<Ordered> {
    let earlier = [None].into_iter().chain(fences.iter().map(Some));
    let read = |(record, before): (&Record, Option<&Record>)| {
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
        Some(Ordered { slot: record.slot(), by, change })
    };
    fences.iter().zip(earlier).filter_map(read).collect()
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
        _ if old.sealed_secret != new.sealed_secret => Change::RotateSecret,
        _ if old.quota_bytes != new.quota_bytes => Change::SetQuota { bytes: new.quota_bytes },
        _ if (&old.owner.host, &old.placement) != (&new.owner.host, &new.placement) => {
            Change::Move { to: new.owner.host.clone() }
        }
        _ => Change::Other,
    }
}
