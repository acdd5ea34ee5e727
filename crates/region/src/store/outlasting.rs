//! The disk that transfers hold after their generation has ended. It counts against the limits of each later one.

use std::{collections::BTreeMap, sync::Arc};

use keelbox_chain::{SegmentId, TenantId};
use parking_lot::Mutex;

/// Each has a limit of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Transfer {
    Upload,
    DownloadOfDeleted,
}

/// For all the tenants of a host. Cheap to clone.
#[derive(Clone, Default)]
pub struct Outlasting(Arc<Mutex<BTreeMap<(TenantId, Transfer), Segments>>>);

/// Each with its bytes, and the number of generations whose transfers hold it. It counts once.
type Segments = BTreeMap<SegmentId, (u64, usize)>;

/// A segment counts until this is dropped.
pub struct Counted {
    all: Outlasting,
    key: (TenantId, Transfer),
    segment: SegmentId,
}

impl Outlasting {
    /// In the segments for which `counts` is true.
    pub fn bytes(&self, tenant: TenantId, transfer: Transfer, counts: impl Fn(SegmentId) -> bool) -> u64 {
        let all = self.0.lock();
        let segments = all.get(&(tenant, transfer)).into_iter().flatten();
        segments.filter(|(segment, _)| counts(**segment)).map(|(_, (bytes, _))| bytes).sum()
    }

    pub fn count(&self, tenant: TenantId, transfer: Transfer, segment: SegmentId, bytes: u64) -> Counted {
        let all = &mut *self.0.lock();
        let counted = all.entry((tenant, transfer)).or_default().entry(segment).or_default();
        *counted = (counted.0.max(bytes), counted.1 + 1);
        Counted { all: self.clone(), key: (tenant, transfer), segment }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let all = &mut *self.all.0.lock();
        let segments = all.entry(self.key).or_default();
        if let Some((bytes, holders @ 2..)) = segments.remove(&self.segment) {
            segments.insert(self.segment, (bytes, holders - 1));
        }
        if segments.is_empty() {
            all.remove(&self.key);
        }
    }
}
