//! The files of a clone or a recovery that has not been created.

use std::time::Duration;

use keelbox_chain::{RunId, TenantId, TenantName};
use keelbox_ledger_client::{Build, Disposal, protocol::FIRST_GROUP};
use keelbox_machine::{Backoff, level::Level};
use keelbox_store::Error;
use tokio::time::{Instant, sleep};

use super::Leftovers;

/// A builder that the ledger has not heard for this long is taken for dead. A wrong guess costs it a new try.
const STALE: Duration = Duration::from_secs(15);
const RETRY: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(5));

impl Leftovers {
    /// Waits for as long as the tenant is being built, and says whether its files are then needless. Until then they are
    /// no leftover, so `since` moves on.
    pub(super) async fn is_abandoned(
        &self,
        name: &TenantName,
        tenant: TenantId,
        since: &mut Instant,
    ) -> Result<bool, Error> {
        let (ledger, mut retry) = (&self.host.ledger, RETRY);
        if !self.host.machine.levels.allow(Level::NINE) || self.has_lived(name, tenant).await? {
            return Ok(false);
        }
        loop {
            let build = ledger.build(name, tenant).await;
            let is_stale = matches!(build, Some(Build::Begun(builder)) if self.is_stale(builder).await);
            match Disposal::of(build, self.has_lived(name, tenant).await?, is_stale) {
                Disposal::Keep => return Ok(false),
                Disposal::Remove => return Ok(true),
                Disposal::Abandon => _ = ledger.abandon(name, tenant).await,
                Disposal::Wait => {
                    sleep(self.host.machine.jitter(retry.pause())).await;
                    *since = Instant::now();
                }
            }
        }
    }

    /// Every host attends the first group.
    async fn is_stale(&self, builder: RunId) -> bool {
        builder != self.host.me.run
            && self.host.ledger.silence(FIRST_GROUP, &[builder]).await.iter().any(|it| *it >= STALE)
    }

    /// Whether this host may have seen a head of the tenant, or may have anything that one of its generations wrote.
    async fn has_lived(&self, name: &TenantName, tenant: TenantId) -> Result<bool, Error> {
        let is_seen = || !self.host.heads.seen.whole().is_ok_and(|it| it.of_tenant(name, tenant).is_empty());
        if is_seen() || self.host.log.has_unread() {
            return Ok(true);
        }
        let (store, owned) = (self.host.log.store().clone(), name.clone());
        let segments = self.host.machine.blocking(move || store.segments_of(&owned, tenant)).await?;
        Ok(segments.iter().any(|it| !it.is_of_restore()) || is_seen())
    }
}
