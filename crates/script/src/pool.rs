//! Which sandbox runs a tenant's script, and who pays for its memory.
//!
//! A process for each tenant would take more memory than a host has. So tenants take turns in a few that the host pays for,
//! and a tenant pays for one only while it keeps it: for long work, after a script that would not stop, or when it is kept apart.
//! Few of those are kept between scripts, and idle ones end when another request needs their memory.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    time::{Duration, Instant},
};

use keelbox_shares::{Charge, Share};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    Halt, Sha, child,
    process::{Process, on_keeper},
};

const SMALL_BYTES: usize = 16 << 20;
/// For a script that has outgrown a small sandbox.
const LARGE_BYTES: usize = 128 << 20;
const IDLE_LIMIT: Duration = Duration::from_secs(30);
/// How long a tenant is kept out of the host's sandboxes after it has lost one.
const APART: Duration = Duration::from_secs(600);
/// A transaction, and a dry run that waits for the disk. Long work comes on top.
const MAX_LENT: usize = 2;
/// These stay when memory is short: one to run in, and the spare that would only be started again.
const MIN_IDLE: usize = 2;
/// More large scripts than one transaction has time for.
const MAX_SUSPECTS: usize = 64;

/// One host's sandboxes. It starts none until a script needs one.
pub struct Pool {
    /// The last is used first, since it has the most scripts compiled.
    idle: Mutex<Vec<Sandbox>>,
    /// Tenants' own between their scripts, by tenant and oldest first.
    own: Mutex<Vec<(u64, Sandbox)>>,
    /// How many of those their tenants may pay for.
    max_own: usize,
    /// One for each that the host may pay for.
    places: Arc<Semaphore>,
    share: Share,
    large_bytes: usize,
    is_starting_spare: AtomicBool,
    tenants: AtomicU64,
}

pub struct Sandbox {
    pub process: Process,
    /// It is for one run of a suspect, which alone can be to blame for its death.
    pub is_trial: bool,
    payment: Payment,
    used: Instant,
}

struct Payment {
    charge: Charge,
    /// If it is the host's.
    place: Option<OwnedSemaphorePermit>,
}

/// One tenant's use of a [`Pool`].
pub struct Tenant {
    pool: Arc<Pool>,
    share: Share,
    pub(crate) number: u64,
    standing: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    lent: usize,
    lost_one_at: Option<Instant>,
    /// The scripts that have lost one, each with whether it has had its trial since.
    suspects: Vec<(Sha, bool)>,
}

impl Standing {
    fn is_apart(&self) -> bool {
        self.lost_one_at.is_some_and(|at| at.elapsed() < APART)
    }
}

impl Sandbox {
    fn start(payment: Payment, is_trial: bool) -> Option<Self> {
        let process = Process::start(payment.charge.bytes())
            .inspect_err(|error| tracing::warn!("cannot start a process for scripts: {error}"));
        Some(Self { process: process.ok()?, is_trial, payment, used: Instant::now() })
    }
}

impl Pool {
    /// `share` is no tenant's. The host pays through it, with up to a quarter of the `memory_bytes` that it has for clients.
    /// Tenants may keep an eighth more.
    pub fn new(share: Share, memory_bytes: usize) -> Arc<Self> {
        let pool = Arc::new(Self {
            idle: Mutex::default(),
            own: Mutex::default(),
            max_own: (memory_bytes / 8 / SMALL_BYTES).max(1),
            places: Arc::new(Semaphore::new((memory_bytes / 4 / SMALL_BYTES).max(1))),
            share,
            large_bytes: (memory_bytes / 3).clamp(2 * SMALL_BYTES, LARGE_BYTES),
            is_starting_spare: AtomicBool::new(false),
            tenants: AtomicU64::new(0),
        });
        let weak = Arc::downgrade(&pool);
        pool.share.offer_spare_memory(move || weak.upgrade().is_some_and(|pool| pool.end_one(MIN_IDLE)));
        pool
    }

    pub fn tenant(self: &Arc<Self>, share: Share) -> Tenant {
        Tenant {
            pool: self.clone(),
            share,
            number: self.tenants.fetch_add(1, Relaxed),
            standing: Mutex::default(),
        }
    }

    /// Call this every few seconds.
    pub fn end_idle_sandboxes(&self) {
        self.idle.lock().retain(|sandbox| sandbox.used.elapsed() < IDLE_LIMIT);
    }

    /// Ends the idle one that will be missed least, but leaves so many of the host's. Returns whether there was one.
    fn end_one(&self, left: usize) -> bool {
        let own = self.own.lock().extract_if(.., |(_, it)| !it.process.is_busy).next();
        let idle = &mut *self.idle.lock();
        own.is_some() || (idle.len() > left).then(|| idle.remove(0)).is_some()
    }

    /// An idle one gives up its place if need be.
    fn make_place(&self) -> Option<Payment> {
        while self.places.available_permits() == 0 && self.end_one(0) {}
        self.pay()
    }

    fn pay(&self) -> Option<Payment> {
        let (place, mut charge) = (self.places.clone().try_acquire_owned().ok()?, self.share.empty_charge());
        charge.force(SMALL_BYTES);
        Some(Payment { charge, place: Some(place) })
    }

    /// Keeps one to spare, so that the next tenant need not wait for whatever this one does.
    fn take(self: &Arc<Self>) -> Option<Sandbox> {
        let idle = &mut *self.idle.lock();
        if idle.len() <= 1
            && !self.is_starting_spare.load(Relaxed)
            && let Some(payment) = self.pay()
        {
            self.is_starting_spare.store(true, Relaxed);
            let pool = self.clone();
            on_keeper(move || {
                let spare = Sandbox::start(payment, false);
                pool.idle.lock().splice(..0, spare);
                pool.is_starting_spare.store(false, Relaxed);
            });
        }
        idle.pop()
    }
}

impl Drop for Tenant {
    fn drop(&mut self) {
        self.take_own_if(|_| true);
    }
}

impl Tenant {
    /// Call this every few seconds.
    pub fn end_idle_sandbox(&self) {
        let standing = &mut *self.standing.lock();
        if self.take_own_if(|own| own.used.elapsed() > IDLE_LIMIT).is_some_and(|own| own.process.is_busy) {
            standing.lost_one_at = Some(Instant::now());
        }
    }

    fn take_own_if(&self, is_wanted: impl Fn(&Sandbox) -> bool) -> Option<Sandbox> {
        let own = &mut *self.pool.own.lock();
        own.extract_if(.., |(tenant, it)| *tenant == self.number && is_wanted(it)).next().map(|(_, it)| it)
    }

    /// Gives it back if the host keeps too many. One that is busy never ends for another tenant's sake, so that its own is
    /// to blame if it does.
    fn keep(&self, mut sandbox: Sandbox) -> Option<Sandbox> {
        let own = &mut *self.pool.own.lock();
        let is_tenants = |it: &Sandbox| it.payment.place.is_none();
        if own.iter().filter(|(_, it)| is_tenants(it)).count() < self.pool.max_own
            || own.extract_if(.., |(_, it)| is_tenants(it) && !it.process.is_busy).next().is_some()
        {
            self.take_over(&mut sandbox);
        } else if is_tenants(&sandbox) {
            return Some(sandbox);
        }
        own.push((self.number, sandbox));
        None
    }

    fn pay(&self, bytes: usize) -> Option<Payment> {
        self.share.try_charge(bytes).ok().map(|charge| Payment { charge, place: None })
    }

    /// The sandbox may be busy still. Only long work may block until one has started.
    pub(crate) fn borrow(&self, sha: Sha, is_long: bool) -> Result<Sandbox, Halt> {
        if !child::is_enabled() {
            return Err(Halt::Disabled);
        }
        let mut standing = self.standing.lock();
        let (is_suspect, is_apart) =
            (standing.suspects.iter().any(|(it, _)| *it == sha), standing.is_apart());
        let found = match () {
            () if is_suspect || standing.lent >= MAX_LENT && !is_long => None,
            () => self.take_own_if(|_| true).or_else(|| if is_apart { None } else { self.pool.take() }),
        };
        let mut sandbox = match found {
            Some(sandbox) => sandbox,
            None if !is_long => return Err(Halt::Late),
            None => parking_lot::MutexGuard::unlocked(&mut standing, || {
                // A suspect may be innocent, so it does not wait for room that it may not need.
                let wanted = if is_suspect { self.pool.large_bytes } else { SMALL_BYTES };
                let by_tenant = [wanted, wanted / 2, wanted / 4, 0]
                    .into_iter()
                    .find_map(|bytes| self.pay(bytes.max(SMALL_BYTES)));
                let by_host = || if is_suspect { None } else { self.pool.make_place() };
                let payment = by_tenant.or_else(by_host).ok_or(Halt::NoRoom(SMALL_BYTES))?;
                let (started, sandbox) = mpsc::sync_channel(1);
                on_keeper(move || _ = started.send(Sandbox::start(payment, is_suspect)));
                sandbox.recv().ok().flatten().ok_or(Halt::NoProcess)
            })?,
        };
        if is_long {
            self.take_over(&mut sandbox);
        }
        standing.lent += 1;
        Ok(sandbox)
    }

    /// Frees the host's place for another sandbox.
    fn take_over(&self, sandbox: &mut Sandbox) {
        if sandbox.payment.place.is_some()
            && let Some(payment) = self.pay(SMALL_BYTES)
        {
            sandbox.payment = payment;
        }
    }

    pub(crate) fn give_back(&self, mut sandbox: Sandbox) {
        let standing = &mut *self.standing.lock();
        standing.lent -= 1;
        sandbox.used = Instant::now();
        if sandbox.is_trial {
            return;
        }
        if !sandbox.process.is_busy && !standing.is_apart() {
            if sandbox.payment.place.is_none()
                && let Some(payment) = self.pool.pay()
            {
                sandbox.payment = payment;
            }
            if sandbox.payment.place.is_some() {
                return self.pool.idle.lock().push(sandbox);
            }
        }
        let ended = [self.take_own_if(|_| true), self.keep(sandbox)];
        if ended.iter().flatten().any(|it| it.process.is_busy) {
            standing.lost_one_at = Some(Instant::now());
        }
    }

    /// A borrowed sandbox has died or must, perhaps for want of memory for this script.
    pub(crate) fn lose(&self, _: Sandbox, suspect: Option<Sha>) {
        let standing = &mut *self.standing.lock();
        standing.lent -= 1;
        standing.lost_one_at = Some(Instant::now());
        standing.suspects.splice(..0, suspect.map(|sha| (sha, false)));
        standing.suspects.truncate(MAX_SUSPECTS);
    }

    /// What becomes of a script whose trial has died with so much memory.
    pub(crate) fn verdict(&self, memory_bytes: usize) -> Halt {
        let most = self.pool.large_bytes;
        if memory_bytes < most { Halt::NoRoom(most.min(2 * memory_bytes)) } else { Halt::TooLarge(most) }
    }

    pub(crate) fn end_trial(&self, sha: Sha) {
        self.standing.lock().suspects.iter_mut().for_each(|(it, is_tried)| *is_tried |= *it == sha);
    }

    /// Call it at the end of a transaction. Until then a later script may make that start again, and the earlier ones with it.
    pub fn end_trials(&self) {
        self.standing.lock().suspects.retain(|(_, is_tried)| !is_tried);
    }
}
