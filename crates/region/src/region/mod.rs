//! One generation's store.

pub mod changes;
mod commit;
mod recent;
pub mod state;
pub mod table;
pub mod tail;
pub mod uploads;

use std::sync::{Arc, atomic::AtomicBool};

use keelbox_chain::{SegmentId, Version};
use keelbox_machine::planted::{self, Bug};
use keelbox_store::Faults;
use keelbox_store::Room;
use parking_lot::Mutex;
use tokio::time::Instant;

pub use self::commit::Sealed;
use self::state::State;
use crate::{
    Blob, Config, Error, Extent, Folder, MAX_VALUE_BYTES,
    blob::Location,
    chore::policy,
    segment::{Appender, Segment},
    store::outlasting::Transfer,
};

/// A tenant's data, as one generation reads and writes it. Cheap to clone.
///
/// Its one lock is never held across I/O, so the calls that are not marked blocking suit async code.
#[derive(Clone)]
pub struct Region(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub folder: Folder,
    pub generation: u64,
    /// The folder's, when the generation began.
    pub faults: Faults,
    pub quota_bytes: u64,
    /// Some database may be on another shelf than that of its number. It is set under the lock, and for good.
    pub is_reshelved: AtomicBool,
    /// The time of the last restore.
    pub restored_at: Option<u64>,
    pub state: Mutex<State>,
}

/// Keeps segments on disk until it is dropped.
pub struct Hold {
    _segments: Vec<Arc<Segment>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Keys plus values: an upper bound until the next checkpoint.
    pub used_bytes: u64,
    /// What the tree takes on disk, with its values.
    pub live_bytes: u64,
    pub disk_bytes: u64,
    pub segments: usize,
    /// Sorted runs above the tree.
    pub runs: usize,
    /// Bytes of commits that no checkpoint has folded.
    pub unfolded_bytes: u64,
    /// Dead bytes beyond what the region may keep.
    pub debt_bytes: u64,
    /// Bytes that are applied, and not yet in the folder's files.
    pub unwritten_bytes: u64,
    /// See [`Region::holds_writers`].
    pub hold_writers: bool,
}

impl Region {
    pub fn folder(&self) -> &Folder {
        &self.0.folder
    }

    pub(crate) fn config(&self) -> &Config {
        &self.0.folder.store().config
    }

    pub(crate) fn new_appender(&self, state: &mut State) -> Appender {
        self.new_appender_for(state, state.table.disk_bytes())
    }

    /// For a new segment of something that takes `whole_bytes` in all.
    pub(crate) fn new_appender_for(&self, state: &mut State, whole_bytes: u64) -> Appender {
        // Making and removing a file holds up other tenants' syncs, so a busy region does it less often.
        let config = self.config();
        let least_bytes = (2 * state.upkeep.recent_bytes(config)).min(8 * config.min_segment_bytes);
        state.table.create(&self.0.folder, self.0.generation, least_bytes.max(whole_bytes / 16))
    }

    /// Whether a reader should give these up: readers keep more deleted bytes on disk than the quota, and a quarter
    /// for what shares their segments, and some of those bytes are these. What readers keep of earlier generations counts too.
    pub fn overstay<'a>(&self, mut blobs: impl Iterator<Item = &'a Blob>) -> bool {
        let table = &self.0.state.lock().table;
        // A segment that this generation has too is live, or is counted as its own.
        let is_gone = |id| table.all().all(|segment| segment.id != id);
        let kept_bytes =
            table.lingering_bytes() + self.outlasting_bytes(Transfer::DownloadOfDeleted, is_gone);
        let is_deleted = |it: &Segment| table.is_dropped(it) || it.counts_for(Transfer::DownloadOfDeleted);
        kept_bytes / 5 * 4 > self.0.quota_bytes
            && blobs.any(|blob| matches!(&blob.0, Location::Disk(segment, _) if is_deleted(segment)))
    }

    fn outlasting_bytes(&self, transfer: Transfer, counts: impl Fn(SegmentId) -> bool) -> u64 {
        self.0.folder.store().outlasting.bytes(self.0.folder.id(), transfer, counts)
    }

    /// Whether a transaction of this region may link the blob.
    pub fn owns(&self, blob: &Blob) -> bool {
        match &blob.0 {
            Location::Memory(..) => true,
            Location::Disk(segment, _) => self.0.state.lock().table.owns(segment),
        }
    }

    /// The segments that may be removed, here and on the mirrors, now that version `number` is anchored. Each is
    /// returned once. One that a reader or an upload still holds comes later, so ask again once these are gone, and now and then.
    pub fn published(&self, number: u64) -> Vec<SegmentId> {
        let number = if planted::is_on(Bug::DeleteBeforePublication) { u64::MAX } else { number };
        let state = &mut *self.0.state.lock();
        state.uploads.close_segments(|appender| state.table.is_abandoned(appender));
        state.log.take_if(|log| log.segment.is_closed());
        state.upkeep.drop_closed_appenders();
        policy::keep_room(state);
        let released = state.table.release(number);
        state.uploads.note_release(released.keys().copied());
        released.into_values().collect()
    }

    /// Keeps every segment of the newest published version, and of the later ones so far.
    pub fn hold(&self) -> Hold {
        self.hold_with(|| ()).0
    }

    /// The same, with what `published` finds while no segment can be added or given up.
    pub fn hold_with<T>(&self, published: impl FnOnce() -> T) -> (Hold, T) {
        let state = self.0.state.lock();
        (Hold { _segments: state.table.all().cloned().collect() }, published())
    }

    /// What the newest sealed version needs, and what a finished chore has added since.
    pub fn needs(&self) -> Vec<Extent> {
        self.0.state.lock().table.needs()
    }

    /// The newest sealed version, with its [needs](Self::needs) and a hold on them. `None` while a commit is being sealed.
    pub fn hold_newest(&self) -> Option<(Version, Vec<Extent>, Hold)> {
        let state = self.0.state.lock();
        let hold = || Hold { _segments: state.table.all().cloned().collect() };
        (state.head.number == state.sealed).then(|| (state.head, state.table.needs(), hold()))
    }

    /// Blocking. Checks that the path of every needed segment names a file that is long enough.
    pub fn check_presence(&self) -> Result<(), Error> {
        let (_kept, extents) = {
            let state = self.0.state.lock();
            (state.table.segments.clone(), state.table.written_needs())
        };
        Ok(self.0.folder.check_presence(&extents)?)
    }

    /// Has the region make no commit of its own accord, `until` then or the next write. Returns the version at which it
    /// has come to rest, or `None` while a chore or a commit is still under way.
    pub fn keep_still(&self, until: Instant) -> Option<u64> {
        let state = &mut *self.0.state.lock();
        // A transaction that has found the region not to be still must start over.
        (state.still_until, state.writes) = (Some(until), state.writes + 1);
        (!state.upkeep.is_running && !state.is_dirty()).then_some(state.sealed)
    }

    /// Whether [`Region::seal`] has something to close.
    pub fn is_dirty(&self) -> bool {
        self.0.state.lock().is_dirty()
    }

    /// Says how much room the mirrors have, since a commit needs one of them too. Returns whether this disk or
    /// theirs is full.
    pub fn set_mirror_room(&self, room: Option<Room>) -> bool {
        let state = &mut *self.0.state.lock();
        state.mirror_room = room;
        state.room().is_full()
    }

    /// Checkpoints are behind, so writers should wait until a chore has finished. Cheaper than [`Region::stats`].
    pub fn holds_writers(&self) -> bool {
        policy::holds_writers(&self.0.state.lock())
    }

    /// What has been written, sealed or not, and is not yet in the folder's files.
    pub fn unwritten_bytes(&self) -> u64 {
        let unsealed_bytes = self.0.state.lock().unwritten_bytes();
        unsealed_bytes + self.0.folder.buffered_bytes()
    }

    /// Writers are well on the way to being held, or the disk is full, so a chore should not rest between its steps.
    pub fn is_pressed(&self) -> bool {
        policy::is_pressed(&self.0.state.lock())
    }

    pub fn stats(&self) -> Stats {
        let state = self.0.state.lock();
        Stats {
            used_bytes: state.totals_bound().bytes as u64,
            live_bytes: state.table.live_bytes(),
            disk_bytes: state.table.disk_bytes(),
            segments: state.table.rows.len(),
            runs: state.tree.levels[1..].iter().filter(|run| run.root.is_some()).count(),
            unfolded_bytes: state.tails().map(|tail| tail.disk_bytes).sum(),
            debt_bytes: policy::debt_bytes(&state),
            unwritten_bytes: state.unwritten_bytes() + self.0.folder.buffered_bytes(),
            hold_writers: policy::holds_writers(&state),
        }
    }
}

pub fn check_value_len(len: usize) -> Result<(), Error> {
    if len > MAX_VALUE_BYTES {
        return Err(Error::TooLarge { what: "a value", limit_bytes: MAX_VALUE_BYTES as u64 });
    }
    Ok(())
}
