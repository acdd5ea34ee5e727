//! What a tenant's connections share for one stay at this owner. None of it is stored, or passed to the next.

pub mod hub;
pub mod lines;
pub mod mailbox;
mod scripts;

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use keelbox_enclave::Session;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use self::{hub::Hub, lines::Lines};

const LOOKOUT_PAUSE: Duration = Duration::from_secs(2);

/// Bounds what all of a host's stays keep beyond their clients' requests.
pub struct Budgets {
    openings: hub::Budget,
    scripts: Arc<Mutex<scripts::Texts>>,
}

impl Budgets {
    /// For a host that has `memory_bytes` for its clients.
    pub fn new(memory_bytes: usize) -> Self {
        let scripts = Arc::new(Mutex::new(scripts::Texts::new(memory_bytes / 16)));
        Self { openings: hub::Budget::new(memory_bytes / 4), scripts }
    }
}

pub struct Stay {
    pub lines: Arc<Lines>,
    pub hub: Arc<Hub>,
    pub scripts: scripts::Unstored,
    lookout: Mutex<Weak<AbortOnDropHandle<()>>>,
}

/// An idle owner does not learn that it has been replaced, and its clients would wait there for ever. While any of them
/// holds this, it asks the ledger now and then.
pub type Lookout = Arc<AbortOnDropHandle<()>>;

impl Stay {
    pub fn new(budgets: &Budgets) -> Arc<Self> {
        Arc::new(Self {
            lines: Arc::default(),
            hub: Arc::new(Hub::new(budgets.openings.clone())),
            scripts: scripts::Unstored::new(budgets.scripts.clone()),
            lookout: Mutex::default(),
        })
    }

    pub fn lookout(&self, session: &Session) -> Lookout {
        let shared = &mut *self.lookout.lock();
        shared.upgrade().unwrap_or_else(|| {
            let session = session.for_upkeep();
            let lookout = Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
                loop {
                    tokio::time::sleep(LOOKOUT_PAUSE).await;
                    // A fence ends the session.
                    let _ = session.check().await;
                }
            })));
            *shared = Arc::downgrade(&lookout);
            lookout
        })
    }
}
