//! What the connections of one tenant share, and those of one host.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_enclave::Session;
use keelbox_machine::Machine;
use parking_lot::Mutex;

use crate::{
    budget::{Budget, Usage},
    bulky::Bulky,
    scan::Cursors,
};

/// A tenant's cursors outlive its last connection by between one and two of these.
const SWEEP_PERIOD: Duration = Duration::from_secs(30 * 60);

pub struct Shared {
    pub cursors: Cursors,
    pub bulky: Bulky,
    usage: Usage,
}

#[derive(Default)]
pub struct Tenants {
    /// By name and a digest of the secret, so that a new tenant with an old name inherits nothing. The flag says
    /// that it was in use since the last sweep.
    shared: Mutex<BTreeMap<Identity, (Arc<Shared>, bool)>>,
    usage: Usage,
}

type Identity = (keelbox_chain::TenantName, keelbox_chain::Digest);

impl Tenants {
    pub fn join(&self, session: &Session) -> (Arc<Shared>, Budget) {
        let identity =
            (session.name().clone(), keelbox_chain::Digest::of(session.secret().as_str().as_bytes()));
        let new = || Shared {
            cursors: Cursors::new(Machine::clone(session.machine())),
            bulky: Bulky::default(),
            usage: Usage::default(),
        };
        let mut all = self.shared.lock();
        let (shared, was_used) = all.entry(identity).or_insert_with(|| (Arc::new(new()), true));
        *was_used = true;
        (shared.clone(), Budget::new(shared.usage.clone(), self.usage.clone()))
    }

    pub async fn forget_idle_ones(&self) {
        loop {
            tokio::time::sleep(SWEEP_PERIOD).await;
            self.shared
                .lock()
                .retain(|_, (shared, was_used)| std::mem::replace(was_used, Arc::strong_count(shared) > 1));
        }
    }
}
