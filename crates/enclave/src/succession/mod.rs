//! A reload: one process of a host gives way to the next, which shares its ports and its disk.
//!
//! To every rule of safety the two are clones, and each tenant changes hands by a fence. All that is here only spares
//! clients the race: the successor asks for each tenant, and the predecessor drains it first. The predecessor then
//! **retires**. It leaves the disk and the fleet alone, and relays for the connections that it has.
//!
//! ```text
//! predecessor   Sole -> Expecting -> GivingWay -> Retired       back to Sole if the successor fails before that
//! successor             Arriving  -> Taking    -> Sole
//! ```

mod port;
mod predecessor;
mod successor;

use std::{collections::BTreeSet, time::Duration};

use keelbox_chain::{Head, Owner, RunId, TenantName};
use keelbox_wire::rpc;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::Instant};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

pub(crate) use self::predecessor::register;
use crate::{Counts, Env};

const SERVICE: &str = "succession";
/// For so long after two processes have run together, the ledger's list may still call their host cloned.
const LISTED_AS_CLONED: Duration = Duration::from_secs(10);

/// What a successor asks of its predecessor. Only two processes of one host speak this, on the same machine.
#[derive(Serialize, Deserialize)]
enum SuccessionRequest {
    /// This run is ready for the ports.
    Begin(RunId),
    /// Drain this tenant, and write its folder.
    Release(TenantName),
    /// What has come of that: the successor's fence, or none.
    Taken(TenantName, Option<Head>),
    /// Retire, unless some tenant is still served.
    Finish,
}

#[derive(Serialize, Deserialize)]
enum SuccessionResponse {
    /// It expects no successor, or does not serve the tenant.
    Declined,
    Noted,
    Released(Head),
    /// Some of the tenants that it still serves.
    Serving(Vec<Head>),
    /// With all that it has counted for bills.
    Retired(Counts),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// It starts while its predecessor serves, and takes no connection and no tenant.
    Arriving,
    Taking,
    Sole,
    /// A successor has been started.
    Expecting,
    /// The successor has the ports, and asks for the tenants.
    GivingWay(RunId),
    Retired,
}

impl Stage {
    fn accepts(self) -> bool {
        matches!(self, Self::Taking | Self::Sole | Self::Expecting)
    }
}

/// Where this process stands among those of its host.
pub struct Succession {
    /// Cancelled when this process retires, which ends all its work on the disk and for the fleet.
    pub retired: CancellationToken,
    /// Cancelled once no earlier process can take the host back, since each has retired or ended.
    pub unrivalled: CancellationToken,
    /// The peer port as this machine reaches it. It leads to whichever process takes connections.
    pub(crate) own_port: String,
    /// The connections of the front ends.
    pub(crate) clients: TaskTracker,
    /// The memory that the host's other processes take out of the cap.
    pub(crate) others_bytes: watch::Sender<u64>,
    stage: watch::Sender<Stage>,
    predecessor: Mutex<Option<rpc::Client<SuccessionRequest, SuccessionResponse>>>,
    /// Whether the successor's link is still open. It changes with each tenant that is taken too.
    progress: watch::Sender<bool>,
    /// Successors that have failed, whose tenants this process takes back.
    failed: Mutex<BTreeSet<RunId>>,
    sole_since: Mutex<Option<Instant>>,
}

impl Succession {
    pub(crate) fn new(own_port: String, has_predecessor: bool) -> Self {
        let clients = TaskTracker::new();
        clients.close();
        let unrivalled = CancellationToken::new();
        if !has_predecessor {
            unrivalled.cancel();
        }
        Self {
            unrivalled,
            retired: CancellationToken::new(),
            own_port,
            clients,
            others_bytes: watch::Sender::new(0),
            stage: watch::Sender::new(if has_predecessor { Stage::Arriving } else { Stage::Sole }),
            predecessor: Mutex::default(),
            progress: watch::Sender::new(true),
            failed: Mutex::default(),
            sole_since: Mutex::default(),
        }
    }

    /// Runs work on the disk or for the fleet, until this process retires.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.retired.clone().run_until_cancelled_owned(work));
    }

    /// Whether a successor has the ports.
    pub fn has_given_way(&self) -> bool {
        matches!(self.stage(), Stage::GivingWay(_) | Stage::Retired)
    }

    /// Returns once this process has no predecessor at work.
    pub async fn until_sole(&self) {
        self.until(|stage| stage == Stage::Sole).await;
    }

    /// Says how much memory the host's other processes take. This one makes do with that much less.
    pub fn leave_memory(&self, bytes: u64) {
        self.others_bytes.send_if_modified(|known| std::mem::replace(known, bytes) != bytes);
    }

    /// Whether the ledger may have taken a reload for a clone.
    pub(crate) fn explains_a_clone(&self) -> bool {
        self.stage() != Stage::Sole
            || self.sole_since.lock().is_some_and(|at| at.elapsed() < LISTED_AS_CLONED)
    }

    pub(crate) fn has_failed(&self, run: RunId) -> bool {
        self.failed.lock().contains(&run)
    }

    fn stage(&self) -> Stage {
        *self.stage.borrow()
    }

    async fn until(&self, holds: impl Fn(Stage) -> bool) {
        let _ = self.stage.subscribe().wait_for(|stage| holds(*stage)).await;
    }

    fn become_sole(&self) {
        *self.sole_since.lock() = Some(Instant::now());
        self.stage.send_replace(Stage::Sole);
    }
}

impl Env {
    /// Whether a client of a tenant with this owner is this process's to answer, and not to be relayed.
    pub(crate) fn answers_for(&self, owner: &Owner) -> bool {
        owner.host == self.me.host
            && match self.succession.stage() {
                Stage::GivingWay(_) => owner.run == self.me.run,
                stage => stage != Stage::Retired,
            }
    }
}
