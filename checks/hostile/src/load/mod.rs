//! The workload: pipelined record requests and file transfers, through any host, all recorded.

mod archive;
mod expiry;
mod files;
mod listing;
mod read_back;
mod records;
mod request;

pub use archive::Archivers;
pub use listing::check_listings;
pub use read_back::read_back;

use crate::recorder::Recorder;
use keelbox_history::Tenant;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

const RECORD_CONNECTIONS_PER_TENANT: usize = 6;
const FILE_CONNECTIONS_PER_TENANT: usize = 2;
/// Files are large, so only the first few tenants keep any.
const TENANTS_WITH_FILES: u32 = 4;
const DOZE: Duration = Duration::from_millis(50);

/// What the clients share.
struct Workload {
    recorder: Arc<Recorder>,
    /// The mean time between two requests on one connection.
    gap: Duration,
    stop: CancellationToken,
    surge: Notify,
    writes_in_flight: AtomicU64,
    most_writes_in_flight: AtomicU64,
}

impl Workload {
    /// Waits while the tenant is asleep. Gives false once the load is to stop.
    async fn goes_on(&self, tenant: Tenant) -> bool {
        while self.recorder.account(tenant).asleep.load(Relaxed) && !self.stop.is_cancelled() {
            tokio::time::sleep(DOZE).await;
        }
        !self.stop.is_cancelled()
    }
}

pub struct Load {
    workload: Arc<Workload>,
    clients: JoinSet<()>,
}

impl Load {
    /// `rate` counts record requests per second, over all tenants.
    pub fn start(recorder: &Arc<Recorder>, rate: u32, seed: u64) -> Self {
        let connections = recorder.accounts.len() * RECORD_CONNECTIONS_PER_TENANT;
        let workload = Arc::new(Workload {
            recorder: recorder.clone(),
            gap: Duration::from_secs(connections as u64) / rate,
            stop: CancellationToken::new(),
            surge: Notify::new(),
            writes_in_flight: 0.into(),
            most_writes_in_flight: 0.into(),
        });
        let (mut clients, mut seeds) = (JoinSet::new(), StdRng::seed_from_u64(seed));
        for tenant in recorder.tenants() {
            for _ in 0..RECORD_CONNECTIONS_PER_TENANT {
                clients.spawn(records::client(workload.clone(), tenant, StdRng::from_rng(&mut seeds)));
            }
            for _ in (0..FILE_CONNECTIONS_PER_TENANT).filter(|_| tenant < TENANTS_WITH_FILES) {
                clients.spawn(files::client(workload.clone(), tenant, StdRng::from_rng(&mut seeds)));
            }
        }
        for tenant in recorder.tenants() {
            clients.spawn(expiry::client(workload.clone(), tenant, StdRng::from_rng(&mut seeds)));
        }
        Self { workload, clients }
    }

    /// Makes every connection send a full pipeline at once.
    pub fn surge(&self) {
        self.workload.surge.notify_waiters();
    }

    /// Waits until every request has its outcome. Gives the most writes that were in flight at once.
    pub async fn stop(self) -> u64 {
        self.workload.stop.cancel();
        self.clients.join_all().await;
        self.workload.most_writes_in_flight.load(Relaxed)
    }
}

pub fn millis(rng: &mut impl Rng, range: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range))
}
