//! One tenant's encrypted copy-on-write store.
//!
//! Everything is synchronous. Calls marked *blocking* touch the disk and belong in `Machine::blocking`.
#![allow(unused_variables, dead_code)]

mod config;
mod error;

use std::{marker::PhantomData, path::Path};

use bytes::Bytes;
pub use config::{Config, MAX_CHUNK_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES};
pub use error::{Error, Mismatch, MismatchKind, Want};
use keelbox_chain::{SegmentId, TenantId, TenantName, Version};
use keelbox_machine::Machine;
use keelbox_seal::TenantKey;
use serde::{Deserialize, Serialize};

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

/// The first `len` bytes of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub segment: SegmentId,
    pub len: u64,
}

/// What an enclave's regions share. Cheap to clone.
#[derive(Clone)]
pub struct Store;
impl Store {
    pub fn new(machine: Machine, disk: &Path, config: Config) -> Self {
        todo!()
    }
    /// `<disk>/tenants/<name>/`. No I/O. Handles on the same tenant share their state.
    pub fn folder(&self, name: &TenantName, id: TenantId, key: &TenantKey) -> Folder {
        todo!()
    }
    /// Blocking. Looks at the free space, and lays down or gives up the ballast. Call it at start and every second or so.
    pub fn check_space(&self) {
        todo!()
    }
    pub fn stats(&self) -> StoreStats {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStats {
    pub cache_bytes: u64,
    pub unfolded_bytes: u64,
    pub open_files: usize,
    pub free_bytes: u64,
    pub is_full: bool,
}

/// Where a scrub has got to. It starts over after a full pass.
#[derive(Clone, Debug, Default)]
pub struct ScrubCursor;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scrubbed {
    pub bytes: u64,
    /** A pass has ended. */
    pub done: bool,
}

/// One tenant's files, on its owner or a mirror. Every call is blocking.
#[derive(Clone)]
pub struct Folder;
impl Folder {
    /// Authenticates the chunk (`Error::Forged`), then writes it at its offset.
    pub fn put(&self, chunk: &Chunk) -> Result<(), Error> {
        todo!()
    }
    /// Makes all that was put durable, directory entries too.
    pub fn sync(&self) -> Result<(), Error> {
        todo!()
    }
    /// Authentic frames from `offset`: at least one, and more while they fit in `max_bytes`. `Error::Mismatch` if there is none.
    pub fn read(&self, segment: SegmentId, offset: u64, max_bytes: usize) -> Result<Chunk, Error> {
        todo!()
    }
    /// The synced, gap-free, authentic prefix of each segment that is here now.
    pub fn holdings(&self) -> Result<Vec<Extent>, Error> {
        todo!()
    }
    pub fn remove(&self, segments: &[SegmentId]) -> Result<(), Error> {
        todo!()
    }
    /// Removes this tenant's segments of generations before `before_generation`, except `keep`.
    pub fn remove_strays(&self, before_generation: u64, keep: &[Extent]) -> Result<(), Error> {
        todo!()
    }
    /// Removes every file that carries this tenant's id.
    pub fn destroy(&self) -> Result<(), Error> {
        todo!()
    }
    /// A mirror's scrub, over its holdings. Damage is a `Mismatch`, and shortens the holdings until it is healed.
    pub fn scrub(&self, cursor: &mut ScrubCursor, budget_bytes: u64) -> Result<Scrubbed, Error> {
        todo!()
    }
    /// Opens exactly `version`, in bounded work, and changes nothing.
    pub fn open(&self, version: &Version) -> Result<Opened, Error> {
        todo!()
    }
}

/// A version that the folder was found to hold.
pub struct Opened;
impl Opened {
    pub fn needs(&self) -> Vec<Extent> {
        todo!()
    }
    /// Blocking. Reads and checks every live block.
    pub fn verify_all(&self) -> Result<(), Error> {
        todo!()
    }
    /// Blocking. For a restore: copies the contents into fresh segments of `generation` in `target`, durably.
    /// The new version's number is above `after`.
    pub fn copy_into(&self, target: &Folder, generation: u64, after: u64) -> Result<Version, Error> {
        todo!()
    }
    /// No I/O.
    pub fn begin(self, generation: u64, quota_bytes: u64) -> Region {
        todo!()
    }
}

/// Separate ordered maps. Values of up to 1 KiB stay in the leaves, except in `Records` and `Extents`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Space {
    Records,
    Files,
    Extents,
    Buckets,
    Uploads,
    System,
}

/// What `warm` read for one transaction, safe from eviction.
#[derive(Default)]
pub struct Pins {
    private: (),
}

#[derive(Debug)]
pub struct Applied<T> {
    pub value: T,
    pub saw: u64,
    pub wrote: bool,
}

#[derive(Clone, Debug)]
pub struct Watch;

/// A handle on a value. It keeps the value's segment on disk.
#[derive(Clone, Debug)]
pub struct Blob;
impl Blob {
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    /// The value, if that takes no I/O.
    pub fn cached(&self) -> Option<Bytes> {
        todo!()
    }
    /// Blocking.
    pub fn read(&self) -> Result<Bytes, Error> {
        todo!()
    }
}

pub struct Txn<'a>(PhantomData<&'a mut ()>);
impl Txn<'_> {
    pub fn wrote(&self) -> bool {
        todo!()
    }
    pub fn quota_bytes(&self) -> u64 {
        todo!()
    }
    pub fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, Error> {
        todo!()
    }
    pub fn size(&mut self, space: Space, key: &[u8]) -> Result<Option<usize>, Error> {
        todo!()
    }
    pub fn blob(&mut self, space: Space, key: &[u8]) -> Result<Option<Blob>, Error> {
        todo!()
    }
    /// A blob's bytes, inside the transaction.
    pub fn read(&mut self, blob: &Blob) -> Result<Bytes, Error> {
        todo!()
    }
    pub fn put(&mut self, space: Space, key: &[u8], value: Bytes) -> Result<(), Error> {
        todo!()
    }
    /// Links a staged or existing value without copying it. A blob of another `Region` is `Error::ForeignBlob`.
    pub fn put_blob(&mut self, space: Space, key: &[u8], blob: Blob) -> Result<(), Error> {
        todo!()
    }
    pub fn delete(&mut self, space: Space, key: &[u8]) -> Result<bool, Error> {
        todo!()
    }
    /// Up to `limit` entries with keys at or after `from`, in order. Fewer only at the end of the space.
    pub fn scan(&mut self, space: Space, from: &[u8], limit: usize) -> Result<Vec<(Bytes, Blob)>, Error> {
        todo!()
    }
    pub fn count(&mut self, space: Space) -> Result<u64, Error> {
        todo!()
    }
    /// Keys plus values, in all spaces: what the quota limits.
    pub fn used_bytes(&mut self) -> Result<u64, Error> {
        todo!()
    }
    pub fn watch(&mut self, space: Space, key: &[u8]) -> Watch {
        todo!()
    }
    pub fn changed(&self, watch: &Watch) -> bool {
        todo!()
    }
    /// Forgets this transaction's writes so far.
    pub fn rollback(&mut self) {
        todo!()
    }
}

/// A closed commit.
#[derive(Clone)]
pub struct Sealed {
    pub version: Version,
    pub chunks: Vec<Chunk>,
    /// Prefixes that this version needs and the one before did not, its own chunks included.
    pub needs: Vec<Extent>,
    /// Segments that the version before needed and this one does not. A later `needs` can name one again.
    pub dropped: Vec<SegmentId>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Keys plus values: an upper bound until the next checkpoint.
    pub used_bytes: u64,
    pub live_bytes: u64,
    pub disk_bytes: u64,
    pub segments: usize,
    /// Bytes of commits that no checkpoint has folded.
    pub unfolded_bytes: u64,
    /// Dead bytes beyond what the region may keep.
    pub debt_bytes: u64,
    /// Bytes applied but not yet persisted.
    pub unwritten_bytes: u64,
    /// Checkpoints are behind: writers should wait for a chore to finish.
    pub hold_writers: bool,
}

pub struct Step {
    pub chunks: Vec<Chunk>,
    pub done: bool,
}

/// A checkpoint, perhaps with cleaning. Dropping it abandons it.
pub struct Chore;
impl Chore {
    /// Blocking. After an error, drop the chore; `Error::DiskFull` needs nothing more.
    pub fn step(&mut self) -> Result<Step, Error> {
        todo!()
    }
}

/// One generation's store. Cheap to clone.
#[derive(Clone)]
pub struct Region;
/// Keeps segments on disk until it is dropped.
pub struct Hold;
impl Region {
    pub fn owns(&self, blob: &Blob) -> bool {
        todo!()
    }
    /// Blocking. Every needed segment's path names a file that is long enough.
    pub fn check_presence(&self) -> Result<(), Error> {
        todo!()
    }
    /// Keeps every segment of the newest published version, and of the later ones so far.
    pub fn hold(&self) -> Hold {
        todo!()
    }
    pub fn transact<T, F>(&self, pins: &Pins, body: &F) -> Result<Applied<T>, Error>
    where
        F: Fn(&mut Txn<'_>) -> Result<T, Error> + ?Sized,
    {
        todo!()
    }
    /// Blocking. A dry run, unlocked, so `body` may see a torn view: it must not panic on one. Its result is dropped.
    pub fn warm<T, F>(&self, body: &F, pins: &mut Pins) -> Result<(), Error>
    where
        F: Fn(&mut Txn<'_>) -> Result<T, Error> + ?Sized,
    {
        todo!()
    }
    /// Blocking.
    pub fn stage(&self, value: Bytes) -> Result<(Blob, Vec<Chunk>), Error> {
        todo!()
    }
    pub fn seal(&self) -> Option<Sealed> {
        todo!()
    }
    /// Blocking. One caller at a time, with every sealed commit once, in order.
    pub fn persist(&self, commits: &[Sealed]) -> Result<(), Error> {
        todo!()
    }
    pub fn published(&self, number: u64) -> Vec<SegmentId> {
        todo!()
    }
    /// What the newest sealed version needs.
    pub fn needs(&self) -> Vec<Extent> {
        todo!()
    }
    pub fn is_dirty(&self) -> bool {
        todo!()
    }
    pub fn stats(&self) -> Stats {
        todo!()
    }
    /// Cheap: ask after every persist and every finish, and now and then with `idle`. At most one is out at a time.
    pub fn chore(&self, idle: bool) -> Option<Chore> {
        todo!()
    }
    pub fn finish(&self, chore: Chore) {
        todo!()
    }
    /// Blocking. The owner's scrub: `Mismatch` only for a bad live block. A segment with a bad dead one is cleaned away.
    pub fn scrub(&self, cursor: &mut ScrubCursor, budget_bytes: u64) -> Result<Scrubbed, Error> {
        todo!()
    }
    pub fn folder(&self) -> &Folder {
        todo!()
    }
}
