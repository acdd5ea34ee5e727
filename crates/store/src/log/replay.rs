//! Taking over the log files of other processes on this disk: dead ones, and clones that still run.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    mem,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use keelbox_chain::{TenantId, TenantName};
use keelbox_machine::Open;
use tokio::{
    sync::{Mutex, SetOnce},
    time::Instant,
};

use super::{
    Closed, Log, Owed, Shared,
    file::{self, Entry},
};
use crate::{Chunk, Folder, store::unless_absent};

/// Where the first release kept the log of a mirror, in the same format.
const FORMER_DIR: &str = "journal";
/// The pause before reading again a file that the disk would not give.
const RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Replays {
    /// Held through a replay.
    unread: Arc<Mutex<Unread>>,
    tried: SetOnce<()>,
    is_complete: AtomicBool,
}

/// Files that have been renamed for a replay, and not read in full.
#[derive(Default)]
struct Unread {
    files: Vec<PathBuf>,
    retry_at: Option<Instant>,
}

impl Log {
    /// Puts into the folders' buffers what other processes have logged on this disk. If it says true, then whatever
    /// any of them had called durable before this call can be read from the folders. It is cheap if there is none.
    pub async fn replay(&self) -> bool {
        let mut unread = self.0.replays.unread.clone().lock_owned().await;
        if unread.retry_at.is_some_and(|at| Instant::now() < at) {
            return false;
        }
        let log = self.0.clone();
        let replay = move || {
            let is_complete = log.replay(&mut unread.files);
            unread.retry_at = (!unread.files.is_empty()).then(|| Instant::now() + RETRY);
            log.replays.is_complete.store(is_complete, Relaxed);
            let _ = log.replays.tried.set(());
            is_complete
        };
        self.0.store.machine().blocking(replay).await
    }

    /// Waits for the first try at a replay.
    pub async fn first_replay(&self) {
        self.0.replays.tried.wait().await;
    }

    /// Whether the last replay read all that there was.
    pub fn is_replayed(&self) -> bool {
        self.0.replays.is_complete.load(Relaxed)
    }

    /// Blocking. Leaves a disk as a process that started on it soon would: with its log in its folders.
    pub fn replay_into_folders(&self) {
        self.0.replay(&mut Vec::new());
        for mut closed in mem::take(&mut *self.0.closed.lock()) {
            // A folder that fails keeps the file.
            closed.owed.0.values().for_each(|(folder, _)| drop(folder.write_back()));
            if closed.owed.is_settled() {
                self.0.remove(&closed);
            }
        }
    }
}

impl Shared {
    /// Blocking. False if the disk failed or a clone took a file first, so that a file may hold bytes which no folder has.
    fn replay(&self, unread: &mut Vec<PathBuf>) -> bool {
        let (machine, run, mut is_complete) = (self.store.machine(), self.run.to_string(), true);
        let mut note = |path: &Path, error: io::Error| {
            tracing::warn!(file = ?path, %error, "cannot replay a log file");
            is_complete &= is_final(&error);
        };
        for dir in [self.dir(), self.store.disk_dir().join(FORMER_DIR)] {
            let names = unless_absent(machine.disk.list(&dir)).map_err(|error| note(&dir, error));
            for name in names.ok().flatten().iter().flatten().filter(|name| !name.starts_with(&run)) {
                // A process that still writes the file finds the name gone, and acknowledges nothing more from it.
                let (path, renamed) = (dir.join(name), file::fresh_path(machine, &dir, self.run));
                match machine.disk.rename(&path, &renamed) {
                    Ok(()) => unread.push(renamed),
                    Err(error) => note(&path, error),
                }
            }
        }
        for path in mem::take(unread) {
            let mut owed = Owed::default();
            match self.buffer_all(&path, &mut owed) {
                Ok(()) => self.closed.lock().push(Closed { path: Some(path), file: None, owed }),
                Err(error) => {
                    let is_ours = error.kind() != ErrorKind::NotFound && !is_final(&error);
                    note(&path, error);
                    unread.extend(is_ours.then_some(path));
                    // The file stays, but what it gave must reach the folders all the same.
                    self.closed.lock().push(Closed { path: None, file: None, owed });
                }
            }
        }
        is_complete
    }

    fn buffer_all(&self, path: &Path, owed: &mut Owed) -> io::Result<()> {
        // A damaged record may give a tenant a wrong name, so the folders are told apart by both.
        let mut folders = BTreeMap::<(TenantId, TenantName), Folder>::new();
        let mut named = BTreeMap::new();
        let file = self.store.machine().disk.open(path, Open::Existing)?;
        let harm = file::read(&*file, |entry| match entry {
            Entry::Tenant { id, name, sealed_key } => {
                let folder = folders.get(&(id, name.clone())).cloned().or_else(|| {
                    let folder = self.store.folder(&name, id, &self.keys.unseal_key(id, sealed_key).ok()?);
                    folders.insert((id, name), folder.clone());
                    Some(folder)
                });
                named.extend(folder.map(|folder| (id, folder)));
            }
            Entry::Chunk { id, segment, offset, bytes } => {
                let chunk = Chunk { segment, offset, bytes: Bytes::copy_from_slice(bytes) };
                // A torn record was never acknowledged.
                if let Some(Ok(buffered)) = named.get(&id).map(|folder| folder.accept(chunk)) {
                    owed.add(&buffered);
                }
            }
        })?;
        if harm.damaged_places > 0 {
            self.stats.lock().damaged_places += harm.damaged_places;
            tracing::warn!(file = ?path, places = harm.damaged_places, "a log file is torn or damaged");
        }
        harm.read_error.map_or(Ok(()), Err)
    }
}

/// Whether trying again cannot help, as this program does not read what is there. A listed file that has gone is not
/// such a case: a clone has renamed it, and may die before it has synced the chunks.
fn is_final(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotADirectory | ErrorKind::IsADirectory | ErrorKind::InvalidData)
}
