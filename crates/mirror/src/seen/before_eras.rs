//! Converts the heads that release 0.3.0 has saved.
//!
//! That release had no eras. It ended a dispute with a restore two generations past the lost head, and a host that was down
//! kept that head. Only the ledger's history shows which heads those are, so each is dropped at its first check.

use keelbox_chain::{FenceKind, Head, Record};

use crate::host::Host;

impl Host {
    pub(super) async fn was_settled_before_eras(&self, end: &Head, lost: &Head) -> bool {
        let settles = |fence: &Record| {
            fence.fence().is_some_and(|it| matches!(it.kind, FenceKind::Restore { .. }))
                && fence.ancestors().is_empty()
                && fence.generation().number >= lost.generation().number.saturating_add(2)
        };
        lost.fence.ancestors().is_empty() && self.fences(end).await.iter().flatten().any(settles)
    }
}
