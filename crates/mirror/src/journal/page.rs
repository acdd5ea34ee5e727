//! One file of the journal.
//!
//! ```text
//! file   = version:u8 epoch:[u8; 8] record* zeros
//! record = epoch:[u8; 8] length:u32le postcard(Vec<Entry>)
//! ```
//!
//! A file is written ahead with zeros and used again and again, so that a sync seldom changes metadata. Each use
//! has a random epoch, which marks its records. Each record stands alone, and a reader looks past damage for the next,
//! because the writer cannot tell that the host has harmed an earlier one. Nothing here needs a checksum: a chunk
//! is authenticated when it is put.

use std::{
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
use keelbox_store::{Chunk, Store};
use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;
const FILE_HEADER_BYTES: usize = 9;
const RECORD_HEADER_BYTES: usize = 12;
pub(super) const MAX_RECORD_BYTES: usize = 16 << 20;
const SEARCH_BYTES: usize = 256 << 10;
/// A file that is damaged in more places is given up, as a header of zeros would have the search stop at every byte.
const MAX_DAMAGED_PLACES: usize = 64;

type Epoch = [u8; 8];

#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    /// Comes before the tenant's first chunk in each record, so that a replay needs no ledger.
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
    /// A write or a sync has failed, so nothing more may go in.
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
        Ok(Self {
            path,
            file,
            file_bytes: 0,
            epoch: machine.random(),
            used_bytes: 0,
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
        let written = machine.disk.open(&self.path, Open::Existing).and_then(|file| {
            file.write_at(&bytes, self.used_bytes)?;
            let can_be_found = epoch_of(&*file)? == Some(self.epoch);
            if can_be_found { Ok(file) } else { Err(io::Error::other("its file's header has changed")) }
        });
        let file = written.inspect_err(|_| self.broken.store(true, SeqCst))?;
        self.used_bytes = end;
        Ok(Unsynced { path: self.path.clone(), file, end, broken: self.broken.clone() })
    }

    /// Blocking. Starts a new epoch, once the folders have all that this one held.
    pub fn reuse(&mut self, machine: &Machine) -> io::Result<()> {
        (self.epoch, self.used_bytes) = (machine.random(), 0);
        // Unsynced: replaying old records would be needless, but never wrong.
        self.file.write_at(&[0; FILE_HEADER_BYTES], 0)
    }
}

pub(super) fn fresh_path(machine: &Machine, dir: &Path, writer: impl Display) -> PathBuf {
    dir.join(format!("{writer}-{:016x}.log", u64::from_le_bytes(machine.random())))
}

/// Blocking. `None` if the file is empty. A file of a later version is an error, so that it is kept.
fn epoch_of(file: &dyn File) -> io::Result<Option<Epoch>> {
    let mut header = [0; FILE_HEADER_BYTES];
    if file.size()? >= FILE_HEADER_BYTES as u64 {
        file.read_at(&mut header, 0)?;
    }
    match header {
        [0, ..] => Ok(None),
        [VERSION, epoch @ ..] => Ok(Some(epoch)),
        [version, ..] => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("it has format version {version}, not {VERSION}"),
        )),
    }
}

/// Blocking. Passes on each entry of each whole record that has the file's epoch.
pub(super) fn read(file: &dyn File, mut each: impl FnMut(Entry)) -> io::Result<()> {
    let Some(epoch) = epoch_of(file)? else { return Ok(()) };
    let size = file.size()?;
    let up_to = |len: usize, offset: u64| {
        let mut bytes = vec![0; size.saturating_sub(offset).min(len as u64) as usize];
        if bytes.is_empty() { Ok(bytes) } else { file.read_at(&mut bytes, offset).map(|()| bytes) }
    };
    let record_at = |offset: u64| -> io::Result<Option<(Vec<Entry>, usize)>> {
        let header = up_to(RECORD_HEADER_BYTES, offset)?;
        let length = header.strip_prefix(&epoch).and_then(<[u8]>::first_chunk);
        let length = length.map(|length| u32::from_le_bytes(*length) as usize);
        let Some(length) = length.filter(|&length| length <= MAX_RECORD_BYTES) else { return Ok(None) };
        let body = up_to(length, offset + RECORD_HEADER_BYTES as u64)?;
        let parsed = postcard::take_from_bytes(&body).ok().filter(|(_, rest)| rest.is_empty());
        Ok(parsed.map(|(entries, _)| (entries, RECORD_HEADER_BYTES + body.len())))
    };
    let (mut offset, mut damaged_places) = (FILE_HEADER_BYTES as u64, 0);
    while offset < size && damaged_places <= MAX_DAMAGED_PLACES {
        offset += match record_at(offset)? {
            Some((entries, len)) => {
                entries.into_iter().for_each(&mut each);
                len
            }
            None => {
                let ahead = up_to(SEARCH_BYTES + epoch.len(), offset + 1)?;
                let next = memchr::memmem::find(&ahead, &epoch);
                damaged_places += usize::from(next.is_some());
                1 + next.unwrap_or(SEARCH_BYTES)
            }
        } as u64;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    /// A version and then zeros, which is what a file becomes if it is cut to one byte while it is written.
    struct Zeros {
        unread_bytes: AtomicUsize,
    }

    impl File for Zeros {
        fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
            let spend = |unread: usize| unread.checked_sub(buffer.len());
            self.unread_bytes
                .fetch_update(SeqCst, SeqCst, spend)
                .map_err(|_| io::Error::other("read too much"))?;
            buffer.fill(0);
            buffer[0] = if offset == 0 { VERSION } else { 0 };
            Ok(())
        }

        fn size(&self) -> io::Result<u64> {
            Ok(32 << 20)
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
            unreachable!("it is only read")
        }

        fn truncate(&self, _: u64) -> io::Result<()> {
            unreachable!("it is only read")
        }

        fn sync(&self) -> io::Result<()> {
            unreachable!("it is only read")
        }
    }

    #[test]
    fn a_file_whose_epoch_is_zeros_is_not_searched_again_from_every_byte() {
        let file = Zeros { unread_bytes: (64 << 20).into() };
        read(&file, |_| panic!("it has no entries")).unwrap();
    }
}
