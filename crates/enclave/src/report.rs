//! What this enclave says of its tenants. It needs no ledger, and holds no tenant's data.

use std::time::Duration;

use keelbox_chain::{Head, HostName, TenantName};
use keelbox_region::{Mismatch, Stats};
use serde::{Deserialize, Serialize};

use crate::{Enclave, Tenant, tenant::Standing};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum State {
    Serving,
    Booting,
    Healing,
    Refused,
    Fenced,
}

impl State {
    pub const ALL: [Self; 5] = [Self::Serving, Self::Booting, Self::Healing, Self::Refused, Self::Fenced];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Serving => "serving",
            Self::Booting => "booting",
            Self::Healing => "healing",
            Self::Refused => "refused",
            Self::Fenced => "fenced",
        }
    }
}

/// One tenant on one enclave.
pub struct Report {
    pub name: TenantName,
    pub state: State,
    /// Why it is not served.
    pub reason: Option<String>,
    /// What its disk lacks, if it is healing or refused.
    pub mismatch: Option<Mismatch>,
    /// Only while it is served.
    pub served: Option<Served>,
}

pub struct Served {
    /// The newest record that this enclave knows to be published.
    pub head: Head,
    pub whole_mirrors: Vec<HostName>,
    pub stats: Stats,
    /// How long the oldest unacknowledged write has waited.
    pub oldest_pending: Option<Duration>,
    /// How long ago this generation began.
    pub age: Duration,
}

impl Enclave {
    /// The tenants that this enclave serves, is trying to, or has lost to a clone.
    pub fn report(&self) -> Vec<Report> {
        self.tenants().iter().filter_map(Tenant::report).collect()
    }

    /// Why a balancer should send this host no clients, if there is a reason. One tenant's trouble is none.
    pub fn health(&self) -> Result<(), &'static str> {
        let ledger = &self.host.ledger;
        let is_silent = |group| ledger.last_heard(group).elapsed() > self.host.limits.stall;
        match () {
            () if self.host.stopping.is_cancelled() => Err("draining"),
            () if (0..ledger.groups()).all(is_silent) => Err("the ledger is out of reach"),
            () if !self.knows_its_tenants() => Err("booting"),
            () => Ok(()),
        }
    }

    pub fn report_of(&self, name: &TenantName) -> Option<Report> {
        self.host.known(name)?.report()
    }
}

impl Tenant {
    fn report(&self) -> Option<Report> {
        let standing = self.0.standing.borrow().clone();
        let (state, reason, mismatch, served) = match standing {
            Standing::Serving(serving) => {
                let oldest_pending = serving.marks.lock().oldest_pending.map(|since| since.elapsed());
                let head = serving.head.lock().clone();
                let whole_mirrors = serving.mirrored.borrow().whole.clone();
                let (stats, age) = (serving.region.stats(), serving.began.elapsed());
                (State::Serving, None, None, Some(Served { head, whole_mirrors, stats, oldest_pending, age }))
            }
            Standing::Booting { why, .. } => (State::Booting, Some(why), None, None),
            Standing::Healing { why, mismatch } => (State::Healing, Some(why), Some(mismatch), None),
            Standing::Refused { why, mismatch } => (State::Refused, Some(why), mismatch, None),
            Standing::Fenced(why) => (State::Fenced, Some(why), None, None),
            Standing::Elsewhere | Standing::Stopped => return None,
        };
        Some(Report { name: self.name().clone(), state, reason, mismatch, served })
    }
}
