//! What this enclave says of its tenants. It needs no ledger, and holds no tenant's data.

use std::time::Duration;

use keelbox_chain::{Head, HostName, TenantName};
use keelbox_region::{Mismatch, Stats};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Condition, Enclave, Tenant, phase::Phase};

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

    fn of(phase: &Phase) -> Option<Self> {
        match phase {
            Phase::Serving(serving) if serving.mirrored.borrow().writable => Some(Self::Serving),
            Phase::Serving(_) | Phase::Healing { .. } => Some(Self::Healing),
            Phase::Booting { .. } => Some(Self::Booting),
            Phase::Refused { .. } => Some(Self::Refused),
            Phase::Fenced(_) => Some(Self::Fenced),
            Phase::Elsewhere | Phase::Stopped => None,
        }
    }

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
    /// Why it is not served, or takes no writes.
    pub reason: Option<String>,
    /// What its disk lacks, if it is healing or refused.
    pub mismatch: Option<Mismatch>,
    /// Only while a generation runs. That of a tenant that is healing serves only reads.
    pub served: Option<Served>,
    /// How long writes have waited with none acknowledged, through any generations that this has ended.
    pub stalled_for: Option<Duration>,
}

pub struct Served {
    /// The newest record that this enclave knows to be published.
    pub head: Head,
    pub whole_mirrors: Vec<HostName>,
    pub stats: Stats,
    /// How long ago this generation began.
    pub age: Duration,
}

impl Enclave {
    /// The tenants that this enclave serves, is trying to, or has lost to a clone.
    pub fn report(&self) -> Vec<Report> {
        self.tenants().iter().filter_map(Tenant::report).collect()
    }

    /// All of the host's lasting trouble. It looks at every tenant.
    pub fn conditions(&self) -> Vec<Condition> {
        let mut conditions = self.env.conditions();
        conditions.extend((self.count_writable().1 > 0).then_some(Condition::TakesNoWrites));
        conditions.extend(self.env.store.stats().is_full.then_some(Condition::DiskFull));
        conditions
    }

    /// How many of the tenants that it serves have enough copies to take writes, and how many do not.
    fn count_writable(&self) -> (usize, usize) {
        let copies = self.tenants().into_iter().filter_map(|tenant| tenant.mirrored());
        let (writable, others): (Vec<_>, Vec<_>) = copies.partition(|copies| copies.borrow().writable);
        (writable.len(), others.len())
    }

    /// Why a balancer should send this host no clients, if there is a reason. One tenant's trouble is none.
    pub fn health(&self) -> Result<(), &'static str> {
        let (ledger, conditions) = (&self.env.ledger, self.env.conditions());
        let is_silent = |group| {
            let is_old = |at: Instant| at.elapsed() > self.env.limits.stall;
            let lacks_leader = conditions.contains(&Condition::CutOffFromLedger { group })
                || is_old(ledger.last_heard(group));
            lacks_leader && (ledger.last_witnessed(group).is_none_or(is_old) || self.count_writable().0 == 0)
        };
        match () {
            () if self.env.leaving.is_cancelled() => Err("draining"),
            () if (0..ledger.groups()).filter(|group| ledger.attends(*group)).all(is_silent) => {
                Err("the ledger is out of reach")
            }
            () if conditions.contains(&Condition::CutOffFromHosts) => Err("the other hosts are out of reach"),
            () if conditions.contains(&Condition::DiskFailing) => Err("the disk is failing"),
            () if conditions.contains(&Condition::Starved) => Err("short of processor time"),
            () if !self.knows_its_tenants() => Err("booting"),
            () if matches!(self.count_writable(), (0, 1..)) => {
                Err("no tenant has enough copies to take writes")
            }
            () => Ok(()),
        }
    }

    pub fn report_of(&self, name: &TenantName) -> Option<Report> {
        self.known(name)?.report()
    }
}

impl Tenant {
    /// `None` if it is not this host's. Like [`stalled_for`](Self::stalled_for), it waits for no transaction.
    pub fn state(&self) -> Option<State> {
        State::of(&self.0.phase.borrow())
    }

    /// See [`Report::stalled_for`].
    pub fn stalled_for(&self) -> Option<Duration> {
        let phase = self.0.phase.borrow().clone();
        let serving = if let Phase::Serving(serving) = &phase { Some(&**serving) } else { None };
        self.0.stall.since(serving).map(|since| since.elapsed())
    }

    fn report(&self) -> Option<Report> {
        let phase = self.0.phase.borrow().clone();
        let (state, stalled_for) = (State::of(&phase)?, self.stalled_for());
        let (reason, mismatch, served) = match phase {
            Phase::Serving(serving) => {
                let head = serving.head.lock().clone();
                let whole_mirrors = serving.mirrored.borrow().whole.clone();
                let (stats, age) = (serving.region.stats(), serving.began.elapsed());
                let reason = serving.obstacle_outside().map(|why| format!("it serves only reads: {why}"));
                (reason, None, Some(Served { head, whole_mirrors, stats, age }))
            }
            Phase::Booting { why, .. } | Phase::Fenced(why) => (Some(why), None, None),
            Phase::Healing { why, mismatch } => (Some(why), Some(mismatch), None),
            Phase::Refused { why, mismatch } => (Some(why), mismatch, None),
            Phase::Elsewhere | Phase::Stopped => return None,
        };
        Some(Report { name: self.name().clone(), state, reason, mismatch, served, stalled_for })
    }
}
