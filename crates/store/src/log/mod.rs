//! The host's log: one sync for all the small commits that a host owns or mirrors at a moment.
//!
//! The log only brings durability forward. It holds the same ciphertext as the folders, and proves nothing: a replay
//! authenticates each chunk, and the anchor still decides which version counts. It guarantees that
//!
//! - a chunk whose append succeeded is durable in its folder, or in a file that the next start replays;
//! - a file is used again or removed only once every folder has synced the chunks that the file holds;
//! - a process that has renamed a file to replay it has seen every record that its writer called durable;
//! - a file whose name has another fleet's mark is never changed.
//!
//! Nothing here waits for a folder while it holds the log, so a folder that hangs or fails holds up no other.

mod due;
mod file;
mod lag;
mod names;
mod queue;
mod reader;
mod replay;
mod rotation;

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Waker,
    time::Duration,
};

use bytes::Bytes;
use futures::future::{Either, select};
use keelbox_chain::{RunId, TenantId, TenantName};
use keelbox_machine::{
    Append, Load, Overlap,
    planted::{self, Bug},
};
use keelbox_seal::Keyring;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};

pub use self::lag::Lag;
use self::{
    file::{Entry, LogFile, MAX_RECORD_BYTES, Unsynced},
    lag::FolderSyncs,
    queue::{Place, Queue},
    replay::{Found, Replays},
    rotation::Fill,
};
use crate::{Buffered, Folder, Store, folder::Mark};

const DIR: &str = "log";
/// How often the log moves on to another file. The owner's folders are written within the next such time.
pub(crate) const INTERVAL: Duration = Duration::from_secs(2);
/// With this many files waiting for their folders, the log takes nothing more.
const MAX_CLOSED_FILES: usize = 5;
/// No caller has its own commits, and so those behind them, wait for longer.
const MAX_LINGER: Duration = Duration::from_millis(4);
/// What a commit takes in a record besides its bytes, at most.
const ENTRY_BYTES: u64 = 512;
/// That much of it is for the sealed key, which each rekey makes longer.
const SEALED_KEY_BYTES: usize = 90;

/// A commit for the log, with the sealed key that lets a replay authenticate it without the ledger.
pub(crate) struct Write {
    pub buffered: Buffered,
    pub sealed_key: Bytes,
}

/// The writes of one caller's turn.
struct Batch {
    writes: Arc<Vec<Write>>,
    done: oneshot::Sender<bool>,
}

/// The folders that have chunks in one file, each with the last of them.
#[derive(Default)]
struct Owed(BTreeMap<usize, (Folder, Mark)>);

impl Owed {
    fn add(&mut self, Buffered { folder, mark, .. }: &Buffered) {
        let (_, last) = self.0.entry(folder.serial()).or_insert_with(|| (folder.clone(), *mark));
        *last = (*mark).max(*last);
    }

    /// Forgets the folders that have synced their chunks, and says whether that is all of them.
    fn is_settled(&mut self) -> bool {
        self.0.retain(|_, (folder, mark)| !folder.has_synced(*mark));
        self.0.is_empty() || planted::is_on(Bug::LogReusedBeforeFolderSync)
    }
}

#[derive(Default)]
struct Current {
    file: Option<LogFile>,
    owed: Owed,
}

/// A file that takes no more records, and waits for its folders.
struct Closed {
    path: PathBuf,
    /// For a file that has yet to be read in full: the records to erase then, in place of removing it.
    replayed: Option<Vec<Range<u64>>>,
    /// `None` for a file that another process wrote.
    file: Option<LogFile>,
    /// For such a file: how it was found.
    found: Option<Found>,
    /// A sweep has chosen to leave it waiting. Only a few files at once can be so.
    is_put_off: bool,
    owed: Owed,
}

/// What a log has done since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogStats {
    pub syncs: u64,
    pub written_bytes: u64,
    /// Appends that failed, whose commits were synced in their folders instead.
    pub failures: u64,
    /// Places in replayed files that were torn, damaged or unreadable.
    pub damaged_places: u64,
}

/// One process's log. Cheap to clone.
#[derive(Clone)]
pub struct Log(Arc<Shared>);

struct Shared {
    store: Store,
    keys: Keyring,
    /// Starts the name of each file that this process writes or has replayed.
    run: RunId,
    queue: Mutex<Queue<Batch>>,
    /// What is queued or being written. The folders' buffers do not bound it, as they can be synced without the log.
    unsynced_bytes: AtomicU64,
    overlap: Overlap,
    /// Taken only by blocking jobs, and held while a record is written.
    current: Mutex<Current>,
    fill: Fill,
    closed: Mutex<Vec<Closed>>,
    /// The current file is full, or a replay has left chunks to sync.
    hurry: Notify,
    replays: Replays,
    stats: Mutex<LogStats>,
    last_append: Mutex<Lag>,
    /// The disk's load when the newest append began.
    load_before: Mutex<Load>,
    folder_syncs: Mutex<FolderSyncs>,
}

impl Log {
    /// No I/O. [`Log::run`] must be running for files to be given back.
    pub fn new(store: Store, keys: Keyring, run: RunId) -> Self {
        Self(Arc::new(Shared {
            store,
            keys,
            run,
            queue: Mutex::default(),
            unsynced_bytes: AtomicU64::new(0),
            overlap: Overlap::allowed(),
            current: Mutex::default(),
            fill: Fill::default(),
            closed: Mutex::default(),
            hurry: Notify::new(),
            replays: Replays::default(),
            stats: Mutex::default(),
            last_append: Mutex::default(),
            load_before: Mutex::default(),
            folder_syncs: Mutex::default(),
        }))
    }

    pub fn store(&self) -> &Store {
        &self.0.store
    }

    pub fn stats(&self) -> LogStats {
        *self.0.stats.lock()
    }

    /// Whether a commit should come here, or be synced in its folder.
    pub(crate) fn takes(&self, buffered: &Buffered) -> bool {
        let config = self.0.store.config();
        buffered.bytes() <= config.logged_bytes()
            && self.0.unsynced_bytes.load(Relaxed) < config.buffer_bytes()
            && self.0.store.buffered_bytes() < self.0.store.headroom().max_backlog_bytes()
            && !buffered.folder.is_backed_up()
    }

    /// Whether commits are waiting for others to share their sync.
    pub fn is_lingering(&self) -> bool {
        self.0.queue.lock().is_lingering()
    }

    /// Wakes `waker` when commits next begin to linger, for a task that has some of its own to add.
    pub fn wake_at_lingering(&self, waker: &Waker) {
        self.0.queue.lock().follow(waker);
    }

    /// Appends `writes`, and says whether they are durable. Whatever is queued meanwhile shares the next sync, which may
    /// `linger` for that. The first to linger keeps the time, until its future is dropped.
    pub(crate) fn append(
        &self,
        writes: Arc<Vec<Write>>,
        linger: Duration,
    ) -> impl Future<Output = bool> + Send + use<> {
        let (done, mut outcome) = oneshot::channel();
        self.0.unsynced_bytes.fetch_add(writes.iter().map(Write::record_bytes).sum(), Relaxed);
        let place = self.0.queue.lock().push(Batch { writes, done }, !linger.is_zero());
        let lingering = match place {
            Place::Due => {
                self.0.start();
                None
            }
            Place::Behind => None,
            Place::First(round, follower) => {
                follower.into_iter().for_each(Waker::wake);
                let timer = self.0.store.machine().sleep_exact(Instant::now() + linger.min(MAX_LINGER));
                Some((timer, Lingering(self.0.clone(), round)))
            }
        };
        async move {
            if let Some((timer, _lingering)) = lingering
                && let Either::Left((logged, _)) = select(&mut outcome, timer).await
            {
                return logged.unwrap_or(false);
            }
            outcome.await.unwrap_or(false)
        }
    }
}

/// Ends one round of lingering when it is dropped.
struct Lingering(Arc<Shared>, u64);

impl Drop for Lingering {
    fn drop(&mut self) {
        if self.0.queue.lock().end_lingering(self.1) && tokio::runtime::Handle::try_current().is_ok() {
            self.0.start();
        }
    }
}

impl Shared {
    /// Starts a job for what is due, unless one that is under way will see to it.
    fn start(self: &Arc<Self>) {
        if let Some(first) = self.begin() {
            let log = self.clone();
            self.store.machine().system.spawn_steps(Box::pin(async move {
                let mut next = Some(first);
                while let Some(append) = next {
                    log.write(append).await;
                    next = log.begin();
                }
            }));
        }
    }

    fn dir(&self) -> PathBuf {
        self.store.disk_dir().join(DIR)
    }

    fn fresh_path(&self, dir: &Path) -> PathBuf {
        dir.join(names::fresh(self.store.machine(), self.run, &self.keys))
    }

    /// The size at which the log moves on to another file. On a small disk the files are small too.
    fn file_bytes(&self) -> u64 {
        let wanted = self.store.config().log_file_bytes().min(self.store.headroom().total_bytes() / 128);
        // A file takes records until it is twice this size.
        wanted.min(file::MAX_FILE_BYTES / 4)
    }

    /// `None` if nothing is due, or a job that is under way will see to it.
    fn begin(&self) -> Option<Append> {
        let queue = self.queue.lock();
        if queue.is_due() { self.overlap.begin().ok() } else { None }
    }

    /// Blocking. Makes the next batches durable as one record.
    async fn write(&self, append: Append) {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while let Some(batch) = self.queue.lock().pop_if(bytes < MAX_RECORD_BYTES as u64 / 2) {
            bytes += batch.writes.iter().map(Write::record_bytes).sum::<u64>();
            batches.push(batch);
        }
        let (began, load) = (Instant::now(), self.store.0.gauge.load());
        *self.load_before.lock() = load;
        let written = self.write_record(batches.iter().flat_map(|batch| batch.writes.iter()));
        let synced = async { written?.sync(self.store.machine(), &append).await }.await;
        *self.last_append.lock() = self.lag_since(began, load);
        if synced.is_ok() {
            self.store.budget().note_append(began);
        }
        let mut stats = self.stats.lock();
        match &synced {
            Ok(bytes) => (stats.syncs, stats.written_bytes) = (stats.syncs + 1, stats.written_bytes + bytes),
            Err(error) => {
                stats.failures += 1;
                tracing::debug!(%error, "the log cannot take a record");
            }
        }
        drop((stats, append));
        self.unsynced_bytes.fetch_sub(bytes, Relaxed);
        for batch in batches {
            // Its caller may have stopped.
            let _ = batch.done.send(synced.is_ok());
        }
    }

    fn write_record<'a>(&self, writes: impl Iterator<Item = &'a Write>) -> io::Result<Unsynced> {
        if self.store.headroom().is_full() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let is_overdue = |closed: &&Closed| closed.file.is_some() && !closed.is_put_off;
        if self.closed.lock().iter().filter(is_overdue).count() >= MAX_CLOSED_FILES {
            return Err(io::Error::other("too many of its files are waiting for their folders"));
        }
        let backlog_bytes = self.store.buffered_bytes().min(self.store.config().buffer_bytes());
        self.store.headroom().keep_room_for_backlog(backlog_bytes);
        let Current { file, owed } = &mut *self.current.lock();
        let file = match file {
            Some(file) => file,
            none => none.insert(LogFile::create(&self.store, self.fresh_path(&self.dir()))?),
        };
        if file.used_bytes > self.file_bytes() {
            self.hurry.notify_one();
        }
        if file.is_broken() || file.used_bytes > 2 * self.file_bytes() {
            return Err(io::Error::other("its file is broken or full"));
        }
        let (mut entries, mut named) = (Vec::new(), BTreeMap::new());
        for Write { buffered, sealed_key } in writes {
            let (id, name): (TenantId, &TenantName) = (buffered.folder.id(), buffered.folder.name());
            // The commits of two generations may be under different keys.
            if named.insert(id, sealed_key) != Some(sealed_key) {
                entries.push(Entry::Tenant { id, name: name.clone(), sealed_key });
            }
            let chunks = buffered.chunks().iter();
            entries.extend(chunks.map(|it| Entry::Chunk {
                id,
                segment: it.segment,
                offset: it.offset,
                bytes: &it.bytes,
            }));
            owed.add(buffered);
        }
        let record = file.append(&self.store, &entries)?;
        self.fill.set(file.used_bytes);
        Ok(record)
    }
}

impl Write {
    /// A batch must stay below this, so that it fits in a record beside others.
    pub const MAX_BATCH_BYTES: u64 = MAX_RECORD_BYTES as u64 / 4;

    pub fn record_bytes(&self) -> u64 {
        self.buffered.bytes() + ENTRY_BYTES + self.sealed_key.len().saturating_sub(SEALED_KEY_BYTES) as u64
    }
}
