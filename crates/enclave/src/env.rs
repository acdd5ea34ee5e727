//! What all the tenants of one enclave share. It knows nothing of any one tenant's state.

use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use keelbox_chain::{FenceKind, Head, Label, Owner, Record, SigningKey, TenantId, TenantName};
use keelbox_commit::Signals;
use keelbox_ledger_client::{Client, MAX_DOUBT, Verdict};
use keelbox_machine::{Machine, level::Level};
use keelbox_mirror::Mirrors;
use keelbox_region::{Error as RegionError, Store};
use keelbox_seal::{Keyring, LedgerLayout};
use keelbox_store::Log;
use keelbox_wire::Node;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, broadcast, mpsc, oneshot, watch},
    time::{Instant, timeout_at},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Condition, Error, Limits, Pulse, Succession,
    ledger_room::LedgerRoom,
    metrics::{Metrics, Waits},
    rewind::{Checks, Inquiry, RollCalls},
    usage::Usage,
};

/// Events that a listener may fall behind by. It then misses the oldest, and a lasting trouble is reported again.
pub(crate) const EVENT_QUEUE_EVENTS: usize = 1024;

/// Whose dead keys are to be swept, and what is dropped once they are.
pub type SweepCall = (crate::Session, oneshot::Sender<()>);

/// The enclave's links, disk, keys and limits, for the code that runs inside it.
pub struct Env {
    pub machine: Machine,
    pub me: Owner,
    pub node: Node,
    pub ledger: Client,
    pub layout: LedgerLayout,
    pub store: Store,
    pub log: Log,
    pub mirrors: Mirrors,
    pub keys: Keyring,
    /// How many hosts keep each new tenant's region.
    pub copies: usize,
    /// Of the bundle that says so.
    pub edition: keelbox_seal::Edition,
    pub limits: Limits,
    pub usage: Arc<Usage>,
    pub fronts: Arc<crate::Fronts>,
    /// The Redis clients that a stopping host has yet to see off.
    pub relayed_clients: tokio_util::task::TaskTracker,
    pub shares: keelbox_shares::Shares,
    /// Cancelled when the process begins to shut down.
    pub stopping: CancellationToken,
    /// Cancelled no later than that, when the host takes no new clients and no more tenants.
    pub leaving: CancellationToken,
    /// A child of `stopping`.
    pub(crate) dismissal: Mutex<CancellationToken>,
    pub succession: Succession,
    /// Changes whenever a clone is found to have one of this host's tenants, or has gone and may have had any.
    pub(crate) lost_to_clone: watch::Sender<()>,
    pub(crate) readers: crate::files::Readers,
    pub(crate) pulse: OnceLock<Pulse>,
    pub(crate) verify_full: bool,
    pub(crate) metrics: Metrics,
    pub(crate) boots: Semaphore,
    pub(crate) starts: Semaphore,
    /// One for each ledger group.
    pub(crate) boot_lines: Vec<crate::lifecycle::Line>,
    /// See [`crate::Enclave::take_begun`].
    pub(crate) begun: Mutex<BTreeSet<TenantName>>,
    /// See [`crate::Enclave::calls_to_sweep`].
    pub(crate) sweeper: Mutex<Option<mpsc::UnboundedSender<SweepCall>>>,
    /// How many fences this process has made, for any tenant.
    pub(crate) fences_made: AtomicU64,
    pub(crate) chores: Semaphore,
    pub(crate) signals: Arc<Signals>,
    pub(crate) conditions: Mutex<Vec<Condition>>,
    pub(crate) inquiry: Inquiry,
    pub(crate) checks: Checks,
    pub(crate) roll_calls: RollCalls,
    pub(crate) events: broadcast::Sender<Event>,
    /// When this enclave started.
    pub(crate) started: Instant,
    pub(crate) ledger_room: LedgerRoom,
}

/// Trouble that the enclave cannot mend by itself, for whoever places tenants.
#[derive(Clone, Debug)]
pub enum Event {
    /// A read, write, sync or open of this tenant's folder has failed or hung.
    DiskFault(TenantName),
    /// A client is waiting, and cannot be relayed to the owner that this head names.
    OwnerUnreachable(Box<Head>),
}

/// Reports [`Event::OwnerUnreachable`] for one wait: at once, and then once a second.
#[derive(Default)]
pub(crate) struct Alarm(Option<Instant>);

impl Alarm {
    pub fn raise(&mut self, env: &Env, head: &Head) {
        if self.0.is_none_or(|raised| raised.elapsed() >= Duration::from_secs(1)) {
            self.0 = Some(Instant::now());
            env.report(Event::OwnerUnreachable(Box::new(head.clone())));
        }
    }
}

/// A moment in this process, by how many fences it had made. No clock can shift it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FenceCount(u64);

impl Env {
    pub fn fence_count(&self) -> FenceCount {
        FenceCount(self.fences_made.load(SeqCst))
    }

    /// Call it before the fence is signed.
    pub(crate) fn count_fence(&self) -> FenceCount {
        FenceCount(self.fences_made.fetch_add(1, SeqCst) + 1)
    }

    pub fn events(&self) -> broadcast::Receiver<Event> {
        self.events.subscribe()
    }

    /// It beats from the first call on, so a front end calls this before it takes clients.
    pub fn pulse(&self) -> &Pulse {
        self.pulse.get_or_init(|| Pulse::start(self.ledger.thaw().clone()))
    }

    /// What clients have waited for since the last call.
    pub fn take_waits(&self) -> Waits {
        self.metrics.take_waits(self.shares.take_waits())
    }

    /// What is wrong with this host as a whole.
    pub fn conditions(&self) -> Vec<Condition> {
        let mut conditions = self.conditions.lock().clone();
        conditions.retain(|it| *it != Condition::Cloned || !self.succession.explains_a_clone());
        conditions.extend(self.store.is_failing().then_some(Condition::DiskFailing));
        let (seen, may_tell) = (self.mirrors.seen(), self.machine.levels.allow(Level::TEN));
        conditions.extend((may_tell && seen.whole().is_err()).then_some(Condition::UnreadHeads));
        conditions.extend(seen.at_least().has_lost(|lost| lost.refuses).then_some(Condition::LedgerWentBack));
        conditions
            .extend(seen.at_least().has_lost(|lost| !lost.refuses).then_some(Condition::KeepsGivenUpWrites));
        conditions
    }

    pub fn set_conditions(&self, conditions: Vec<Condition>) {
        let is_cloned = conditions.contains(&Condition::Cloned);
        let before = std::mem::replace(&mut *self.conditions.lock(), conditions);
        if before.contains(&Condition::Cloned) && !is_cloned {
            self.lost_to_clone.send_replace(());
        }
    }

    /// Is cancelled when a client that connects now is to be seen off, if it is relayed.
    pub fn dismissal(&self) -> CancellationToken {
        self.dismissal.lock().child_token()
    }

    /// Sees off the clients that are connected now, as a host that stops does, once they are relayed. They may come back.
    pub fn dismiss_relayed_clients(&self) {
        let earlier = std::mem::replace(&mut *self.dismissal.lock(), self.stopping.child_token());
        earlier.cancel();
    }

    pub(crate) fn report(&self, event: Event) {
        // An enclave may run with nobody to listen.
        let _ = self.events.send(event);
    }

    pub(crate) fn note_disk_fault(&self, name: &TenantName) {
        self.report(Event::DiskFault(name.clone()));
    }

    /// What a client is told of a failed call to the disk. Enough of them have the tenant offered to a mirror.
    pub(crate) fn disk_error(&self, name: &TenantName, error: RegionError) -> Error {
        if matches!(error, RegionError::Io(_)) {
            self.note_disk_fault(name);
        }
        Error::disk(error)
    }

    /// The newest head of a name, with its signatures checked. It may be a tombstone. Refused if the ledger has gone back.
    pub async fn head(&self, name: &TenantName) -> Result<Head, Error> {
        checked(self.read_head(name).await?.ok_or(Error::NoSuchTenant)?)
    }

    /// [`head`](Self::head) for a boot, which has no client's time-out to keep.
    pub(crate) async fn await_head(&self, name: &TenantName) -> Result<Head, Error> {
        let reading = self.await_ledger(name, self.mirrors.read_head(name)).await?;
        checked(crate::rewind::undisputed(reading)?.ok_or(Error::NoSuchTenant)?)
    }

    /// Waits for calls to a name's group as long as a client would, and longer while that group is working through this host's
    /// calls. They would be answered all the same, and the next try would only join the back of the queue.
    pub(crate) async fn await_ledger<T>(
        &self,
        name: &TenantName,
        calls: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let (group, mut calls, mut since) = (self.layout.group_of(name), pin!(calls), Instant::now());
        loop {
            if let Ok(answer) = timeout_at(since + self.limits.boot_wait, &mut calls).await {
                return Ok(answer);
            }
            since = self.ledger.last_heard(group);
            if !self.ledger.is_behind(group) || since.elapsed() >= self.limits.boot_wait {
                return Err(ledger_out_of_reach());
            }
        }
    }

    /// A new fence, with the fleet's level in it, the administrator that asked for it, and the orders up to `before`.
    pub fn stamped(
        &self,
        mut fence: Record,
        before: Option<&Head>,
        asked_by: Option<&Label>,
        key: &SigningKey,
    ) -> Record {
        // Not the level in force, which a host can hold down by never marking its disk.
        let level = self.machine.levels.standing().needed();
        if let Some(administrator) = asked_by {
            fence = fence.on_behalf_of(administrator.clone(), key);
        }
        fence.with_orders(before.map(|it| &it.fence), key).at_level(level, key)
    }

    /// Appends a fence, and remembers it if it is published. A creation lands only if `after` is still the last tenant to have
    /// had the name. It fails, and the fence has no effect, if the ledger has been forced and the holders do not bear it out.
    pub async fn append_fence(&self, fence: &Record, after: Option<TenantId>) -> Result<Verdict, Error> {
        require_readable(fence)?;
        let head = Head { fence: fence.clone(), last: fence.clone() };
        let group = self.layout.group_of(&head.descriptor().name);
        let verdict = match fence.fence().map(|it| it.kind) {
            Some(FenceKind::Create) => self.ledger.create(group, fence.clone(), after).await,
            _ => self.append_after_check(group, fence).await?,
        };
        if matches!(verdict, Verdict::Published) {
            self.mirrors.seen().note_own(&head);
        }
        Ok(verdict)
    }

    /// In milliseconds. The ledger tells the time with a head, so no write of that head, or lost before it, has a later date.
    pub fn latest_date(&self, name: &TenantName) -> u64 {
        let heard = self.ledger.heard_time(self.ledger.group_of(name));
        (heard.get() + heard.doubt().min(MAX_DOUBT)).as_millis()
    }

    /// A mirror watches only the tenants that it knows of, and an owner can die before it has told any.
    pub fn watch_if_mirror(&self, head: &Head) {
        if head.descriptor().mirrors.contains(&self.me.host) {
            self.mirrors.hold(head);
        }
    }
}

/// Fails for a new fence that no other node could parse.
pub(crate) fn require_readable(fence: &Record) -> Result<(), Error> {
    let cause =
        "the tenant's next fence would be too large or malformed; if its secret is overlong, rotate that";
    Record::parse(fence.bytes().clone()).map(drop).map_err(|_| Error::Refused(cause.into()))
}

/// The head, if its signatures are good.
pub fn checked(head: Head) -> Result<Head, Error> {
    match head.verify() {
        Ok(()) => Ok(head),
        Err(invalid) => Err(Error::Refused(format!("the head of the chain does not verify: {invalid}"))),
    }
}

pub fn ledger_out_of_reach() -> Error {
    Error::try_again("the ledger is out of reach")
}

pub fn stopping() -> Error {
    Error::Fenced("this host is stopping: connect to another".into())
}
