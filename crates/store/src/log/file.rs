//! One file of the log.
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
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use keelbox_chain::{RunId, SegmentId, TenantId, TenantName};
use keelbox_machine::{Append, File, Machine, Open};
use serde::{Deserialize, Serialize};

use crate::Store;

const VERSION: u8 = 1;
const FILE_HEADER_BYTES: usize = 9;
const RECORD_HEADER_BYTES: usize = 12;
pub(super) const MAX_RECORD_BYTES: usize = 16 << 20;
/// A window of the file is read at once, and has room for a whole record from anywhere in its first half.
const WINDOW_BYTES: usize = 2 * (RECORD_HEADER_BYTES + MAX_RECORD_BYTES);
/// What is given up around a place that cannot be read.
const BLOCK_BYTES: usize = 4096;

type Epoch = [u8; 8];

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
    file_bytes: u64,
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
    /// Blocking. Makes an empty file with a name of its own, durably.
    pub fn create(store: &Store, dir: &Path, run: RunId) -> io::Result<Self> {
        let machine = store.machine();
        let (disk, path) = (&machine.disk, fresh_path(machine, dir, run));
        disk.create_dir(dir)?;
        disk.open(&path, Open::OrCreate)?;
        let synced = store.sync_dir(dir);
        Ok(Self {
            path,
            file_bytes: 0,
            epoch: machine.random(),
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
            store.headroom().expect(end + growth_bytes - self.file_bytes);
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
        Ok(Unsynced { path: self.path.clone(), file, bytes: length.into(), end, broken: self.broken.clone() })
    }

    /// Blocking. Starts a new epoch, once the folders have all that this one held. False if the file should go
    /// instead: it is broken, or takes space that an idle host has no use for.
    pub fn reuse(&mut self, store: &Store) -> bool {
        if self.is_broken() || self.used_bytes == 0 {
            return !self.is_broken() && self.file_bytes == 0;
        }
        (self.epoch, self.used_bytes) = (store.machine().random(), 0);
        // Unsynced: replaying old records would be needless, but never wrong.
        let file = store.machine().disk.open(&self.path, Open::Existing);
        file.and_then(|file| file.write_at(&[0; FILE_HEADER_BYTES], 0)).is_ok()
    }
}

pub(super) fn fresh_path(machine: &Machine, dir: &Path, run: RunId) -> PathBuf {
    dir.join(format!("{run}-{:016x}.log", u64::from_le_bytes(machine.random())))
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

/// What was wrong with a file that has been read.
#[derive(Default)]
pub(super) struct Harm {
    pub damaged_places: u64,
    /// Some blocks could not be read, so the file may hold more.
    pub read_error: Option<io::Error>,
}

/// Blocking. Passes on each entry of each whole record that has the file's epoch, wherever it lies.
pub(super) fn read(file: &dyn File, mut each: impl FnMut(Entry)) -> io::Result<Harm> {
    let mut harm = Harm::default();
    let Some(epoch) = epoch_of(file)? else { return Ok(harm) };
    let (size, finder) = (file.size()?, memchr::memmem::Finder::new(&epoch));
    // Where the search goes on, and where the next record lies if nothing is damaged.
    let (mut offset, mut expected) = (FILE_HEADER_BYTES as u64, FILE_HEADER_BYTES as u64);
    while offset < size {
        let window = read_window(file, offset, (size - offset).min(WINDOW_BYTES as u64) as usize, &mut harm);
        let searched = if window.len() < WINDOW_BYTES { window.len() } else { WINDOW_BYTES / 2 };
        let mut at = 0;
        while let Some(found) = finder.find(&window[at..]).map(|ahead| at + ahead).filter(|&at| at < searched)
        {
            at = found + 1;
            if let Some((entries, len)) = parse_record(&window[found..]) {
                entries.into_iter().for_each(&mut each);
                harm.damaged_places += u64::from(offset + found as u64 != expected);
                at = found + len;
                expected = offset + at as u64;
            }
        }
        offset += at.max(searched) as u64;
    }
    Ok(harm)
}

/// Blocks that cannot be read are taken as zeros, so that a bad sector hides only the records that it is in.
fn read_window(file: &dyn File, offset: u64, len: usize, harm: &mut Harm) -> Vec<u8> {
    let mut window = vec![0; len];
    if file.read_at(&mut window, offset).is_err() {
        let mut at = 0;
        while at < len {
            let position = offset + at as u64;
            let end = len.min(at + BLOCK_BYTES - (position % BLOCK_BYTES as u64) as usize);
            if let Err(error) = file.read_at(&mut window[at..end], position) {
                window[at..end].fill(0);
                harm.read_error = Some(error);
            }
            at = end;
        }
    }
    window
}

/// The entries and the length of the record that `bytes` start with, after its epoch.
fn parse_record(bytes: &[u8]) -> Option<(Vec<Entry<'_>>, usize)> {
    let length = u32::from_le_bytes(*bytes.get(size_of::<Epoch>()..)?.first_chunk()?) as usize;
    let body = bytes[RECORD_HEADER_BYTES..].get(..length).filter(|_| length <= MAX_RECORD_BYTES)?;
    let (entries, rest) = postcard::take_from_bytes(body).ok()?;
    rest.is_empty().then_some((entries, RECORD_HEADER_BYTES + length))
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
