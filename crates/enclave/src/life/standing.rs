//! What clients are told while no generation is running.

use std::time::Duration;

use keelbox_chain::Head;
use tokio::time::Instant;

use super::{FIRST_BACKOFF, Life, Next};
use crate::{Error, boot::Setback, tenant::Standing};

impl Life {
    pub(super) fn is_refused(&self) -> bool {
        matches!(*self.entry.standing.borrow(), Standing::Refused { .. })
    }

    /// A refused or healing tenant stays so while it is tried again.
    pub(super) fn announce_boot(&self) {
        if matches!(*self.entry.standing.borrow(), Standing::Elsewhere | Standing::Fenced(_)) {
            self.entry.standing.send_replace(self.entry.booting("verifying the region"));
        }
    }

    pub(super) fn set_back(&mut self, setback: Setback, at_least: Duration) -> Next {
        let error = setback.error();
        let why = error.to_string();
        let standing = match (setback, &*self.entry.standing.borrow()) {
            (Setback::Refused(mismatch), _) => Standing::Refused { why, mismatch: Some(mismatch) },
            (Setback::Unhealed(mismatch, cause), _) => {
                Standing::Healing { why: format!("{cause}; {mismatch}"), mismatch }
            }
            _ if matches!(error, Error::Refused(_)) => Standing::Refused { why, mismatch: None },
            (_, Standing::Booting { patience, .. }) => Standing::Booting { patience: *patience, why },
            (_, resting @ (Standing::Elsewhere | Standing::Fenced(_))) => resting.clone(),
            _ => Standing::Booting { patience: Instant::now(), why },
        };
        if matches!(error, Error::Refused(_)) && !self.is_refused() {
            self.host.metrics.refusals.inc();
            tracing::error!(tenant = %self.entry.name, cause = %error, "refused");
        }
        self.entry.standing.send_replace(standing);
        self.retry(at_least)
    }

    pub(super) fn stand_down(&mut self, head: &Head) -> Next {
        if !head.is_deleted() && head.descriptor().owner.host == self.host.me.host {
            return self.leave(Standing::Fenced(owned_by(head)));
        }
        // The folder is a mirror's business from here on: it is kept current, or removed.
        self.host.mirrors.hold(head);
        self.leave(Standing::Elsewhere)
    }

    pub(super) fn leave(&mut self, standing: Standing) -> Next {
        self.entry.standing.send_replace(standing);
        self.close_sessions();
        self.backoff = FIRST_BACKOFF;
        Next::Rest
    }

    pub(super) fn close_sessions(&mut self) {
        if let Some(access) = self.access.take() {
            access.closed.cancel();
        }
    }
}

pub(super) fn owned_by(head: &Head) -> String {
    let (generation, owner) = (head.generation().number, &head.descriptor().owner);
    format!("generation {generation} owns the tenant, on {} at {}", owner.host, owner.address)
}
