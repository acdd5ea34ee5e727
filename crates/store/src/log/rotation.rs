//! Moving the log on to its next file, syncing the folders behind it, and giving files back.

use std::{
    collections::BTreeMap,
    convert::identity,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use keelbox_machine::{
    Open,
    planted::{self, Bug},
};
use tokio::{
    sync::Notify,
    time::{Instant, timeout, timeout_at},
};

use super::{Closed, Current, INTERVAL, Log, Shared, file::LogFile, reader};
use crate::{Folder, folder::Mark};

/// Folders that are synced at once, when the pace asks for more than one at a time can do.
const FOLDERS_AT_ONCE: usize = 8;
/// Folders that are begun together, so that they share a wake-up and a commit of the filesystem's journal.
const FOLDERS_IN_STEP: usize = 4;
/// A folder that takes longer than this gives its place to the next.
const FOLDER_TURN: Duration = Duration::from_millis(250);
/// The share of a file's time, or of its bytes, in which the folders of the one before are synced.
const SWEEP_SHARE: f64 = 0.75;
/// Where syncs are put off, each folder is synced in one sweep of this many.
const ROUNDS: usize = 4;
/// The files that wait meanwhile take room, so that is done only on a disk with room for this many.
const AMPLE_FILES: u64 = 32;

/// How much of the current file is used. The sweep is woken only when that reaches what it waits for.
#[derive(Default)]
pub(super) struct Fill {
    used_bytes: AtomicU64,
    awaited_bytes: AtomicU64,
    reached: Notify,
}

impl Fill {
    pub fn set(&self, used_bytes: u64) {
        self.used_bytes.store(used_bytes, SeqCst);
        if used_bytes >= self.awaited_bytes.load(SeqCst) {
            self.reached.notify_one();
        }
    }

    async fn reach(&self, bytes: u64) {
        self.awaited_bytes.store(bytes, SeqCst);
        while self.used_bytes.load(SeqCst) < bytes {
            self.reached.notified().await;
        }
    }
}

impl Log {
    /// Replays what earlier processes left, and then keeps the folders close behind the log, for good.
    pub async fn run(self) {
        let (log, machine) = (&self.0, self.0.store.machine());
        let (mut spare, mut rotated) = (None, Instant::now());
        self.replay().await;
        log.sweep(None, false).await;
        for round in 0.. {
            let shared = log.clone();
            spare = machine.blocking(move || shared.give_back(spare)).await;
            let _ = timeout_at(rotated + INTERVAL, log.hurry.notified()).await;
            let (shared, next) = (log.clone(), spare.take());
            let is_busy = machine.blocking(move || shared.rotate(next)).await;
            rotated = Instant::now();
            if !planted::is_on(Bug::LogReusedBeforeFolderSync) {
                log.sweep(Some(round), is_busy).await;
            }
            if !self.is_replayed() {
                self.replay().await;
            }
        }
    }

    /// For a clean stop: syncs every folder that the log is ahead of, and removes the files that this frees.
    pub async fn empty(&self) {
        let (log, machine) = (self.0.clone(), self.0.store.machine());
        machine.blocking(move || log.rotate(None)).await;
        let syncs = stream::iter(self.0.owing()).map(|(folder, mark)| folder.sync_to(mark));
        syncs.buffer_unordered(4 * FOLDERS_AT_ONCE).for_each(async |_| ()).await;
        let log = self.0.clone();
        machine.blocking(move || log.take_settled().iter().for_each(|closed| log.remove(closed))).await;
    }
}

impl Shared {
    /// Blocking. Closes the current file, and goes on in `next` or a new one. False if it had no records.
    fn rotate(&self, next: Option<LogFile>) -> bool {
        let mut current = self.current.lock();
        let Current { file, owed } =
            mem::replace(&mut *current, Current { file: next, ..Current::default() });
        self.fill.set(0);
        let had_records = !owed.0.is_empty();
        self.closed.lock().extend(file.map(|file| Closed {
            path: file.path.clone(),
            replayed: None,
            found: None,
            file: Some(file),
            is_put_off: false,
            owed,
        }));
        had_records
    }

    fn owing(&self) -> Vec<(Folder, Mark)> {
        let mut owing = BTreeMap::new();
        for closed in self.closed.lock().iter() {
            for (serial, (folder, mark)) in &closed.owed.0 {
                let (_, last) = owing.entry(*serial).or_insert_with(|| (folder.clone(), *mark));
                *last = (*mark).max(*last);
            }
        }
        owing.into_values().filter(|(folder, mark)| !folder.has_synced(*mark)).collect()
    }

    /// Whether this sweep may leave most folders unsynced. A folder's sync commits the filesystem's journal, and holds
    /// up the log's, however few bytes it has. So it pays when many folders each have little.
    fn puts_off(&self, folders: usize) -> bool {
        let room = self.store.headroom().room();
        folders > self.store.config().few_folders()
            && self.store.buffered_bytes() < self.file_bytes() / 2
            && room.free_bytes > room.reserve_bytes + AMPLE_FILES * self.file_bytes()
            // With more, some folder has missed its round.
            && self.closed.lock().len() <= ROUNDS
    }

    /// Syncs the folders that the closed files wait for. In a numbered `round` it keeps step with the current file, so
    /// that the disk sees an even trickle at any load. Only a log that `is_busy` has syncs of its own to spare.
    async fn sweep(self: &Arc<Self>, round: Option<usize>, is_busy: bool) {
        let (mut owing, began) = (self.owing(), Instant::now());
        let thrifty_round = round.filter(|_| is_busy && self.puts_off(owing.len()));
        let may_wait = |folder: &Folder| {
            thrifty_round.is_some_and(|round| !(folder.serial() + round).is_multiple_of(ROUNDS))
                && folder.may_lag()
        };
        for closed in self.closed.lock().iter_mut() {
            closed.is_put_off |= closed.owed.0.values().any(|(folder, _)| may_wait(folder));
        }
        owing.retain(|(folder, _)| !may_wait(folder) || folder.has_own_to_write());
        let count = owing.len() as f64;
        let pace = |(place, owed): (usize, (Folder, Mark))| async move {
            if round.is_some() {
                let share = SWEEP_SHARE * (place - place % FOLDERS_IN_STEP) as f64 / count;
                let filled = self.fill.reach((self.file_bytes() as f64 * share) as u64);
                let _ = timeout_at(began + INTERVAL.mul_f64(share), filled).await;
            }
            owed
        };
        let sync = |(folder, mark): (Folder, Mark)| async move {
            // One that is busy may be hung. One that fails keeps its chunks, and is tried again after the next file.
            if folder.has_synced(mark) || folder.is_busy() {
                return;
            }
            if may_wait(&folder) {
                let _ = timeout(FOLDER_TURN, folder.write_ahead()).await;
            } else {
                let _ = timeout(FOLDER_TURN, folder.sync_to(mark)).await;
            }
        };
        let paced: Vec<_> = owing.into_iter().enumerate().map(pace).collect();
        stream::iter(paced).then(identity).for_each_concurrent(FOLDERS_AT_ONCE, sync).await;
    }

    /// Blocking. Takes the files that no folder needs, and that nothing more is being copied into.
    fn take_settled(&self) -> Vec<Closed> {
        let mut settled: Vec<_> =
            self.closed.lock().extract_if(.., |closed| closed.owed.is_settled()).collect();
        settled.retain(|closed| !self.hand_back_if_changed(closed));
        let awaited = settled
            .extract_if(.., |closed| closed.found.as_ref().is_some_and(|it| self.replays.awaits_more_of(it)));
        self.closed.lock().extend(awaited);
        settled
    }

    /// Blocking. Removes the files that no folder needs, but for one to use next. An idle host keeps an empty one.
    fn give_back(&self, mut spare: Option<LogFile>) -> Option<LogFile> {
        let is_full = self.store.headroom().is_full();
        for mut closed in self.take_settled() {
            let is_kept = |file: &mut LogFile| spare.is_none() && !is_full && file.reuse(&self.store);
            match closed.file.take_if(is_kept) {
                Some(file) => spare = Some(file),
                None => self.remove(&closed),
            }
        }
        if spare.is_some() || is_full || self.current.lock().file.is_none() {
            return spare;
        }
        // Made now, so that no commit waits for it.
        LogFile::create(&self.store, self.fresh_path(&self.dir())).ok()
    }

    /// Blocking. Removes a settled file, or what has been replayed of it.
    pub(super) fn remove(&self, closed: &Closed) {
        let disk = &self.store.machine().disk;
        // What stays is replayed by the next start, which is needless but never wrong.
        let _ = match &closed.replayed {
            Some(records) => {
                disk.open(&closed.path, Open::Existing).and_then(|file| reader::erase(&*file, records))
            }
            None => disk.remove(&closed.path),
        };
    }
}
