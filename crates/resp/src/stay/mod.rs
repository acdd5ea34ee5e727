//! What a tenant's connections share for one stay at this owner. None of it is stored, or passed to the next.

pub mod hub;
pub mod lines;
mod lockers;
mod lookout;
pub mod mailbox;
pub mod roll;
mod scripts;

use std::{sync::Arc, time::Duration};

use keelbox_enclave::Session;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::task_tracker::TaskTrackerToken;

pub use self::lookout::Lookout;
use self::{
    hub::{Hub, Subscriber},
    lines::Lines,
    lockers::Lockers,
    mailbox::Presence,
};
use crate::runner::Watching;

/// For how long an owner keeps things for a client that is on its way. A client finds it within a few seconds, even from an
/// owner that has hung or been replaced unawares.
const ARRIVAL_LIMIT: Duration = Duration::from_secs(15);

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
    pub roll: Arc<roll::Roll>,
    pub scripts: scripts::Unstored,
    /// Those that other clients have run while they could not be stored.
    pub put_off_scripts: scripts::Unstored,
    pub scripts_in_use: crate::keyspace::ScriptsInUse,
    pub absentees: Lockers<Absentee>,
    pub watches: Lockers<Watching>,
    post: lookout::Post,
}

/// A subscriber between two runners. Its mailbox goes on filling.
pub struct Absentee {
    pub subscriber: Arc<Subscriber>,
    pub _presence: Option<Presence>,
    /// Holds the tenant's next planned change up.
    pub _expected: TaskTrackerToken,
}

impl Stay {
    pub fn new(budgets: &Budgets, tenant: &keelbox_chain::TenantName, first_generation: u64) -> Arc<Self> {
        Arc::new(Self {
            lines: Arc::default(),
            roll: roll::Roll::new(tenant.clone()),
            hub: Arc::new(Hub::new(budgets.openings.clone(), first_generation)),
            scripts: scripts::Unstored::new(budgets.scripts.clone()),
            put_off_scripts: scripts::Unstored::new(budgets.scripts.clone()),
            scripts_in_use: Default::default(),
            absentees: Lockers::default(),
            watches: Lockers::default(),
            post: Default::default(),
        })
    }

    /// Gives up the messages that it keeps for subscribers who are on their way, since their room is needed.
    pub fn forget_kept_messages(&self) {
        self.hub.forget_delivered();
        self.absentees.empty_if(|it| it.subscriber.mailbox.is_behind());
    }

    pub fn forget_overdue(&self, now: Instant) {
        self.hub.end_opening_if_due(now);
        self.absentees.empty_overdue(now);
        self.watches.empty_overdue(now);
    }

    pub fn lookout(&self, session: &Session) -> Lookout {
        self.post.join(session)
    }
}
