//! Moving the log on to its next file, syncing the folders behind it, and giving files back.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::identity,
    future::ready,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream};
use keelbox_machine::{
    Open,
    planted::{self, Bug},
};
use tokio::{
    sync::Notify,
    time::{Instant, timeout, timeout_at},
};

use super::{
    Closed, Current, INTERVAL, Log, Shared,
    due::{self, Debt, MOST_WAITING_FILES},
    file::LogFile,
    reader,
};
use crate::{Folder, folder::Mark};

/// Folders that are synced at once, when the pace asks for more than one at a time can do.
const FOLDERS_AT_ONCE: usize = 8;
/// Folders that are begun together, so that they share a wake-up.
const FOLDERS_IN_STEP: usize = 4;
/// A folder that takes longer than this gives its place to the next.
const FOLDER_TURN: Duration = Duration::from_millis(250);
/// The share of a file's time, or of its bytes, in which the folders of the one before are synced.
const SWEEP_SHARE: f64 = 0.75;
/// Folders that are all written before any is synced, so that one commit of the filesystem's journal does for them.
const FOLDERS_TOGETHER: usize = 32;
/// What the files that wait for their folders may add to a replay, in halves of a full file: 96 MiB.
const WAITING_HALF_FILES: u64 = 3;
const MOST_SPARES: usize = 3;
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
        let (mut spares, mut rotated) = (Vec::new(), Instant::now());
        self.replay().await;
        log.sweep(false, false).await;
        loop {
            let shared = log.clone();
            spares = machine.blocking(move || shared.give_back(spares)).await;
            let _ = timeout_at(rotated + INTERVAL, log.hurry.notified()).await;
            let (shared, next) = (log.clone(), spares.pop());
            let is_busy = machine.blocking(move || shared.rotate(next)).await;
            rotated = Instant::now();
            if !planted::is_on(Bug::LogReusedBeforeFolderSync) {
                log.sweep(true, is_busy).await;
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
        let syncs = stream::iter(self.0.owing()).map(|(folder, mark, _)| folder.sync_to(mark));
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

    /// Each folder that the closed files wait for, with its last mark there and the [age](Debt::age) of its first.
    fn owing(&self) -> Vec<(Folder, Mark, usize)> {
        let mut owing = BTreeMap::new();
        for (age, closed) in self.closed.lock().iter().rev().enumerate() {
            for (serial, (folder, mark)) in closed.owed.0.iter().filter(|(_, it)| !it.0.has_synced(it.1)) {
                let (_, last, first) = owing.entry(*serial).or_insert_with(|| (folder.clone(), *mark, age));
                (*last, *first) = ((*mark).max(*last), age);
            }
        }
        owing.into_values().collect()
    }

    /// How many of the closed files this sweep may leave waiting. It pays only when there are many `folders`.
    fn waiting_files(&self, folders: usize) -> usize {
        let (room, file_bytes, closed) =
            (self.store.headroom().room(), self.file_bytes(), self.closed.lock());
        let length = |it: &Closed| it.file.as_ref().map(|file| file.file_bytes);
        // A file that has been replayed does not wait, and nor does any before it.
        let lengths = Vec::from_iter(closed.iter().rev().map(|it| length(it).unwrap_or(u64::MAX)));
        let limit_bytes = file_bytes * WAITING_HALF_FILES / 2;
        // With more, some folder has missed its turn.
        let is_behind = closed.len() > MOST_WAITING_FILES + 2
            || closed.iter().filter_map(length).sum::<u64>() > 2 * limit_bytes;
        let pays = folders > self.store.config().few_folders();
        if is_behind || !pays || room.free_bytes <= room.reserve_bytes + AMPLE_FILES * file_bytes {
            return 0;
        }
        due::waiting_files(&lengths, limit_bytes)
    }

    /// Syncs the folders that are due, and writes an owner's others. In a round it keeps step with the current file,
    /// so that the disk sees an even trickle at any load. Only a log that `is_busy` has syncs of its own to spare.
    async fn sweep(self: &Arc<Self>, is_round: bool, is_busy: bool) {
        let (owing, began) = (self.owing(), Instant::now());
        let files = if is_busy { self.waiting_files(owing.len()) } else { 0 };
        let debt = |(folder, _, age): &(Folder, Mark, usize)| Debt {
            age: *age,
            buffered_bytes: folder.buffered_bytes(),
            may_lag: folder.may_lag(),
        };
        let are_due = due::choose(&Vec::from_iter(owing.iter().map(debt)), files, self.file_bytes());
        let together = if owing.len() > self.store.config().few_folders() { FOLDERS_TOGETHER } else { 1 };
        let mut owing = Vec::from_iter(owing.into_iter().zip(are_due));
        let lagging =
            BTreeSet::from_iter(owing.iter().filter(|it| !it.1).map(|((folder, ..), _)| folder.serial()));
        for closed in self.closed.lock().iter_mut().rev().take(files) {
            closed.is_put_off |= closed.owed.0.keys().any(|serial| lagging.contains(serial));
        }
        owing.retain(|((folder, ..), is_due)| *is_due || folder.has_own_to_write());
        let count = owing.len() as f64;
        let pace = |(place, owed)| async move {
            if is_round {
                let share = SWEEP_SHARE * (place - place % FOLDERS_IN_STEP) as f64 / count;
                let filled = self.fill.reach((self.file_bytes() as f64 * share) as u64);
                let _ = timeout_at(began + INTERVAL.mul_f64(share), filled).await;
            }
            owed
        };
        let write = |((folder, mark, _), is_due): ((Folder, Mark, usize), bool)| async move {
            // One that is busy may be hung. One that fails keeps its chunks, and is tried again after the next file.
            if folder.has_synced(mark) || folder.is_busy() {
                return None;
            }
            if !is_due {
                let _ = timeout(FOLDER_TURN, folder.write_ahead()).await;
                return None;
            }
            if together > 1 {
                timeout(FOLDER_TURN, folder.clone().start_write_back()).await.ok()?;
            }
            Some((folder, mark))
        };
        let sync = |(folder, mark): (Folder, Mark)| timeout(FOLDER_TURN, folder.sync_to(mark)).map(drop);
        let paced: Vec<_> = owing.into_iter().enumerate().map(pace).collect();
        let written = stream::iter(paced).then(identity).map(write).buffer_unordered(FOLDERS_AT_ONCE);
        let started = written.filter_map(ready).chunks(together).flat_map(stream::iter);
        started.boxed().for_each_concurrent(FOLDERS_AT_ONCE, sync).await;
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

    /// Blocking. Removes the files that no folder needs, but for some `spares` to use next. An idle host keeps an empty one.
    fn give_back(&self, mut spares: Vec<LogFile>) -> Vec<LogFile> {
        let is_full = self.store.headroom().is_full();
        for mut closed in self.take_settled() {
            // Only files that have waited come back unevenly.
            let has_room = spares.len() < if closed.is_put_off { MOST_SPARES } else { 1 };
            match closed.file.take_if(|file| has_room && !is_full && file.reuse(&self.store)) {
                Some(file) => spares.push(file),
                None => self.remove(&closed),
            }
        }
        if spares.is_empty() && !is_full && self.current.lock().file.is_some() {
            // Made now, so that no commit waits for it.
            spares.extend(LogFile::create(&self.store, self.fresh_path(&self.dir())));
        }
        spares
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
