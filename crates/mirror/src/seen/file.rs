//! `<disk>/heads`, which keeps the heads that were seen from one process to the next.
//!
//! ```text
//! file  = format:u8 (2)  entry*
//! entry = postcard(bytes(postcard(head, earlier generations, mac)))
//! ```
//!
//! An entry replaces the earlier ones that it descends from, and inherits their generations. Each has a MAC under the
//! tenant's key, so the host can withhold or replay a head that was published, and cannot make one up. Format 1 has no
//! earlier generations.

use std::{io, sync::Arc, time::Duration};

use keelbox_chain::{Head, Lineage};
use keelbox_machine::{File, Machine, Open};
use keelbox_seal::FleetKey;
use keelbox_store::Store;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use super::Seen;

const FORMAT: u8 = 2;
const MAX_FILE_BYTES: u64 = 256 << 20;
/// The file is written afresh when it has grown by this much, and by its own size.
const GROWTH_BYTES: u64 = 32 << 10;
/// A head outlives the process once it is written. Only a power cut needs the sync, which competes with the commits'.
const SYNC_GAP: Duration = Duration::from_secs(2);

/// The pause after saving or sending `heads`, which keeps that to 250 a second however busy the host is.
pub fn rest_after(heads: usize) -> Duration {
    Duration::from_millis((4 * heads as u64).max(100))
}

pub struct HeadsFile {
    pub seen: Seen,
    machine: Machine,
    keys: FleetKey,
    store: Store,
    /// `None` until this process has written a file of its own, and after any failure.
    open: Mutex<Option<Appending>>,
}

struct Appending {
    file: Arc<dyn File>,
    len: u64,
    max_len: u64,
}

impl HeadsFile {
    /// No I/O.
    pub fn new(store: Store, keys: FleetKey) -> Arc<Self> {
        Arc::new(Self {
            seen: Seen::default(),
            machine: store.machine().clone(),
            keys,
            store,
            open: Mutex::default(),
        })
    }

    /// Blocking. Reads what an earlier process saved.
    pub fn load(&self) -> io::Result<()> {
        for (lineage, mac) in entries(&self.store)? {
            if self.mac(&lineage).is_some_and(|right| right == mac) {
                self.seen.table.lock().merge(lineage);
            }
        }
        self.seen.table.lock().unsaved.clear();
        Ok(())
    }

    /// Saves each change, at once if the last was a while ago.
    pub async fn keep_saved(self: Arc<Self>) {
        let mut sync_at = None;
        loop {
            let changed = self.seen.changed.notified();
            match sync_at {
                Some(at) => drop(timeout_at(at, changed).await),
                None => changed.await,
            }
            let must_sync = *sync_at.get_or_insert(Instant::now() + SYNC_GAP) <= Instant::now();
            let file = self.clone();
            match self.machine.blocking(move || file.save(must_sync)).await {
                Ok(heads) => {
                    sync_at = sync_at.filter(|_| !must_sync);
                    sleep(rest_after(heads)).await;
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot save the heads that were seen");
                    sleep(SYNC_GAP).await;
                }
            }
        }
    }

    /// Blocking. Writes the heads that have changed, and returns how many those are.
    pub fn save(&self, must_sync: bool) -> io::Result<usize> {
        let mut open = self.open.lock();
        let mut table = self.seen.table.lock();
        let (unsaved, has_dropped) =
            (std::mem::take(&mut table.unsaved), std::mem::take(&mut table.has_dropped));
        let appending = match open.take().filter(|it| !has_dropped && it.len < it.max_len) {
            Some(mut appending) => {
                let mut heads = Vec::new();
                for (name, &is_whole) in &unsaved {
                    let entry = |it: &Lineage| if is_whole { it.clone() } else { Lineage::of(it.head()) };
                    heads.extend(table.branches(name).iter().map(entry));
                }
                drop(table);
                let bytes = self.encode(Vec::new(), &heads);
                if !bytes.is_empty() {
                    self.require_room(&bytes)?;
                    appending.file.write_at(&bytes, appending.len)?;
                }
                appending.len += bytes.len() as u64;
                if must_sync {
                    appending.file.sync()?;
                }
                appending
            }
            None if table.names.is_empty() => return Ok(0),
            None => {
                let heads: Vec<_> = table.names.values().flat_map(|it| &it.branches).cloned().collect();
                drop(table);
                self.replace(&self.encode(vec![FORMAT], &heads))?
            }
        };
        *open = Some(appending);
        Ok(unsaved.len())
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<Appending> {
        self.require_room(bytes)?;
        let (disk, dir) = (&self.machine.disk, self.store.disk_dir());
        let new = dir.join("heads.new");
        disk.create_dir(dir)?;
        let file = disk.open(&new, Open::OrCreate)?;
        file.truncate(0)?;
        file.write_at(bytes, 0)?;
        file.sync()?;
        disk.rename(&new, &dir.join("heads"))?;
        disk.sync_dir(dir)?;
        let len = bytes.len() as u64;
        Ok(Appending { file, len, max_len: 2 * len + GROWTH_BYTES })
    }

    /// The last of a full disk is for the commits that delete.
    fn require_room(&self, bytes: &[u8]) -> io::Result<()> {
        let has_room = bytes.len() as u64 <= self.store.headroom().room_for_mirrors().spare_bytes;
        if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn encode(&self, start: Vec<u8>, heads: &[Lineage]) -> Vec<u8> {
        heads.iter().filter_map(|head| Some((head, self.mac(head)?))).fold(start, |bytes, entry| {
            let entry = postcard::to_extend(&entry, Vec::new()).expect("a head can be encoded");
            postcard::to_extend(&entry[..], bytes).expect("bytes can be encoded")
        })
    }

    fn mac(&self, lineage: &Lineage) -> Option<[u8; 32]> {
        let head = lineage.head();
        let key = self.keys.unseal_key(head.tenant(), &head.descriptor().sealed_key).ok()?;
        // The fence's hash covers the generations that it names, so an entry of format 1 needs no other MAC.
        let mut message = [head.fence.hash().0, head.last.hash().0].concat();
        if *lineage != Lineage::of(head) {
            message = postcard::to_extend(lineage, message).expect("a lineage can be encoded");
        }
        Some(key.derive("keelbox published head v1", &message))
    }
}

/// Blocking. Each entry of a disk's file that can be read, with its MAC unchecked.
pub fn entries(store: &Store) -> io::Result<Vec<(Lineage, [u8; 32])>> {
    let file = match store.machine().disk.open(&store.disk_dir().join("heads"), Open::Existing) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        file => file?,
    };
    let mut bytes = vec![0; file.size()?.min(MAX_FILE_BYTES) as usize];
    file.read_at(&mut bytes, 0)?;
    let Some((&format @ 1..=FORMAT, mut rest)) = bytes.split_first() else { return Ok(Vec::new()) };
    let mut entries = Vec::new();
    while let Ok((entry, after)) = postcard::take_from_bytes::<&[u8]>(rest) {
        rest = after;
        entries.extend(match format {
            1 => postcard::from_bytes::<(Head, _)>(entry).map(|(head, mac)| (Lineage::of(&head), mac)),
            _ => postcard::from_bytes(entry),
        });
    }
    Ok(entries)
}
