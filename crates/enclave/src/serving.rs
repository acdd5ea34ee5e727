//! One generation of one tenant, from its fence until it is drained or lost.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_chain::{Generation, Head, TenantId};
use keelbox_commit::Signal;
use keelbox_mirror::{Progress, Shipper};
use keelbox_region::{Error as RegionError, Extent, Folder, Mismatch, Region};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, RwLock, watch},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{Error, access::Access, early::Answering, env::Env, first_sync::FirstSync, replies::Replies};

/// For how long a transaction may go by what was noted of the mirrors' room.
const ROOM_FRESH: Duration = Duration::from_millis(20);
pub(crate) const NO_WHOLE_MIRROR: &str = "too few copies: no mirror holds the whole version";
pub(crate) const CROWDED: &str = "overloaded: writes are arriving faster than the mirrors take them";

pub(crate) struct Serving {
    pub env: Arc<Env>,
    pub group: usize,
    pub tenant: TenantId,
    pub era: keelbox_chain::Era,
    pub generation: Generation,
    pub access: Arc<Access>,
    pub region: Region,
    pub folder: Folder,
    pub key_for_log: bytes::Bytes,
    pub shipper: Shipper,
    pub has_mirrors: bool,
    pub mirrored: watch::Receiver<Progress>,
    pub replies: Arc<Replies>,
    /// The newest record of this generation that is known to be both published and durable.
    ///
    /// Locks are taken in this order: the region's, that of `replies`, and this one.
    pub head: Mutex<Head>,
    /// The line for transactions that have to wait. A long one holds it for writing, and the others for reading.
    pub turns: Arc<RwLock<()>>,
    pub desk: crate::desk::Desk,
    /// Wakes the committer.
    pub signal: Signal,
    /// Wakes the chores.
    pub published: Notify,
    /// Passes that on to the look for missing files.
    pub written: Notify,
    /// Tells the life cycle that a pause has come to rest.
    pub rested: Notify,
    /// Cancelled when the generation takes no more requests.
    pub retired: CancellationToken,
    pub answering: Mutex<Answering>,
    pub began: Instant,
    /// With its own fence.
    pub fence_count: crate::FenceCount,
    pub reads: Mutex<crate::files::Reads>,
    /// What the fence's version needs. Anything else of an older generation is a stray.
    pub first_needs: Vec<Extent>,
    pub overloaded: AtomicBool,
    /// Its commits are in a long [convoy](keelbox_commit::Convoy).
    pub is_path_crowded: AtomicBool,
    /// A drain is about to begin, so writes wait for the next generation.
    pub is_ending: AtomicBool,
    /// For how many milliseconds after it `began` writes are held for a deletion.
    pub held_for_deletion: AtomicU64,
    /// Each copy that is about to pin a version holds a clone.
    pub copies: Arc<()>,
    /// A live block is bad, so the next boot must read them all.
    pub is_damaged: AtomicBool,
    /// Of an only copy.
    pub first_sync: Option<FirstSync>,
    /// When the region was last told of the mirrors' room, and whether this disk or theirs was full.
    pub noted_room: Mutex<Option<(Instant, bool)>>,
}

impl Serving {
    /// Takes no more requests. The generation ends once those taken have their replies.
    pub fn drain(&self) {
        self.replies.drain();
        self.retired.cancel();
    }

    /// Ends the generation: whatever has not been sent to the ledger never will be.
    pub fn fail(&self, cause: Error) {
        self.replies.close(cause);
        self.drain();
    }

    /// Decides whether writes are held back for the disk or a checkpoint.
    pub fn gauge_load(&self) {
        let is_behind = self.region.unwritten_bytes() > self.env.limits.unwritten_bytes_per_tenant
            || self.folder.is_over_its_share();
        self.overloaded.store(is_behind || self.region.holds_writers(), Relaxed);
    }

    /// Tells the region of the mirrors' room. Returns whether this disk or theirs is full.
    pub fn note_room(&self) -> bool {
        let is_full = self.region.set_mirror_room(self.shipper.mirror_room());
        *self.noted_room.lock() = Some((Instant::now(), is_full));
        is_full
    }

    /// [`note_room`](Self::note_room), unless that has just been done.
    pub fn keep_room_fresh(&self) {
        if self.noted_room.lock().is_none_or(|(at, _)| at.elapsed() >= ROOM_FRESH) {
            self.note_room();
        }
    }

    /// Whether enough holders are keeping up and have room. A commit that rode without them would be left in doubt.
    /// An only copy is never ready: the ledger is not to stand in for a mirror that the operator has declined.
    pub fn has_ready_holders(&self) -> bool {
        let has_room = self.noted_room.lock().is_some_and(|(_, is_full)| !is_full);
        self.has_mirrors && has_room && self.shipper.has_quorum()
    }

    pub fn can_publish(&self) -> bool {
        self.obstacle_outside().is_none()
    }

    /// Writes are taken for a moment after the last mirror has gone, in case it comes back. This allows no such moment.
    pub fn would_publish(&self) -> bool {
        self.can_publish() && (!self.has_mirrors || !self.mirrored.borrow().whole.is_empty())
    }

    /// Why writes must wait, if they must.
    pub fn obstacle(&self) -> Option<&'static str> {
        let overloaded = "overloaded: writes are arriving faster than the disk takes them";
        self.obstacle_outside()
            .or(self.swamp())
            .or(self.shipper.has_far_to_go().then_some(NO_WHOLE_MIRROR))
            .or(self.overloaded.load(Relaxed).then_some(overloaded))
            .or(self.is_path_crowded.load(Relaxed).then_some(CROWDED))
            .or(self.is_ending.load(Relaxed).then_some("booting: starting the next generation"))
            .or(self.deletion())
    }

    /// No write waits for this to pass, since it would then have too little of its client's patience left for the ledger.
    pub fn swamp(&self) -> Option<&'static str> {
        let why = "overloaded: writes are arriving faster than the path to the ledger takes them";
        self.env.ledger.is_swamped(self.group).then_some(why)
    }

    pub fn deletion(&self) -> Option<&'static str> {
        self.is_held_for_deletion(Duration::ZERO).then_some("the tenant is about to be deleted")
    }

    /// For another `span`, at least.
    pub fn is_held_for_deletion(&self, span: Duration) -> bool {
        let millis = self.held_for_deletion.load(Relaxed);
        millis > 0 && self.began.elapsed() + span < Duration::from_millis(millis)
    }

    /// Stops the region's upkeep `until` then, and says whether all that was under way is anchored.
    pub fn comes_to_rest(&self, until: Instant) -> bool {
        self.region.keep_still(until).is_some_and(|at| at <= self.head.lock().version().number)
    }

    /// A write would then end the generation, and with it the copying to another host.
    pub fn is_alone_on_a_failing_disk(&self) -> bool {
        self.first_sync.as_ref().is_some_and(|it| !it.has_succeeded())
            || !self.has_mirrors && self.env.store.is_failing()
    }

    pub fn obstacle_outside(&self) -> Option<&'static str> {
        if !self.mirrored.borrow().writable {
            Some(NO_WHOLE_MIRROR)
        } else if self.env.ledger_room.is_full(self.group) {
            Some(crate::ledger_room::FULL)
        } else if self.is_alone_on_a_failing_disk() {
            Some("the disk is failing")
        } else {
            None
        }
    }

    /// Deals with a failed read of the region. `Ok` means that it is healed, and can be read again.
    pub async fn recover(&self, error: RegionError) -> Result<(), Error> {
        let mismatch = match error {
            RegionError::Mismatch(mismatch) => mismatch,
            RegionError::Io(_) => return Err(self.env.disk_error(self.folder.name(), error)),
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
        self.is_damaged.store(true, Relaxed);
        self.failed(Error::healing(mismatch))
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
        RegionError::ReadOnly => Error::ReadOnly,
        other => Error::try_again(other),
    }
}
