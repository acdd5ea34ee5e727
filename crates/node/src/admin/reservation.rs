//! A builder's hold on the id of a clone or a recovery, from before its first file until its creation.

use std::sync::Arc;

use keelbox_chain::{Head, TenantId, TenantName};
use keelbox_enclave::{Env, Error, ledger_out_of_reach};
use keelbox_ledger_client::Build;
use tokio::time::timeout;

/// Dropping it abandons the build, and the hosts then remove its files. That changes nothing once the creation has landed.
pub(super) struct Reservation {
    env: Arc<Env>,
    unfinished: Option<(TenantName, TenantId)>,
}

impl Reservation {
    pub async fn make(env: &Arc<Env>, draft: &Head) -> Result<Self, Error> {
        let (name, tenant) = (&draft.descriptor().name, draft.tenant());
        let reservation = Self { env: env.clone(), unfinished: Some((name.clone(), tenant)) };
        match timeout(env.limits.boot_wait, env.ledger.reserve(name, tenant, env.me.run)).await {
            Ok(Some(Build::Begun(_))) => Ok(reservation),
            Ok(Some(Build::Abandoned)) => Err(Error::try_again("another host has taken this one for dead")),
            Ok(None) => Err(Error::try_again("the ledger's disk is full")),
            Err(_) => Err(ledger_out_of_reach()),
        }
    }

    /// The creation has landed.
    pub fn finish(mut self) {
        self.unfinished = None;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let (Some((name, tenant)), env) = (self.unfinished.take(), self.env.clone()) else { return };
        // A process that is ending leaves this to the holders.
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        runtime.spawn(async move {
            env.ledger.abandon(&name, tenant).await;
            env.mirrors.suspect(&name, tenant);
        });
    }
}
