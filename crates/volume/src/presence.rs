//! Which sessions have a run connected here, so that another run can say whom it has taken a volume from.

use std::{collections::BTreeMap, sync::Arc};

use keelbox_enclave::Session;
use parking_lot::Mutex;

use crate::holder::SessionId;

/// How many connections each has, by its tenant's name and its own.
#[derive(Default)]
pub struct Presences(Mutex<BTreeMap<Key, usize>>);

type Key = (String, [u8; 16]);

/// It ends when this is dropped.
pub struct Presence(Arc<Presences>, Key);

impl Presences {
    pub fn add(self: &Arc<Self>, tenant: &Session, run: SessionId) -> Presence {
        *self.0.lock().entry(key(tenant, run)).or_default() += 1;
        Presence(self.clone(), key(tenant, run))
    }

    pub fn has(&self, tenant: &Session, run: SessionId) -> bool {
        self.0.lock().contains_key(&key(tenant, run))
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        if let Some(count @ 2..) = all.remove(&self.1) {
            all.insert(self.1.clone(), count - 1);
        }
    }
}

fn key(tenant: &Session, run: SessionId) -> Key {
    (tenant.name().as_str().into(), run.0)
}
