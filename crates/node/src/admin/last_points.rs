//! Getting a tenant's last writes into the archive before it is deleted.
//!
//! No host can call an archiver, so one that runs keeps asking which tenants wait for it. All of this lapses unless it is
//! asked for again, so a deletion that is given up leaves nothing behind.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{TenantId, TenantName};
use keelbox_enclave::{
    Enclave, Error,
    admin::{LastPoint, Mark},
};
use keelbox_ledger_client::{ArchiveId, MAX_ARCHIVES};
use keelbox_seal::Power;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, timeout};

use super::{Caller, changes::Changes};

/// For how long one request holds the tenant's writes.
const HOLD: Duration = Duration::from_secs(10);
/// For how long one request hurries the archivers.
const URGENT: Duration = Duration::from_secs(5);
/// An operator waits only so long for an answer.
const ANSWER: Duration = Duration::from_millis(500);

pub(super) struct LastPoints {
    enclave: Enclave,
    changes: Changes,
    awaited: Mutex<BTreeMap<TenantName, Awaited>>,
}

struct Awaited {
    tenant: TenantId,
    asked_at: Instant,
    /// What each archive has since been said to have.
    stored: BTreeMap<ArchiveId, Mark>,
}

impl LastPoints {
    pub fn new(enclave: Enclave, changes: Changes) -> Self {
        Self { enclave, changes, awaited: Mutex::default() }
    }

    /// For an archiver.
    pub fn awaited(&self, archive: ArchiveId) -> Vec<(TenantName, TenantId)> {
        self.changes.note_running(archive);
        self.current()
            .iter()
            .filter(|(_, it)| it.asked_at.elapsed() < URGENT)
            .map(|(name, it)| (name.clone(), it.tenant))
            .collect()
    }

    fn current(&self) -> MutexGuard<'_, BTreeMap<TenantName, Awaited>> {
        let mut awaited = self.awaited.lock();
        awaited.retain(|_, it| it.asked_at.elapsed() < HOLD);
        awaited
    }

    pub fn note_stored(&self, archive: ArchiveId, points: &[(TenantName, Mark, Duration)]) {
        let mut awaited = self.current();
        for (name, mark, _) in points {
            if let Some(it) = awaited.get_mut(name).filter(|it| it.stored.len() <= MAX_ARCHIVES) {
                it.stored.insert(archive, *mark);
            }
        }
    }

    /// Has the archivers tell this host of the tenant, and gives what they have told.
    fn ask_archivers(&self, name: TenantName, tenant: TenantId) -> BTreeMap<ArchiveId, Mark> {
        let mut awaited = self.current();
        let stored = awaited.remove(&name).map(|it| it.stored).unwrap_or_default();
        awaited.insert(name, Awaited { tenant, asked_at: Instant::now(), stored: stored.clone() });
        stored
    }

    pub async fn ask_for(
        &self,
        caller: Caller,
        (name, id): (TenantName, TenantId),
        mark: Mark,
        archives: &[ArchiveId],
    ) -> Result<LastPoint, Error> {
        caller.peer.require(Power::Operate).map_err(Error::Refused)?;
        // What an archiver said before the deletion began does not count, since its archive may have been put back.
        let stored = self.ask_archivers(name.clone(), id);
        let is_stored = |mark| archives.iter().all(|it| stored.get(it) == Some(&mark));
        let Some(tenant) = self.enclave.known(&name).filter(|_| self.changes.mark_of(&name, id).is_some())
        else {
            return Ok(LastPoint::Unserved { is_stored: is_stored(mark) });
        };
        let env = self.enclave.env().clone();
        // It outlasts this answer, so a slow tenant is further on at the next.
        let hold = tokio::spawn(timeout(HOLD, async move {
            caller.confirm(&env, Some(tenant.name())).await?;
            tenant.hold_for_deletion(HOLD).await
        }));
        let _ = timeout(ANSWER, hold).await;
        let is_still = self.enclave.known(&name).is_some_and(|tenant| tenant.rests_for_deletion(HOLD / 2));
        let is_done = is_still && is_stored(mark) && self.changes.mark_of(&name, id).is_some_and(is_stored);
        Ok(if is_done { LastPoint::Stored } else { LastPoint::Awaited })
    }
}
