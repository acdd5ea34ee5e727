//! Watches the calls that a process makes to its disk: whether any fails or lasts, and how much they ask of it.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    mem,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Disk, File, Open, Space, is_out_of_space};

/// What the calls to one disk have shown.
#[derive(Default)]
pub struct Gauge(Mutex<State>, Option<Box<ReadTimer>>);

type ReadTimer = dyn Fn(Instant) + Send + Sync;

/// A read of no more than this takes as long as the disk's queue does.
const SHORT_READ_BYTES: u64 = 32 << 10;

#[derive(Default)]
struct State {
    /// Calls are numbered as they begin.
    begun: u64,
    under_way: BTreeMap<u64, Call>,
    begun_at_last_look: u64,
    has_failed: bool,
    synced_bytes: u64,
    load: Load,
}

/// A call that is under way.
#[derive(Clone)]
pub struct Call {
    pub path: Arc<Path>,
    /// What it has asked the disk to move.
    pub bytes: u64,
    /// How many [races](Gauge::race) that began after it have ended before it.
    pub lost_races: u32,
}

/// The bytes that reads and syncs have asked the disk to move since the process started. Paced reads
/// [past the cache](Open::PastCache) are left out: they never stop, and would excuse any slowness.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    begun_bytes: u64,
    ended_bytes: u64,
}

impl Load {
    /// The bytes that were on their way at some moment between `earlier` and this.
    pub fn bytes_since(self, earlier: Self) -> u64 {
        self.begun_bytes.saturating_sub(earlier.ended_bytes)
    }
}

impl Gauge {
    /// `ended` is called at the end of each short read, with when that began.
    pub fn timing_short_reads(ended: impl Fn(Instant) + Send + Sync + 'static) -> Self {
        Self(Mutex::default(), Some(Box::new(ended)))
    }

    /// `disk`, with every call to it and to its files watched.
    pub fn watch(self: &Arc<Self>, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(WatchedDisk { disk, gauge: self.clone() })
    }

    /// Whether a call has failed since the last look, or one that was under way then still is.
    pub fn look_for_trouble(&self) -> bool {
        let state = &mut *self.0.lock();
        let earlier = mem::replace(&mut state.begun_at_last_look, state.begun);
        mem::take(&mut state.has_failed) || state.under_way.range(..=earlier).next().is_some()
    }

    /// Blocking. Runs `work` against the calls that are under way.
    pub fn race<T>(&self, work: impl FnOnce() -> T) -> T {
        let earlier = self.0.lock().begun;
        let outcome = work();
        self.0.lock().under_way.range_mut(..=earlier).for_each(|(_, call)| call.lost_races += 1);
        outcome
    }

    /// The calls under way that have lost a race.
    pub fn stragglers(&self) -> Vec<Call> {
        self.0.lock().under_way.values().take_while(|call| call.lost_races > 0).cloned().collect()
    }

    /// What has been written and then synced. A disk that hangs may still take writes, and sync files that have none.
    pub fn synced_bytes(&self) -> u64 {
        self.0.lock().synced_bytes
    }

    pub fn load(&self) -> Load {
        self.0.lock().load
    }

    fn call<T>(
        &self,
        path: impl Into<Arc<Path>>,
        bytes: u64,
        call: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        self.call_with_load(path.into(), bytes, bytes, call)
    }

    fn call_with_load<T>(
        &self,
        path: Arc<Path>,
        bytes: u64,
        load_bytes: u64,
        call: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let number = {
            let state = &mut *self.0.lock();
            state.begun += 1;
            state.load.begun_bytes += load_bytes;
            state.under_way.insert(state.begun, Call { path, bytes, lost_races: 0 });
            state.begun
        };
        let outcome = call();
        let state = &mut *self.0.lock();
        state.under_way.remove(&number);
        state.load.ended_bytes += load_bytes;
        state.has_failed |= outcome.as_ref().is_err_and(is_fault);
        outcome
    }
}

/// Whether an error may be the disk's fault. A sound disk too lacks room, or a file, and a process runs out of descriptors.
pub fn is_fault(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, DirectoryNotEmpty, NotFound, OutOfMemory, UnexpectedEof};
    !(is_out_of_space(error)
        || matches!(error.kind(), AlreadyExists | DirectoryNotEmpty | NotFound | OutOfMemory | UnexpectedEof)
        || matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)))
}

struct WatchedDisk {
    disk: Arc<dyn Disk>,
    gauge: Arc<Gauge>,
}

impl Disk for WatchedDisk {
    fn open(&self, path: &Path, how: Open) -> io::Result<Arc<dyn File>> {
        let file = self.gauge.call(path, 0, || self.disk.open(path, how))?;
        Ok(Arc::new(WatchedFile {
            file,
            path: path.into(),
            gauge: self.gauge.clone(),
            is_paced: how == Open::PastCache,
            unsynced_bytes: 0.into(),
        }))
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        self.gauge.call(path, 0, || self.disk.size(path))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.gauge.call(dir, 0, || self.disk.list(dir))
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.gauge.call(dir, 0, || self.disk.create_dir(dir))
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.gauge.call(dir, 0, || self.disk.sync_dir(dir))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.gauge.call(from, 0, || self.disk.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.gauge.call(path, 0, || self.disk.remove(path))
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        self.gauge.call(dir, 0, || self.disk.remove_dir(dir))
    }

    fn space(&self, dir: &Path) -> io::Result<Space> {
        self.gauge.call(dir, 0, || self.disk.space(dir))
    }
}

struct WatchedFile {
    file: Arc<dyn File>,
    path: Arc<Path>,
    gauge: Arc<Gauge>,
    is_paced: bool,
    /// Written through this descriptor since its last sync.
    unsynced_bytes: AtomicU64,
}

impl File for WatchedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let bytes = buffer.len() as u64;
        let load_bytes = if self.is_paced { 0 } else { bytes };
        let began = Instant::now();
        self.gauge
            .call_with_load(self.path.clone(), bytes, load_bytes, || self.file.read_at(buffer, offset))?;
        self.gauge.1.iter().filter(|_| bytes <= SHORT_READ_BYTES).for_each(|ended| ended(began));
        Ok(())
    }

    fn read_without_waiting(&self, buffer: &mut [u8], offset: u64) -> bool {
        self.file.read_without_waiting(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.gauge.call(self.path.clone(), 0, || self.file.write_at(bytes, offset))?;
        self.unsynced_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        self.gauge.call(self.path.clone(), 0, || self.file.size())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.gauge.call(self.path.clone(), 0, || self.file.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        let bytes = self.unsynced_bytes.swap(0, Relaxed);
        self.gauge.call(self.path.clone(), bytes, || self.file.sync())?;
        self.gauge.0.lock().synced_bytes += bytes;
        Ok(())
    }

    fn start_sync(&self) {
        let _ = self.gauge.call(self.path.clone(), 0, || {
            self.file.start_sync();
            Ok(())
        });
    }

    fn reserve(&self, offset: u64, len: u64) {
        let _ = self.gauge.call(self.path.clone(), 0, || {
            self.file.reserve(offset, len);
            Ok(())
        });
    }

    fn fit(&self, offset: u64, len: u64) {
        let _ = self.gauge.call(self.path.clone(), 0, || {
            self.file.fit(offset, len);
            Ok(())
        });
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.gauge.call(self.path.clone(), 0, || self.file.allocate(size))
    }
}
