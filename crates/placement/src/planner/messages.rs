//! All that goes into the planner, and all that comes out.

use std::{collections::BTreeSet, time::Duration};

use keelbox_chain::{Head, HostName, Placement, RunId, TenantName};
use keelbox_enclave::{Condition, State, Waits};
use keelbox_ledger_client::{HostInfo, RunState, Ties};
use keelbox_mirror::Standing;
use keelbox_region::Lag;
use tokio::time::Instant;

use crate::{
    calls::Status,
    view::{
        cohorts::Tenant,
        health::Vitals,
        liveness::{Endpoint, Heartbeat},
        strain::Strain,
    },
};

pub(crate) enum Event {
    Vitals(Vitals),
    /// The clock's tick is due.
    Tick(Sample),
    /// How a tenant stands now, with its ledger group. `None` if this host no longer keeps it.
    Changed(Tenant, Option<(Standing, usize)>),
    /// What clients have waited for since the last such event.
    Waited(Waits),
    DiskFault(TenantName),
    /// The tenant's copy here has been written to, or a client is waiting for its owner.
    Wanted(TenantName),
    Heard(Endpoint, Heartbeat, Option<Strain>),
    /// A dial that began then was turned away.
    Refused(Endpoint, Instant),
    Listed(Vec<HostInfo>),
    Answered(HostName, Option<Status>),
    Isolation(bool),
    RunState(usize, RunId, Option<RunState>),
    HeadRead(Tenant, Reading),
    /// The job or order that had the tenant has let it go.
    Ended(TenantName, Outcome),
}

/// What is measured once a tick.
#[derive(Default)]
pub(crate) struct Sample {
    /// When each ledger group's leader last answered.
    pub answered: Vec<Instant>,
    /// When each one's witnesses last published an anchor or confirmed a read.
    pub vouched: Vec<Option<Instant>>,
    pub lag: Lag,
    /// The longest wait for a processor since the last sample.
    pub processor_wait: Duration,
    pub revoked: BTreeSet<HostName>,
    pub hung_folders: BTreeSet<TenantName>,
    /// The tenants of which this disk lacks too much to wait for.
    pub better_elsewhere: Vec<TenantName>,
}

/// What the ledger says of a generation that this host holds.
pub(crate) enum Reading {
    /// It is the newest, and ends in this head.
    Newest(Head),
    /// The ledger has another, which has been taken up.
    Other,
    /// The ledger has gone back.
    Disputed,
    /// The ledger has never heard of the tenant, which is no reason to remove or take anything.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Done,
    /// It stopped before it had cost the tenant anything.
    Declined,
    Failed,
}

/// Each but the first four is answered by one event, and is not repeated before that.
#[derive(Debug)]
pub(crate) enum Action {
    /// Send this heartbeat and report these conditions. The disk keeps room for the `fellows`' tenants.
    Beat {
        heartbeat: Heartbeat,
        conditions: Vec<Condition>,
        fellows: Vec<Status>,
    },
    /// See off the clients that this host relays.
    DismissClients,
    /// Listen to exactly these ports.
    Watch(BTreeSet<Endpoint>),
    /// Turn down the writes that wait for a mirror. With `if_anchored`, only if some mirror has answered this generation.
    GiveUpWrites {
        name: TenantName,
        if_anchored: bool,
    },
    /// Read the list of hosts, and say this in it.
    List(Option<Ties>),
    AskStatus(HostName),
    /// Ask whether the ledger has heard any of these hosts within that time.
    AskIsolation(Vec<HostName>, Duration),
    /// Ask a ledger group what it has heard of a process.
    AskRun(usize, RunId),
    /// Ask whether this head's generation is still the newest.
    ReadHead(Head),
    /// Change a tenant's placement, unless a fence has come since this head.
    Run(Head, Job),
}

#[derive(Debug)]
pub(crate) enum Job {
    /// Take the tenant from its owner. The `newest` head saves a trip to the ledger, and a `bar` makes a gap for the fence.
    TakeOver { cause: Cause, newest: Option<Head>, bar: bool, succession: Succession },
    /// Drain it for another host, which declines if it already owns `limit` tenants.
    HandOver { to: HostName, placement: Placement, limit: Option<usize> },
    /// Drain it for a whole holder, because this host is sick. If the drain does not end, that holder has this host barred.
    Escape { to: HostName, placement: Placement },
    /// It cannot be served here, so ask these holders in turn to take it.
    Offer { cause: Cause, to: Vec<HostName>, placement: Placement },
    /// Change its holders. With no `drain`, writes that wait for a mirror are turned down.
    Amend { change: Change, drain: bool },
}

/// Why a tenant must change hands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    /// The owner's port is closed, and the ledger has lost it.
    Dead,
    /// Neither this host nor the ledger hears it.
    Silent,
    /// It says that the ledger does not answer it.
    CutOffFromLedger,
    /// It and its mirrors do not reach each other.
    CutOffFromHosts,
    FailingDisk,
    MuchIsMissing,
}

/// What the fence says, by which this host becomes a tenant's owner.
#[derive(Clone, Debug)]
pub(crate) struct Succession {
    pub placement: Placement,
    /// For [ordering](crate::choose::order_mirrors) the mirrors of a tenant that comes for good.
    pub turn: Option<usize>,
    /// If no write could be taken without.
    pub stand_in: Option<Replacement>,
}

/// The first of the `spares` that has room becomes a mirror, in the place of `old` if there is one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Replacement {
    pub old: Option<HostName>,
    pub spares: Vec<HostName>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    Replace(Replacement),
    /// These hosts become holders too, if they all have room.
    Widen(Vec<HostName>),
    /// Only these holders stay, provided that the `whole` ones are so after the drain.
    Narrow {
        mirrors: Vec<HostName>,
        former: Vec<HostName>,
        whole: Vec<HostName>,
    },
}

/// What changes with every write, and so is looked up when it matters. No call may wait.
pub(crate) trait Gauges {
    /// What a copy takes, of a tenant that is served here.
    fn bytes(&self, tenant: &Tenant) -> u64;
    fn state(&self, name: &TenantName) -> Option<State>;
    fn has_full_mirrors(&self, name: &TenantName) -> bool;
    /// How long its writes have waited with none acknowledged.
    fn stalled_for(&self, name: &TenantName) -> Option<Duration>;
}
