//! One tenant's files, as bytes: what mirroring and healing work with.
//!
//! Only authentic frames are written, each at its own offset, and no file is ever truncated or written over by another. So
//! any number of processes can share a folder without harming each other.

mod aside;
mod buffer;
pub(crate) mod examined;
mod holdings;
mod loans;
pub mod names;
mod scrub;
mod unread;

use std::{
    collections::BTreeSet,
    io,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use keelbox_chain::{KeyId, SegmentId, TenantId, TenantName};
use keelbox_machine::{File, Open};
use keelbox_seal::TenantKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::{
    aside::SetAside,
    examined::Unexamined,
    loans::Loan,
    scrub::{ScrubCursor, Scrubbed},
};
use self::{buffer::Buffer, examined::Accounts, holdings::Holdings, loans::Loans};
pub use self::{
    buffer::{Buffered, Mark},
    holdings::Faults,
};
use crate::{
    Error, Extent, MAX_CHUNK_BYTES, Mismatch, MismatchKind, Want,
    blocks::read_exact,
    frame::{self, Cipher, HEADER_BYTES, MAX_FRAME_BYTES},
    store::{self, unless_absent},
};

/// Whole frames of a segment, at their offset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub segment: SegmentId,
    pub offset: u64,
    pub bytes: Bytes,
}

impl Chunk {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.bytes.len() as u64)
    }
}

/// One tenant's files, on its owner or a mirror. Cheap to clone. A call is blocking unless it says
/// otherwise.
#[derive(Clone)]
pub struct Folder(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    store: Arc<store::Shared>,
    name: TenantName,
    id: TenantId,
    /// Those of every handle that has been made.
    keys: Mutex<TenantKey>,
    dir: PathBuf,
    /// Tells the folders of one process apart.
    serial: usize,
    buffer: Mutex<Buffer>,
    /// Held while the buffer is written back, or bytes are dropped from it.
    writing_back: Mutex<()>,
    /// What async callers queue on for that, so that they take no thread each.
    turn: Arc<tokio::sync::Mutex<()>>,
    holdings: Mutex<Holdings>,
    accounts: Mutex<Accounts>,
    loans: Mutex<Loans>,
    /// Held while a segment's name is looked up or taken away, so that our own removal never looks like a loss.
    naming: Mutex<()>,
    /// Held through a whole sync, so that a second caller waits for the bytes that the first one took.
    syncing: Mutex<()>,
    /// Held while the note is written, so that an older one never lands on a newer.
    noting: Mutex<()>,
    /// A mirror is sent commit after commit for the same segment.
    last_cipher: Mutex<Option<(SegmentId, Arc<Cipher>)>>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.release_buffer();
        let accounts = std::mem::take(self.accounts.get_mut());
        if !accounts.is_empty() {
            self.store.closed_accounts.lock().insert(self.id, accounts);
        }
        let (mut folders, key) = (self.store.folders.lock(), (self.name.clone(), self.id));
        if folders.get(&key).is_some_and(|folder| folder.strong_count() == 0) {
            folders.remove(&key);
        }
    }
}

impl Folder {
    pub(crate) fn new(store: Arc<store::Shared>, name: &TenantName, id: TenantId, key: &TenantKey) -> Self {
        let accounts = store.closed_accounts.lock().remove(&id).unwrap_or_default();
        Self(Arc::new(Shared {
            dir: store.dir(name),
            serial: store.serials.fetch_add(1, Relaxed),
            accounts: Mutex::new(accounts),
            store,
            name: name.clone(),
            id,
            keys: Mutex::new(key.clone()),
            buffer: Mutex::default(),
            writing_back: Mutex::default(),
            turn: Arc::default(),
            holdings: Mutex::default(),
            loans: Mutex::default(),
            naming: Mutex::default(),
            syncing: Mutex::default(),
            noting: Mutex::default(),
            last_cipher: Mutex::default(),
        }))
    }

    /// No I/O.
    pub fn id(&self) -> TenantId {
        self.0.id
    }

    /// No I/O.
    pub fn name(&self) -> &TenantName {
        &self.0.name
    }

    pub(crate) fn serial(&self) -> usize {
        self.0.serial
    }

    fn authenticate(&self, Chunk { segment, offset, bytes }: &Chunk) -> Result<(), Error> {
        let is_authentic = (1..=MAX_CHUNK_BYTES).contains(&bytes.len())
            && self.cipher(*segment).authentic_len(*offset, bytes) == bytes.len();
        if is_authentic { Ok(()) } else { Err(Error::Forged) }
    }

    /// Authenticates the chunk, or fails with `Error::Forged`, and then writes it at its offset.
    pub fn put(&self, chunk: &Chunk) -> Result<(), Error> {
        self.authenticate(chunk)?;
        self.account_for(chunk.segment, chunk.end());
        let len = chunk.bytes.len();
        let headroom = &self.store().headroom;
        headroom.claim(len as u64)?;
        self.insist(chunk, || self.write(chunk, false, true)).map_err(|error| headroom.explain(error))
    }

    /// Writes and syncs commits that are published already, and so may have ballast. It passes over a chunk that is
    /// forged or would leave a hole, so an old folder still looks old. Returns how many bytes were new.
    pub fn extend(&self, chunks: &[Chunk]) -> Result<u64, Error> {
        let (headroom, failed_syncs, mut added) = (&self.store().headroom, self.failed_syncs(), 0);
        let has_other_copies = self.has_other_copies();
        for chunk in chunks {
            let size = self.size(chunk.segment)?.unwrap_or(0);
            if chunk.offset <= size && self.authenticate(chunk).is_ok() {
                let new_bytes = chunk.end().saturating_sub(size);
                headroom.claim_with_ballast(new_bytes)?;
                self.account_for(chunk.segment, chunk.end());
                self.insist(chunk, || self.write(chunk, false, has_other_copies))
                    .map_err(|it| headroom.explain(it))?;
                added += new_bytes;
            }
        }
        self.sync_written()?;
        if self.failed_syncs() != failed_syncs {
            return Err(Error::Io("another sync of the folder has failed meanwhile".into()));
        }
        Ok(added)
    }

    /// Makes a `write` of the chunk that may have ballast, as often as something else takes the room first.
    pub fn insist(&self, chunk: &Chunk, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let reserve = |len| {
            if let Ok(Some(file)) = self.existing(chunk.segment) {
                file.reserve(chunk.offset, len);
            }
        };
        self.store().headroom.insist(chunk.bytes.len() as u64, reserve, write)
    }

    /// Authentic frames from `offset`: at least one, and more while they fit in `max_bytes`. A `Mismatch` if
    /// there is none.
    pub fn read(&self, segment: SegmentId, offset: u64, max_bytes: usize) -> Result<Chunk, Error> {
        self.read_as(Open::ToRead, segment, offset, max_bytes)
    }

    fn read_as(&self, how: Open, segment: SegmentId, offset: u64, max_bytes: usize) -> Result<Chunk, Error> {
        match self.view_as(how, segment)? {
            Some(file) => self.read_from(&*file, segment, offset, max_bytes),
            None => Err(unreadable(MismatchKind::Missing, segment, offset, max_bytes).into()),
        }
    }

    fn read_from(
        &self,
        file: &dyn File,
        segment: SegmentId,
        offset: u64,
        max_bytes: usize,
    ) -> Result<Chunk, Error> {
        let mismatch = |kind| unreadable(kind, segment, offset, max_bytes);
        let available = usize::try_from(file.size()?.saturating_sub(offset)).unwrap_or(usize::MAX);
        let read = |len: usize| {
            let bytes = if len <= available { read_exact(file, offset, len)? } else { None };
            bytes.ok_or_else(|| Error::from(mismatch(MismatchKind::Rewound)))
        };
        let mut bytes = read(max_bytes.min(MAX_FRAME_BYTES).min(available).max(HEADER_BYTES))?;
        let (_, first) = frame::header(&bytes).ok_or_else(|| mismatch(MismatchKind::Damaged))?;
        if first > bytes.len() {
            bytes = read(first)?;
        }
        bytes.truncate(self.cipher(segment).authentic_len(offset, &bytes));
        if bytes.is_empty() {
            return Err(mismatch(MismatchKind::Damaged).into());
        }
        Ok(Chunk { segment, offset, bytes: bytes.into() })
    }

    /// Checks that each extent's path names a file that is long enough. Unless one does not, it reads nothing.
    pub fn check_presence(&self, extents: &[Extent]) -> Result<(), Error> {
        self.sizes(extents).map(drop)
    }

    pub fn remove(&self, segments: &[SegmentId]) -> Result<(), Error> {
        self.open_loans(segments);
        self.unbuffer(|segment| segments.contains(&segment));
        for &segment in segments {
            let _naming = self.0.naming.lock();
            self.0.holdings.lock().forget(segment);
            self.store().remove(&self.path(segment))?;
            self.0.accounts.lock().remove(&segment);
        }
        self.store().headroom.reclaim();
        Ok(())
    }

    /// This tenant's segments that [precede](SegmentId::precedes) `generation`, except `keep`. Those set aside are included.
    pub fn strays(&self, generation: u64, keep: &[Extent]) -> Result<BTreeSet<SegmentId>, Error> {
        let mut strays = BTreeSet::from_iter(self.segments()?);
        strays.extend(self.files_aside()?.into_iter().map(|(segment, _)| segment));
        strays.retain(|segment| segment.precedes(generation));
        keep.iter().for_each(|extent| _ = strays.remove(&extent.segment));
        Ok(strays)
    }

    /// Removes these segments, and what has been set aside of them.
    pub fn remove_strays(&self, strays: &BTreeSet<SegmentId>) -> Result<(), Error> {
        for (_, file) in self.files_aside()?.iter().filter(|(segment, _)| strays.contains(segment)) {
            self.store().remove(&self.0.dir.join(file))?;
        }
        self.remove(&Vec::from_iter(strays.iter().copied()))
    }

    pub(crate) fn store(&self) -> &Arc<store::Shared> {
        &self.0.store
    }

    /// From now on it reads under these keys too.
    pub(crate) fn learn(&self, key: &TenantKey) {
        let is_news = self.0.keys.lock().learn(key);
        if is_news {
            *self.0.last_cipher.lock() = None;
        }
    }

    fn keys(&self) -> TenantKey {
        self.0.keys.lock().clone()
    }

    /// No I/O. See [`TenantKey::id_for`].
    pub fn key_id_for(&self, segment: SegmentId) -> Option<KeyId> {
        self.keys().id_for(&segment)
    }

    pub fn new_cipher(&self, segment: SegmentId) -> Cipher {
        Cipher::new(&self.keys().segment_key(&segment))
    }

    pub fn cipher(&self, segment: SegmentId) -> Arc<Cipher> {
        match &mut *self.0.last_cipher.lock() {
            Some((last, cipher)) if *last == segment => cipher.clone(),
            last => last.insert((segment, Arc::new(self.new_cipher(segment)))).1.clone(),
        }
    }

    fn path(&self, segment: SegmentId) -> PathBuf {
        self.0.dir.join(names::segment(self.0.id, segment))
    }

    /// The segments that have a file or buffered bytes here, whatever those hold.
    pub fn segments(&self) -> io::Result<Vec<SegmentId>> {
        let mut segments = self.buffered_segments();
        segments.extend(
            self.store().list(&self.0.dir)?.iter().filter_map(|file| names::parse_segment(self.0.id, file)),
        );
        segments.sort_unstable();
        segments.dedup();
        Ok(segments)
    }

    fn file_size(&self, segment: SegmentId) -> io::Result<Option<u64>> {
        unless_absent(self.store().disk().size(&self.path(segment)))
    }

    /// A segment's own file, without what is buffered.
    pub fn existing(&self, segment: SegmentId) -> io::Result<Option<Arc<dyn File>>> {
        unless_absent(self.store().disk().open(&self.path(segment), Open::Existing))
    }

    /// As [`Folder::existing`], but not for writing.
    pub fn readable(&self, segment: SegmentId) -> io::Result<Option<Arc<dyn File>>> {
        unless_absent(self.store().disk().open(&self.path(segment), Open::ToRead))
    }

    pub fn create(&self, segment: SegmentId) -> io::Result<Arc<dyn File>> {
        let (disk, path) = (self.store().disk(), self.path(segment));
        self.store().headroom.create(|| {
            if let Some(file) = unless_absent(disk.open(&path, Open::OrCreate))? {
                return Ok(file);
            }
            self.store().create_dir(&self.0.name)?;
            disk.open(&path, Open::OrCreate)
        })
    }

    /// Makes the names of the files created so far durable.
    pub fn sync_names(&self) -> io::Result<()> {
        self.store().disk().sync_dir(&self.0.dir)?;
        self.store().sync_parents(&self.0.name)
    }

    /// The length of each extent's file, if all are long enough.
    pub fn sizes(&self, extents: &[Extent]) -> Result<Vec<u64>, Error> {
        let (mut sizes, mut wants, mut kind) = (Vec::new(), Vec::new(), MismatchKind::Rewound);
        for &Extent { segment, len } in extents {
            match self.size(segment)? {
                Some(size) if size >= len => sizes.push(size),
                Some(_) => {
                    wants.push(Want { segment, offset: self.authentic_until(segment, 0, len)?, end: len })
                }
                None => {
                    kind = MismatchKind::Missing;
                    wants.push(Want { segment, offset: 0, end: len });
                }
            }
        }
        // A file may have been healed since its length was read.
        wants.retain(|want| want.offset < want.end);
        if wants.is_empty() && sizes.len() < extents.len() {
            return Ok(extents.iter().map(|extent| extent.len).collect());
        }
        if wants.is_empty() {
            Ok(sizes)
        } else {
            Err(Mismatch { kind, expected: None, found: None, wants }.into())
        }
    }

    /// Reads from the frame at `offset` towards `end`, and says where the authentic frames stop.
    pub fn authentic_until(&self, segment: SegmentId, offset: u64, end: u64) -> Result<u64, Error> {
        self.visit_authentic(segment, offset, end, |_| Ok(()))
    }

    fn visit_authentic(
        &self,
        segment: SegmentId,
        mut offset: u64,
        end: u64,
        visit: impl Fn(&Chunk) -> io::Result<()>,
    ) -> Result<u64, Error> {
        while offset < end {
            match self.read(segment, offset, usize::try_from(end - offset).unwrap_or(usize::MAX)) {
                Ok(chunk) => offset = visit(&chunk).map(|()| chunk.end())?,
                Err(Error::Mismatch(_)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(offset)
    }
}

fn unreadable(kind: MismatchKind, segment: SegmentId, offset: u64, bytes: usize) -> Mismatch {
    Mismatch::new(kind, segment, offset, offset.saturating_add(bytes.max(1) as u64))
}
