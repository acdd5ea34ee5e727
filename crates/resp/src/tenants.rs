//! What the connections of one tenant share.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_chain::{Digest, TenantId};
use keelbox_enclave::{Env, Session};
use keelbox_script::Pool;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    cursors::{AllCursors, Cursors},
    keyspace::Timeline,
    stay::{Budgets, Stay},
    sweeper::Sweeper,
};

/// A tenant's cursors outlive its last connection by this long, unless it leaves or its clients' secrets end first.
const IDLE_LIMIT: Duration = Duration::from_secs(30 * 60);
const POLL: Duration = Duration::from_secs(2);

pub struct Shared {
    pub cursors: Cursors,
    pub timeline: Timeline,
    pub sweeper: Sweeper,
    pub sandboxes: keelbox_script::Tenant,
}

pub struct Tenants {
    cursors: AllCursors,
    budgets: Budgets,
    sandboxes: Arc<Pool>,
    /// By id, so that a new tenant with an old name inherits nothing.
    shared: Mutex<BTreeMap<TenantId, Entry>>,
}

struct Entry {
    shared: Arc<Shared>,
    stay: Arc<Stay>,
    used: Instant,
    /// The end of the stay.
    ending: CancellationToken,
    /// The end of the sessions of each secret that may have cursors, by its digest.
    users: BTreeMap<Digest, CancellationToken>,
}

impl Entry {
    fn drop_unusable_cursors(&mut self) {
        let ended = self.users.extract_if(.., |_, ending| ending.is_cancelled()).count();
        if ended > 0 && self.users.is_empty() {
            self.shared.cursors.clear();
        }
    }
}

impl Tenants {
    pub fn new(env: &Env) -> Self {
        let memory_bytes = env.limits.client_memory_bytes;
        // No tenant has an empty name.
        let sandboxes = Pool::new(env.shares.of(""), memory_bytes);
        Self {
            cursors: AllCursors::new(memory_bytes),
            budgets: Budgets::new(memory_bytes),
            sandboxes,
            shared: Mutex::default(),
        }
    }

    pub fn shared(&self, session: &Session) -> Arc<Shared> {
        self.with_entry(session, |entry| entry.shared.clone())
    }

    /// For a client.
    pub fn join(&self, session: &Session) -> (Arc<Shared>, Arc<Stay>) {
        let user = Digest::of(session.secret().as_str().as_bytes());
        self.with_entry(session, |entry| {
            entry.users.entry(user).or_insert_with(|| session.ending());
            (entry.shared.clone(), entry.stay.clone())
        })
    }

    fn with_entry<T>(&self, session: &Session, read: impl FnOnce(&mut Entry) -> T) -> T {
        let new = || Shared {
            cursors: self.cursors.add(session.machine().clone(), session.share().empty_charge()),
            timeline: Timeline::default(),
            sweeper: Sweeper::default(),
            sandboxes: self.sandboxes.tenant(session.share().clone()),
        };
        let new_stay = || Stay::new(&self.budgets, session.name(), session.tenure().first);
        let mut all = self.shared.lock();
        let new = || Entry {
            shared: Arc::new(new()),
            stay: new_stay(),
            used: Instant::now(),
            ending: session.for_upkeep().ending(),
            users: BTreeMap::new(),
        };
        let entry = all.entry(session.tenant_id()).or_insert_with(new);
        entry.drop_unusable_cursors();
        if entry.ending.is_cancelled() {
            (entry.ending, entry.stay) = (session.for_upkeep().ending(), new_stay());
        }
        entry.used = Instant::now();
        read(entry)
    }

    pub async fn forget_idle_ones(&self) {
        loop {
            sleep(POLL).await;
            let now = Instant::now();
            self.sandboxes.end_idle_sandboxes();
            self.shared.lock().retain(|_, entry| {
                entry.shared.sandboxes.end_idle_sandbox();
                entry.drop_unusable_cursors();
                entry.stay.forget_overdue(now);
                if Arc::strong_count(&entry.shared) > 1 {
                    entry.used = now;
                }
                now < entry.used + IDLE_LIMIT
            });
        }
    }
}
