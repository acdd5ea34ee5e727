//! Keeps room on the disk for deletes and cleaning.
//!
//! Tenants' own writes stop at the reserve, and all that leave anything behind stop at the floor. If something else takes the rest, the ballast file counts as free,
//! and its space lets deletes and cleaning go on. It is given up only just before a write, and only as much as that
//! needs, since whatever filled the disk would take it too. A chore frees nothing until it has finished, and leaves dead
//! nodes behind, so both grow with the largest tree on the host. What the log has made durable must reach the folders
//! before any delete can, so both grow with that too.
//!
//! No ballast is given up for an upload, for a tenant's large commit, or for a write that would not fit even then.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use keelbox_machine::{Disk, Open, is_out_of_space};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Config, Error, quota::Quota};

/// How much of a disk is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub free_bytes: u64,
    /// What cleaning may use.
    pub spare_bytes: u64,
    pub reserve_bytes: u64,
    /// The part of the reserve that only deletes and cleaning may use.
    pub floor_bytes: u64,
}

impl Room {
    /// Nothing may be added.
    pub fn is_full(&self) -> bool {
        self.free_bytes < self.reserve_bytes
    }

    /// A quarter of the reserve has gone too.
    pub fn is_scarce(&self) -> bool {
        self.free_bytes < self.scarce_bytes()
    }

    /// What can be written before room is scarce.
    pub fn bytes_until_scarce(&self) -> u64 {
        self.free_bytes.saturating_sub(self.scarce_bytes())
    }

    fn scarce_bytes(&self) -> u64 {
        self.floor_bytes.max(self.reserve_bytes / 4 * 3)
    }

    pub fn bytes_above_floor(&self) -> u64 {
        self.free_bytes.saturating_sub(self.floor_bytes)
    }

    /// The room for what must be written to both disks.
    pub fn shared_with(self, other: Self) -> Self {
        let margin = |room: &Self| i128::from(room.free_bytes) - i128::from(room.reserve_bytes);
        let shorter = std::cmp::min_by_key(self, other, margin);
        let above_floor = self.bytes_above_floor().min(other.bytes_above_floor());
        Self {
            spare_bytes: self.spare_bytes.min(other.spare_bytes),
            floor_bytes: shorter.floor_bytes.max(shorter.free_bytes - above_floor),
            ..shorter
        }
    }
}

pub struct Headroom {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    max_reserve_bytes: u64,
    max_ballast_bytes: u64,
    /// The most that any region has needed for one chore: of those owned here, and of those of the hosts that it mirrors.
    chore_bytes: AtomicU64,
    mirrored_chore_bytes: AtomicU64,
    /// The most that the folders have been behind the log.
    backlog_bytes: AtomicU64,
    total_bytes: AtomicU64,
    free_bytes: AtomicU64,
    /// Written since the last look.
    unseen_bytes: AtomicU64,
    quota: Quota,
    /// The ballast counts as free space.
    is_ballast_lent: AtomicBool,
    /// Held while the ballast is cut, since cutting to a stale length would lengthen it with a hole.
    cutting: Mutex<()>,
}

impl Headroom {
    pub fn new(disk: Arc<dyn Disk>, dir: &Path, config: &Config) -> Self {
        Self {
            disk,
            dir: dir.into(),
            max_reserve_bytes: config.reserve_bytes,
            max_ballast_bytes: config.ballast_bytes,
            chore_bytes: AtomicU64::new(0),
            mirrored_chore_bytes: AtomicU64::new(0),
            backlog_bytes: AtomicU64::new(0),
            total_bytes: AtomicU64::new(u64::MAX),
            free_bytes: AtomicU64::new(i64::MAX as u64),
            unseen_bytes: AtomicU64::new(0),
            quota: Quota::default(),
            is_ballast_lent: AtomicBool::new(false),
            cutting: Mutex::default(),
        }
    }

    pub fn keep_room_for(&self, chore_bytes: u64) {
        if chore_bytes > self.chore_bytes.load(Relaxed) {
            self.chore_bytes.fetch_max(chore_bytes, Relaxed);
        }
    }

    /// The most that a chore of one of the host's own tenants needs. Its mirrors must keep as much.
    pub fn chore_bytes(&self) -> u64 {
        self.chore_bytes.load(Relaxed)
    }

    /// Takes the [`chore_bytes`](Self::chore_bytes) of a host whose tenants may have copies here.
    pub fn keep_room_for_mirrored(&self, chore_bytes: u64) {
        self.mirrored_chore_bytes.fetch_max(chore_bytes, Relaxed);
    }

    pub(crate) fn keep_room_for_backlog(&self, bytes: u64) {
        self.backlog_bytes.fetch_max(bytes, Relaxed);
    }

    /// The largest backlog that room is kept for.
    pub(crate) fn max_backlog_bytes(&self) -> u64 {
        self.total_bytes() / 16
    }

    /// What the reserve and the ballast have grown by.
    fn grown_bytes(&self) -> u64 {
        let chore_bytes = self.chore_bytes().max(self.mirrored_chore_bytes.load(Relaxed));
        chore_bytes.min(self.total_bytes() / 4)
            + self.backlog_bytes.load(Relaxed).min(self.max_backlog_bytes())
    }

    fn reserve_bytes(&self) -> u64 {
        self.max_reserve_bytes.min(self.total_bytes.load(Relaxed) / 16) + self.grown_bytes()
    }

    fn least_ballast_bytes(&self) -> u64 {
        self.max_ballast_bytes.min(self.total_bytes.load(Relaxed) / 32)
    }

    fn ballast_bytes(&self) -> u64 {
        self.least_ballast_bytes() + self.grown_bytes()
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes.load(Relaxed)
    }

    pub fn free_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed)
    }

    pub fn is_full(&self) -> bool {
        self.free_bytes() < self.reserve_bytes()
    }

    /// What cleaning and healing may use. The rest is for the commits that delete.
    pub fn spare_bytes(&self) -> u64 {
        self.free_bytes().saturating_sub(self.least_ballast_bytes() / 4)
    }

    pub fn room(&self) -> Room {
        Room {
            free_bytes: self.free_bytes(),
            spare_bytes: self.spare_bytes(),
            reserve_bytes: self.reserve_bytes(),
            // Less than the ballast, so that a disk that something else has filled still has a little above it.
            floor_bytes: self.least_ballast_bytes() / 2 + self.grown_bytes(),
        }
    }

    /// What other hosts' tenants get. They leave half of what the ballast holds for this host's own.
    pub fn room_for_mirrors(&self) -> Room {
        let room = self.room();
        let own_bytes = self.least_ballast_bytes() + self.chore_bytes().min(self.total_bytes() / 4);
        Room { spare_bytes: room.free_bytes.saturating_sub(own_bytes / 2), ..room }
    }

    /// Blocking.
    pub fn refresh(&self) {
        if self.look() < self.ballast_bytes() && !self.is_ballast_lent.swap(true, Relaxed) {
            self.look();
        }
    }

    /// Returns what is free besides the ballast.
    fn look(&self) -> u64 {
        self.unseen_bytes.store(0, Relaxed);
        let Ok(space) = self.disk.space(&self.dir).map(|shown| self.quota.apply(shown)) else {
            return self.free_bytes();
        };
        let lent_bytes = if self.is_ballast_lent.load(Relaxed) { self.laid_bytes() } else { 0 };
        self.total_bytes.store(space.total_bytes, Relaxed);
        self.free_bytes.store(space.free_bytes.saturating_add(lent_bytes), Relaxed);
        space.free_bytes
    }

    fn ballast(&self) -> PathBuf {
        self.dir.join("ballast")
    }

    fn laid_bytes(&self) -> u64 {
        self.disk.size(&self.ballast()).unwrap_or(0)
    }

    fn shed_ballast(&self, bytes: u64) {
        let _cutting = self.cutting.lock();
        let laid_bytes = self.laid_bytes();
        let kept_bytes = laid_bytes.saturating_sub(bytes);
        let cut = || self.disk.open(&self.ballast(), Open::Existing)?.truncate(kept_bytes);
        if laid_bytes > 0 && (kept_bytes < self.least_ballast_bytes() / 16 || cut().is_err()) {
            let _ = self.disk.remove(&self.ballast());
        }
        self.look();
    }

    /// Blocking. A failure only means that there is no ballast until the next try.
    pub fn lay_ballast(&self) {
        let bytes = self.ballast_bytes();
        self.quota.try_for(&*self.disk, &self.dir, self.reserve_bytes() + bytes);
        let lacking = bytes.saturating_sub(self.laid_bytes());
        if self.look() < self.reserve_bytes() + lacking {
            return;
        }
        self.is_ballast_lent.store(false, Relaxed);
        if lacking > 0 {
            let laid = self.disk.open(&self.ballast(), Open::OrCreate).and_then(|file| file.allocate(bytes));
            let _ = laid.map_err(|error| self.explain(error));
        }
        self.look();
    }

    /// Blocking. Call before writing `bytes`, to keep the count of free space fresh.
    pub fn expect(&self, bytes: u64) {
        if self.unseen_bytes.fetch_add(bytes, Relaxed) + bytes >= self.least_ballast_bytes() / 8
            || self.is_full()
        {
            self.refresh();
        }
    }

    /// What a write leaves free for the filesystem's own blocks. Each time, something else may take it.
    fn margin_bytes(&self) -> u64 {
        self.least_ballast_bytes() / 32
    }

    /// Blocking. Gives up ballast, if it is lent and `bytes` would not fit beside it.
    fn make_room(&self, bytes: u64) {
        if self.is_ballast_lent.load(Relaxed) {
            let lacking = (bytes + self.margin_bytes()).saturating_sub(self.look());
            if lacking > 0 {
                self.shed_ballast(lacking);
            }
        }
    }

    /// Blocking. Call before writing `bytes` that may dip into the reserve, but not use it up.
    pub fn claim(&self, bytes: u64) -> Result<(), Error> {
        self.expect(bytes);
        if bytes > self.spare_bytes() {
            return Err(Error::DiskFull);
        }
        self.make_room(bytes);
        Ok(())
    }

    /// Blocking. Call before writing commits that delete, or that are durable already.
    pub(crate) fn claim_with_ballast(&self, bytes: u64) -> Result<(), Error> {
        self.expect(bytes);
        if bytes + self.margin_bytes() <= self.free_bytes() {
            self.make_room(bytes);
            return Ok(());
        }
        // With no ballast to lose the write may as well be tried, since a filesystem can give more than it shows.
        let laid_bytes = self.laid_bytes();
        if laid_bytes > 0 && bytes > self.look() + laid_bytes {
            return Err(Error::DiskFull);
        }
        self.is_ballast_lent.store(true, Relaxed);
        self.make_room(bytes);
        Ok(())
    }

    /// Blocking. Call before writing commits that were admitted while there seemed to be room. They take none of the
    /// ballast, nor all the room that it has given up.
    pub(crate) fn claim_without_ballast(&self, bytes: u64) -> Result<(), Error> {
        self.expect(bytes);
        let needed_bytes = bytes + self.ballast_bytes() / 2;
        if needed_bytes <= self.free_bytes() && !self.is_ballast_lent.load(Relaxed) {
            return Ok(());
        }
        let free_bytes = self.look();
        let fits = bytes <= free_bytes && needed_bytes <= free_bytes + self.laid_bytes();
        if fits { Ok(()) } else { Err(Error::DiskFull) }
    }

    /// Blocking. The error for a failed write.
    pub fn explain(&self, error: io::Error) -> Error {
        if !is_out_of_space(&error) {
            return error.into();
        }
        let Ok(shown) = self.disk.space(&self.dir) else { return Error::DiskFull };
        let is_hidden_limit =
            error.kind() == io::ErrorKind::QuotaExceeded || shown.free_bytes > self.reserve_bytes();
        if is_hidden_limit {
            self.quota.reached(shown);
        }
        self.refresh();
        // A disk that shows how full it is gets its ballast just before the next write that may have it.
        if is_hidden_limit {
            self.shed_ballast(self.laid_bytes().div_ceil(2));
        } else if shown.free_bytes >= self.margin_bytes() {
            self.shed_ballast(self.least_ballast_bytes() / 8);
        }
        Error::DiskFull
    }
}
