//! Bounds the memory that one tenant's large uploads, downloads, documents and listings hold.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_chain::TenantName;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::error::{Failure, Result, unavailable};

/// About what one stream holds, however long it is.
const STREAM_BYTES: u64 = 8 << 20;
/// For all of one tenant's transfers.
const TENANT_BYTES: usize = 512 << 20;
/// A transfer this small costs no more than its connection's buffers, and is not counted.
const FREE_BYTES: u64 = 64 << 10;
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Transfers(Mutex<HashMap<TenantName, Arc<Semaphore>>>);

/// Held for as long as a transfer runs.
pub type Permit = Option<OwnedSemaphorePermit>;

impl Transfers {
    /// Waits for room for a transfer of `len` bytes.
    pub async fn admit(&self, tenant: &TenantName, len: u64) -> Result<Permit> {
        let Some((budget, cost)) = self.cost(tenant, len) else { return Ok(None) };
        match timeout(PATIENCE, budget.acquire_many_owned(cost)).await {
            Ok(Ok(permit)) => Ok(Some(permit)),
            _ => Err(crowded()),
        }
    }

    /// For bytes that are in memory already, and so must not wait.
    pub fn admit_at_once(&self, tenant: &TenantName, len: u64) -> Result<Permit> {
        let admit = |(budget, cost): (Arc<Semaphore>, _)| budget.try_acquire_many_owned(cost);
        self.cost(tenant, len).map(admit).transpose().map_err(|_| crowded())
    }

    fn cost(&self, tenant: &TenantName, len: u64) -> Option<(Arc<Semaphore>, u32)> {
        (len > FREE_BYTES).then(|| {
            let mut budgets = self.0.lock();
            budgets.retain(|_, budget| Arc::strong_count(budget) > 1);
            let budget =
                budgets.entry(tenant.clone()).or_insert_with(|| Arc::new(Semaphore::new(TENANT_BYTES)));
            (budget.clone(), len.min(STREAM_BYTES) as u32)
        })
    }
}

fn crowded() -> Failure {
    unavailable("TRYAGAIN", "the tenant has too many transfers under way").into()
}

/// Bytes that keep a permit until they have been sent.
pub fn counted(bytes: Bytes, permit: Permit) -> Bytes {
    struct Counted {
        bytes: Bytes,
        _permit: Permit,
    }
    impl AsRef<[u8]> for Counted {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Counted { bytes, _permit: permit })
}
