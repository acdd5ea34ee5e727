//! One file of the log, and how it is written.
//!
//! ```text
//! file   = version:u8 epoch:[u8; 8] record* zeros
//! record = epoch:[u8; 8] length:u32le postcard(Vec<Entry>)
//! epoch  = random:[u8; 4] check:[u8; 4]
//! ```
//!
//! A file is written ahead with zeros and used again and again, so that a sync seldom changes metadata. Each use
//! has a random epoch, which marks its records. Each record stands alone, and a reader looks past damage for the next,
//! because the writer cannot tell that the host has harmed an earlier one. Only the epoch has a check, since a
//! wrong one would hide every record: a chunk is authenticated when it is put.

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use keelbox_chain::{SegmentId, TenantId, TenantName};
use keelbox_machine::{Append, File, Machine, Open};
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};

use crate::Store;

pub(super) const VERSION: u8 = 1;
pub(super) const FILE_HEADER_BYTES: usize = 9;
/// The header, and the first record's epoch, which is zeros in a file that has no record.
pub(super) const START_BYTES: usize = FILE_HEADER_BYTES + size_of::<Epoch>();
pub(super) const RECORD_HEADER_BYTES: usize = 12;
pub(super) const MAX_RECORD_BYTES: usize = 16 << 20;

/// No record lies beyond this. Only damage makes a file longer.
pub(super) const MAX_FILE_BYTES: u64 = 256 << 20;

pub(super) type Epoch = [u8; 8];

/// Gives an epoch its check.
fn checked(mut epoch: Epoch) -> Epoch {
    let (random, check) = epoch.split_at_mut(4);
    check.copy_from_slice(&blake3::hash(random).as_bytes()[..4]);
    epoch
}

fn header(epoch: Epoch) -> Vec<u8> {
    [&[VERSION][..], &epoch].concat()
}

/// The epoch of a file that begins with `start`. `None` if that is damaged, or of an earlier release or a later version.
pub(super) fn epoch_of(start: &[u8; START_BYTES]) -> Option<Epoch> {
    let (named, first_epoch) = start.split_at(FILE_HEADER_BYTES);
    let epoch = checked(*named.last_chunk()?);
    (named == header(epoch) && (first_epoch == epoch || first_epoch == Epoch::default())).then_some(epoch)
}

#[derive(Serialize, Deserialize)]
pub(super) enum Entry<'a> {
    /// Comes before the tenant's first chunk in each record, so that a replay needs no ledger.
    Tenant { id: TenantId, name: TenantName, sealed_key: &'a [u8] },
    Chunk {
        id: TenantId,
        segment: SegmentId,
        offset: u64,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
}

fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub(super) struct LogFile {
    pub path: PathBuf,
    /// Its length, all of which a replay reads.
    pub file_bytes: u64,
    epoch: Epoch,
    /// Where the next record goes, or 0 if the epoch has none yet.
    pub used_bytes: u64,
    /// A write or a sync has failed, so nothing more may go in.
    broken: Arc<AtomicBool>,
}

/// A record that is written and not yet synced.
pub(super) struct Unsynced {
    path: PathBuf,
    file: Arc<dyn File>,
    bytes: u64,
    end: u64,
    broken: Arc<AtomicBool>,
}

impl Unsynced {
    /// Blocking. Makes the record durable, and all before it. Returns its length.
    pub async fn sync(self, machine: &Machine, append: &Append) -> io::Result<u64> {
        let sync = || {
            self.file.sync()?;
            // A clone on this disk renames a file before it replays it, and so has seen this record if the name
            // stands.
            Ok(machine.disk.size(&self.path)? >= self.end)
        };
        let synced: io::Result<bool> = append.sync(sync).await;
        let is_broken = self.broken.fetch_or(!matches!(synced, Ok(true)), SeqCst);
        if synced? && !is_broken {
            Ok(self.bytes)
        } else {
            Err(io::Error::other("its file is cut short or broken"))
        }
    }
}

impl LogFile {
    /// Blocking. Makes an empty file, durably.
    pub fn create(store: &Store, path: PathBuf) -> io::Result<Self> {
        let (machine, dir) = (store.machine(), path.parent().expect("it is in the log's folder"));
        let disk = &machine.disk;
        disk.create_dir(dir)?;
        disk.open(&path, Open::OrCreate)?;
        let synced = store.sync_dir(dir);
        Ok(Self {
            path,
            file_bytes: 0,
            epoch: checked(machine.random()),
            used_bytes: 0,
            broken: Arc::new(synced.is_err().into()),
        })
    }

    pub fn is_broken(&self) -> bool {
        self.broken.load(SeqCst)
    }

    /// Blocking. Writes `entries`. When the file is too short it grows by a step more.
    pub fn append(&mut self, store: &Store, entries: &[Entry]) -> io::Result<Unsynced> {
        let (machine, growth_bytes) = (store.machine(), store.config().log_step_bytes());
        let mut bytes = if self.used_bytes == 0 { header(self.epoch) } else { Vec::new() };
        bytes.reserve(RECORD_HEADER_BYTES + serialized_size(entries).map_err(io::Error::other)?);
        bytes.extend(self.epoch.into_iter().chain([0; 4]));
        let start = bytes.len();
        postcard::to_io(entries, &mut bytes).map_err(io::Error::other)?;
        let length = (bytes.len() - start) as u32;
        bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
        let end = self.used_bytes + bytes.len() as u64;
        if end > self.file_bytes {
            bytes.resize(bytes.len() + growth_bytes as usize, 0);
            store.headroom().expect(end + growth_bytes - self.file_bytes);
            self.file_bytes = end + growth_bytes;
        }
        // Opened each time, so that syncs that overlap each hear of a failure.
        let written = machine.disk.open(&self.path, Open::Existing).and_then(|file| {
            file.write_at(&bytes, self.used_bytes)?;
            let can_be_found = has_header(&*file, self.epoch)?;
            if can_be_found { Ok(file) } else { Err(io::Error::other("its file's header has changed")) }
        });
        let file = written.inspect_err(|_| self.broken.store(true, SeqCst))?;
        self.used_bytes = end;
        Ok(Unsynced { path: self.path.clone(), file, bytes: length.into(), end, broken: self.broken.clone() })
    }

    /// Blocking. Starts a new epoch, once the folders have all that this one held. False if the file should go
    /// instead: it is broken, or far longer than the host has had use for.
    pub fn reuse(&mut self, store: &Store) -> bool {
        if self.is_broken() || self.used_bytes == 0 {
            return !self.is_broken() && self.file_bytes == 0;
        }
        if self.file_bytes > 4 * (self.used_bytes + store.config().log_step_bytes()) {
            return false;
        }
        (self.epoch, self.used_bytes) = (checked(store.machine().random()), 0);
        // Unsynced: replaying old records would be needless, but never wrong.
        let file = store.machine().disk.open(&self.path, Open::Existing);
        file.and_then(|file| file.write_at(&[&header(self.epoch), &Epoch::default()[..]].concat(), 0)).is_ok()
    }
}

/// Blocking. Whether the file begins as one in use with this epoch does.
fn has_header(file: &dyn File, epoch: Epoch) -> io::Result<bool> {
    let mut start = [0; FILE_HEADER_BYTES];
    file.read_at(&mut start, 0)?;
    Ok(start[..] == header(epoch))
}
