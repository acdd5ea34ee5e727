//! What to tell an administrator that is revoked in the middle of a change.
//!
//! The nodes then tell it nothing more, so it cannot learn whether the change was made. `forbidden` would say that it was not.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use tokio_util::sync::CancellationToken;

use crate::{Admin, Code};

/// Watches one operation. Changes that others send on the same connection meanwhile count too, which errs towards doubt.
pub struct Doubt {
    changes_sent: Arc<AtomicU64>,
    sent_before: u64,
    dismissal: CancellationToken,
}

impl Doubt {
    /// What a failed operation must say, if it has sent a change and its credential is revoked.
    pub fn error(&self) -> Option<anyhow::Error> {
        let message = "this credential was revoked while its change was under way, so the change may have been made; \
                       ask an operator to check";
        (self.dismissal.is_cancelled() && self.changes_sent.load(SeqCst) != self.sent_before)
            .then(|| Code::Unavailable.saying(message).into())
    }
}

impl Admin {
    /// Call it before the operation begins.
    pub fn doubt(&self) -> Doubt {
        Doubt {
            changes_sent: self.changes_sent.clone(),
            sent_before: self.changes_sent.load(SeqCst),
            dismissal: self.node.dismissal().clone(),
        }
    }

    pub(crate) fn has_sent_a_change(&self) -> bool {
        self.changes_sent.load(SeqCst) > 0
    }

    /// Comes before each request that can change a tenant or the fleet.
    pub(crate) fn note_change(&self) {
        self.changes_sent.fetch_add(1, SeqCst);
        crate::caller::note_change();
    }
}
