//! One file of the journal.
//!
//! ```text
//! file   = version:u8 epoch:[u8; 8] record* zeros
//! record = epoch:[u8; 8] length:u32le postcard(Vec<Entry>)
//! ```
//!
//! A file is written ahead with zeros and used again and again, so that a sync seldom changes metadata. Each use
//! has a random epoch, and the records end at the first that has another. Nothing here needs a checksum: a chunk
//! is authenticated when it is put.

use std::{
    collections::BTreeSet,
    fmt::Display,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use keelbox_chain::{RunId, TenantId, TenantName};
use keelbox_machine::{Append, File, Machine, Open};
use keelbox_region::{Chunk, Store};
use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;
const FILE_HEADER_BYTES: usize = 9;
const RECORD_HEADER_BYTES: usize = 12;
pub(super) const MAX_RECORD_BYTES: usize = 16 << 20;

type Epoch = [u8; 8];

#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    /// Comes before the tenant's first chunk in each epoch, so that a replay needs no ledger.
    Tenant {
        id: TenantId,
        name: TenantName,
        sealed_key: Bytes,
    },
    Chunk(TenantId, Chunk),
}

pub(super) struct Page {
    pub path: PathBuf,
    file: Arc<dyn File>,
    pub file_bytes: u64,
    epoch: Epoch,
    /// Where the next record goes, or 0 if the epoch has none yet.
    pub used_bytes: u64,
    /// The tenants that this epoch has named.
    pub named: BTreeSet<TenantId>,
    /// A write or a sync has failed, so nothing more may go in, and no later record would be replayed.
    broken: Arc<AtomicBool>,
}

/// A record that is written and not yet synced.
pub(super) struct Unsynced {
    path: PathBuf,
    file: Arc<dyn File>,
    end: u64,
    broken: Arc<AtomicBool>,
}

impl Unsynced {
    /// Blocking. Makes the record durable, and all before it.
    pub fn sync(self, machine: &Machine, append: &Append) -> io::Result<()> {
        let sync = || {
            self.file.sync()?;
            // A clone on this disk renames a file before it replays it, and so has seen this record if the name
            // stands.
            Ok(machine.disk.size(&self.path)? >= self.end)
        };
        let synced: io::Result<bool> = append.sync(sync);
        let is_broken = self.broken.fetch_or(!matches!(synced, Ok(true)), SeqCst);
        if synced? && !is_broken { Ok(()) } else { Err(io::Error::other("its file is cut short or broken")) }
    }
}

impl Page {
    /// Blocking. Makes an empty file with a name of its own, durably.
    pub fn create(machine: &Machine, store: &Store, run: RunId) -> io::Result<Self> {
        let dir = super::dir(store);
        let (disk, path) = (&machine.disk, fresh_path(machine, &dir, run));
        disk.create_dir(&dir)?;
        let file = disk.open(&path, Open::OrCreate)?;
        let synced = store.sync_dir(&dir);
        let (epoch, named) = (machine.random(), BTreeSet::new());
        Ok(Self {
            path,
            file,
            file_bytes: 0,
            epoch,
            used_bytes: 0,
            named,
            broken: Arc::new(synced.is_err().into()),
        })
    }

    pub fn is_broken(&self) -> bool {
        self.broken.load(SeqCst)
    }

    /// Blocking. Writes `entries`. When the file is too short it grows by `growth_bytes` more.
    pub fn append(
        &mut self,
        machine: &Machine,
        entries: &[Entry],
        growth_bytes: u64,
    ) -> io::Result<Unsynced> {
        let mut bytes = Vec::new();
        if self.used_bytes == 0 {
            bytes.push(VERSION);
            bytes.extend(self.epoch);
        }
        bytes.extend(self.epoch.into_iter().chain([0; 4]));
        let start = bytes.len();
        postcard::to_io(entries, &mut bytes).map_err(io::Error::other)?;
        let length = (bytes.len() - start) as u32;
        bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
        let end = self.used_bytes + bytes.len() as u64;
        if end > self.file_bytes {
            bytes.resize(bytes.len() + growth_bytes as usize, 0);
            self.file_bytes = end + growth_bytes;
        }
        // Opened each time, so that syncs that overlap each hear of a failure.
        let file = machine.disk.open(&self.path, Open::Existing);
        let written = file.and_then(|file| file.write_at(&bytes, self.used_bytes).map(|()| file));
        let file = written.inspect_err(|_| self.broken.store(true, SeqCst))?;
        self.used_bytes = end;
        Ok(Unsynced { path: self.path.clone(), file, end, broken: self.broken.clone() })
    }

    /// Blocking. Starts a new epoch, once the folders have all that this one held.
    pub fn reuse(&mut self, machine: &Machine) -> io::Result<()> {
        (self.epoch, self.used_bytes) = (machine.random(), 0);
        self.named.clear();
        // Unsynced: replaying old records would be needless, but never wrong.
        self.file.write_at(&[0; FILE_HEADER_BYTES], 0)
    }
}

pub(super) fn fresh_path(machine: &Machine, dir: &Path, writer: impl Display) -> PathBuf {
    dir.join(format!("{writer}-{:016x}.log", u64::from_le_bytes(machine.random())))
}

/// Blocking. Passes on each entry of a file, up to its first torn or stale record. A file of a later version is an
/// error, so that it is kept.
pub(super) fn read(file: &dyn File, mut each: impl FnMut(Entry)) -> io::Result<()> {
    let (size, mut offset) = (file.size()?, 0);
    let mut take = |len: usize| -> io::Result<Option<Vec<u8>>> {
        if len > MAX_RECORD_BYTES || offset + len as u64 > size {
            return Ok(None);
        }
        let mut bytes = vec![0; len];
        file.read_at(&mut bytes, offset)?;
        offset += len as u64;
        Ok(Some(bytes))
    };
    let Some(header) = take(FILE_HEADER_BYTES)?.filter(|header| header[0] != 0) else { return Ok(()) };
    if header[0] != VERSION {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("it has format version {}, not {VERSION}", header[0]),
        ));
    }
    while let Some(record) = take(RECORD_HEADER_BYTES)?.filter(|record| record[..8] == header[1..]) {
        let length = u32::from_le_bytes(*record.last_chunk().expect("a record's header ends in its length"));
        let Some(Ok(entries)) = take(length as usize)?.map(|body| postcard::from_bytes::<Vec<Entry>>(&body))
        else {
            break;
        };
        entries.into_iter().for_each(&mut each);
    }
    Ok(())
}
