//! Closing commits.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_chain::{SegmentId, Stamp, Version};
use keelbox_store::Buffered;

use super::{Region, changes::Changes};
use crate::{
    Chunk, Error, Extent,
    blob::Location,
    format::{
        commit::{self, Checkpoint, Commit, Header, Link, PIECE_BYTES, Previous},
        entry::{self, Payload},
        frame::Kind,
    },
    segment::{Appender, Segment},
    store::cache::{Block, MAX_CACHED_BYTES},
    txn::marks::MEAGRE_BYTES,
};

/// Waiting this long for the lock costs about as much as handing the commit to another thread.
const SHORT_TRANSACTION: Duration = Duration::from_micros(100);

/// A commit that takes over this part of the free space may not fit after all, since its holders can share a disk.
const RISKY_SHARE: u64 = 8;
/// Even a small disk's reserve has room for a few copies of this much.
const HARMLESS_BYTES: u64 = 1 << 20;

/// A closed commit. It can be read from the folder's buffer, and is not yet durable.
#[derive(Clone)]
pub struct Sealed {
    pub version: Version,
    /// Its own bytes, for a [`keelbox_store::Persister`] and for the mirrors.
    pub buffered: Buffered,
    /// Prefixes that this version needs and the one before may not have, its own chunks included.
    pub needs: Vec<Extent>,
    /// Those of `needs` that this generation wrote ahead. They are durable once [`Region::sync_bulk`] has returned.
    pub bulk: Vec<Extent>,
    /// Segments that the version before needed and this one does not. A later `needs` can name one again.
    pub dropped: Vec<SegmentId>,
    /// The earliest that its transactions gave to [`crate::Txn::commit_by`].
    pub deadline: Option<u64>,
    /// The staged values among `bulk`. A chore syncs its own bytes.
    staged: Vec<(Arc<Segment>, u64)>,
    has_checkpoint: bool,
}

impl Sealed {
    pub fn chunks(&self) -> &[Chunk] {
        self.buffered.chunks()
    }

    /// Whether the version before and this commit's own chunks make its version.
    pub fn is_self_contained(&self) -> bool {
        !self.has_checkpoint && self.needs.iter().all(|need| need.segment == self.version.segment)
    }

    /// Whether [`Region::sync_bulk`] has anything to do.
    pub fn has_staged_values(&self) -> bool {
        !self.staged.is_empty()
    }
}

impl Region {
    /// Closes the open commit with exactly the writes applied so far, unless it is empty. It encrypts, but does
    /// no I/O, and transactions go on meanwhile. One caller at a time.
    pub fn seal(&self) -> Option<Sealed> {
        self.seal_stamped(None)
    }

    /// The same, and the commit carries `stamp`.
    pub fn seal_stamped(&self, stamp: Option<Stamp>) -> Option<Sealed> {
        let mut state = self.0.state.lock();
        if !state.is_dirty() {
            return None;
        }
        assert_eq!(state.head.number, state.sealed, "one caller seals at a time");
        state.sealed += 1;
        state.exact_commits = state.exact_commits.saturating_sub(1);
        let number = state.sealed;
        let changes = Arc::new(state.open.take());
        state.sealing = Some(changes.clone());

        // Only a whole segment can be removed, so a commit that may fill a disk and then fail begins one.
        // On one that is full already it is a delete, which the ballast is there for.
        let (room, is_large) = (|| state.room(), changes.bytes > HARMLESS_BYTES);
        let is_risky = is_large && !room().is_full() && changes.bytes > room().free_bytes / RISKY_SHARE;
        let open = state.log.take().and_then(Appender::if_open).filter(|_| !is_risky);
        let mut log = open.unwrap_or_else(|| self.new_appender(&mut state));
        state.table.list(&log.segment, 0, number);
        let link = |(segment, len): &(Arc<Segment>, u64)| state.table.list(segment, *len, number).link();
        let links: Vec<Link> = changes.links.values().map(link).collect();
        links.iter().for_each(|link| state.uploads.note_link(link.number, link.len));
        let mut needs: Vec<_> = links.iter().map(|link| Extent { segment: link.id, len: link.len }).collect();
        let staged = changes.links.values().filter(|(segment, _)| segment.is_bulk_of(self.0.generation));
        let staged: Vec<_> = staged.cloned().collect();
        let mut bulk: Vec<_> = staged.iter().map(|(it, len)| Extent { segment: it.id, len: *len }).collect();
        let mut dropped = Vec::new();
        let checkpoint = state.checkpoint.take().map(|added| {
            let tree = state.tree;
            dropped = state.table.drop_unused(tree.folded, number);
            let added = added.into_iter().filter(|extent| !dropped.contains(&extent.segment));
            bulk.extend(added.inspect(|&extent| needs.push(extent)));
            Checkpoint { tree, segments: state.table.listing() }
        });
        if checkpoint.is_some() && state.room().is_full() {
            state.marks.docket.shrink_to(MEAGRE_BYTES);
            state.marks.charge();
        }
        let docket = state.marks.docket.seal(checkpoint.is_some());
        let (previous, is_read) = (Previous::new(&state.head, log.segment.id), state.tail_was_read);
        drop(state);

        let run = self.append_values(&mut log, &changes);
        let header = Header { number, segment: log.segment.number, previous, links, checkpoint };
        let version = append_commit(&mut log, stamp, &header, &docket, &run);
        let chunks = log.take();
        let buffered = log.segment.buffer(chunks);
        needs.retain(|extent| extent.segment != log.segment.id);
        needs.push(Extent { segment: log.segment.id, len: log.end() });
        if is_read {
            cache_values(&log.segment, &run, &changes);
        }

        let mut state = self.0.state.lock();
        state.table.list(&log.segment, log.end(), number);
        (state.head, state.log, state.sealing) = (version, Some(log), None);
        let before = state.tail.disk_bytes;
        state.tail.push(number, run, changes.map.values().map(|change| (change.replaced, change.basis)));
        if header.checkpoint.is_none() {
            state.tail.count_docket(docket.len());
        }
        let bytes = state.tail.disk_bytes - before;
        state.upkeep.record_commit(self.config(), bytes);
        state.charge();
        let (deadline, has_checkpoint) = (changes.deadline, header.checkpoint.is_some());
        Some(Sealed { version, buffered, needs, bulk, dropped, deadline, staged, has_checkpoint })
    }

    /// The size of the open commit, which is 0 only if there is nothing to seal. `None` if a long transaction is running.
    pub fn open_bytes(&self) -> Option<u64> {
        let state = self.0.state.try_lock_for(SHORT_TRANSACTION)?;
        Some(state.open.bytes.max(state.is_dirty().into()))
    }

    /// Gives each value that is too long for a leaf its own frame, and returns the commit's entries.
    fn append_values(&self, log: &mut Appender, changes: &Changes) -> Bytes {
        let config = self.config();
        log.expect(changes.bytes as usize + 128);
        let mut run = Vec::with_capacity(changes.map.len() * 64);
        for (key, change) in &changes.map {
            let limit = config.inline_bytes_for(key);
            let payload = match change.value.as_ref().map(|value| &value.0) {
                None => Payload::Deleted,
                Some(Location::Memory(value, _)) if value.len() <= limit => Payload::Inline(value),
                Some(Location::Memory(value, None)) => Payload::Pointer(log.append(Kind::Logged, value)),
                Some(Location::Memory(value, Some(digest))) => {
                    Payload::Pointer(log.append_known(Kind::Logged, value, *digest))
                }
                Some(Location::Disk(_, place)) => Payload::Pointer(*place),
            };
            entry::push(&mut run, key, payload);
        }
        run.into_boxed_slice().into()
    }

    /// Blocking. Makes durable the values that a commit names and that were staged ahead of it.
    pub fn sync_bulk(&self, commit: &Sealed) -> Result<(), Error> {
        self.unless_failed(|| commit.staged.iter().try_for_each(|(segment, len)| segment.sync_prefix(*len)))
    }

    /// Blocking. Makes all that the commits need durable in the folder itself, for a region that has no host's log.
    pub fn persist(&self, commits: &[Sealed]) -> Result<(), Error> {
        commits.iter().try_for_each(|commit| self.sync_bulk(commit))?;
        self.unless_failed(|| {
            self.0.folder.sync()?;
            Ok(self.0.folder.check_faults(self.0.faults)?)
        })
    }

    /// After a failed write or sync nobody knows what the disk holds, so the region tries no other.
    fn unless_failed(&self, write: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
        self.0.state.lock().failure.clone().map_or(Ok(()), Err)?;
        write().map_err(|error| {
            // A full disk is an error that callers may carry on after, and this is not one.
            let error =
                if error == Error::DiskFull { Error::Io("no space left for a commit".into()) } else { error };
            self.0.state.lock().failure.get_or_insert(error).clone()
        })
    }
}

fn append_commit(
    log: &mut Appender,
    stamp: Option<Stamp>,
    header: &Header,
    docket: &[u8],
    run: &[u8],
) -> Version {
    let bytes = Commit::encode(stamp, header, docket, run);
    let mut pieces = bytes.chunks(PIECE_BYTES);
    let last = pieces.next_back().expect("a commit has a header");
    let earlier: Vec<_> = pieces.map(|piece| log.append(Kind::Logged, piece)).collect();
    log.append_commit(header.number, &commit::encode_ending(&earlier, last))
}

fn cache_values(log: &Segment, run: &[u8], changes: &Changes) {
    for ((_, entry), change) in entry::entries(run).zip(changes.map.values()) {
        if let (Some(place), Some(Location::Memory(value, _))) =
            (entry.pointer(), change.value.as_ref().map(|it| &it.0))
            && value.len() <= MAX_CACHED_BYTES
        {
            // A copy, because the value may be a slice of a much larger network buffer.
            log.remember(&place, Block::Value(Bytes::copy_from_slice(value)));
        }
    }
}
