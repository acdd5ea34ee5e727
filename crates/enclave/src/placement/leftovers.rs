//! Removing folders that this host stopped holding while it was down.
//!
//! No head names the host any more, so only the disk knows of them.

use std::time::Duration;

use keelbox_chain::TenantName;
use tokio::time::sleep;

use crate::{Enclave, State};

const FIRST_LOOK: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(600);

impl Enclave {
    pub(super) async fn clear_leftovers(self) {
        let host = &self.host;
        sleep(host.machine.jitter(FIRST_LOOK)).await;
        loop {
            let store = host.store.clone();
            for name in host.machine.blocking(move || store.tenants()).await.unwrap_or_default() {
                self.clear_folder(name).await;
            }
            sleep(host.machine.jitter(LOOK_EVERY)).await;
        }
    }

    async fn clear_folder(&self, name: TenantName) -> Option<()> {
        let (host, store, folder) = (&self.host, self.host.store.clone(), name.clone());
        // Listed before the head is read, so that any other id is older than the head's.
        let mut ids = host.machine.blocking(move || store.ids(&folder)).await.ok()?;
        let held = host.mirrors.held(&name);
        if ids.iter().all(|&id| held.iter().any(|held| held.head.tenant() == id)) {
            return None;
        }
        let head = host.head(&name).await.ok()?;
        host.mirrors.hold(&head);
        // While a tenant is refused, nothing in its folder changes.
        if self.report_of(&name).is_some_and(|report| report.state != State::Serving) {
            return None;
        }
        ids.retain(|&id| id != head.tenant());
        let store = host.store.clone();
        host.machine.blocking(move || ids.into_iter().try_for_each(|id| store.destroy(&name, id))).await.ok()
    }
}
