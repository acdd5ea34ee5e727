//! Changing who holds a tenant that this host serves.

use futures::future::try_join_all;
use keelbox_chain::{Descriptor, FenceKind, Head};
use keelbox_enclave::Error;

use super::handover::require_generation;
use crate::{Placer, planner::Change};

impl Placer {
    /// Books room on the hosts that the change makes holders.
    pub(super) async fn book_for(&self, head: &Head, change: &mut Change) -> Result<(), Error> {
        let held = head.descriptor();
        match change {
            Change::Replace(replacement) => {
                self.book_a_spare(held, replacement, self.tenant_bytes(&held.name)?).await
            }
            Change::Widen(hosts) => {
                let bytes = self.tenant_bytes(&held.name)?;
                let joining = hosts.iter().filter(|host| held.holders().all(|holder| holder != *host));
                try_join_all(joining.map(|host| self.book_on(host, &held.name, bytes))).await.map(drop)
            }
            Change::Narrow { .. } => Ok(()),
        }
    }

    /// Makes the change, unless a fence has come since `seen`, which the decision was based on.
    pub(super) async fn amend(&self, seen: &Head, change: Change, drain: bool) -> Result<Head, Error> {
        let (name, generation) = (&seen.descriptor().name, seen.generation());
        self.require_leader(name).await?;
        let progress = self.enclave.known(name).and_then(|tenant| tenant.mirrored());
        let drain = drain && progress.as_ref().is_none_or(|progress| progress.borrow().writable);
        // This runs again after the drain, when the progress is exact.
        let edit = move |head: &Head, descriptor: &mut Descriptor| {
            require_generation(head, generation)?;
            let is_whole = |host| progress.as_ref().is_some_and(|it| it.borrow().whole.contains(host));
            if matches!(&change, Change::Narrow { whole, .. } if !whole.iter().all(is_whole)) {
                return Err(Error::try_again("a mirror is behind"));
            }
            // Two mirrors can acknowledge writes without the owner, and one cannot.
            let is_owner_whole = progress.as_ref().is_some_and(|it| it.borrow().is_owner_whole);
            if matches!(&change, Change::Narrow { mirrors, .. } if mirrors.len() < 2 && !is_owner_whole) {
                return Err(Error::try_again("the owner's own copy is behind"));
            }
            change.apply(descriptor);
            Ok(())
        };
        let head = if drain {
            self.enclave.amend(name, FenceKind::Boot, edit).await?
        } else {
            self.enclave.claim(name, None, edit).await?
        };
        let Descriptor { mirrors, former, .. } = head.descriptor();
        tracing::info!(tenant = %name, ?mirrors, ?former, "changed the holders");
        Ok(head)
    }
}
