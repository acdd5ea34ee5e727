//! A segment as a region uses it: verified reads, and appends by the generation that created it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use keelbox_chain::{Digest, SegmentId, Version};
use keelbox_machine::File;
use keelbox_store::{Buffered, Loan, read_exact};
use parking_lot::Mutex;

use crate::{
    Blob, Chunk, Error, Extent, Folder, MAX_VALUE_BYTES, Mismatch, MismatchKind,
    format::{
        frame::{self, BodyDigest, Cipher, Kind, MAX_FRAME_BYTES, Place},
        node::Node,
    },
    store::{
        cache::{Block, BlockId, Cache, MAX_CACHED_BYTES},
        outlasting::{Counted, Transfer},
    },
};

const MAX_QUICK_BYTES: u32 = 8 << 10;

/// While anybody but the region's table holds one of these, its file stays.
pub struct Segment {
    pub number: u32,
    pub id: SegmentId,
    serial: u64,
    folder: Folder,
    cipher: OnceLock<Cipher>,
    /// The gap-free prefix that is in the file, or in the folder's buffer.
    written: AtomicU64,
    synced: AtomicU64,
    /// Bytes that an earlier generation left after the prefix.
    pub trailing_bytes: u64,
    closed: AtomicBool,
    /// It takes this generation's commits, which go by the folder's buffer.
    is_buffered: AtomicBool,
    /// Kept open while bytes are unsynced, or the system could forget that it failed to write them.
    unsynced_file: Mutex<Option<Arc<dyn File>>>,
    /// Held through a sync, because only one of two concurrent syncs may be told of a failure.
    sync_failure: Mutex<Option<Error>>,
    /// For the transfers that outlast its generation, after which its name may go at any time.
    loan: OnceLock<Arc<Loan>>,
    /// What it counts for then, by [`Transfer`].
    counted: [OnceLock<Counted>; 2],
    /// What later generations have staged in the place of its values, by offset.
    pub copies: Mutex<BTreeMap<u32, Blob>>,
}

impl Segment {
    /// A segment of which `extent` is durable. Only an empty one may be appended to.
    pub fn new(folder: &Folder, number: u32, extent: Extent, trailing_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            number,
            id: extent.segment,
            serial: folder.store().cache.next_serial(),
            folder: folder.clone(),
            cipher: OnceLock::new(),
            written: AtomicU64::new(extent.len),
            synced: AtomicU64::new(extent.len),
            trailing_bytes,
            closed: AtomicBool::new(extent.len > 0),
            is_buffered: AtomicBool::new(false),
            unsynced_file: Mutex::new(None),
            sync_failure: Mutex::new(None),
            loan: OnceLock::new(),
            counted: Default::default(),
            copies: Mutex::default(),
        })
    }

    pub fn written(&self) -> u64 {
        self.written.load(SeqCst)
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.written().saturating_sub(self.synced.load(SeqCst))
    }

    pub fn disk_bytes(&self) -> u64 {
        self.written() + self.trailing_bytes
    }

    /// Asks its appender to move on to a new segment.
    pub fn close(&self) {
        self.closed.store(true, SeqCst);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(SeqCst)
    }

    fn cipher(&self) -> &Cipher {
        self.cipher.get_or_init(|| self.folder.new_cipher(self.id))
    }

    fn cache(&self) -> &Cache {
        &self.folder.store().cache
    }

    pub fn block_id(&self, place: &Place) -> BlockId {
        (self.serial, place.offset)
    }

    pub fn cached(&self, place: &Place) -> Option<Block> {
        self.cache().blocks.get(&self.block_id(place))
    }

    pub fn remember(&self, place: &Place, block: Block) {
        if place.len as usize <= MAX_CACHED_BYTES {
            self.cache().blocks.insert(self.block_id(place), block);
        }
    }

    pub fn damaged(&self, place: &Place) -> Error {
        Mismatch::new(MismatchKind::Damaged, self.id, place.offset.into(), place.end()).into()
    }

    /// Blocking. The body that `place` points at, from the disk.
    pub fn read(&self, place: &Place) -> Result<Bytes, Error> {
        // The buffer first: bytes leave it only once they are in the file.
        if let Some(body) = self.read_buffered(place) {
            return Ok(body);
        }
        let read_open = |file: Option<Arc<dyn File>>| self.read_from(&*file?, place).ok()?;
        if let Some(body) = read_open(self.open_file()) {
            return Ok(body);
        }
        // The path may name another file by now, such as one that healing made.
        if let Some(file) = self.folder.readable(self.id)? {
            self.cache().files.insert(self.serial, file.clone());
            if let Some(body) = self.read_from(&*file, place)? {
                return Ok(body);
            }
        }
        // It may have been removed since the first look.
        if let Some(body) = read_open(self.lent_file()) {
            return Ok(body);
        }
        self.folder.check_presence(&[Extent { segment: self.id, len: self.written() }])?;
        Err(self.damaged(place))
    }

    fn open_file(&self) -> Option<Arc<dyn File>> {
        self.lent_file().or_else(|| self.cache().files.get(&self.serial))
    }

    fn lent_file(&self) -> Option<Arc<dyn File>> {
        self.loan.get()?.file()
    }

    /// Blocking. The bodies at `places`, which are in order, from one read of all that they span. Each `None` is left to
    /// [`Segment::read`], which can say what is wrong. So is a single place.
    pub fn read_together(&self, places: &[Place]) -> Vec<Option<Bytes>> {
        let [first, .., last] = places else { return vec![None; places.len()] };
        let open = || {
            let file = self.folder.readable(self.id).ok()??;
            self.cache().files.insert(self.serial, file.clone());
            Some(file)
        };
        let len = (last.end() - u64::from(first.offset)) as usize;
        let span =
            self.open_file().or_else(open).and_then(|it| read_exact(&*it, first.offset.into(), len).ok()?);
        let body = |place: &Place| {
            let frame =
                &span.as_ref()?[(place.offset - first.offset) as usize..][..place.frame_bytes() as usize];
            self.verify(place, frame.to_vec())
        };
        places.iter().map(body).collect()
    }

    /// Keeps it readable even if a later generation of this process removes it. No I/O.
    pub fn outlast(&self) -> &Loan {
        self.loan.get_or_init(|| self.folder.lend(self.id))
    }

    /// Blocking. The same, against another process on this disk.
    pub fn keep_open(&self) {
        self.folder.open_loan(self.outlast());
    }

    /// Has later generations count `bytes` against their limit, for as long as anybody holds this.
    pub fn count_for(&self, transfer: Transfer, bytes: u64) {
        let count = || self.folder.store().outlasting.count(self.folder.id(), transfer, self.id, bytes);
        self.counted[transfer as usize].get_or_init(count);
    }

    pub fn counts_for(&self, transfer: Transfer) -> bool {
        self.counted[transfer as usize].get().is_some()
    }

    fn read_from(&self, file: &dyn File, place: &Place) -> Result<Option<Bytes>, Error> {
        let len = (place.frame_bytes() as usize).min(MAX_FRAME_BYTES);
        Ok(read_exact(file, place.offset.into(), len)?.and_then(|frame| self.verify(place, frame)))
    }

    /// A short body, if the system has it in memory. That takes less time than handing it to another thread.
    pub fn read_without_waiting(&self, place: &Place) -> Option<Bytes> {
        if place.len > MAX_QUICK_BYTES {
            return None;
        }
        if let Some(body) = self.read_buffered(place) {
            return Some(body);
        }
        let file = self.cache().files.get(&self.serial)?;
        let mut frame = vec![0; place.frame_bytes() as usize];
        file.read_without_waiting(&mut frame, place.offset.into()).then(|| self.verify(place, frame))?
    }

    fn read_buffered(&self, place: &Place) -> Option<Bytes> {
        self.verify(
            place,
            self.folder.read_buffered(self.id, place.offset.into(), place.frame_bytes() as usize)?,
        )
    }

    /// Hands a commit's chunks to the folder's buffer. No I/O.
    pub fn buffer(&self, chunks: Vec<Chunk>) -> Buffered {
        let end = chunks.last().expect("a commit has a frame").end();
        let buffered = self.folder.buffer(chunks);
        self.is_buffered.store(true, SeqCst);
        self.written.store(end, SeqCst);
        buffered
    }

    /// Whether `generation` writes this segment's file itself, as it does for bulk bytes.
    pub fn is_bulk_of(&self, generation: u64) -> bool {
        self.id.generation == generation && !self.is_buffered.load(SeqCst)
    }

    fn verify(&self, place: &Place, frame: Vec<u8>) -> Option<Bytes> {
        self.cipher().open(place.offset.into(), frame).filter(|body| frame::digest(body) == place.digest)
    }

    /// Blocking.
    pub fn read_node(&self, place: &Place) -> Result<Arc<Node>, Error> {
        Node::parse(self.read(place)?).map(Arc::new).ok_or_else(|| self.damaged(place))
    }

    /// Blocking. Appends chunks, and syncs if more than `max_unsynced_bytes` would be left unsynced.
    ///
    /// The file is opened by its path every time, so a host that swaps or shortens it is noticed at the next
    /// write, before that write is acknowledged.
    pub fn write<'a>(
        &self,
        chunks: impl IntoIterator<Item = &'a Chunk>,
        max_unsynced_bytes: u64,
        may_use_ballast: bool,
    ) -> Result<(), Error> {
        let file = self.append(chunks, may_use_ballast)?;
        if self.unsynced_bytes() > max_unsynced_bytes { self.sync(&*file) } else { Ok(()) }
    }

    /// Blocking. Appends chunks without a sync, and returns the newly opened file that they went through.
    fn append<'a>(
        &self,
        chunks: impl IntoIterator<Item = &'a Chunk>,
        may_use_ballast: bool,
    ) -> Result<Arc<dyn File>, Error> {
        let headroom = &self.folder.store().headroom;
        let file = self.open_for_writing(may_use_ballast)?;
        for chunk in chunks {
            assert_eq!((chunk.segment, chunk.offset), (self.id, self.written()), "appends leave no gap");
            headroom.fit(&*file, chunk.offset, chunk.bytes.len() as u64);
            let write = || file.write_at(&chunk.bytes, chunk.offset);
            let written = if may_use_ballast { self.folder.insist(chunk, write) } else { write() };
            written.map_err(|error| headroom.explain(error))?;
            self.written.store(chunk.end(), SeqCst);
        }
        self.unsynced_file.lock().get_or_insert_with(|| file.clone());
        Ok(file)
    }

    /// Blocking. Checks that the file is still there, and makes its first `len` bytes durable.
    pub fn sync_prefix(&self, len: u64) -> Result<(), Error> {
        assert!(len <= self.written(), "only written bytes are linked");
        let file = self.open_for_writing(false)?;
        if self.synced.load(SeqCst) >= len { Ok(()) } else { self.sync(&*file) }
    }

    /// Blocking. Has the disk start on the unsynced bytes.
    pub fn start_sync(&self) {
        let file = self.unsynced_file.lock().clone();
        file.inspect(|file| file.start_sync());
    }

    fn open_for_writing(&self, may_use_ballast: bool) -> Result<Arc<dyn File>, Error> {
        let len = self.written();
        if len == 0 {
            let (headroom, create) = (&self.folder.store().headroom, || self.folder.create(self.id));
            let created = if may_use_ballast { headroom.insist_on_creating(create) } else { create() };
            return Ok(created.map_err(|error| headroom.explain(error))?);
        }
        match self.folder.existing(self.id)? {
            Some(file) if file.size()? >= len => Ok(file),
            _ => {
                self.folder.check_presence(&[Extent { segment: self.id, len }])?;
                Err(Error::Io("a segment was replaced while it was being written".into()))
            }
        }
    }

    fn sync(&self, file: &dyn File) -> Result<(), Error> {
        let mut failure = self.sync_failure.lock();
        failure.clone().map_or(Ok(()), Err)?;
        let (synced, written) = (self.synced.load(SeqCst), self.written());
        if synced < written {
            self.flush(file).map_err(|error| failure.insert(error).clone())?;
            self.synced.store(written, SeqCst);
            self.folder.add_own(self.id, written);
        }
        self.unsynced_file.lock().take_if(|_| self.unsynced_bytes() == 0);
        Ok(())
    }

    /// Blocking. Syncs the file, and its name unless that is known to be durable.
    fn flush(&self, file: &dyn File) -> Result<(), Error> {
        file.sync()?;
        if self.synced.load(SeqCst) == 0 { Ok(self.folder.sync_names()?) } else { Ok(()) }
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        // An open descriptor would keep a removed file's space.
        self.cache().files.remove(&self.serial);
    }
}

/// The sole right to choose a segment's next bytes. It is not `Clone`, so no offset is used twice.
pub struct Appender {
    pub segment: Arc<Segment>,
    limit_bytes: u64,
    /// Where `buffer` starts.
    offset: u64,
    buffer: Vec<u8>,
    chunks: Vec<Chunk>,
}

impl Appender {
    pub fn new(segment: Arc<Segment>, limit_bytes: u64) -> Self {
        Self { segment, limit_bytes, offset: 0, buffer: Vec::new(), chunks: Vec::new() }
    }

    pub fn end(&self) -> u64 {
        self.offset + self.buffer.len() as u64
    }

    /// Itself, unless it is time for a new segment.
    pub fn if_open(self) -> Option<Self> {
        (self.end() < self.limit_bytes && !self.segment.is_closed()).then_some(self)
    }

    /// Makes room for about `bytes` more.
    pub fn expect(&mut self, bytes: usize) {
        self.buffer.reserve(bytes.min(MAX_VALUE_BYTES + (64 << 10)));
    }

    pub fn append(&mut self, kind: Kind, body: &[u8]) -> Place {
        self.append_known(kind, body, frame::digest(body))
    }

    pub fn append_known(&mut self, kind: Kind, body: &[u8], digest: BodyDigest) -> Place {
        if self.buffer.len() >= MAX_VALUE_BYTES {
            self.cut();
        }
        let offset = u32::try_from(self.end()).expect("segments and commits are limited in size");
        self.segment.cipher().seal(kind, offset.into(), body, &mut self.buffer);
        Place { segment: self.segment.number, offset, len: body.len() as u32, digest }
    }

    /// The version's digest is of the ciphertext, since the ledger and auditors see it.
    pub fn append_commit(&mut self, number: u64, body: &[u8]) -> Version {
        let place = self.append_known(Kind::Commit, body, BodyDigest::default());
        let frame = &self.buffer[(u64::from(place.offset) - self.offset) as usize..];
        let (offset, len) = (place.offset.into(), frame.len() as u32);
        Version { number, segment: self.segment.id, offset, len, digest: Digest::of(frame) }
    }

    fn cut(&mut self) {
        let offset = self.offset;
        self.offset = self.end();
        self.chunks.push(Chunk {
            segment: self.segment.id,
            offset,
            bytes: std::mem::take(&mut self.buffer).into(),
        });
    }

    /// What was appended since the last call.
    pub fn take(&mut self) -> Vec<Chunk> {
        if !self.buffer.is_empty() {
            self.cut();
        }
        std::mem::take(&mut self.chunks)
    }

    /// Blocking. Writes what was appended since the last call, and syncs it if enough has gathered or the
    /// segment is full. After a failure the appender must be dropped.
    pub fn flush(&mut self, max_unsynced_bytes: u64, may_use_ballast: bool) -> Result<Vec<Chunk>, Error> {
        let chunks = self.take();
        let max_unsynced_bytes = if self.end() >= self.limit_bytes { 0 } else { max_unsynced_bytes };
        if !chunks.is_empty() {
            self.segment.write(&chunks, max_unsynced_bytes, may_use_ballast)?;
        }
        Ok(chunks)
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        self.segment.close();
    }
}
