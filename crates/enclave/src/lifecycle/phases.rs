//! What clients are told while no generation is running.

use std::time::Duration;

use keelbox_chain::Head;
use keelbox_mirror::HealError;
use tokio::time::Instant;

use super::{Lifecycle, Next};
use crate::{Error, boot::BootError, phase::Phase};

impl Lifecycle {
    pub(super) fn is_refused(&self) -> bool {
        matches!(*self.entry.phase.borrow(), Phase::Refused { .. })
    }

    /// A refused or healing tenant stays so while it is tried again.
    pub(super) fn announce_boot(&self) {
        if matches!(*self.entry.phase.borrow(), Phase::Elsewhere | Phase::Fenced(_)) {
            self.entry.phase.send_replace(self.entry.booting("verifying the region"));
        }
    }

    /// Has requests wait so much longer for the boot that has been announced.
    pub(super) fn set_patience(&self, wait: Duration) {
        self.entry.phase.send_modify(|phase| {
            if let Phase::Booting { patience, .. } = phase {
                *patience = Instant::now() + wait;
            }
        });
    }

    pub(super) fn set_back(&mut self, setback: BootError, at_least: Duration) -> Next {
        let error = setback.error();
        let why = error.to_string();
        if matches!(
            setback,
            BootError::Refused(_) | BootError::Unhealed(_, HealError::Unreachable | HealError::Unwritable)
        ) {
            self.env.log.note_lack();
        }
        if matches!(setback, BootError::Unhealed(_, HealError::Unwritable)) {
            self.env.note_disk_fault(&self.entry.name);
        }
        let phase = match (setback, &*self.entry.phase.borrow()) {
            (BootError::Refused(mismatch), _) => Phase::Refused { why, mismatch: Some(mismatch) },
            (BootError::Unhealed(mismatch, cause), _) => {
                Phase::Healing { why: format!("{cause}; {mismatch}"), mismatch }
            }
            _ if matches!(error, Error::Refused(_)) => Phase::Refused { why, mismatch: None },
            (_, Phase::Booting { patience, .. }) => Phase::Booting { patience: *patience, why },
            (_, resting @ (Phase::Elsewhere | Phase::Fenced(_))) => resting.clone(),
            _ => Phase::Booting { patience: Instant::now(), why },
        };
        if matches!(error, Error::Refused(_)) && !self.is_refused() {
            self.env.metrics.refusals.inc();
            tracing::error!(tenant = %self.entry.name, cause = %error, "refused");
        }
        self.entry.phase.send_replace(phase);
        self.retry(at_least)
    }

    pub(super) fn stand_down(&mut self, head: &Head) -> Next {
        // The folder is a mirror's business from here on: it is kept current and its owner watched, or it is removed.
        self.env.mirrors.hold(head);
        if !head.is_deleted() && self.env.answers_for(&head.descriptor().owner) {
            self.env.lost_to_clone.send_replace(());
            return self.leave(Phase::Fenced(owned_by(head)));
        }
        self.leave(Phase::Elsewhere)
    }

    pub(super) fn leave(&mut self, phase: Phase) -> Next {
        self.entry.phase.send_replace(phase);
        self.close_sessions();
        self.backoff.reset();
        Next::Rest
    }

    pub(super) fn close_sessions(&mut self) {
        if let Some(access) = self.access.take() {
            access.give_way_to(None);
        }
    }
}

pub(super) fn owned_by(head: &Head) -> String {
    let (generation, owner) = (head.generation().number, &head.descriptor().owner);
    format!("generation {generation} owns the tenant, on {} at {}", owner.host, owner.address)
}
