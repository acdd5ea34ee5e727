//! A folder's write buffer: commits that the folder has taken, and has yet to sync in its own files.
//!
//! A commit is readable from the moment that it is buffered, and stays in memory until a sync of its file has
//! succeeded. So a failed sync loses nothing: the bytes are written again. What makes a commit durable meanwhile is
//! the host's log.
//!
//! The exception is a commit that is too large for the log, and for which the disk has no room. This host has not
//! called it durable, and deletes would queue behind it for good, so it is dropped when the folder starts over.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use keelbox_chain::SegmentId;
use keelbox_machine::{File, Open};
use tokio::time::Instant;

use super::{Chunk, Faults, Folder};
use crate::{Error, kept::Kept, store::unless_absent};

/// A shorter chunk is copied onto the one before, so that many commits take one write.
const JOINED_BYTES: usize = 32 << 10;
/// Joined chunks make runs of at most this length. A longer one would be copied each time that it grew, to new pages.
const RUN_BYTES: usize = 64 << 10;

/// Stands for all that a folder had buffered at some moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(u64);

/// Chunks that a folder has buffered, on their way to a [`crate::Persister`].
#[derive(Clone)]
pub struct Buffered {
    pub(crate) folder: Folder,
    pub(crate) mark: Mark,
    chunks: Vec<Chunk>,
}

impl Buffered {
    pub fn chunks(&self) -> &[Chunk] {
        &self.chunks
    }

    pub fn bytes(&self) -> u64 {
        total_bytes(&self.chunks)
    }
}

/// Where buffered chunks come from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Sealed,
    Mirrored,
    Replayed,
}

/// A buffered commit that is too large for the log. Its chunks are joined to no others.
struct Large {
    mark: Mark,
    chunks: Vec<Chunk>,
    /// It came while the disk was known to be full, when regions admit only what makes room.
    may_use_ballast: bool,
}

#[derive(Default)]
pub(super) struct Buffer {
    /// Oldest first.
    closed: Vec<Chunk>,
    /// The newest bytes, which the next chunk may continue.
    open: Option<(SegmentId, u64, Kept<Vec<u8>>)>,
    /// The segments that this process appends to, which so have no gap.
    own: BTreeSet<SegmentId>,
    large: Vec<Large>,
    bytes: u64,
    taken: Mark,
    synced: Mark,
    /// The newest commit that has been written ahead of its sync.
    written: Mark,
    /// So many of `closed` have been put for the next sync, which counts on that unless the folder has had a fault since.
    started: Option<(usize, Faults)>,
    /// The newest commit that has been dropped for lack of room.
    dropped: Mark,
    /// Since when the folder has been trying to write the buffer back.
    writing_since: Option<Instant>,
    /// Of the last write-back.
    failure: Option<Error>,
    has_other_copies: bool,
}

impl Buffer {
    fn push(&mut self, chunk: &Chunk, may_join: bool, kept_bytes: &Arc<AtomicU64>) {
        self.bytes += chunk.bytes.len() as u64;
        let is_short = may_join && chunk.bytes.len() < JOINED_BYTES;
        match &mut self.open {
            Some((segment, offset, bytes))
                if is_short
                    && bytes.as_ref().len() + chunk.bytes.len() <= RUN_BYTES
                    && (*segment, *offset + bytes.as_ref().len() as u64) == (chunk.segment, chunk.offset) =>
            {
                bytes.extend(&chunk.bytes);
            }
            _ => {
                self.close();
                if is_short {
                    // A buffer that has filled one run will probably fill another.
                    let is_busy =
                        self.closed.last().is_some_and(|last| last.bytes.len() > RUN_BYTES - JOINED_BYTES);
                    let mut run = Vec::with_capacity(if is_busy {
                        RUN_BYTES
                    } else {
                        chunk.bytes.len().next_power_of_two()
                    });
                    run.extend_from_slice(&chunk.bytes);
                    self.open = Some((chunk.segment, chunk.offset, Kept::new(run, kept_bytes)));
                } else {
                    self.closed.push(chunk.clone());
                }
            }
        }
    }

    fn close(&mut self) -> &[Chunk] {
        let open =
            self.open.take().map(|(segment, offset, bytes)| Chunk { segment, offset, bytes: bytes.share() });
        self.closed.extend(open);
        &self.closed
    }

    /// Each run of bytes of one segment, with its offset.
    fn runs(&self, of: SegmentId) -> impl Iterator<Item = (u64, &[u8])> {
        let closed = self.closed.iter().map(|chunk| (chunk.segment, chunk.offset, &chunk.bytes[..]));
        let open = self.open.iter().map(|(segment, offset, bytes)| (*segment, *offset, bytes.as_ref()));
        closed.chain(open).filter(move |run| run.0 == of).map(|(_, offset, bytes)| (offset, bytes))
    }
}

impl Folder {
    /// Takes chunks that this process has just sealed. No I/O.
    pub fn buffer(&self, chunks: Vec<Chunk>) -> Buffered {
        self.take(chunks, Origin::Sealed)
    }

    fn take(&self, mut chunks: Vec<Chunk>, origin: Origin) -> Buffered {
        let kept_bytes = &self.store().kept_bytes;
        for chunk in &mut chunks {
            chunk.bytes = Kept::new(mem::take(&mut chunk.bytes), kept_bytes).share();
            if origin == Origin::Mirrored {
                self.account_for(chunk.segment, chunk.end());
            }
        }
        let is_large =
            origin != Origin::Replayed && total_bytes(&chunks) > self.store().config.logged_bytes();
        let mut buffer = self.0.buffer.lock();
        buffer.own.extend(chunks.first().filter(|_| origin == Origin::Sealed).map(|chunk| chunk.segment));
        chunks.iter().for_each(|chunk| buffer.push(chunk, !is_large, kept_bytes));
        buffer.taken.0 += 1;
        if is_large {
            let may_use_ballast = self.store().headroom.is_full();
            let large = Large { mark: buffer.taken, chunks: chunks.clone(), may_use_ballast };
            buffer.large.push(large);
        }
        self.store().buffered_bytes.fetch_add(total_bytes(&chunks), Relaxed);
        Buffered { folder: self.clone(), mark: buffer.taken, chunks }
    }

    /// [`Folder::buffer`] for a chunk from outside, which fails with `Error::Forged` unless it is authentic.
    pub fn accept(&self, chunk: Chunk) -> Result<Buffered, Error> {
        self.authenticate(&chunk).map(|()| self.take(vec![chunk], Origin::Mirrored))
    }

    /// [`Folder::accept`] for a chunk that a log has made durable.
    pub(crate) fn accept_replayed(&self, chunk: Chunk) -> Result<Buffered, Error> {
        self.authenticate(&chunk)?;
        let (segment, offset) = (chunk.segment, chunk.offset);
        let buffered = self.take(vec![chunk], Origin::Replayed);
        self.doubt_from(segment, offset);
        Ok(buffered)
    }

    /// Says whether another host is known to have a whole copy. Only then may a bad block be replaced to make way for the buffer.
    pub fn set_has_other_copies(&self, has_other_copies: bool) {
        self.0.buffer.lock().has_other_copies = has_other_copies;
    }

    pub(super) fn has_other_copies(&self) -> bool {
        self.0.buffer.lock().has_other_copies
    }

    pub fn buffered_bytes(&self) -> u64 {
        self.0.buffer.lock().bytes
    }

    /// A copy of `len` bytes, if they are in the buffer. No I/O.
    pub fn read_buffered(&self, segment: SegmentId, offset: u64, len: usize) -> Option<Vec<u8>> {
        let buffer = self.0.buffer.lock();
        let found = buffer.runs(segment).find_map(|(start, run)| within(start, run, offset, len));
        found.map(<[u8]>::to_vec)
    }

    /// Whether the host's buffers are full, and this one is among those to blame.
    pub fn is_over_its_share(&self) -> bool {
        let store = self.store();
        let (total, folders) = (store.buffered_bytes.load(Relaxed), || store.folders.lock().len() as u64);
        total > store.config.buffer_bytes() && self.buffered_bytes() * folders() >= total
    }

    /// Whether the folder's own files are failing, hung or far behind, so that the log must not run further ahead.
    pub(crate) fn is_backed_up(&self) -> bool {
        let (config, buffer) = (&self.store().config, self.0.buffer.lock());
        let is_hung = buffer.writing_since.is_some_and(|since| since.elapsed() > crate::log::INTERVAL);
        if buffer.failure.is_some() || is_hung || buffer.bytes > config.sync_bytes {
            return true;
        }
        drop(buffer);
        self.is_over_its_share()
    }

    /// Starts to write the buffer back if it is large, so that no one sync holds the disk up for long.
    pub(crate) fn write_back_if_large(&self) {
        if self.buffered_bytes() >= self.store().config.folder_buffer_bytes()
            && let Ok(turn) = self.0.turn.clone().try_lock_owned()
        {
            let folder = self.clone();
            // A failure is kept in the folder, and the bytes in the buffer.
            self.store().machine.system.spawn_blocking(Box::new(move || drop((folder.write_back(), turn))));
        }
    }

    pub(crate) fn has_synced(&self, mark: Mark) -> bool {
        self.0.buffer.lock().synced >= mark
    }

    /// Whether a commit may have been dropped, so that syncing up to its mark says nothing of it.
    pub(crate) fn may_have_dropped(&self, mark: Mark) -> bool {
        self.0.buffer.lock().dropped >= mark
    }

    /// Whether a job of [`Folder::sync_to`] is under way.
    pub(crate) fn is_busy(&self) -> bool {
        self.0.turn.try_lock().is_err()
    }

    /// Makes all that was buffered by `mark` durable in the folder's own files. Callers share one sync, and a folder
    /// that hangs holds one thread.
    pub(crate) async fn sync_to(self, mark: Mark) -> Result<(), Error> {
        let turn = self.0.turn.clone().lock_owned().await;
        if self.has_synced(mark) {
            return Ok(());
        }
        let machine = self.store().machine.clone();
        machine.blocking(move || (self.write_back(), turn).0).await
    }

    /// The same for all that is buffered now, so that another process on this disk finds it.
    pub async fn sync_buffer(self) -> Result<(), Error> {
        let mark = self.0.buffer.lock().taken;
        self.sync_to(mark).await
    }

    /// Puts the buffer and has the disk start on it, so that a [`sync_to`](Self::sync_to) soon after has little to wait
    /// for. It leaves a failure, and a disk that is short of room, for that to deal with.
    pub(crate) async fn start_write_back(self) {
        let turn = self.0.turn.clone().lock_owned().await;
        let machine = self.store().machine.clone();
        let start = move || {
            let _writing_back = self.0.writing_back.lock();
            let (faults, mut buffer) = (self.faults(), self.0.buffer.lock());
            if buffer.failure.is_some() || buffer.started.is_some() || !buffer.large.is_empty() {
                return;
            }
            buffer.writing_since = Some(Instant::now());
            let chunks = buffer.close().to_vec();
            drop(buffer);
            let is_put = !self.store().headroom.is_full() && self.put_all(&chunks, false).is_ok();
            self.start_sync();
            let mut buffer = self.0.buffer.lock();
            (buffer.started, buffer.writing_since) = (is_put.then_some((chunks.len(), faults)), None);
            drop(turn);
        };
        machine.blocking(start).await;
    }

    /// Whether its sync may be put off. An only copy is kept current, since it is what an operator would back up.
    pub(crate) fn may_lag(&self) -> bool {
        let buffer = self.0.buffer.lock();
        buffer.has_other_copies && buffer.failure.is_none()
    }

    /// Whether this process seals commits here, and has some that the files may lack.
    pub(crate) fn has_own_to_write(&self) -> bool {
        let buffer = self.0.buffer.lock();
        !buffer.own.is_empty() && buffer.taken > buffer.written.max(buffer.synced)
    }

    /// Adds the buffer to the files, for whoever looks into the folder. It counts for nothing here: the bytes stay in
    /// the buffer and the log, and are written again before their sync. Anything unusual is left to a write-back now.
    pub(crate) async fn write_ahead(self) {
        let turn = self.0.turn.clone().lock_owned().await;
        let machine = self.store().machine.clone();
        let write = move || {
            if !matches!(self.append_buffer(), Ok(true)) {
                // A failure is kept in the folder.
                let _ = self.write_back();
            }
            drop(turn);
        };
        machine.blocking(write).await;
    }

    /// Blocking. False if the buffer does not simply continue its files.
    fn append_buffer(&self) -> io::Result<bool> {
        let _writing_back = self.0.writing_back.lock();
        let (chunks, mark, own) = {
            let mut buffer = self.0.buffer.lock();
            buffer.writing_since = Some(Instant::now());
            (buffer.close().to_vec(), buffer.taken, buffer.own.clone())
        };
        for run in chunks.chunk_by(|a, b| (a.segment, a.end()) == (b.segment, b.offset)) {
            let file = match self.existing(run[0].segment)? {
                Some(file) => file,
                // No note can speak of a segment that this process has begun and never synced.
                None if run[0].offset == 0 && own.contains(&run[0].segment) => self.create(run[0].segment)?,
                None => return Ok(false),
            };
            let size = file.size()?;
            if size < run[0].offset {
                return Ok(false);
            }
            run.iter().filter(|it| it.end() > size).try_for_each(|it| file.write_at(&it.bytes, it.offset))?;
        }
        let mut buffer = self.0.buffer.lock();
        (buffer.written, buffer.writing_since) = (mark, None);
        Ok(true)
    }

    /// Blocking. Writes and syncs the buffer, and then empties it.
    pub(crate) fn write_back(&self) -> Result<(), Error> {
        let _writing_back = self.0.writing_back.lock();
        let (chunks, mark, may_use_ballast, started) = {
            let mut buffer = self.0.buffer.lock();
            buffer.writing_since = Some(Instant::now());
            let may_use_ballast = buffer.large.iter().all(|large| large.may_use_ballast);
            (buffer.close().to_vec(), buffer.taken, may_use_ballast, buffer.started.take())
        };
        let mut written =
            if chunks.is_empty() { Ok(()) } else { self.write_and_sync(&chunks, may_use_ballast, started) };
        if may_use_ballast && written == Err(Error::DiskFull) {
            // The disk had filled unseen, or another write took the room that was made for this one.
            written = self.write_and_sync(&chunks, may_use_ballast, None);
        }
        let mut buffer = self.0.buffer.lock();
        buffer.writing_since = None;
        buffer.failure = written.clone().err();
        written?;
        buffer.closed = buffer.closed.split_off(chunks.len());
        buffer.large.retain(|large| large.mark > mark);
        buffer.synced = mark;
        self.release(&mut buffer, total_bytes(&chunks));
        Ok(())
    }

    fn write_and_sync(
        &self,
        chunks: &[Chunk],
        may_use_ballast: bool,
        started: Option<(usize, Faults)>,
    ) -> Result<(), Error> {
        // In this order, so that a sync which fails at any time after the start shows in one or the other.
        let (failed_syncs, faults) = (self.failed_syncs(), self.faults());
        let put = started.filter(|(_, then)| *then == faults).map_or(0, |(count, _)| count);
        if put < chunks.len() {
            self.put_all(&chunks[put..], may_use_ballast)?;
        }
        self.sync_written()?;
        if self.failed_syncs() != failed_syncs {
            return Err(Error::Io("another sync of the folder has failed meanwhile".into()));
        }
        Ok(())
    }

    fn put_all(&self, chunks: &[Chunk], may_use_ballast: bool) -> Result<(), Error> {
        let headroom = &self.store().headroom;
        // After a replay or a failure, the files may have most of the bytes already.
        let bytes = if headroom.is_full() { self.growth_bytes(chunks)? } else { total_bytes(chunks) };
        if may_use_ballast {
            headroom.claim_with_ballast(bytes)?;
        } else {
            headroom.claim_without_ballast(bytes)?;
        }
        let (own, has_other_copies) = {
            let buffer = self.0.buffer.lock();
            (buffer.own.clone(), buffer.has_other_copies)
        };
        for chunk in chunks {
            let write = || self.write(chunk, own.contains(&chunk.segment), has_other_copies);
            let written = if may_use_ballast { self.insist(chunk, write) } else { write() };
            written.map_err(|error| headroom.explain(error))?;
        }
        Ok(())
    }

    /// Blocking. How many bytes of `chunks` lie past the ends of their files.
    fn growth_bytes(&self, chunks: &[Chunk]) -> io::Result<u64> {
        let mut sizes = BTreeMap::new();
        for segment in chunks.iter().map(|chunk| chunk.segment).collect::<BTreeSet<_>>() {
            sizes.insert(segment, self.file_size(segment)?.unwrap_or(0));
        }
        let growth = |chunk: &Chunk| chunk.end().saturating_sub(chunk.offset.max(sizes[&chunk.segment]));
        Ok(chunks.iter().map(growth).sum())
    }

    /// Blocking. Drops the large commits, if the last write-back found no room.
    pub(super) fn drop_refused_commits(&self) {
        let is_refused =
            |buffer: &Buffer| buffer.failure == Some(Error::DiskFull) && !buffer.large.is_empty();
        // Looked at first, so that a boot does not wait for a write-back that hangs.
        if !is_refused(&self.0.buffer.lock()) {
            return;
        }
        let _writing_back = self.0.writing_back.lock();
        if !is_refused(&self.0.buffer.lock()) {
            return;
        }
        self.0.holdings.lock().note_fault();
        let mut buffer = self.0.buffer.lock();
        buffer.started = None;
        for Large { mark, chunks, .. } in mem::take(&mut buffer.large) {
            buffer.dropped = mark;
            for chunk in chunks {
                // What follows it in its segment now comes after a gap.
                buffer.own.remove(&chunk.segment);
                if let Some(place) = buffer.closed.iter().position(|buffered| *buffered == chunk) {
                    buffer.closed.remove(place);
                    self.release(&mut buffer, chunk.bytes.len() as u64);
                }
            }
        }
    }

    /// Blocking. Drops the buffered bytes of the segments that `is_gone` picks, which are about to be removed.
    pub(crate) fn unbuffer(&self, is_gone: impl Fn(SegmentId) -> bool) {
        let _writing_back = self.0.writing_back.lock();
        let mut buffer = self.0.buffer.lock();
        buffer.close();
        let (gone, kept) =
            mem::take(&mut buffer.closed).into_iter().partition::<Vec<_>, _>(|it| is_gone(it.segment));
        (buffer.closed, buffer.started) = (kept, None);
        buffer.large.retain(|large| !large.chunks.iter().all(|chunk| is_gone(chunk.segment)));
        buffer.own.retain(|&segment| !is_gone(segment));
        self.release(&mut buffer, total_bytes(&gone));
    }

    fn release(&self, buffer: &mut Buffer, bytes: u64) {
        buffer.bytes -= bytes;
        self.store().buffered_bytes.fetch_sub(bytes, Relaxed);
    }

    pub(crate) fn buffered_segments(&self) -> Vec<SegmentId> {
        self.0.buffer.lock().close().iter().map(|chunk| chunk.segment).collect()
    }

    /// Blocking. The length of a segment: its file's, and what the buffer adds with no gap.
    pub(super) fn size(&self, segment: SegmentId) -> io::Result<Option<u64>> {
        // The buffer first: bytes leave it only once they are in the file.
        let mut runs: Vec<_> = self
            .0
            .buffer
            .lock()
            .runs(segment)
            .map(|(start, run)| (start, start + run.len() as u64))
            .collect();
        runs.sort_unstable();
        let extend = |size: Option<u64>, (start, end): (u64, u64)| {
            if start <= size.unwrap_or(0) { size.max(Some(end)) } else { size }
        };
        Ok(runs.into_iter().fold(self.file_size(segment)?, extend))
    }

    /// Blocking. A segment for reading: its file, with what the buffer holds of it now.
    pub fn view(&self, segment: SegmentId) -> io::Result<Option<Arc<dyn File>>> {
        self.view_as(Open::ToRead, segment)
    }

    pub(super) fn buffered_end(&self, segment: SegmentId) -> Option<u64> {
        self.0.buffer.lock().runs(segment).map(|(start, run)| start + run.len() as u64).max()
    }

    pub(super) fn view_as(&self, how: Open, segment: SegmentId) -> io::Result<Option<Arc<dyn File>>> {
        let chunks: Vec<_> =
            self.0.buffer.lock().close().iter().filter(|chunk| chunk.segment == segment).cloned().collect();
        let file = unless_absent(self.store().disk().open(&self.path(segment), how))?;
        Ok(if chunks.is_empty() { file } else { Some(Arc::new(View { file, chunks })) })
    }
}

impl super::Shared {
    pub(super) fn release_buffer(&mut self) {
        self.store.buffered_bytes.fetch_sub(self.buffer.get_mut().bytes, Relaxed);
    }
}

struct View {
    file: Option<Arc<dyn File>>,
    chunks: Vec<Chunk>,
}

impl View {
    fn file_size(&self) -> io::Result<u64> {
        self.file.as_ref().map_or(Ok(0), |file| file.size())
    }
}

impl File for View {
    fn reserve(&self, _: u64, _: u64) {}

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let len = buffer.len();
        if let Some(bytes) = self.chunks.iter().find_map(|it| within(it.offset, &it.bytes, offset, len)) {
            buffer.copy_from_slice(bytes);
            return Ok(());
        }
        let end = offset.saturating_add(len as u64);
        if end > self.size()? {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let (in_file, gap) =
            buffer.split_at_mut(self.file_size()?.saturating_sub(offset).min(len as u64) as usize);
        gap.fill(0);
        self.file.iter().filter(|_| len > gap.len()).try_for_each(|file| file.read_at(in_file, offset))?;
        for chunk in self.chunks.iter().filter(|chunk| chunk.offset < end && offset < chunk.end()) {
            let start = chunk.offset.max(offset);
            let bytes: Bytes = chunk
                .bytes
                .slice((start - chunk.offset) as usize..(end.min(chunk.end()) - chunk.offset) as usize);
            buffer[(start - offset) as usize..][..bytes.len()].copy_from_slice(&bytes);
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.chunks.iter().map(Chunk::end).fold(self.file_size()?, u64::max))
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// The `len` bytes at `offset`, if `run`, which begins at `start`, has them all.
fn within(start: u64, run: &[u8], offset: u64, len: usize) -> Option<&[u8]> {
    run.get(usize::try_from(offset.checked_sub(start)?).ok()?..)?.get(..len)
}

fn total_bytes(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum()
}

#[cfg(test)]
mod tests;
