//! Signed anchors and fences, and the rule that orders them. No I/O.
//!
//! Each tenant has one chain of [`Record`]s. An anchor names a new [`Version`] of the tenant's data, and a
//! [`Fence`] starts the next [`Generation`]. Both take their slots from one sequence, so once a fence is in,
//! no anchor of an older generation can follow: [`Head::admits`] is that rule.
//!
//! A ledger that has gone back lets a chain fork. A [`Lineage`] proves which records a head descends from, and an
//! operator ends the dispute with a fence of a new [`Era`].

mod anchor;
mod descriptor;
mod grants;
mod head;
mod id;
mod judge;
mod key;
mod limits;
mod lineage;
mod name;
mod order;
mod point;
mod presumed;
mod record;
mod stamp;

pub use anchor::{Anchor, MAX_ANCHOR_BYTES};
pub use descriptor::{Descriptor, Fence, FenceKind, Origin, Owner, Placement};
pub use grants::{Credential, Grants, MAX_CREDENTIALS, Rotation, Withdrawals};
pub use head::{Head, Rejection, Terms};
pub use id::{BootId, Digest, Era, Extent, Generation, RunId, SegmentId, Slot, TenantId, Version};
pub use judge::{Asker, Evidence, Loss, Ruling};
pub use key::{KeyId, PublicKey, SigningKey};
pub use limits::{LimitsChange, TenantLimits};
pub use lineage::{Lineage, Span};
pub use name::{HostName, InvalidName, Label, MAX_NAME_BYTES, TenantName};
pub use order::{Change, Ordered};
pub use point::Point;
pub use record::{Departure, Invalid, MAX_RECORD_BYTES, Record, Sequel};
pub use stamp::{Milestone, Released, Stamp};
