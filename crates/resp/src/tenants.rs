//! What the connections of one tenant share.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_chain::{Digest, TenantName};
use keelbox_enclave::Session;
use parking_lot::Mutex;

use crate::{cursors::Cursors, keyspace::Timeline, sweeper::Sweeper};

/// A tenant's cursors outlive its last connection by between one and two of these.
const IDLE_PERIOD: Duration = Duration::from_secs(30 * 60);

pub struct Shared {
    pub cursors: Cursors,
    pub timeline: Timeline,
    pub sweeper: Sweeper,
}

#[derive(Default)]
pub struct Tenants {
    /// By name and a digest of the secret, so that a new tenant with an old name inherits nothing. The flag says
    /// that it was in use during the last period.
    shared: Mutex<BTreeMap<Identity, (Arc<Shared>, bool)>>,
}

type Identity = (TenantName, Digest);

impl Tenants {
    pub fn shared(&self, session: &Session) -> Arc<Shared> {
        let identity = (session.name().clone(), Digest::of(session.secret().as_str().as_bytes()));
        let new = || Shared {
            cursors: Cursors::new(session.machine().clone(), session.share().empty_charge()),
            timeline: Timeline::default(),
            sweeper: Sweeper::default(),
        };
        let mut all = self.shared.lock();
        let (shared, was_used) = all.entry(identity).or_insert_with(|| (Arc::new(new()), true));
        *was_used = true;
        shared.clone()
    }

    pub async fn forget_idle_ones(&self) {
        loop {
            tokio::time::sleep(IDLE_PERIOD).await;
            self.shared
                .lock()
                .retain(|_, (shared, was_used)| std::mem::replace(was_used, Arc::strong_count(shared) > 1));
        }
    }
}
