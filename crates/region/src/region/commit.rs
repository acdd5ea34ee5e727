//! Closing commits and making them durable.

use std::sync::Arc;

use bytes::Bytes;
use keelbox_chain::{SegmentId, Version};
use keelbox_machine::{
    Append, Overlap,
    planted::{self, Bug},
};

use super::{Region, changes::Changes};
use crate::{
    Chunk, Error, Extent,
    blob::Location,
    format::{
        commit::{self, Checkpoint, Commit, Header, Link, PIECE_BYTES, Previous},
        entry::{self, MAX_INLINE_BYTES, Payload},
        frame::Kind,
    },
    segment::{Appender, Segment},
    store::cache::{Block, MAX_CACHED_BYTES},
};

/// A closed commit.
#[derive(Clone)]
pub struct Sealed {
    pub version: Version,
    pub chunks: Vec<Chunk>,
    /// Prefixes that this version needs and the one before may not have, its own chunks included.
    pub needs: Vec<Extent>,
    /// Segments that the version before needed and this one does not. A later `needs` can name one again.
    pub dropped: Vec<SegmentId>,
    unwritten: Arc<Unwritten>,
}

struct Unwritten {
    log: Arc<Segment>,
    chunks: Vec<Chunk>,
    changes: Arc<Changes>,
    /// The entries of `changes`, in the same order.
    run: Bytes,
}

impl Region {
    /// Closes the open commit with exactly the writes applied so far, unless it is empty. It encrypts, but does
    /// no I/O, and transactions go on meanwhile. One caller at a time.
    pub fn seal(&self) -> Option<Sealed> {
        let mut state = self.0.state.lock();
        if !state.is_dirty() {
            return None;
        }
        assert_eq!(state.head.number, state.sealed, "one caller seals at a time");
        state.sealed += 1;
        state.exact_commits = state.exact_commits.saturating_sub(1);
        let number = state.sealed;
        let changes = Arc::new(state.open.take());
        state.unwritten.push_back(changes.clone());

        let mut log =
            state.log.take().and_then(Appender::if_open).unwrap_or_else(|| self.new_appender(&mut state));
        state.table.list(&log.segment, 0, number);
        let link = |(segment, len): &(Arc<Segment>, u64)| state.table.list(segment, *len, number).link();
        let links: Vec<Link> = changes.links.values().map(link).collect();
        let mut needs: Vec<_> = links.iter().map(|link| Extent { segment: link.id, len: link.len }).collect();
        let mut dropped = Vec::new();
        let checkpoint = state.checkpoint.take().map(|added| {
            let tree = state.tree;
            dropped = state.table.drop_unused(tree.folded, number);
            needs.extend(added.into_iter().filter(|extent| !dropped.contains(&extent.segment)));
            Checkpoint { tree, segments: state.table.listing() }
        });
        let previous = Previous::new(&state.head, log.segment.id);
        drop(state);

        let run = self.append_values(&mut log, &changes);
        let header = Header { number, segment: log.segment.number, previous, links, checkpoint };
        let version = append_commit(&mut log, &header, &run);
        let chunks = log.take();
        needs.retain(|extent| extent.segment != log.segment.id);
        needs.push(Extent { segment: log.segment.id, len: log.end() });
        let unwritten = Unwritten { log: log.segment.clone(), chunks: chunks.clone(), changes, run };

        let mut state = self.0.state.lock();
        state.table.list(&log.segment, log.end(), number);
        (state.head, state.log) = (version, Some(log));
        Some(Sealed { version, chunks, needs, dropped, unwritten: Arc::new(unwritten) })
    }

    /// Gives each value that is too long for a leaf its own frame, and returns the commit's entries.
    fn append_values(&self, log: &mut Appender, changes: &Changes) -> Bytes {
        let inline_bytes = self.config().inline_bytes.min(MAX_INLINE_BYTES);
        log.expect(changes.bytes as usize + 128);
        let mut run = Vec::with_capacity(changes.map.len() * 64);
        for (key, change) in &changes.map {
            let limit = if entry::is_metadata(key) { MAX_INLINE_BYTES } else { inline_bytes };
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

    /// Blocking. Makes all that the commits need durable. One caller at a time passes every sealed commit once,
    /// in order. After an error the region persists nothing more.
    pub fn persist(&self, commits: &[Sealed]) -> Result<(), Error> {
        self.persist_as(Overlap::default().begin().expect("none is under way"), commits)
    }

    /// [`Region::persist`], for callers that take their appends from one [`Overlap`].
    pub fn persist_as(&self, append: Append, commits: &[Sealed]) -> Result<(), Error> {
        let is_read = {
            let state = self.0.state.lock();
            state.failure.clone().map_or(Ok(()), Err)?;
            state.tail_was_read
        };
        if let Err(error) = self.write(&append, commits) {
            // A full disk is an error that callers may carry on after, and this is not one.
            let error =
                if error == Error::DiskFull { Error::Io("no space left for a commit".into()) } else { error };
            return Err(self.0.state.lock().failure.get_or_insert(error).clone());
        }
        for Sealed { version, unwritten, .. } in commits {
            if is_read {
                unwritten.cache_values();
            }
            let mut state = self.0.state.lock();
            let oldest = state.unwritten.pop_front();
            assert!(
                oldest.is_some_and(|it| Arc::ptr_eq(&it, &unwritten.changes)),
                "commits persist in order"
            );
            let before = state.tail.disk_bytes;
            state
                .tail
                .push(unwritten.run.clone(), unwritten.changes.map.values().map(|change| change.replaced));
            state.persisted = *version;
            let bytes = state.tail.disk_bytes - before;
            state.upkeep.record_commit(self.config(), bytes);
            state.charge();
        }
        if planted::is_on(Bug::DeleteBeforePublication) {
            self.0.folder.remove(&self.published(u64::MAX))?;
        }
        Ok(())
    }

    fn write(&self, append: &Append, commits: &[Sealed]) -> Result<(), Error> {
        let mut logs = Vec::new();
        for group in commits.chunk_by(|a, b| a.version.segment == b.version.segment) {
            let chunks = || group.iter().flat_map(|commit| &commit.unwritten.chunks);
            self.0.folder.store().headroom.expect(chunks().map(|chunk| chunk.bytes.len() as u64).sum());
            let log = &group[0].unwritten.log;
            logs.push((log, log.append(chunks())?, log.written()));
        }
        append.sync(|| {
            logs.iter().try_for_each(|(log, file, _)| log.flush(&**file))?;
            let mut links = commits.iter().flat_map(|commit| commit.unwritten.changes.links.values());
            links.try_for_each(|(segment, len)| segment.sync_prefix(*len))
        })?;
        // An earlier commit may have failed meanwhile.
        self.0.state.lock().failure.clone().map_or(Ok(()), Err)?;
        logs.iter().for_each(|(log, _, len)| log.mark_synced(*len));
        Ok(())
    }
}

fn append_commit(log: &mut Appender, header: &Header, run: &[u8]) -> Version {
    let bytes = Commit::encode(header, run);
    let mut pieces = bytes.chunks(PIECE_BYTES);
    let last = pieces.next_back().expect("a commit has a header");
    let earlier: Vec<_> = pieces.map(|piece| log.append(Kind::Logged, piece)).collect();
    log.append_commit(header.number, &commit::encode_ending(&earlier, last))
}

impl Unwritten {
    fn cache_values(&self) {
        for ((_, entry), change) in entry::entries(&self.run).zip(self.changes.map.values()) {
            if let (Some(place), Some(Location::Memory(value, _))) =
                (entry.pointer(), change.value.as_ref().map(|it| &it.0))
                && value.len() <= MAX_CACHED_BYTES
            {
                // A copy, because the value may be a slice of a much larger network buffer.
                self.log.remember(&place, Block::Value(Bytes::copy_from_slice(value)));
            }
        }
    }
}
