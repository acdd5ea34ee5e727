//! `<disk>/heads`, which keeps what a host [remembers](Seen) from one process to the next, in [this layout](super::layout).
//!
//! A head outlives the process once it is written, so no write waits for a sync. A fresh file takes the writes at once, as
//! `heads.new.<run>`, and gets its name when it has been synced. A start reads all of those, and [those that were set aside](super::earlier).

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use keelbox_chain::{Head, Lineage, RunId, TenantId};
use keelbox_ledger_client::Client;
use keelbox_machine::{File, Machine, Open, is_fault};
use keelbox_seal::Keyring;
use keelbox_store::Store;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::{
    Earlier, Memo, Named, Rests, Seen, Table,
    earlier::{FRESH_NAME, NAME, aside_names, is_fresh},
    layout::{Layout, unchecked_heads},
};

const MAX_FILE_BYTES: u64 = 256 << 20;
/// The file is written afresh when it has grown by this much, and by its own size.
const GROWTH_BYTES: u64 = 32 << 10;
/// Only a power cut needs the sync, which competes with the commits'.
const SYNC_GAP: Duration = Duration::from_secs(2);

pub struct HeadsFile {
    pub seen: Seen,
    machine: Machine,
    keys: Keyring,
    layout: Layout,
    store: Store,
    /// In a reload two processes save on one disk, and neither may write or rename the other's file.
    fresh_name: String,
    /// Where memos come from and go to.
    ledger: Option<Client>,
    /// `None` until this process has written a file of its own, and after any failure.
    open: Mutex<Option<Appending>>,
    /// Held for each save. Of two syncs at once, only one might hear of a failure.
    syncing: Mutex<()>,
    /// How many times a save has been asked for, and how many of those the last one covered.
    saves: (AtomicU64, Arc<tokio::sync::Mutex<u64>>),
    /// Told of a fresh file, which is synced at once.
    begun: Notify,
    /// The named file has been this fleet's, or missing, in this process's time.
    was_ours: AtomicBool,
}

struct Appending {
    file: Arc<dyn File>,
    len: u64,
    max_len: u64,
    synced_len: u64,
    syncs: u64,
    is_fresh: bool,
    /// The last that the file has.
    memo: Memo,
}

impl HeadsFile {
    /// No I/O.
    pub fn new(store: Store, keys: Keyring, run: RunId, ledger: Option<Client>) -> Arc<Self> {
        let (machine, id) = (store.machine().clone(), ledger.as_ref().map(Client::id).unwrap_or_default());
        Arc::new(Self {
            seen: Seen::default(),
            layout: Layout::new(keys.clone(), id, machine.levels.clone()),
            machine,
            keys,
            store,
            fresh_name: format!("{FRESH_NAME}.{run}"),
            ledger,
            open: Mutex::default(),
            syncing: Mutex::default(),
            saves: Default::default(),
            begun: Notify::new(),
            was_ours: AtomicBool::default(),
        })
    }

    /// Blocking. Reads what earlier processes have saved. [`Seen::whole`] then says whether that is all.
    pub fn load(&self) {
        let mut listed = list(&self.store);
        listed.iter_mut().for_each(|names| names.retain(|it| *it != self.fresh_name));
        let names = self.seen.table.lock().earlier.due(listed);
        let (mut files, mut outcomes, mut oldest) = (Vec::new(), Vec::new(), None);
        for name in names {
            let bytes = read(&self.store, &name);
            let contents = bytes.iter().flatten().map(|it| self.layout.decode(it)).next().unwrap_or_default();
            oldest = oldest.or_else(|| bytes.iter().flatten().flat_map(|it| unchecked_heads(it)).next());
            // A power cut can leave anything of a fresh file.
            let is_damaged = contents.is_damaged && !is_fresh(&name);
            outcomes.push((name, bytes.err().or(is_damaged.then(|| io::Error::other("it is damaged")))));
            files.push(contents);
        }
        self.was_ours.fetch_or(!self.are_of_another_fleet(oldest), SeqCst);
        let (heads, memos): (Vec<_>, Vec<_>) = self.layout.of_this_ledger(files).into_iter().unzip();
        for memos in memos.into_iter().rev() {
            self.recall(memos);
        }
        for lineage in heads.into_iter().flatten() {
            self.machine.levels.hear_at_least(lineage.head().fence.level());
            self.keys.note_published(lineage.head());
            self.seen.table.lock().merge(lineage);
        }
        let Table { earlier, unsaved, .. } = &mut *self.seen.table.lock();
        unsaved.clear();
        for (name, error) in outcomes {
            earlier.note(&name, error.is_none());
            if let Some(error) = error.filter(|_| earlier.is_unread(&name)) {
                tracing::warn!(file = name, %error, "cannot read the heads that were seen");
            }
        }
    }

    /// Takes in one file's memos. Its newest has all of its milestones and landmarks that still matter, but no other file's:
    /// its writer may not have read those.
    fn recall(&self, memos: Vec<Memo>) {
        for (age, mut memo) in memos.into_iter().rev().enumerate() {
            self.seen.table.lock().voids.add_earlier(std::mem::take(&mut memo.voids));
            memo.milestones.retain(|_| age == 0);
            memo.landmarks.retain(|_| age == 0);
            if let Some(ledger) = &self.ledger {
                memo.teach(ledger);
            }
        }
    }

    /// Writes each change, at once unless the host is busy.
    pub async fn keep_written(self: Arc<Self>) {
        let mut rests = Rests::default();
        loop {
            self.seen.changed.notified().await;
            let file = self.clone();
            match self.machine.blocking(move || file.write()).await {
                Ok(heads) => rests.after(heads).await,
                // The next save tries again.
                Err(_) => sleep(SYNC_GAP).await,
            }
        }
    }

    /// Saves whatever has changed. On an idle host that is how far the ledger has got.
    pub async fn keep_synced(self: Arc<Self>) {
        loop {
            let _ = timeout(SYNC_GAP, self.begun.notified()).await;
            let file = self.clone();
            if let Err(error) = self.machine.blocking(move || file.save()).await {
                tracing::debug!(%error, "cannot save the heads that were seen");
                sleep(SYNC_GAP).await;
            }
        }
    }

    /// Blocking. Makes all that has been seen durable, or fails.
    pub fn save(&self) -> io::Result<()> {
        let _turn = self.syncing.lock();
        self.save_in_turn()
    }

    /// [`save`](Self::save) on another thread. Callers share saves, so a disk that hangs holds only one thread.
    pub(crate) async fn save_together(self: Arc<Self>) -> io::Result<()> {
        let number = self.saves.0.fetch_add(1, SeqCst);
        let mut covered = self.saves.1.clone().lock_owned().await;
        if *covered > number {
            return Ok(());
        }
        let (asked, machine) = (self.saves.0.load(SeqCst), self.machine.clone());
        machine.blocking(move || self.save().map(|()| *covered = asked)).await
    }

    fn save_in_turn(&self) -> io::Result<()> {
        loop {
            self.write()?;
            if self.sync()? {
                return Ok(());
            }
        }
    }

    /// Blocking. Makes each fence durable that has given `tenant` a holder or a key, before its copy counts. A ledger that is forced
    /// to go on without that fence does not know the new holders, so nobody would ask them for their commits.
    pub fn save_new_holders(&self, tenant: TenantId) -> io::Result<()> {
        if !self.seen.table.lock().unsaved_holders.contains_key(&tenant) {
            return Ok(());
        }
        // The sync that this waits for may cover the tenant too.
        let _turn = self.syncing.lock();
        let table = self.seen.table.lock();
        let (is_unsaved, noted) = (table.unsaved_holders.contains_key(&tenant), table.new_holders);
        drop(table);
        if is_unsaved {
            self.save_in_turn()?;
            self.seen.table.lock().unsaved_holders.retain(|_, count| *count > noted);
        }
        Ok(())
    }

    /// Blocking. Writes the heads that have changed, and returns how many those are.
    fn write(&self) -> io::Result<usize> {
        let mut open = self.open.lock();
        let mut table = self.seen.table.lock();
        let (unsaved, mut heads) = (std::mem::take(&mut table.unsaved), Vec::new());
        for ((name, tenant), &is_whole) in &unsaved {
            let entry = |it: &Lineage| if is_whole { it.clone() } else { Lineage::of(it.head()) };
            heads.extend(table.branches(name, *tenant).iter().map(entry));
        }
        let has_dropped = table.has_dropped;
        drop(table);
        let appended = open
            .take()
            .map(|appending| self.append(appending, &self.layout.encode_heads(&heads)))
            .transpose()?;
        *open = Some(match appended.filter(|it| self.has_its_name(it)) {
            Some(it) if it.is_fresh || (!has_dropped && it.len < it.max_len) => it,
            own => {
                // A clone on this disk may have written the file that is about to be replaced.
                if own.is_none() && !has_dropped {
                    self.load();
                }
                let mut table = self.seen.table.lock();
                let heads: Vec<_> = table.names.values().flat_map(Named::branches).cloned().collect();
                table.has_dropped = false;
                drop(table);
                self.begin_file(&self.layout.begin(&heads))?
            }
        });
        Ok(unsaved.len())
    }

    fn append(&self, mut appending: Appending, bytes: &[u8]) -> io::Result<Appending> {
        if !bytes.is_empty() {
            self.write_at(&*appending.file, bytes, appending.len)?;
            appending.len += bytes.len() as u64;
        }
        Ok(appending)
    }

    fn append_memo(&self, appending: Appending) -> io::Result<Appending> {
        let voids = self.seen.table.lock().voids.clone();
        let memo = Memo { voids, ..self.ledger.as_ref().map(Memo::of).unwrap_or_default() };
        if memo == appending.memo {
            return Ok(appending);
        }
        let bytes = self.layout.encode_memo(&memo.clone().without(&appending.memo));
        self.append(Appending { memo, ..appending }, &bytes)
    }

    /// Whether the file under its name has grown with it. A clone on this disk puts its own there.
    fn has_its_name(&self, appending: &Appending) -> bool {
        let path = self.store.disk_dir().join(if appending.is_fresh { &self.fresh_name } else { NAME });
        let size = self.machine.disk.open(&path, Open::Existing).and_then(|file| file.size());
        size.is_ok_and(|size| size == appending.len)
    }

    fn begin_file(&self, bytes: &[u8]) -> io::Result<Appending> {
        let (disk, dir, len) = (&self.machine.disk, self.store.disk_dir(), bytes.len() as u64);
        disk.create_dir(dir)?;
        let (path, headroom) = (dir.join(&self.fresh_name), self.store.headroom());
        let fill = || {
            let file =
                headroom.insist_on_creating(|| headroom.create(|| disk.open(&path, Open::OrCreate)))?;
            // It may hold the last heads of an earlier try, so it is never empty in between.
            self.write_at(&*file, bytes, 0)?;
            file.truncate(len).map(|()| file)
        };
        // The fault may be in the blocks of that very file.
        let file = fill().or_else(|error| match is_fault(&error) && disk.remove(&path).is_ok() {
            true => fill(),
            false => Err(error),
        })?;
        self.begun.notify_one();
        let max_len = 2 * len + GROWTH_BYTES;
        // That is what this file grows by, and the next one starts with.
        headroom.keep_room_for_heads(max_len);
        Ok(Appending { file, len, max_len, synced_len: 0, syncs: 0, is_fresh: true, memo: Memo::default() })
    }

    fn set_aside(&self, name: &str) -> io::Result<()> {
        let (disk, dir) = (&self.machine.disk, self.store.disk_dir());
        let taken = disk.list(dir)?;
        let aside = aside_names().find(|it| !taken.contains(it)).expect("the names never end");
        if taken.iter().any(|it| it == name) {
            disk.rename(&dir.join(name), &dir.join(&aside))?;
            self.seen.table.lock().earlier.note_set_aside(name, aside);
            // Or a power cut could keep only the change that gives its name to another.
            return disk.sync_dir(dir);
        }
        self.seen.table.lock().earlier.note(name, true);
        Ok(())
    }

    /// Blocking. Syncs what has been written, and gives a fresh file its name. False if that file has been given up.
    fn sync(&self) -> io::Result<bool> {
        let mut open = self.open.lock();
        let Some(appending) = open.take() else { return Ok(false) };
        let appending = open.insert(self.append_memo(appending)?);
        let (file, len) = (appending.file.clone(), appending.len);
        if len == appending.synced_len && !appending.is_fresh {
            return Ok(true);
        }
        drop(open);
        let (synced, disk, dir) = (file.sync(), &self.machine.disk, self.store.disk_dir());
        let mut open = self.open.lock();
        let Some(mut appending) = open.take_if(|it| Arc::ptr_eq(&it.file, &file)) else {
            return synced.map(|()| false);
        };
        synced?;
        self.write_at(&*file, &self.layout.seal(len), Layout::seal_offset(appending.syncs))?;
        (appending.synced_len, appending.syncs) = (len, appending.syncs + 1);
        if !appending.is_fresh {
            *open = Some(appending);
            return Ok(true);
        }
        // Such files have been moved in under this process, which will stop. Its own heads can stay where they are.
        if self.was_ours.load(SeqCst) && self.is_of_another_fleet() {
            *open = Some(appending);
            return disk.sync_dir(dir).map(|()| true);
        }
        let in_the_way = self.seen.table.lock().earlier.in_the_way();
        in_the_way.iter().try_for_each(|name| self.set_aside(name))?;
        match disk.rename(&dir.join(&self.fresh_name), &dir.join(NAME)) {
            // Another process on this disk has taken it in.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            renamed => renamed?,
        }
        self.was_ours.store(true, SeqCst);
        // Each load is followed by a fresh file, so this one has all that these held.
        let regained = self.seen.table.lock().earlier.regained();
        *open = Some(Appending { is_fresh: false, ..appending });
        drop(open);
        self.store.headroom().reclaim();
        // A head that was dropped meanwhile has had to wait for the next file.
        if self.seen.table.lock().has_dropped {
            self.seen.changed.notify_one();
        }
        disk.sync_dir(dir).inspect_err(|_| *self.open.lock() = None)?;
        let is_gone = |name: &&String| {
            disk.remove(&dir.join(name)).err().is_none_or(|it| it.kind() == io::ErrorKind::NotFound)
        };
        for name in regained.iter().filter(is_gone) {
            self.seen.table.lock().earlier.note_removed(name);
        }
        Ok(true)
    }

    /// Blocking.
    fn is_of_another_fleet(&self) -> bool {
        let bytes = read(&self.store, NAME);
        self.are_of_another_fleet(bytes.iter().flatten().flat_map(|it| unchecked_heads(it)))
    }

    /// Whether some are well signed, and this fleet has made none of their keys. It takes none after the first of this fleet's.
    fn are_of_another_fleet(&self, heads: impl IntoIterator<Item = Head>) -> bool {
        let foreign = heads.into_iter().map(|it| (!self.keys.is_of_fleet(&it)).then_some(it));
        foreign.collect::<Option<Vec<_>>>().is_some_and(|all| all.iter().any(|it| it.verify().is_ok()))
    }

    /// A full disk still acknowledges deletes, so it must remember them too.
    fn write_at(&self, file: &dyn File, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.store.headroom().write_with_ballast(file, bytes, offset)
    }
}

/// Blocking. Each head in a disk's files that can be read, with its MAC unchecked.
pub fn saved_heads(store: &Store) -> Vec<Head> {
    Earlier::default().due(list(store)).iter().flat_map(|name| heads_in(store, name)).collect()
}

fn heads_in(store: &Store, name: &str) -> Vec<Head> {
    read(store, name).iter().flatten().flat_map(|it| unchecked_heads(it)).collect()
}

fn list(store: &Store) -> Option<Vec<String>> {
    match store.machine().disk.list(store.disk_dir()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Some(Vec::new()),
        names => names.ok(),
    }
}

/// `None` if there is no such file.
fn read(store: &Store, name: &str) -> io::Result<Option<Vec<u8>>> {
    let file = match store.machine().disk.open(&store.disk_dir().join(name), Open::Existing) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = Vec::new();
    // A predecessor may still run, and seal more than the file had a moment ago.
    for _ in 0..2 {
        let done = bytes.len();
        bytes.resize(done.max(file.size()?.min(MAX_FILE_BYTES) as usize), 0);
        if done < bytes.len() {
            file.read_at(&mut bytes[done..], done as u64)?;
        }
    }
    Ok(Some(bytes))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use keelbox_chain::Digest;
    use keelbox_machine::{Disk, memory::MemoryDisk};

    use super::*;

    /// B3038
    #[test]
    fn a_void_that_cannot_be_written_is_not_saved() {
        let (disk, name) = (MemoryDisk::new(0), "alice".parse().unwrap());
        disk.create_dir(Path::new("/disk/tenants")).unwrap();
        let load = || {
            let store = keelbox_region::Store::new(disk.machine(), Path::new("/disk"), Default::default());
            store.check_space();
            let file =
                HeadsFile::new(store.files(), Keyring::from_bytes([1; 32], "host"), RunId([0; 16]), None);
            file.load();
            file
        };
        let file = load();
        file.save().unwrap();
        file.seen.table.lock().voids.add(&name, &[Digest::ZERO]);
        disk.spoil(Path::new("/disk/heads"), 0..1).unwrap();
        assert!(file.save().is_err());
        file.save().unwrap();
        assert_eq!(load().seen.whole().unwrap().voids(&name), [Digest::ZERO]);
    }
}
