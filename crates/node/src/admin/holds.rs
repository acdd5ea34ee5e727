//! The versions that a host keeps on its disk between an archiver's requests.
//!
//! An archiver is not trusted, so a hold ends with its link, or once it has waited too long, and a tenant has only a few.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use keelbox_chain::{Extent, Point, TenantId};
use keelbox_enclave::Pinned;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

/// How long a hold waits for the next request: at first, and at most. In between it is twice the copy's longest pause.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(600));
/// For all archivers together.
const HOLDS_PER_TENANT: usize = 2;

/// A version that is known to be anchored.
pub(super) struct Vouched {
    pub pinned: Pinned,
    pub point: Point,
}

/// All that the host holds.
pub(super) type Held = Arc<Mutex<Vec<(TenantId, Weak<Vouched>)>>>;

/// One link's unfinished copies.
pub(super) struct Holds {
    of_host: Held,
    copies: Mutex<BTreeMap<TenantId, Paused>>,
}

struct Paused {
    version: Weak<Vouched>,
    reached: Vec<Extent>,
    since: Instant,
    patience: Duration,
    _keeper: AbortOnDropHandle<()>,
}

impl Holds {
    pub fn new(of_host: Held) -> Self {
        Self { of_host, copies: Mutex::default() }
    }

    /// The version to go on with, and the patience for its next hold.
    ///
    /// If the archive has anything but what the last reply left it with, another archiver may have stored a newer point.
    pub fn resume(&self, tenant: TenantId, have: &[Extent]) -> (Option<Arc<Vouched>>, Duration) {
        let Some(paused) = self.copies.lock().remove(&tenant) else { return (None, PATIENCE.0) };
        let patience = (2 * paused.since.elapsed()).clamp(paused.patience, PATIENCE.1);
        (paused.version.upgrade().filter(|_| paused.reached == have), patience)
    }

    pub fn pause(&self, vouched: Arc<Vouched>, reached: Vec<Extent>, patience: Duration) {
        let (tenant, version) = (vouched.point.head.tenant(), Arc::downgrade(&vouched));
        let mut held = self.of_host.lock();
        held.retain(|(_, other)| other.strong_count() > 0 && !other.ptr_eq(&version));
        if held.iter().filter(|(other, _)| *other == tenant).count() >= HOLDS_PER_TENANT {
            return;
        }
        held.push((tenant, version.clone()));
        let _keeper = AbortOnDropHandle::new(tokio::spawn(async move {
            sleep(patience).await;
            drop(vouched);
        }));
        self.copies
            .lock()
            .insert(tenant, Paused { version, reached, since: Instant::now(), patience, _keeper });
    }
}
