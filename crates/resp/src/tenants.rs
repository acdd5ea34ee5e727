//! What the connections of one tenant share.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_chain::{Digest, TenantName};
use keelbox_enclave::Session;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    cursors::{AllCursors, Cursors},
    keyspace::Timeline,
    sweeper::Sweeper,
};

/// A tenant's cursors outlive its last connection by this long, unless it leaves or its secret changes first.
const IDLE_LIMIT: Duration = Duration::from_secs(30 * 60);
const POLL: Duration = Duration::from_secs(2);

pub struct Shared {
    pub cursors: Cursors,
    pub timeline: Timeline,
    pub sweeper: Sweeper,
}

pub struct Tenants {
    cursors: AllCursors,
    /// By name and a digest of the secret, so that a new tenant with an old name inherits nothing.
    shared: Mutex<BTreeMap<Identity, Entry>>,
}

type Identity = (TenantName, Digest);

struct Entry {
    shared: Arc<Shared>,
    used: Instant,
    /// The end of the sessions to which the cursors belong.
    ending: CancellationToken,
}

impl Tenants {
    pub fn new(client_memory_bytes: usize) -> Self {
        Self { cursors: AllCursors::new(client_memory_bytes), shared: Mutex::default() }
    }

    pub fn shared(&self, session: &Session) -> Arc<Shared> {
        let identity = (session.name().clone(), Digest::of(session.secret().as_str().as_bytes()));
        let new = || Shared {
            cursors: self.cursors.add(session.machine().clone(), session.share().empty_charge()),
            timeline: Timeline::default(),
            sweeper: Sweeper::default(),
        };
        let mut all = self.shared.lock();
        let new = || Entry { shared: Arc::new(new()), used: Instant::now(), ending: session.ending() };
        let entry = all.entry(identity).or_insert_with(new);
        if entry.ending.is_cancelled() {
            entry.shared.cursors.clear();
            entry.ending = session.ending();
        }
        entry.used = Instant::now();
        entry.shared.clone()
    }

    pub async fn forget_idle_ones(&self) {
        loop {
            sleep(POLL).await;
            let now = Instant::now();
            self.shared.lock().retain(|_, entry| {
                if entry.ending.is_cancelled() {
                    entry.shared.cursors.clear();
                }
                if Arc::strong_count(&entry.shared) > 1 {
                    entry.used = now;
                }
                now < entry.used + IDLE_LIMIT
            });
        }
    }
}
