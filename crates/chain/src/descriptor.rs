//! What a fence says about its tenant. It lives in the ledger, so a rewound disk revives none of it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BootId, Digest, Grants, HostName, KeyId, Label, Ordered, PublicKey, RunId, TenantName};

/// The enclave process that serves a tenant.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Owner {
    pub host: HostName,
    /// Where other nodes reach it.
    pub address: String,
    pub run: RunId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Descriptor {
    pub name: TenantName,
    pub sealed_key: Bytes,
    pub sealed_secret: Bytes,
    pub public_key: PublicKey,
    pub quota_bytes: u64,
    pub owner: Owner,
    pub mirrors: Vec<HostName>,
    /// Hosts that keep their copies until the owner and the mirrors are all whole.
    pub former: Vec<HostName>,
    pub placement: Placement,
    #[serde(skip)]
    pub grants: Grants,
    #[serde(skip)]
    pub origin: Option<Origin>,
}

/// What lets a repeat of the request that created a tenant be known for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    pub request: Digest,
    /// The digest of the creation's `sealed_secret`.
    pub first_secret: Digest,
}

/// Where a tenant belongs, when that is not simply wherever it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Placement {
    /// The host that lost the tenant in a failover, and gets it back once it is well again.
    pub home: Option<HostName>,
    /// An operator chose its host, so it is never moved just to even out load.
    pub pinned: bool,
}

impl Descriptor {
    /// The first byte of a `sealed_key` that has been changed. The newest key's id follows it.
    pub const REKEYED: u8 = 4;

    /// The key that its generation writes under. `None` stands for the tenant's first, which signs the chain for ever.
    pub fn later_key(&self) -> Option<KeyId> {
        self.sealed_key.strip_prefix(&[Self::REKEYED])?.first_chunk().copied().map(KeyId)
    }

    /// Every host that keeps a copy: the owner, the mirrors, then the former holders.
    pub fn holders(&self) -> impl Iterator<Item = &HostName> {
        [&self.owner.host].into_iter().chain(&self.mirrors).chain(&self.former)
    }

    /// Whether its [`Origin`] shows that the secret has never been rotated.
    pub fn has_first_secret(&self) -> bool {
        self.origin.is_some_and(|origin| origin.first_secret == Digest::of(&self.sealed_secret))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FenceKind {
    /// The first record of a chain.
    Create,
    /// A boot, a takeover or a change to the descriptor.
    Boot,
    /// The last record of a chain.
    Tombstone,
    /// Names another version than the head's, with the tenant's consent.
    Restore { authorisation: Digest },
    /// Starts an era, at the version of the head that an operator chose after the ledger had gone back. `kept` is the
    /// hash of that head's last record. If that was a tombstone, so is this.
    Reinstate { kept: Digest, is_tombstone: bool },
}

/// The part of a record that starts a generation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    pub kind: FenceKind,
    pub boot_id: BootId,
    pub descriptor: Descriptor,
    /// The administrator that ordered this very fence.
    #[serde(skip)]
    pub asked_by: Option<Label>,
    /// The chain's last orders, oldest first, with this fence's own.
    #[serde(skip)]
    pub orders: Vec<Ordered>,
}

/// The fields of a fence that its body has no place for.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Annex {
    asked_by: Option<Label>,
    origin: Option<Origin>,
    pub grants: Grants,
    #[serde(skip)]
    pub orders: Vec<Ordered>,
}

impl Fence {
    /// `None` if it would be empty.
    pub(crate) fn annex(&self) -> Option<Annex> {
        let Descriptor { grants, origin, .. } = &self.descriptor;
        let annex = Annex {
            asked_by: self.asked_by.clone(),
            origin: *origin,
            grants: grants.clone(),
            orders: self.orders.clone(),
        };
        (annex != Annex::default()).then_some(annex)
    }

    pub(crate) fn set_annex(&mut self, Annex { asked_by, origin, grants, orders }: Annex) {
        self.orders = orders;
        (self.asked_by, self.descriptor.origin, self.descriptor.grants) = (asked_by, origin, grants);
    }
}
