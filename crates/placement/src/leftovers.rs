//! Removing folders that this host stopped holding while it was down.
//!
//! No head names the host any more, so only the disk knows of them.

use std::time::Duration;

use keelbox_chain::TenantName;
use tokio::time::sleep;

use crate::Placer;
use keelbox_enclave::{Error, State};

/// The wait for the first look, and after one that could not finish.
const SOON: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(600);

impl Placer {
    pub(crate) async fn clear_leftovers(self) {
        let (env, mut wait) = (&self.env, SOON);
        loop {
            sleep(env.machine.jitter(wait)).await;
            let store = env.store.clone();
            let names = env.machine.blocking(move || store.tenants()).await;
            let mut is_done = names.is_ok();
            for name in names.unwrap_or_default() {
                is_done &= self.clear_folder(name).await.is_some();
            }
            wait = if is_done { LOOK_EVERY } else { SOON };
        }
    }

    /// `None` means that something may be left which a later look can remove.
    async fn clear_folder(&self, name: TenantName) -> Option<()> {
        let (env, store, folder) = (&self.env, self.env.store.clone(), name.clone());
        // Listed before the head is read, so that any other id is older than the head's.
        let mut ids = env.machine.blocking(move || store.ids(&folder)).await.ok()?;
        let held = env.mirrors.held(&name);
        if ids.iter().all(|&id| held.iter().any(|held| held.head.tenant() == id)) {
            return Some(());
        }
        let head = match env.head(&name).await {
            // A ledger that has never heard of the name is no reason to remove anything.
            Err(Error::NoSuchTenant) => return Some(()),
            head => head.ok()?,
        };
        env.mirrors.hold(&head);
        ids.retain(|&id| id != head.tenant());
        if ids.is_empty() {
            return Some(());
        }
        // While a tenant is refused, nothing in its folder changes.
        if self.enclave.report_of(&name).is_some_and(|report| report.state != State::Serving) {
            return None;
        }
        let store = env.store.clone();
        env.machine.blocking(move || ids.into_iter().try_for_each(|id| store.destroy(&name, id))).await.ok()
    }
}
