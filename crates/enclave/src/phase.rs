//! Where a tenant is in its life cycle. The life cycle writes it, and sessions and reports read it.

use std::sync::{Arc, atomic::AtomicBool};

use keelbox_chain::{Head, TenantName};
use keelbox_region::Mismatch;
use tokio::{
    sync::{Notify, RwLock, Semaphore, watch},
    time::Instant,
};

use crate::{env::Env, serving::Serving, stall::Stall};

/// What a tenant keeps from one generation to the next.
pub(crate) struct Entry {
    pub name: TenantName,
    pub env: Arc<Env>,
    /// A transaction runs with this borrowed. To borrow it again there deadlocks with a change of phase.
    pub phase: watch::Sender<Phase>,
    /// The generation that last began to serve.
    pub newest: parking_lot::Mutex<std::sync::Weak<Serving>>,
    /// The last head that somebody has shown to this enclave, for a wait that it makes pointless.
    pub noticed: watch::Sender<Option<Head>>,
    /// Tells a boot that a client is waiting for it.
    pub wanted: Notify,
    pub sessions: Arc<Semaphore>,
    pub disk_jobs: Arc<Semaphore>,
    /// Shared by the writes that could not be sent on to a successor. A reload takes it before it drains the tenant.
    pub uploads: Arc<RwLock<()>>,
    pub stall: Stall,
    /// The next boot reads every live block: one was bad, or `--verify full` has yet to be satisfied.
    pub is_unproven: AtomicBool,
    /// The generation that takes no more requests, and still owes replies.
    pub draining: parking_lot::Mutex<Option<Arc<Serving>>>,
}

#[derive(Clone)]
pub(crate) enum Phase {
    /// Between generations. Requests wait until `patience` runs out.
    Booting {
        patience: Instant,
        why: String,
    },
    /// The disk lacks the anchored version, and another copy may have it.
    Healing {
        why: String,
        mismatch: Mismatch,
    },
    Serving(Arc<Serving>),
    Refused {
        why: String,
        mismatch: Option<Mismatch>,
    },
    /// A clone of this host owns the tenant.
    Fenced(String),
    /// Another host owns the tenant, or it is deleted.
    Elsewhere,
    /// The enclave is shutting down.
    Stopped,
}

impl Entry {
    pub fn booting(&self, why: impl ToString) -> Phase {
        Phase::Booting { patience: Instant::now() + self.env.limits.boot_wait, why: why.to_string() }
    }
}
