//! The disk that transfers hold after their generation has ended. It counts against the limits of each later one.

use std::{collections::BTreeMap, sync::Arc};

use keelbox_chain::TenantId;
use parking_lot::Mutex;

/// Each has a limit of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Transfer {
    Upload,
    DownloadOfDeleted,
}

/// For all the tenants of a host. Cheap to clone.
#[derive(Clone, Default)]
pub struct Outlasting(Arc<Mutex<BTreeMap<(TenantId, Transfer), u64>>>);

/// Bytes that count until this is dropped.
pub struct Counted {
    all: Outlasting,
    key: (TenantId, Transfer),
    bytes: u64,
}

impl Outlasting {
    pub fn bytes(&self, tenant: TenantId, transfer: Transfer) -> u64 {
        self.0.lock().get(&(tenant, transfer)).copied().unwrap_or(0)
    }

    pub fn count(&self, tenant: TenantId, transfer: Transfer, bytes: u64) -> Counted {
        *self.0.lock().entry((tenant, transfer)).or_default() += bytes;
        Counted { all: self.clone(), key: (tenant, transfer), bytes }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let all = &mut *self.all.0.lock();
        let left_bytes = all.remove(&self.key).unwrap_or(0) - self.bytes;
        all.extend((left_bytes > 0).then_some((self.key, left_bytes)));
    }
}
