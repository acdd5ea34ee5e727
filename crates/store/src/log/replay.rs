//! Taking over the log files of other processes on this disk: dead ones, and clones that still run.
//!
//! A file with a bad block is kept, since the block may be readable later and hold an only copy. It is read again only
//! if that happens, and the records that it has given are erased, so that they never come back.
//!
//! An operator may be copying a file in while it is replayed. A copy can stand still for any time, and have its full
//! length from the start, so nothing in it shows that it is whole. But it is only made for a tenant that lacks bytes. So a
//! file that may be one is kept for as long as any tenant does, and is replayed again whenever it has changed.
//!
//! Another host's file is *locked* while it has commits of tenants whose keys this host lacks. It is kept whole, and is replayed
//! again whenever one of those keys has come.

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
use keelbox_chain::{RunId, TenantId, TenantName};
use keelbox_machine::{
    File, Open, is_bad_block,
    planted::{self, Bug},
};
use keelbox_seal::Keyring;
use tokio::{
    sync::{Mutex, SetOnce},
    time::Instant,
};

use super::{
    Closed, DIR, Log, Owed, Shared,
    file::{Entry, MAX_FILE_BYTES},
    names,
    reader::{self, Reading},
};
use crate::{Chunk, Folder, Store, store::unless_absent};

/// Where the first release kept the log of a mirror, in the same format.
const FORMER_DIR: &str = "journal";
/// The pause before reading again a file that the disk would not give.
const RETRY: Duration = Duration::from_secs(1);

/// How long a copy is kept after it was read, and after a tenant last lacked bytes.
const COPY_PAUSE: Duration = Duration::from_secs(600);
/// A file is written ahead with zeros, so a whole one ends in these.
const END: [u8; 16] = [0; 16];

/// Another process's file, when it was read.
pub(super) struct Found {
    bytes: u64,
    at: Instant,
    is_copy: bool,
    /// Of a copy that has no bad block.
    digest: Option<blake3::Hash>,
}

/// The tenants that a locked file has yet to give, by their sealed keys.
type Locked = BTreeMap<(TenantId, Vec<u8>), TenantName>;

#[derive(Default)]
pub(super) struct Replays {
    /// Held through a replay.
    unread: Arc<Mutex<Unread>>,
    tried: SetOnce<()>,
    is_complete: AtomicBool,
    has_unread: AtomicBool,
    lacked_at: parking_lot::Mutex<Option<Instant>>,
    locked: parking_lot::Mutex<BTreeMap<PathBuf, Locked>>,
}

impl Replays {
    fn are_bytes_lacking(&self) -> bool {
        self.lacked_at.lock().is_some_and(|at| at.elapsed() < COPY_PAUSE)
    }

    pub fn awaits_more_of(&self, found: &Found) -> bool {
        found.is_copy && (found.at.elapsed() < COPY_PAUSE || self.are_bytes_lacking())
    }
}

/// Files that have been renamed for a replay, and not read in full.
#[derive(Default)]
struct Unread {
    files: Vec<UnreadFile>,
    retry_at: Option<Instant>,
}

struct UnreadFile {
    path: PathBuf,
    /// An offset in each block that could not be read. Empty if nothing has been.
    unreadable: Vec<u64>,
}

fn has_mark_of_copy(path: &Path) -> bool {
    path.file_name().is_some_and(|name| names::is_of_copy(&name.to_string_lossy()))
}

impl Log {
    /// Puts into the folders' buffers what other processes have logged on this disk. If it says true, then whatever
    /// any of them had called durable before this call can be read from the folders, unless it lies in a bad block. It
    /// is cheap if there is none.
    pub async fn replay(&self) -> bool {
        let mut unread = self.0.replays.unread.clone().lock_owned().await;
        let is_resting = unread.retry_at.is_some_and(|at| Instant::now() < at);
        if is_resting && !self.is_replayed() {
            return false;
        }
        let log = self.0.clone();
        let replay = move || {
            // A bad block can take seconds to fail.
            let mut files = if is_resting { Vec::new() } else { mem::take(&mut unread.files) };
            let is_complete = log.replay(&mut files);
            if !files.is_empty() {
                unread.retry_at = Some(Instant::now() + RETRY);
            }
            unread.files.extend(files);
            log.replays.has_unread.store(!is_complete || !unread.files.is_empty(), Relaxed);
            log.replays.is_complete.store(is_complete, Relaxed);
            let _ = log.replays.tried.set(());
            is_complete
        };
        self.0.store.machine().blocking(replay).await
    }

    /// Says that a tenant lacks bytes which no other host can give, so an operator may bring them.
    pub fn note_lack(&self) {
        *self.0.replays.lacked_at.lock() = Some(Instant::now());
    }

    /// Blocking. Whether this fleet has a file in the log on a disk. Changes nothing.
    pub fn is_of_fleet(store: &Store, keys: &Keyring) -> bool {
        let names = store.machine().disk.list(&store.disk_dir().join(DIR)).unwrap_or_default();
        names.iter().any(|name| names::is_own(name, keys) == Some(true))
    }

    /// Blocking. Passes on each tenant that the log on a disk names, with its sealed key. Changes nothing.
    pub fn sealed_keys(store: &Store, mut each: impl FnMut(TenantId, &[u8])) {
        let disk = &store.machine().disk;
        for dir in [DIR, FORMER_DIR].map(|dir| store.disk_dir().join(dir)) {
            let names = disk.list(&dir).unwrap_or_default();
            for file in names.iter().filter_map(|name| disk.open(&dir.join(name), Open::Existing).ok()) {
                drop(reader::read(&*file, |entries| {
                    // A torn key would pass for another fleet's, so it must have its chunk behind it.
                    for pair in entries.windows(2) {
                        if let [Entry::Tenant { id, sealed_key, .. }, Entry::Chunk { id: same, .. }] = pair
                            && id == same
                        {
                            each(*id, sealed_key);
                        }
                    }
                }));
            }
        }
    }

    /// Waits for the first try at a replay.
    pub async fn first_replay(&self) {
        self.0.replays.tried.wait().await;
    }

    /// Whether the last replay read all that there was.
    pub fn is_replayed(&self) -> bool {
        self.0.replays.is_complete.load(Relaxed)
    }

    /// Whether the last replay has left anything unread, even a bad block. Any tenant may have commits there.
    pub fn has_unread(&self) -> bool {
        self.0.replays.has_unread.load(Relaxed) || self.has_unlocked()
    }

    /// Whether a key has come that opens more of a locked file.
    pub fn has_unlocked(&self) -> bool {
        self.0.replays.locked.lock().values().any(|it| self.0.opens_more_of(it))
    }

    /// The tenants that have commits in locked files.
    pub fn locked(&self) -> BTreeMap<TenantId, TenantName> {
        self.0.replays.locked.lock().values().flatten().map(|((id, _), name)| (*id, name.clone())).collect()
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
    fn opens_more_of(&self, locked: &Locked) -> bool {
        locked.keys().any(|(id, sealed_key)| self.keys.unseal_key(*id, sealed_key).is_ok())
    }

    /// Blocking. False if the disk failed or a clone took a file first, so that a file may hold bytes which no folder has.
    fn replay(&self, unread: &mut Vec<UnreadFile>) -> bool {
        let (machine, run, mut is_complete) = (self.store.machine(), self.run.to_string(), true);
        let mut note = |path: &Path, error: io::Error| {
            tracing::warn!(file = ?path, %error, "cannot replay a log file");
            is_complete &= is_final(&error);
        };
        for dir in [self.dir(), self.store.disk_dir().join(FORMER_DIR)] {
            let files_before = unread.len();
            let names = unless_absent(machine.disk.list(&dir)).map_err(|error| note(&dir, error));
            let is_to_replay =
                |name: &&String| !name.starts_with(&run) && names::is_own(name, &self.keys) != Some(false);
            for name in names.ok().flatten().iter().flatten().filter(is_to_replay) {
                // A process that still writes the file finds the name gone, and acknowledges nothing more from it.
                let is_copy = names::is_of_copy(name) || self.replays.are_bytes_lacking();
                let (path, renamed) = (dir.join(name), dir.join(self.name_for(self.run, is_copy)));
                // XFS renames nothing without some free blocks.
                match self.store.headroom().insist(0, |_| {}, || machine.disk.rename(&path, &renamed)) {
                    Ok(()) => unread.push(UnreadFile { path: renamed, unreadable: Vec::new() }),
                    Err(error) => note(&path, error),
                }
            }
            // A power cut could else take a copy's mark away, or leave it under both names. The bytes are safe either way.
            if unread[files_before..].iter().any(|file| has_mark_of_copy(&file.path)) {
                let _ = self.store.sync_dir(&dir);
            }
        }
        for (path, tenants) in self.replays.locked.lock().iter() {
            if self.opens_more_of(tenants) {
                unread.retain(|file| file.path != *path);
                unread.push(UnreadFile { path: path.clone(), unreadable: Vec::new() });
            }
        }
        for mut file in mem::take(unread) {
            let outcome = self.replay_file(&mut file);
            let is_kept = match &outcome {
                Ok(()) => !file.unreadable.is_empty(),
                Err(error) => error.kind() != ErrorKind::NotFound && !is_final(error),
            };
            if let Err(error) = outcome {
                if !is_kept {
                    self.replays.locked.lock().remove(&file.path);
                }
                note(&file.path, error);
            }
            unread.extend(is_kept.then_some(file));
        }
        is_complete
    }

    /// Blocking. Reads a file, unless it can give no more than it has. A bad block is damage, and no error.
    fn replay_file(&self, UnreadFile { path, unreadable }: &mut UnreadFile) -> io::Result<()> {
        let file = self.store.machine().disk.open(path, Open::Existing)?;
        let errors: Option<Vec<_>> = unreadable.iter().map(|&at| file.read_at(&mut [0], at).err()).collect();
        let errors = match errors {
            Some(errors) if !errors.is_empty() => errors,
            _ => {
                let (mut owed, found) = (Owed::default(), self.look_at(path, &*file)?);
                let (reading, locked) = self.buffer_all(&*file, &mut owed)?;
                let is_locked = !locked.is_empty() && !planted::is_on(Bug::UnnamedCopyIsNeedless);
                if is_locked {
                    tracing::warn!(file = ?path, tenants = locked.len(), "a log file is kept, since it has tenants whose keys this host lacks");
                    self.replays.locked.lock().insert(path.clone(), locked);
                } else {
                    self.replays.locked.lock().remove(path);
                }
                if reading.damaged_places > 0 {
                    self.stats.lock().damaged_places += reading.damaged_places;
                    let (places, bad_blocks) = (reading.damaged_places, reading.unreadable.len());
                    tracing::warn!(file = ?path, places, bad_blocks, "a log file is torn or damaged");
                }
                let errors;
                (*unreadable, errors) = reading.unreadable.into_iter().unzip();
                // Nothing of a locked file is erased, since one record has many tenants.
                let replayed = if is_locked {
                    Some(Vec::new())
                } else {
                    (!unreadable.is_empty()).then_some(reading.records)
                };
                self.closed.lock().push(Closed {
                    path: path.clone(),
                    replayed,
                    file: None,
                    found: Some(found),
                    is_put_off: false,
                    owed,
                });
                errors
            }
        };
        errors.into_iter().find(|error| !is_bad_block(error)).map_or(Ok(()), Err)
    }

    fn name_for(&self, run: RunId, is_copy: bool) -> String {
        let name = if is_copy { names::fresh_for_copy } else { names::fresh };
        name(self.store.machine(), run, &self.keys)
    }

    fn look_at(&self, path: &Path, file: &dyn File) -> io::Result<Found> {
        let (bytes, mut end) = (file.size()?, END);
        let is_whole = file.read_at(&mut end, bytes.saturating_sub(END.len() as u64)).is_ok() && end == END;
        // What is there at the start was cut short by a crash, if at all.
        let is_copy = (!is_whole && self.replays.tried.initialized()) || has_mark_of_copy(path);
        Ok(Found {
            bytes,
            at: Instant::now(),
            is_copy,
            digest: is_copy.then(|| digest_of(file).ok()).flatten(),
        })
    }

    /// Blocking. Leaves a file that has changed to the next replay, under a name that is not this process's.
    pub(super) fn hand_back_if_changed(&self, Closed { path, found, .. }: &Closed) -> bool {
        let (machine, Some(found)) = (self.store.machine(), found) else { return false };
        let digest = || machine.disk.open(path, Open::Existing).and_then(|file| digest_of(&*file));
        let has_changed = machine.disk.size(path).is_ok_and(|size| size > found.bytes)
            || found.digest.is_some_and(|before| digest().is_ok_and(|now| now != before));
        if has_changed {
            // If this fails, the next start replays it.
            let name = self.name_for(RunId(machine.random()), found.is_copy);
            drop(machine.disk.rename(path, &path.with_file_name(name)));
        }
        has_changed
    }

    fn buffer_all(&self, file: &dyn File, owed: &mut Owed) -> io::Result<(Reading, Locked)> {
        // A damaged record may give a tenant a wrong name, so the folders are told apart by both.
        let mut folders = BTreeMap::<(TenantId, TenantName), (Folder, Vec<u8>)>::new();
        let (mut named, mut locked) = (BTreeMap::new(), Locked::new());
        let has =
            |locked: &Locked, id| locked.range((id, Vec::new())..).next().is_some_and(|(it, _)| it.0 == id);
        let mut take = |entry: Entry| match entry {
            Entry::Tenant { id, name, sealed_key } => {
                let tenant = (id, name);
                // A later entry may have a later key.
                if folders.get(&tenant).is_none_or(|(_, last)| last != sealed_key) {
                    match self.keys.unseal_key(id, sealed_key) {
                        Ok(key) => {
                            let folder = self.store.folder(&tenant.1, id, &key);
                            folders.insert(tenant.clone(), (folder, sealed_key.to_vec()));
                        }
                        Err(keelbox_seal::Error::NoBox) => {
                            drop(locked.insert((id, sealed_key.to_vec()), tenant.1.clone()))
                        }
                        Err(_) => {}
                    }
                }
                folders.get(&tenant).map(|(folder, _)| named.insert(id, folder.clone())).is_some()
                    || has(&locked, id)
            }
            Entry::Chunk { id, segment, offset, bytes } => {
                let chunk = Chunk { segment, offset, bytes: Bytes::copy_from_slice(bytes) };
                // A torn record was never acknowledged.
                let buffered = named.get(&id).and_then(|folder: &Folder| folder.accept_replayed(chunk).ok());
                buffered.inspect(|buffered| owed.add(buffered)).is_some() || has(&locked, id)
            }
        };
        let mut damaged_records = 0;
        let mut reading = reader::read(file, |entries| {
            let failures = entries.into_iter().map(&mut take).filter(|is_authentic| !is_authentic).count();
            damaged_records += u64::from(failures > 0);
        })?;
        reading.damaged_places += damaged_records;
        Ok((reading, locked))
    }
}

/// Blocking.
fn digest_of(file: &dyn File) -> io::Result<blake3::Hash> {
    let (mut hasher, mut piece, size) =
        (blake3::Hasher::new(), vec![0; 1 << 20], file.size()?.min(MAX_FILE_BYTES));
    for offset in (0..size).step_by(piece.len()) {
        piece.truncate((size - offset) as usize);
        file.read_at(&mut piece, offset)?;
        hasher.update(&piece);
    }
    Ok(hasher.finalize())
}

/// Whether trying again cannot help, as this program does not read what is there. A listed file that has gone is not
/// such a case: a clone has renamed it, and may die before it has synced the chunks.
fn is_final(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotADirectory | ErrorKind::IsADirectory | ErrorKind::InvalidData)
}
