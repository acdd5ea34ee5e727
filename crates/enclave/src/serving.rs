//! One generation of one tenant, from its fence until it is drained or lost.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use keelbox_chain::{Generation, Head, TenantId};
use keelbox_mirror::{Progress, Shipper};
use keelbox_region::{Error as RegionError, Extent, Folder, Mismatch, Region};
use keelbox_seal::Secret;
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{Error, env::Env, replies::Replies, signal::Signal};

/// What sessions are bound to. It lasts through reboots, until the secret changes or the tenant leaves.
pub(crate) struct Access {
    pub tenant: TenantId,
    pub secret: Secret,
    pub closed: CancellationToken,
}

pub(crate) struct Serving {
    pub env: Arc<Env>,
    pub group: usize,
    pub tenant: TenantId,
    pub generation: Generation,
    pub access: Arc<Access>,
    pub region: Region,
    pub folder: Folder,
    pub shipper: Shipper,
    pub mirrored: watch::Receiver<Progress>,
    pub replies: Arc<Replies>,
    /// The newest record of this generation that is known to be published.
    pub head: Mutex<Head>,
    /// A request holds this from before it is applied until it has its ticket, so a drain misses none.
    pub admitting: RwLock<bool>,
    /// A long transaction holds this for writing, and all others for reading.
    pub long_transaction: Arc<tokio::sync::RwLock<()>>,
    pub unpublished: crate::unpublished::Unpublished,
    /// Wakes the committer.
    pub signal: Signal,
    /// Wakes the chores.
    pub published: Notify,
    /// Cancelled when the generation takes no more requests.
    pub retired: CancellationToken,
    pub began: Instant,
    /// What the fence's version needs. Anything else of an older generation is a stray.
    pub first_needs: Vec<Extent>,
    pub overloaded: AtomicBool,
    pub ledger_full_until: Option<Instant>,
    pub marks: Mutex<Marks>,
}

#[derive(Default)]
pub(crate) struct Marks {
    /// The newest commit that has been written to, its transactions so far, and when the first was applied.
    pub open: Option<(u64, u32, Instant)>,
    /// When the oldest write that awaits its anchor was applied.
    pub oldest_pending: Option<Instant>,
    /// Since when writes have been held back without a break.
    pub held_since: Option<Instant>,
    /// A live block is bad, so the next boot must read them all.
    pub damaged: bool,
}

impl Serving {
    /// Takes no more requests. The generation ends once those taken have their replies.
    pub fn drain(&self) {
        *self.admitting.write() = false;
        self.retired.cancel();
        self.signal.raise();
    }

    /// Ends the generation: whatever has not been sent to the ledger never will be.
    pub fn fail(&self, cause: Error) {
        self.replies.close(cause);
        self.drain();
    }

    /// Notes a write into commit `number`, and says whether it is the first, which the committer must hear of.
    pub fn note_write(&self, number: u64) -> bool {
        let mut marks = self.marks.lock();
        marks.held_since = None;
        match &mut marks.open {
            Some((open, writes, _)) if *open >= number => {
                *writes += 1;
                false
            }
            open => {
                *open = Some((number, 1, Instant::now()));
                true
            }
        }
    }

    /// Notes that commit `number` was sealed `now`. Returns how many transactions it has, and when the first was applied.
    pub fn note_sealed(&self, number: u64, now: Instant) -> (u32, Instant) {
        let mut marks = self.marks.lock();
        let (_, writes, applied) = marks.open.filter(|open| open.0 == number).unwrap_or((0, 0, now));
        marks.oldest_pending.get_or_insert(applied);
        (writes, applied)
    }

    /// Decides whether writes are held back for the disk or a checkpoint.
    pub fn gauge_load(&self) {
        let is_behind = self.folder.buffered_bytes() > self.env.limits.unwritten_bytes_per_tenant
            || self.folder.is_over_its_share();
        self.overloaded.store(is_behind || self.region.holds_writers(), Relaxed);
    }

    pub fn can_publish(&self) -> bool {
        self.obstacle_outside().is_none()
    }

    /// Why writes must wait, if they must.
    pub fn obstacle(&self) -> Option<&'static str> {
        let overloaded = "overloaded: writes are arriving faster than the disk takes them";
        self.obstacle_outside().or(self.overloaded.load(Relaxed).then_some(overloaded))
    }

    fn obstacle_outside(&self) -> Option<&'static str> {
        if !self.mirrored.borrow().writable {
            Some("too few copies: no mirror holds the whole version")
        } else if self.ledger_full_until.is_some_and(|until| Instant::now() < until) {
            Some("the ledger's disk is full")
        } else {
            None
        }
    }

    /// Deals with a failed read of the region. `Ok` means that it is healed, and can be read again.
    pub async fn recover(&self, error: RegionError) -> Result<(), Error> {
        let mismatch = match error {
            RegionError::Mismatch(mismatch) => mismatch,
            other => return Err(plain(other)),
        };
        let head = self.head.lock().clone();
        if self.env.mirrors.heal(&head, &self.folder, &mismatch).await.is_ok() {
            return Ok(());
        }
        // A successor removes segments that this generation still names, from the mirrors and a shared disk.
        let ours = self.env.ledger.confirm(self.group, self.tenant, self.generation);
        Err(match tokio::time::timeout(self.env.limits.stall, ours).await {
            Ok(true) => self.unhealed(&mismatch),
            Ok(false) => self.failed(self.fenced()),
            Err(_) => crate::env::ledger_out_of_reach(),
        })
    }

    /// Leaves the damage to the next boot. Only that can refuse, as the bytes may be ones that no anchor needs.
    fn unhealed(&self, mismatch: &Mismatch) -> Error {
        self.marks.lock().damaged = true;
        self.failed(Error::TryAgain(format!("healing: {mismatch}")))
    }

    pub fn failed(&self, cause: Error) -> Error {
        self.fail(cause.clone());
        cause
    }

    pub fn fenced(&self) -> Error {
        Error::Fenced(format!("generation {} no longer owns the tenant", self.generation.number))
    }
}

/// A region's error as a client is told it.
pub(crate) fn plain(error: RegionError) -> Error {
    match error {
        RegionError::Quota { .. } => Error::Quota,
        RegionError::TooLarge { .. } | RegionError::NotPlain { .. } => Error::TooLarge(error.to_string()),
        other => Error::try_again(other),
    }
}
