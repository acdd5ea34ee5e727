//! `<disk>/heads`, which keeps the heads that were seen from one process to the next.
//!
//! ```text
//! file  = format:u8 (2)  entry*
//! entry = postcard(bytes(postcard(head, earlier generations, mac)))  |  postcard(bytes(0  mac  postcard(memo)))
//! ```
//!
//! An entry replaces the earlier ones that it descends from, and inherits their generations. Each has a [MAC](Keyring::tag_published),
//! so the host can withhold or replay a head that was published, and cannot make one up. Format 1 has no
//! earlier generations. From level 8 on, a [`Memo`] goes with each sync. No head begins with a 0, so older readers skip it.
//!
//! A head outlives the process once it is written, so no write waits for a sync. A fresh file takes the writes at once, as
//! `heads.new`, and gets its name when it has been synced. A start reads both.
//!
//! A file that a start cannot read is not replaced, but set aside as `heads.unread`, which each start tries too. Until one has
//! read it, the host cannot say what it has not seen.

use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use keelbox_chain::{Head, Lineage, TenantId};
use keelbox_ledger_client::Client;
use keelbox_machine::{File, Machine, Open, is_fault, level::Level};
use keelbox_seal::{HostKey, Keyring};
use keelbox_store::Store;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::{Memo, Named, Rests, Seen, memo::Voids};

const FORMAT: u8 = 2;
const MEMO_TAG: u8 = 0;
const NAME: &str = "heads";
const FRESH_NAME: &str = "heads.new";
const UNREAD_NAME: &str = "heads.unread";
const MAX_FILE_BYTES: u64 = 256 << 20;
/// The file is written afresh when it has grown by this much, and by its own size.
const GROWTH_BYTES: u64 = 32 << 10;
/// Only a power cut needs the sync, which competes with the commits'.
const SYNC_GAP: Duration = Duration::from_secs(2);

pub struct HeadsFile {
    pub seen: Seen,
    machine: Machine,
    keys: Keyring,
    store: Store,
    /// `None` until this process has written a file of its own, and after any failure.
    open: Mutex<Option<Appending>>,
    /// Held for each sync, and by a save from its write on. Of two syncs at once, only one might hear of a failure.
    syncing: Mutex<()>,
    pub(super) unsynced: Notify,
    /// Where memos come from and go to, and the key of their MACs.
    memos: std::sync::OnceLock<(Client, HostKey)>,
    pub(super) voids: Mutex<Voids>,
    /// How many times a save has been asked for, and how many of those the last one covered.
    saves: (AtomicU64, Arc<tokio::sync::Mutex<u64>>),
    /// Told of a fresh file, which is synced at once.
    begun: Notify,
    /// The named file has been this fleet's, or missing, in this process's time.
    was_ours: AtomicBool,
    earlier: Mutex<Earlier>,
}

/// How far the files of earlier processes have been read.
#[derive(Clone, Copy, PartialEq)]
enum Earlier {
    Untried,
    Unread,
    /// With one that was set aside, which goes once a fresh file has its heads.
    Regained,
    Read,
}

struct Appending {
    file: Arc<dyn File>,
    len: u64,
    max_len: u64,
    is_fresh: bool,
    /// The last that the file has.
    memo: Memo,
}

impl HeadsFile {
    /// No I/O.
    pub fn new(store: Store, keys: Keyring) -> Arc<Self> {
        Arc::new(Self {
            seen: Seen::default(),
            machine: store.machine().clone(),
            keys,
            store,
            open: Mutex::default(),
            syncing: Mutex::default(),
            unsynced: Notify::new(),
            memos: Default::default(),
            voids: Mutex::default(),
            saves: Default::default(),
            begun: Notify::new(),
            was_ours: AtomicBool::default(),
            earlier: Mutex::new(Earlier::Untried),
        })
    }

    pub(crate) fn keep_memos_of(&self, ledger: &Client) {
        self.memos.get_or_init(|| (ledger.clone(), self.keys.own_key("keelbox memo key v1")));
    }

    /// Blocking. Reads what an earlier process saved.
    pub fn load(&self) -> io::Result<()> {
        let found = contents(&self.store);
        let is_whole = found.as_ref().is_ok_and(|it| !it.is_partial);
        if !is_whole {
            self.note_earlier(Earlier::Unread);
        }
        let Contents { heads, memos, has_aside, .. } = found?;
        // The oldest file's come first.
        self.was_ours.fetch_or(!self.are_of_another_fleet(heads.iter().take(1).map(|it| &it.0)), SeqCst);
        if let Some((ledger, key)) = self.memos.get() {
            let signed = memos.iter().rev().filter_map(|entry| entry.split_first_chunk());
            let authentic = signed.filter(|(mac, bytes)| key.has_tagged(bytes, mac));
            let newest_first = authentic.flat_map(|(_, bytes)| Memo::decode(bytes, ledger.id()));
            for (age, mut memo) in newest_first.enumerate() {
                for (name, voids) in std::mem::take(&mut memo.voids) {
                    self.voids.lock().entry(name).or_insert(voids);
                }
                // Each memo has all the milestones that still matter.
                memo.milestones.retain(|_| age == 0);
                memo.landmarks.retain(|_| age == 0);
                // A ledger that has gone back may not know the level, and no fence need have been made at it.
                if !memo.landmarks.is_empty() {
                    self.machine.levels.hear_at_least(Level::NINE);
                }
                memo.teach(ledger);
            }
        }
        for (lineage, mac) in heads {
            if self.mac(&lineage).is_some_and(|right| right == mac) {
                self.machine.levels.hear_at_least(lineage.head().fence.level());
                self.keys.note_published(lineage.head());
                self.seen.table.lock().merge(lineage);
            }
        }
        self.seen.table.lock().unsaved.clear();
        if is_whole {
            self.note_earlier(if has_aside { Earlier::Regained } else { Earlier::Read });
        }
        Ok(())
    }

    /// What has been read once is in memory, whatever a later read gives.
    fn note_earlier(&self, now: Earlier) {
        let mut earlier = self.earlier.lock();
        if matches!(*earlier, Earlier::Untried | Earlier::Unread) {
            *earlier = now;
        }
    }

    /// Whether an earlier process may have seen heads that this one could not read.
    pub fn has_unread(&self) -> bool {
        *self.earlier.lock() == Earlier::Unread
    }

    /// Writes each change, at once unless the host is busy.
    pub async fn keep_written(self: Arc<Self>) {
        let mut rests = Rests::default();
        loop {
            self.seen.changed.notified().await;
            let file = self.clone();
            match self.machine.blocking(move || file.write()).await {
                Ok(heads) => rests.after(heads).await,
                Err(error) => self.try_again_after(error).await,
            }
        }
    }

    pub async fn keep_synced(self: Arc<Self>) {
        loop {
            self.unsynced.notified().await;
            let _ = timeout(SYNC_GAP, self.begun.notified()).await;
            let file = self.clone();
            let sync = move || {
                let _turn = file.syncing.lock();
                file.sync()
            };
            if let Err(error) = self.machine.blocking(sync).await {
                self.try_again_after(error).await;
            }
        }
    }

    async fn try_again_after(&self, error: io::Error) {
        tracing::debug!(%error, "cannot save the heads that were seen");
        sleep(SYNC_GAP).await;
        self.seen.changed.notify_one();
    }

    /// Blocking. Makes all that has been seen durable.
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
            if self.sync()? || self.seen.table.lock().names.is_empty() {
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
        if table.names.is_empty() {
            return Ok(0);
        }
        let (unsaved, mut heads) = (std::mem::take(&mut table.unsaved), Vec::new());
        for ((name, tenant), &is_whole) in &unsaved {
            let entry = |it: &Lineage| if is_whole { it.clone() } else { Lineage::of(it.head()) };
            heads.extend(table.branches(name, *tenant).iter().map(entry));
        }
        let has_dropped = table.has_dropped;
        drop(table);
        let appended = open.take().map(|appending| self.append(appending, &heads)).transpose()?;
        *open = Some(match appended.filter(|it| self.has_its_name(it)) {
            Some(it) if it.is_fresh || (!has_dropped && it.len < it.max_len) => it,
            own => {
                // A clone on this disk may have written the file that is about to be replaced.
                if own.is_none() && !has_dropped {
                    let _ = self.load();
                }
                let mut table = self.seen.table.lock();
                let heads: Vec<_> = table.names.values().flat_map(Named::branches).cloned().collect();
                table.has_dropped = false;
                drop(table);
                self.begin_file(&self.encode(vec![FORMAT], &heads))?
            }
        });
        self.unsynced.notify_one();
        Ok(unsaved.len())
    }

    fn append(&self, mut appending: Appending, heads: &[Lineage]) -> io::Result<Appending> {
        let bytes = self.encode(Vec::new(), heads);
        if !bytes.is_empty() {
            self.write_at(&*appending.file, &bytes, appending.len)?;
            appending.len += bytes.len() as u64;
        }
        Ok(appending)
    }

    /// Hosts and voids are written only when they have changed. A memo that fails is only an older one.
    fn append_memo(&self, appending: &mut Appending) {
        let Some((ledger, key)) = self.memos.get() else { return };
        let memo = Memo::of(ledger, self.voids.lock().clone());
        let mut news = memo.clone();
        news.hosts.retain(|host, address| appending.memo.hosts.get(host) != Some(address));
        news.voids.retain(|name, voids| appending.memo.voids.get(name) != Some(voids));
        let body = news.encode(ledger.id());
        let entry = [&[MEMO_TAG][..], &key.tag(&body), &body].concat();
        let bytes = postcard::to_stdvec(&entry).expect("bytes can be encoded");
        if memo != appending.memo && self.write_at(&*appending.file, &bytes, appending.len).is_ok() {
            (appending.len, appending.memo) = (appending.len + bytes.len() as u64, memo);
        }
    }

    /// Whether the file under its name has grown with it. A clone on this disk puts its own there.
    fn has_its_name(&self, appending: &Appending) -> bool {
        let path = self.store.disk_dir().join(if appending.is_fresh { FRESH_NAME } else { NAME });
        let size = self.machine.disk.open(&path, Open::Existing).and_then(|file| file.size());
        size.is_ok_and(|size| size == appending.len)
    }

    fn begin_file(&self, bytes: &[u8]) -> io::Result<Appending> {
        let (disk, dir, len) = (&self.machine.disk, self.store.disk_dir(), bytes.len() as u64);
        disk.create_dir(dir)?;
        let path = dir.join(FRESH_NAME);
        // No save has relied on it, so one that cannot be read is given up, as after a power cut.
        if contents_of(&self.store, &path).is_err_and(|error| is_fault(&error)) {
            disk.remove(&path)?;
        }
        let headroom = self.store.headroom();
        let file = headroom.insist_on_creating(|| headroom.create(|| disk.open(&path, Open::OrCreate)))?;
        // It may hold a predecessor's last heads, so it is never empty in between.
        self.write_at(&*file, bytes, 0)?;
        file.truncate(len)?;
        self.begun.notify_one();
        let max_len = 2 * len + GROWTH_BYTES;
        // That is what this file grows by, and the next one starts with.
        headroom.keep_room_for_heads(max_len);
        Ok(Appending { file, len, max_len, is_fresh: true, memo: Memo::default() })
    }

    /// Blocking. Syncs what has been written, and gives a fresh file its name. False if a write has given that file up.
    fn sync(&self) -> io::Result<bool> {
        self.open.lock().iter_mut().for_each(|it| self.append_memo(it));
        let Some(file) = self.open.lock().as_ref().map(|it| it.file.clone()) else { return Ok(false) };
        let (synced, disk, dir) = (file.sync(), &self.machine.disk, self.store.disk_dir());
        let mut open = self.open.lock();
        let Some(appending) = open.take_if(|it| Arc::ptr_eq(&it.file, &file)) else {
            return synced.map(|()| false);
        };
        synced?;
        if !appending.is_fresh {
            *open = Some(appending);
            return Ok(true);
        }
        // Such files have been moved in under this process, which will stop. Its own heads can stay where they are.
        if self.was_ours.load(SeqCst) && self.is_of_another_fleet() {
            *open = Some(appending);
            return disk.sync_dir(dir).map(|()| true);
        }
        let (earlier, aside) = (*self.earlier.lock(), dir.join(UNREAD_NAME));
        if earlier == Earlier::Unread && disk.size(&aside).is_err() && disk.size(&dir.join(NAME)).is_ok() {
            disk.rename(&dir.join(NAME), &aside)?;
        }
        disk.rename(&dir.join(FRESH_NAME), &dir.join(NAME))?;
        self.was_ours.store(true, SeqCst);
        *open = Some(Appending { is_fresh: false, ..appending });
        drop(open);
        self.store.headroom().reclaim();
        // A head that was dropped meanwhile has had to wait for the next file.
        if self.seen.table.lock().has_dropped {
            self.seen.changed.notify_one();
        }
        disk.sync_dir(dir).inspect_err(|_| *self.open.lock() = None)?;
        if earlier == Earlier::Regained && disk.remove(&aside).is_ok() {
            *self.earlier.lock() = Earlier::Read;
        }
        Ok(true)
    }

    /// Blocking.
    fn is_of_another_fleet(&self) -> bool {
        let found = contents_of(&self.store, &self.store.disk_dir().join(NAME)).unwrap_or_default().heads;
        self.are_of_another_fleet(found.iter().map(|it| &it.0))
    }

    /// Whether some are well signed, and this fleet has made none of their keys.
    fn are_of_another_fleet<'a>(&self, found: impl Iterator<Item = &'a Lineage> + Clone) -> bool {
        let mut heads = found.map(Lineage::head);
        heads.clone().all(|head| !self.keys.is_of_fleet(head)) && heads.any(|head| head.verify().is_ok())
    }

    /// A full disk still acknowledges deletes, so it must remember them too.
    fn write_at(&self, file: &dyn File, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.store.headroom().write_with_ballast(file, bytes, offset)
    }

    fn encode(&self, start: Vec<u8>, heads: &[Lineage]) -> Vec<u8> {
        heads.iter().filter_map(|head| Some((head, self.mac(head)?))).fold(start, |bytes, entry| {
            let entry = postcard::to_extend(&entry, Vec::new()).expect("a head can be encoded");
            postcard::to_extend(&entry[..], bytes).expect("bytes can be encoded")
        })
    }

    fn mac(&self, lineage: &Lineage) -> Option<[u8; 32]> {
        let head = lineage.head();
        // The fence's hash covers the generations that it names, so an entry of format 1 needs no other MAC.
        let mut message = [head.fence.hash().0, head.last.hash().0].concat();
        if *lineage != Lineage::of(head) {
            message = postcard::to_extend(lineage, message).expect("a lineage can be encoded");
        }
        self.keys.tag_published(head, &message)
    }
}

/// The entries that can be read, oldest first, with their MACs unchecked.
#[derive(Default)]
struct Contents {
    heads: Vec<(Lineage, [u8; 32])>,
    memos: Vec<Vec<u8>>,
    /// A file that has been synced cannot be read.
    is_partial: bool,
    has_aside: bool,
}

/// Blocking. Each head in a disk's files that can be read, with its MAC unchecked.
pub fn entries(store: &Store) -> io::Result<Vec<(Lineage, [u8; 32])>> {
    contents(store).map(|it| it.heads)
}

fn contents(store: &Store) -> io::Result<Contents> {
    let read = |name| contents_of(store, &store.disk_dir().join(name));
    let (named, fresh, aside) = (read(NAME), read(FRESH_NAME).unwrap_or_default(), read(UNREAD_NAME));
    let (is_partial, aside) = (named.is_err() || aside.is_err(), aside.unwrap_or_default());
    let has_aside = !aside.heads.is_empty();
    // One file that cannot be read must not hide the others.
    let named = match named {
        Err(error) if fresh.heads.is_empty() && !has_aside => return Err(error),
        named => named.unwrap_or_default(),
    };
    let mut all = Contents { is_partial, has_aside, ..Contents::default() };
    for file in [aside, named, fresh] {
        all.heads.extend(file.heads);
        all.memos.extend(file.memos);
    }
    Ok(all)
}

fn contents_of(store: &Store, path: &Path) -> io::Result<Contents> {
    let mut found = Contents::default();
    let file = match store.machine().disk.open(path, Open::Existing) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(found),
        file => file?,
    };
    let mut bytes = vec![0; file.size()?.min(MAX_FILE_BYTES) as usize];
    file.read_at(&mut bytes, 0)?;
    let Some((&format @ 1..=FORMAT, mut rest)) = bytes.split_first() else { return Ok(found) };
    while let Ok((entry, after)) = postcard::take_from_bytes::<&[u8]>(rest) {
        rest = after;
        if let [MEMO_TAG, memo @ ..] = entry {
            found.memos.push(memo.to_vec());
            continue;
        }
        found.heads.extend(match format {
            1 => postcard::from_bytes::<(Head, _)>(entry).map(|(head, mac)| (Lineage::of(&head), mac)),
            _ => postcard::from_bytes(entry),
        });
    }
    Ok(found)
}
