//! The files that hold nothing, and only keep room: one long one for bytes, and many empty ones for inodes.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use keelbox_machine::{Disk, Open};
use parking_lot::Mutex;

/// There is one spare file for each so many bytes of the ballast's usual size.
const BYTES_PER_SPARE: u64 = 64 << 10;

/// A call is blocking unless it says otherwise.
pub struct Ballast {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    new_path: PathBuf,
    /// Held while the length changes, since cutting to a stale length would lengthen the file with a hole.
    cutting: Mutex<()>,
    is_renewed: AtomicBool,
    spares_dir: PathBuf,
    pub wanted_spares: u64,
    /// The files are numbered from 0, and go from the highest down.
    spares: AtomicU64,
    counting: Mutex<()>,
}

impl Ballast {
    pub fn new(disk: Arc<dyn Disk>, dir: &Path, usual_bytes: u64) -> Self {
        Self {
            disk,
            path: dir.join("ballast"),
            new_path: dir.join("ballast.new"),
            cutting: Mutex::default(),
            is_renewed: AtomicBool::new(false),
            spares_dir: dir.join("spares"),
            wanted_spares: usual_bytes / BYTES_PER_SPARE,
            spares: AtomicU64::new(0),
            counting: Mutex::default(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.disk.size(&self.path).unwrap_or(0)
    }

    pub fn grow_to(&self, bytes: u64) -> io::Result<()> {
        let _cutting = self.cutting.lock();
        self.disk.open(&self.path, Open::OrCreate)?.allocate(bytes)
    }

    /// Allocates a file that an earlier process has left anew, once a second one fits in `room_bytes`. A copy of it may be
    /// one extent, which btrfs frees only whole. The old one goes last, since the process may die or the disk fill meanwhile.
    pub fn renew_once(&self, room_bytes: u64) -> io::Result<()> {
        let _cutting = self.cutting.lock();
        if self.is_renewed.load(Relaxed) {
            return Ok(());
        }
        let bytes = self.bytes();
        self.is_renewed.store(bytes <= room_bytes, Relaxed);
        if !(1..=room_bytes).contains(&bytes) {
            return Ok(());
        }
        let old = self.disk.open(&self.path, Open::Existing)?;
        let allocated = self.disk.open(&self.new_path, Open::New)?.allocate(bytes);
        let replaced = allocated.and_then(|()| self.disk.rename(&self.new_path, &self.path));
        replaced.inspect_err(|_| self.drop_unfinished())?;
        // A removed file may give its blocks back only by and by.
        old.truncate(0)
    }

    /// Removes what a renewal has left behind.
    pub fn drop_unfinished(&self) {
        if self.disk.size(&self.new_path).is_ok() {
            let _ = self.disk.remove(&self.new_path);
        }
    }

    /// Gives up `bytes`, or everything if less than `least_bytes` would be left.
    pub fn shed(&self, bytes: u64, least_bytes: u64) {
        let _cutting = self.cutting.lock();
        let laid_bytes = self.bytes();
        let kept_bytes = laid_bytes.saturating_sub(bytes);
        let cut = || self.disk.open(&self.path, Open::Existing)?.truncate(kept_bytes);
        if laid_bytes > 0 && (kept_bytes < least_bytes || cut().is_err()) {
            let _ = self.disk.remove(&self.path);
        }
    }

    /// No I/O.
    pub fn spares(&self) -> u64 {
        self.spares.load(Relaxed)
    }

    /// Whether they are all there now.
    pub fn lay_spares(&self) -> bool {
        let _counting = self.counting.lock();
        let lay = |number: u64| self.disk.open(&self.spares_dir.join(number.to_string()), Open::OrCreate);
        if self.spares() < self.wanted_spares && self.disk.create_dir(&self.spares_dir).is_ok() {
            let laid = (self.spares()..self.wanted_spares).take_while(|&number| lay(number).is_ok());
            self.spares.fetch_add(laid.count() as u64, Relaxed);
        }
        self.spares() == self.wanted_spares
    }

    /// Tries something in place of one spare file after another, up to `most`, until it gives an outcome.
    pub fn replace_spare<T>(&self, most: usize, attempt: impl Fn() -> Option<T>) -> Option<T> {
        let _counting = self.counting.lock();
        let is_removed = |&number: &u64| {
            self.spares.store(number, Relaxed);
            self.disk.remove(&self.spares_dir.join(number.to_string())).is_ok()
        };
        (0..self.spares()).rev().filter(is_removed).take(most).find_map(|_| attempt())
    }
}
