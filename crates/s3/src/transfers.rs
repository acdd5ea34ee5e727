//! Bounds the memory that one tenant's large uploads and downloads hold.

use std::{collections::HashMap, sync::Arc, time::Duration};

use keelbox_chain::TenantName;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::error::{Result, unavailable};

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
        if len <= FREE_BYTES {
            return Ok(None);
        }
        let budget = {
            let mut budgets = self.0.lock();
            budgets.retain(|_, budget| Arc::strong_count(budget) > 1);
            budgets.entry(tenant.clone()).or_insert_with(|| Arc::new(Semaphore::new(TENANT_BYTES))).clone()
        };
        match timeout(PATIENCE, budget.acquire_many_owned(len.min(STREAM_BYTES) as u32)).await {
            Ok(Ok(permit)) => Ok(Some(permit)),
            _ => Err(unavailable("TRYAGAIN", "the tenant has too many transfers under way").into()),
        }
    }
}
