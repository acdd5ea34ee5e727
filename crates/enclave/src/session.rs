//! The tenant API: transactions whose results wait at the gate.

mod docket;
mod rights;
mod submit;
mod time;
mod transfers;
mod ungated;

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use futures::FutureExt;
use keelbox_chain::{Head, TenantName};
use keelbox_commit::Arrival;
use keelbox_ledger_client::HeardTime;
use keelbox_machine::Machine;
use keelbox_region::{Error as RegionError, Txn};
use keelbox_shares::{Share, contain};
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, oneshot},
    task::yield_now,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::docket::docket_payer;
pub use self::submit::SLICE_WORK;
use crate::{
    Error, Fronts, Pace, Pending, Tenant, Tenure,
    access::{Access, Pass},
    chores::{BEAT, beat_after},
    pace::Place,
    phase::Phase,
    replies::Replies,
    serving::Serving,
    usage::{Meter, Traffic},
};

/// How often a write that is held back looks again.
const HOLD_POLL: Duration = Duration::from_millis(2);
/// A transaction is tried again after each trip to the disk, which other writes or healing can outdate.
const MAX_DISK_TRIPS: usize = 64;

/// A client's way into one tenant. Cheap to clone.
///
/// It survives the tenant's reboots, and ends when its secret does, or the tenant is suspended or leaves this enclave.
#[derive(Clone)]
pub struct Session {
    tenant: Tenant,
    /// That in which it was given its pass.
    access: Arc<Access>,
    pass: Arc<Pass>,
    may_write: bool,
    share: Share,
    time: HeardTime,
    meter: Arc<Meter>,
    seat: Arc<Seat>,
}

/// What the sessions of one connection share.
#[derive(Default)]
struct Seat {
    _permit: Option<OwnedSemaphorePermit>,
    place: parking_lot::Mutex<Option<Place>>,
}

/// Stands for the requests that had arrived when [`Session::arrived`] was called.
#[derive(Clone)]
pub struct Arrived {
    /// It counts only at the gate that gave it.
    replies: Weak<Replies>,
    arrival: Arrival,
}

impl Session {
    /// A stranger's.
    pub(crate) fn new(
        tenant: Tenant,
        access: Arc<Access>,
        meter: Arc<Meter>,
        seat: OwnedSemaphorePermit,
    ) -> Self {
        let ledger = &tenant.0.env.ledger;
        let time = ledger.heard_time(ledger.group_of(tenant.name())).clone();
        let share = tenant.0.env.shares.of(tenant.name().as_str());
        let pass = access.stranger.clone();
        let seat = Arc::new(Seat { _permit: Some(seat), place: None.into() });
        Self { tenant, access, pass, may_write: false, share, time, meter, seat }
    }

    pub fn name(&self) -> &TenantName {
        self.tenant.name()
    }

    pub fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    /// That in which the session began. It outlives none.
    pub fn tenure(&self) -> &Tenure {
        &self.access.tenure
    }

    /// The tenant's limits, to which a front end holds its clients' requests.
    pub fn pace(&self) -> &Arc<Pace> {
        &self.access.tenure.pace
    }

    /// Counts the session towards the tenant's limit on connections, if it is not yet. Call it once a client has proved a secret.
    pub fn take_place(&self) -> Result<(), Error> {
        self.take_place_beyond(0)
    }

    /// The same, with so many `spare` places above the limit.
    pub fn take_place_beyond(&self, spare: u64) -> Result<(), Error> {
        let mut place = self.seat.place.lock();
        if place.is_none() {
            *place = Some(self.pace().take_place(spare)?);
            self.fronts().watch(self.name(), &self.meter);
        }
        Ok(())
    }

    /// For a connection that has been replaced, and may take long to close.
    pub fn leave_place(&self) {
        *self.seat.place.lock() = None;
    }

    /// Where a front end counts what its clients see.
    pub fn fronts(&self) -> &Arc<Fronts> {
        &self.tenant.0.env.fronts
    }

    /// Adds to what the tenant is billed for. Front ends call it for their clients' requests.
    pub fn count(&self, traffic: Traffic) {
        self.meter.add(traffic);
    }

    pub fn billed_to(&self) -> keelbox_chain::TenantId {
        self.meter.tenant
    }

    /// The tenant's share of the host, for what a front end holds outside transactions.
    pub fn share(&self) -> &Share {
        &self.share
    }

    /// Has the host look at its free space now, as it otherwise does once a second.
    pub async fn look_at_disk(&self) {
        let headroom = self.tenant.0.env.store.headroom().clone();
        let _ = self.off_thread(move || headroom.refresh()).await;
    }

    pub fn machine(&self) -> &Machine {
        &self.tenant.0.env.machine
    }

    /// The first of the host's beats after `moment`, for a timer that need not be exact.
    pub fn beat_after(&self, moment: tokio::time::Instant) -> tokio::time::Instant {
        beat_after(self.tenant.0.env.started, BEAT, moment)
    }

    /// Resolves when the session has ended. Replies that are [`Pending`] still arrive.
    pub async fn closed(&self) {
        self.pass.closed.cancelled().await;
    }

    /// Whether the tenant is no longer this enclave's to serve. Another host may have it.
    pub fn has_left(&self) -> bool {
        matches!(*self.tenant.0.phase.borrow(), Phase::Elsewhere | Phase::Stopped)
    }

    /// Whether this host should have neighbours, and has heard none for so long.
    pub fn is_host_alone_for(&self, span: std::time::Duration) -> bool {
        let env = &self.tenant.0.env;
        env.copies > 1 && !env.mirrors.has_heard_any_within(span)
    }

    /// Cancelled when the session ends. Unlike a clone of the session, it takes none of the tenant's seats.
    pub fn ending(&self) -> tokio_util::sync::CancellationToken {
        self.pass.closed.child_token()
    }

    pub fn is_closed(&self) -> bool {
        self.pass.closed.is_cancelled()
    }

    /// Runs a transaction, and returns its result once all that it wrote and saw is anchored.
    ///
    /// `body` takes effect whole or not at all. It may run several times, on stale data too, and only the
    /// last run counts, so it should do nothing but use `txn`, and must pass on the errors that it gets.
    pub async fn transact<T, F>(&self, body: F) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Fn(&mut Txn) -> Result<T, RegionError> + Send + Sync + 'static,
    {
        let body = Arc::new(body);
        loop {
            let body = body.clone();
            let pending = self.submit(move |txn| body(txn)).await;
            if !pending.must_run_again().await {
                return pending.await;
            }
        }
    }

    /// The first half of [`transact`](Self::transact), for pipelining. When it returns, the transaction has
    /// taken its place in the tenant's order, and the next one can be submitted.
    pub async fn submit<T, F>(&self, body: F) -> Pending<T>
    where
        T: Send + 'static,
        F: Fn(&mut Txn) -> Result<T, RegionError> + Send + Sync + 'static,
    {
        self.submit_many(body, None, None, Vec::<fn(&mut Txn) -> _>::new).await
    }

    /// A place at the gate for the answer to a stranger. Any wait behind a long transaction is left to another task:
    /// in a flood, a stranger that was handed the tenant's lock would keep it until its own next turn.
    pub async fn submit_for_stranger(&self) -> Pending<()> {
        if let Some(pending) = self.submit(|_| Ok(())).now_or_never() {
            return pending;
        }
        let session = self.clone();
        let submitting = tokio::spawn(async move { (session.submit(|_| Ok(())).await,) });
        AbortOnDropHandle::new(submitting)
            .await
            .map_or_else(|error| Pending::failed(Error::try_again(error)), |(pending,)| pending)
    }

    /// Asks the ledger now for the confirmation that reads need, so that it travels while they run.
    pub async fn arrived(&self) -> Option<Arrived> {
        let arrived = self.if_serving(|serving| {
            let arrival = serving.replies.arrive();
            Arrived { replies: Arc::downgrade(&serving.replies), arrival }
        });
        // The task that asks is next on this thread.
        yield_now().await;
        arrived
    }

    /// Succeeds once the ledger has confirmed that this session still stands, and every earlier write is anchored.
    pub async fn confirm(&self) -> Result<(), Error> {
        let barrier = |txn: &mut Txn| {
            txn.see_everything();
            Ok(())
        };
        self.submit(barrier).await.await
    }

    /// [`confirm`](Self::confirm), but it waits for no write.
    pub async fn check(&self) -> Result<(), Error> {
        self.transact(|_| Ok(())).await
    }

    /// The signed fence and record that cover every write submitted before this call.
    pub async fn receipt(&self) -> Result<Head, Error> {
        self.confirm().await?;
        Ok(self.serving().await?.head.lock().clone())
    }

    /// For the one task that does this tenant's upkeep in the background. It is called before the tenant changes hands
    /// or is kept still, and drops each call once it has stored what only it knows. A copy that is made though it could not
    /// takes what is `known` along, as its [`Txn::aside`].
    pub fn calls_to_settle(
        &self,
        known: impl Fn() -> Option<Vec<u8>> + Send + 'static,
    ) -> mpsc::UnboundedReceiver<oneshot::Sender<()>> {
        let (settler, calls) = mpsc::unbounded_channel();
        *self.access.settler.lock() = Some(crate::access::Settler { calls: settler, known: Box::new(known) });
        calls
    }

    /// Waits until the keys that have expired or been deleted by now take no quota. A refusal for the quota stands only after that.
    pub async fn await_sweep(&self) -> Result<(), Error> {
        let (call, done) = oneshot::channel();
        // With no task for the keys, there is nothing to wait for.
        let _ =
            self.tenant.0.env.sweeper.lock().as_ref().map(|sweeper| sweeper.send((self.for_upkeep(), call)));
        tokio::time::timeout(crate::PATIENCE, done).await.map(drop).map_err(|_| Error::unswept())
    }

    /// Uses the generation that takes this session's requests, if there is one right now.
    pub(crate) fn if_serving<T>(&self, call: impl FnOnce(&Arc<Serving>) -> T) -> Option<T> {
        match &*self.tenant.0.phase.borrow() {
            Phase::Serving(serving) if self.is_taken_by(serving) => Some(call(serving)),
            _ => None,
        }
    }

    async fn serving(&self) -> Result<Arc<Serving>, Error> {
        let serving = self.tenant.serving().await?;
        if self.is_taken_by(&serving) {
            Ok(serving)
        } else {
            Err(Error::Fenced("the session has ended: connect again".into()))
        }
    }

    /// [`off_thread`](Self::off_thread) for a job on a generation, which a panic ends.
    async fn on_disk<T: Send + 'static>(
        &self,
        serving: &Arc<Serving>,
        job: impl FnOnce(&Serving) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let owned = serving.clone();
        let done = self.off_thread(move || contain(|| job(&owned))).await?;
        done.map_err(|panicked| serving.failed(panicked.into()))
    }

    /// Runs a blocking job within the tenant's share of the threads, and the disk's budget.
    pub(crate) async fn off_thread<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        let done = async {
            let share = self.tenant.0.disk_jobs.clone().acquire_owned().await;
            let run = move || {
                let done = contain(job);
                drop(share);
                done
            };
            self.tenant.0.env.store.budget().run_request(self.machine(), run).await
        };
        // Longer than a commit may stall, as a large transaction reads many blocks.
        let limit = self.tenant.0.env.limits.stall * 4;
        // Nothing here tells a disk that hangs from a job that is long, or behind long ones.
        let late = |_| {
            Error::try_again("reading has taken too long: the disk is slow, or the tenant reads too much")
        };
        let done = timeout(limit, done).await.map_err(late)?;
        Ok(done?)
    }
}

/// `Ok` means that the request can be tried again: on healed bytes, or on whatever the next boot finds.
async fn heal_or_await_boot(serving: &Serving, error: RegionError) -> Result<(), Error> {
    match serving.recover(error).await {
        Err(_) if serving.retired.is_cancelled() => {
            sleep(HOLD_POLL).await;
            Ok(())
        }
        healed => healed,
    }
}
