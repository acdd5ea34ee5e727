//! Getting a tenant's last writes into the archive before it is deleted.
//!
//! No host can call an archiver, so one that runs keeps asking which tenants wait for it. All of this lapses unless it is
//! asked for again, so a deletion that is given up leaves nothing behind.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{TenantId, TenantName};
use keelbox_enclave::{Enclave, Error, admin::LastPoint};
use keelbox_seal::Power;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{
    Caller,
    changes::{Changes, MAX_ARCHIVES},
};

/// An archiver counts as running for this long after it has asked, which covers its restart.
const RUNNING: Duration = Duration::from_secs(10);
/// By when an archiver has found a host that has started.
const FOUND: Duration = Duration::from_secs(3);
/// For how long one request holds the tenant's writes.
const HOLD: Duration = Duration::from_secs(10);
/// An operator waits only so long for an answer.
const ANSWER: Duration = Duration::from_millis(500);

pub(super) struct LastPoints {
    enclave: Enclave,
    changes: Changes,
    began: Instant,
    /// For each archive.
    asked_at: Mutex<BTreeMap<[u8; 16], Instant>>,
    /// When each was last asked for.
    awaited: Mutex<BTreeMap<TenantName, Instant>>,
}

impl LastPoints {
    pub fn new(enclave: Enclave, changes: Changes) -> Self {
        Self {
            enclave,
            changes,
            began: Instant::now(),
            asked_at: Mutex::default(),
            awaited: Mutex::default(),
        }
    }

    /// The archives whose archivers run.
    fn running(&self) -> Vec<[u8; 16]> {
        let mut asked_at = self.asked_at.lock();
        asked_at.retain(|_, at| at.elapsed() < RUNNING);
        asked_at.keys().copied().collect()
    }

    /// For an archiver.
    pub fn awaited(&self, archive: [u8; 16]) -> Vec<TenantName> {
        if self.running().iter().filter(|other| **other != archive).count() < MAX_ARCHIVES {
            self.asked_at.lock().insert(archive, Instant::now());
        }
        let mut awaited = self.awaited.lock();
        awaited.retain(|_, since| since.elapsed() < HOLD);
        awaited.keys().cloned().collect()
    }

    pub async fn ask_for(&self, caller: Caller, name: TenantName, id: TenantId) -> Result<LastPoint, Error> {
        caller.peer.require(Power::Operate).map_err(Error::Refused)?;
        let archives = self.running();
        if archives.is_empty() {
            // A tenant in its first generation is no older than this process.
            let is_new = self.enclave.known(&name).and_then(|tenant| tenant.generation()) == Some(1);
            let is_sure = is_new || self.began.elapsed() >= FOUND;
            return Ok(if is_sure { LastPoint::NoArchiver } else { LastPoint::TooSoonToTell });
        }
        let Some(tenant) =
            self.enclave.known(&name).filter(|_| self.changes.is_stored(&name, id, &archives).is_some())
        else {
            return Ok(LastPoint::Unserved);
        };
        let env = self.enclave.env().clone();
        // It outlasts this answer, so a slow tenant is further on at the next.
        let hold = tokio::spawn(timeout(HOLD, async move {
            caller.confirm(&env, Some(tenant.name())).await?;
            tenant.hold_for_deletion(HOLD).await
        }));
        let _ = timeout(ANSWER, hold).await;
        let is_still = self.enclave.known(&name).is_some_and(|tenant| tenant.rests_for_deletion(HOLD / 2));
        if is_still && self.changes.is_stored(&name, id, &archives) == Some(true) {
            self.awaited.lock().remove(&name);
            return Ok(LastPoint::Stored);
        }
        self.awaited.lock().insert(name, Instant::now());
        Ok(LastPoint::Awaited)
    }
}
