//! Keeps room on the disk for deletes and cleaning.
//!
//! Tenants' own writes stop at the reserve, and all that leave anything behind stop at the floor. If something else takes the rest, the ballast file counts as free,
//! and its space lets deletes and cleaning go on. It is given up only just before a write, and only as much as that
//! needs, since whatever filled the disk would take it too. A chore frees nothing until it has finished, and leaves dead
//! nodes behind, so both grow with the largest tree on the host. What the log has made durable must reach the folders
//! before any delete can, so both grow with that too. They shrink again once nothing has needed as much for a while.
//!
//! No ballast is given up for an upload, for a tenant's large commit, or for a write that would not fit even then.

mod ballast;
mod bookings;
mod peak;
mod room;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use keelbox_machine::{Disk, File, is_out_of_space};
use parking_lot::Mutex;

use self::{ballast::Ballast, peak::Peak};
pub use self::{
    bookings::{Booking, Bookings},
    room::{Promised, Room},
};
use crate::{Config, Error, quota::Quota};

/// In calls of [`Headroom::lay_ballast`]. A need that is not noted again is forgotten after one or two such periods.
const NEED_PERIOD: u64 = 10;
const PROMISE_PERIOD: u64 = 2;
/// How often room is given up for one write or one new file, since something else may take it first.
const TRIES: usize = 4;

/// What has become of the room that was given up, since the ballast was lent.
#[derive(Default)]
struct Loan {
    /// What the last write should have left free.
    left_bytes: u64,
    /// Something else takes what is left, so nothing is given up before a write has failed.
    is_contested: bool,
}

pub struct Headroom {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    max_reserve_bytes: u64,
    max_ballast_bytes: u64,
    /// The most that any region has needed for one chore: of those owned here, and of those of the hosts that it mirrors.
    chore_bytes: Peak,
    mirrored_chore_bytes: Peak,
    /// What each region here needs for one, however long it is idle.
    needs: Mutex<Vec<Weak<AtomicU64>>>,
    /// The most that the folders have been behind the log.
    backlog_bytes: Peak,
    /// What the file of the heads that were seen may yet take.
    heads_bytes: AtomicU64,
    bookings: Bookings,
    tendings: AtomicU64,
    total_bytes: AtomicU64,
    free_bytes: AtomicU64,
    /// Written since the last look.
    unseen_bytes: AtomicU64,
    quota: Quota,
    /// The ballast counts as free space.
    is_ballast_lent: AtomicBool,
    ballast: Ballast,
    /// The size that it was last to be laid at.
    tried_ballast_bytes: AtomicU64,
    loan: Mutex<Loan>,
    /// A file has been made in place of a spare one.
    lacks_inodes: AtomicBool,
}

impl Headroom {
    pub fn new(disk: Arc<dyn Disk>, dir: &Path, config: &Config) -> Self {
        Self {
            ballast: Ballast::new(disk.clone(), dir, config.ballast_bytes),
            disk,
            dir: dir.into(),
            max_reserve_bytes: config.reserve_bytes,
            max_ballast_bytes: config.ballast_bytes,
            chore_bytes: Peak::default(),
            mirrored_chore_bytes: Peak::default(),
            needs: Mutex::default(),
            backlog_bytes: Peak::default(),
            heads_bytes: AtomicU64::new(0),
            bookings: Bookings::default(),
            tendings: AtomicU64::new(0),
            total_bytes: AtomicU64::new(u64::MAX),
            free_bytes: AtomicU64::new(i64::MAX as u64),
            unseen_bytes: AtomicU64::new(0),
            quota: Quota::default(),
            is_ballast_lent: AtomicBool::new(false),
            tried_ballast_bytes: AtomicU64::new(0),
            loan: Mutex::default(),
            lacks_inodes: AtomicBool::new(false),
        }
    }

    pub fn bookings(&self) -> &Bookings {
        &self.bookings
    }

    /// For a while.
    pub fn keep_room_for(&self, chore_bytes: u64) {
        self.chore_bytes.note(chore_bytes);
    }

    /// Room is kept for a chore of as many bytes as the result says, until that is dropped.
    pub fn standing_need(&self) -> Arc<AtomicU64> {
        let need = Arc::default();
        self.needs.lock().push(Arc::downgrade(&need));
        need
    }

    /// The most that a chore of one of the host's own tenants needs. Its mirrors must keep as much.
    pub fn chore_bytes(&self) -> u64 {
        self.chore_bytes.get()
    }

    /// Takes the [`chore_bytes`](Self::chore_bytes) of a host whose tenants may have copies here.
    pub fn keep_room_for_mirrored(&self, chore_bytes: u64) {
        self.mirrored_chore_bytes.note(chore_bytes);
    }

    /// Blocking. The ballast grows at once, since the disk may fill within a second.
    pub(crate) fn keep_room_for_backlog(&self, bytes: u64) {
        self.backlog_bytes.note(bytes);
        let tried_bytes = self.tried_ballast_bytes.load(Relaxed);
        if tried_bytes > 0 && self.ballast_bytes() > tried_bytes + self.least_ballast_bytes() / 4 {
            self.lay();
        }
    }

    pub fn keep_room_for_heads(&self, bytes: u64) {
        self.heads_bytes.store(bytes, Relaxed);
    }

    /// The largest backlog that room is kept for.
    pub(crate) fn max_backlog_bytes(&self) -> u64 {
        self.total_bytes() / 16
    }

    /// What the reserve and the ballast have grown by.
    fn grown_bytes(&self) -> u64 {
        let chore_bytes = self.chore_bytes().max(self.mirrored_chore_bytes.get());
        chore_bytes.min(self.total_bytes() / 4)
            + self.heads_bytes.load(Relaxed).min(self.total_bytes() / 16)
            + self.backlog_bytes.get().min(self.max_backlog_bytes())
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
        let free_bytes = self.free_bytes.load(Relaxed);
        if !self.lacks_inodes.load(Relaxed) {
            return free_bytes;
        }
        // The spare files stand for the reserve, so the same writes stop as they run out.
        free_bytes.min(self.reserve_bytes() * self.ballast.spares() / (self.ballast.wanted_spares + 1))
    }

    pub fn is_full(&self) -> bool {
        self.free_bytes() < self.reserve_bytes()
    }

    /// Blocking. Call before an append, so that the filesystem wastes none of the last room.
    pub fn fit(&self, file: &dyn File, offset: u64, len: u64) {
        if self.free_bytes() < 2 * self.reserve_bytes() {
            file.fit(offset, len);
        }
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
            booked_bytes: self.bookings.booked_bytes(),
            promised: self.bookings.promised(),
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
        let lent_bytes = if self.is_ballast_lent.load(Relaxed) { self.ballast.bytes() } else { 0 };
        self.total_bytes.store(space.total_bytes, Relaxed);
        self.free_bytes.store(space.free_bytes.saturating_add(lent_bytes), Relaxed);
        space.free_bytes
    }

    fn shed_ballast(&self, bytes: u64) {
        self.ballast.shed(bytes, self.least_ballast_bytes() / 16);
        self.look();
    }

    /// Blocking. Call about once a second. Forgets what is no longer needed, and fits the ballast to the rest.
    pub(crate) fn lay_ballast(&self) {
        let calls = self.tendings.fetch_add(1, Relaxed) + 1;
        if calls == 1 {
            self.ballast.drop_unfinished();
        }
        if calls.is_multiple_of(PROMISE_PERIOD) {
            self.bookings.age_promises();
        }
        if calls.is_multiple_of(NEED_PERIOD) {
            [&self.chore_bytes, &self.mirrored_chore_bytes, &self.backlog_bytes]
                .into_iter()
                .for_each(Peak::age);
        }
        self.needs
            .lock()
            .retain(|need| need.upgrade().map(|it| self.keep_room_for(it.load(Relaxed))).is_some());
        self.quota.try_for(&*self.disk, &self.dir, self.reserve_bytes() + self.ballast_bytes());
        self.lay_spares();
        self.lay();
        // Not at first, while the tenants that an earlier process laid it for have yet to boot.
        if calls.is_multiple_of(NEED_PERIOD) && calls > NEED_PERIOD && !self.is_ballast_lent.load(Relaxed) {
            let excess_bytes = self.ballast.bytes().saturating_sub(self.ballast_bytes());
            if excess_bytes > self.least_ballast_bytes() / 8 {
                self.shed_ballast(excess_bytes);
            }
        }
    }

    /// A failure only means that there is no ballast until the next try.
    fn lay(&self) {
        let bytes = self.ballast_bytes();
        self.tried_ballast_bytes.store(bytes, Relaxed);
        let lacking = bytes.saturating_sub(self.ballast.bytes());
        let free_bytes = self.look();
        if free_bytes < self.reserve_bytes() + lacking {
            return;
        }
        if self.is_ballast_lent.swap(false, Relaxed) {
            *self.loan.lock() = Loan::default();
        }
        let _ = self.ballast.renew_once(free_bytes.saturating_sub(self.least_ballast_bytes() / 2));
        if lacking > 0 {
            let _ = self.ballast.grow_to(bytes).map_err(|error| self.explain(error));
        }
        self.look();
    }

    fn lay_spares(&self) {
        if self.ballast.lay_spares() {
            self.lacks_inodes.store(false, Relaxed);
        }
    }

    /// Blocking. Call once files have been removed, to take back what was given up before something else takes it.
    pub fn reclaim(&self) {
        if !self.is_full() {
            return;
        }
        if self.lacks_inodes.load(Relaxed) {
            self.lay_spares();
        }
        if self.loan.lock().is_contested {
            let laid_bytes = self.ballast.bytes();
            let bytes = self.ballast_bytes().min(laid_bytes + self.look());
            if bytes > laid_bytes {
                let _ = self.ballast.grow_to(bytes);
            }
        }
        self.refresh();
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

    /// Blocking. Gives up ballast, if it is lent and `bytes` would not fit beside it. Some filesystems find that they lack
    /// room only at the sync, when it is too late to make any.
    fn make_room(&self, bytes: u64) {
        if !self.is_ballast_lent.load(Relaxed) {
            return;
        }
        let (loan, margin_bytes) = (&mut *self.loan.lock(), self.margin_bytes());
        let free_bytes = self.look();
        loan.is_contested |= free_bytes + margin_bytes / 2 < loan.left_bytes;
        let lacking = (bytes + margin_bytes).saturating_sub(free_bytes);
        if lacking > 0 && !loan.is_contested {
            self.shed_ballast(lacking);
        }
        loan.left_bytes = margin_bytes;
    }

    /// Blocking. Makes a write of `bytes` that has been claimed with the ballast. If it finds no room, ballast is given
    /// up for it and a little more, which `reserve` is to keep for the file's next writes.
    pub fn insist<T>(
        &self,
        bytes: u64,
        reserve: impl Fn(u64),
        write: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        let (mut outcome, ahead_bytes) = (write(), self.margin_bytes() / 4);
        for attempt in 0..TRIES {
            let Some(error) = outcome.as_ref().err().filter(|error| is_out_of_space(error)) else { break };
            self.learn_from(error);
            if self.ballast.bytes() < bytes.max(1) {
                break;
            }
            let _loan = self.loan.lock();
            self.ballast.shed(bytes + ahead_bytes + ((ahead_bytes / 4) << (2 * attempt)), 0);
            reserve(bytes + ahead_bytes);
            outcome = write();
            self.look();
        }
        outcome
    }

    /// Blocking. Makes a write that must keep up with the commits that delete, and so may have ballast too.
    pub fn write_with_ballast(&self, file: &dyn File, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.claim_with_ballast(bytes.len() as u64).map_err(|_| io::ErrorKind::StorageFull)?;
        self.insist(bytes.len() as u64, |len| file.reserve(offset, len), || file.write_at(bytes, offset))
    }

    /// Blocking. Makes a file, if need be in place of a spare one. The disk is then full until those are all back.
    pub fn create<T>(&self, create: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let attempt = || Some(create()).filter(|outcome| !outcome.as_ref().is_err_and(is_out_of_space));
        if let Some(outcome) = attempt() {
            return outcome;
        }
        if let Some(outcome) = self.ballast.replace_spare(TRIES, attempt) {
            self.lacks_inodes.store(true, Relaxed);
            return outcome;
        }
        // It may be the folder that needs a block.
        self.ballast.lay_spares();
        create()
    }

    /// Blocking. Takes a call of [`create`](Self::create) for a write that may have ballast, since a name can need bytes
    /// too. What is given up only after the failure would be taken back before the next try.
    pub fn insist_on_creating<T>(&self, create: impl Fn() -> io::Result<T>) -> io::Result<T> {
        self.insist(0, |_| (), create)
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
        let laid_bytes = self.ballast.bytes();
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
        let fits = bytes <= free_bytes && needed_bytes <= free_bytes + self.ballast.bytes();
        if fits { Ok(()) } else { Err(Error::DiskFull) }
    }

    /// Blocking. The error for a failed write.
    pub fn explain(&self, error: io::Error) -> Error {
        if !is_out_of_space(&error) {
            return error.into();
        }
        // A disk that shows how full it is gets its ballast just before the next write that may have it.
        if self.learn_from(&error) {
            self.shed_ballast(self.ballast.bytes().div_ceil(2));
        } else if self.look() >= self.margin_bytes() {
            self.shed_ballast(self.least_ballast_bytes() / 8);
        }
        Error::DiskFull
    }

    /// Blocking. A write has found no room. Whether that is for a limit that the filesystem does not show.
    fn learn_from(&self, error: &io::Error) -> bool {
        let is_quota = error.kind() == io::ErrorKind::QuotaExceeded;
        let shown = self.disk.space(&self.dir).ok();
        let hidden = shown.filter(|shown| is_quota || shown.free_bytes > self.reserve_bytes());
        hidden.inspect(|shown| self.quota.reached(*shown));
        self.refresh();
        hidden.is_some()
    }
}
