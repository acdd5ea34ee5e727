//! Signed anchors and fences, and the rule that orders them. No I/O.
//!
//! Each tenant has one chain of [`Record`]s. An anchor names a new [`Version`] of the tenant's data, and a
//! [`Fence`] starts the next [`Generation`]. Both take their slots from one sequence, so once a fence is in,
//! no anchor of an older generation can follow: [`Head::admits`] is that rule.

mod descriptor;
mod head;
mod id;
mod key;
mod name;
mod record;

pub use descriptor::{Descriptor, Fence, FenceKind, Owner, Placement};
pub use head::{Head, Rejection};
pub use id::{BootId, Digest, Extent, Generation, RunId, SegmentId, Slot, TenantId, Version};
pub use key::{PublicKey, SigningKey};
pub use name::{HostName, InvalidName, MAX_NAME_BYTES, TenantName};
pub use record::{Invalid, MAX_RECORD_BYTES, Record, Sequel};
