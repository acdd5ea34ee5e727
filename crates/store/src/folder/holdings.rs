//! Which prefix of each segment is synced, gap-free and authentic.
//!
//! A prefix grows only by bytes that this process authenticated and then synced. A note on disk, under a MAC,
//! carries the prefixes across restarts, so that only what came after it has to be read again. The note may
//! lag, but it must never claim too much: it is rewritten before anything goes into a file that has shrunk.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    ops::Range,
    sync::Arc,
};

use keelbox_chain::SegmentId;
use keelbox_machine::{File, Open, is_bad_block};
use tokio::time::Instant;

use super::{Chunk, Extent, Folder, names};
use crate::{
    Error,
    blocks::{read_exact, sync_together, write_over},
    store::unless_absent,
};

const NOTE_VERSION: u8 = 1;
const MAX_NOTE_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub struct Holdings {
    prefixes: BTreeMap<SegmentId, Prefix>,
    unsynced: BTreeMap<SegmentId, Unsynced>,
    /// What the note on disk may say. `None` until it has been read.
    noted: Option<BTreeMap<SegmentId, u64>>,
    /// The segments whose files this process has looked at. Of any other it knows only what the note says, and the
    /// note may name one that has been removed since.
    seen: BTreeMap<SegmentId, Incarnation>,
    /// The segments whose files this process has synced. Any other may have been copied here with its note, unsynced.
    flushed: BTreeSet<SegmentId>,
    /// How often other files have been expected. A flush that outlasts that has synced the old ones.
    replacements: u64,
    incarnations: u64,
    unnoted_bytes: u64,
    noted_at: Option<Instant>,
    /// The folder has been compared with `prefixes`.
    listed: bool,
    /// Reported by every sync until the caller starts over, since it may have lost anybody's bytes.
    failure: Option<Error>,
    failed_syncs: u64,
    faults: Faults,
}

/// How often a folder has been found to have lost bytes. What it said that it held stands only while this does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Faults(u64);

/// A segment's file, until it is removed or found shortened. Bytes count only for the one that they were written to.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Incarnation(u64);

#[derive(Default)]
struct Prefix {
    len: u64,
    /// Synced ranges beyond a gap, by their start.
    ahead: BTreeMap<u64, u64>,
}

struct Unsynced {
    file: Arc<dyn File>,
    incarnation: Incarnation,
    ranges: Vec<Range<u64>>,
}

impl Holdings {
    pub fn len(&self, segment: SegmentId) -> u64 {
        self.prefixes.get(&segment).map_or(0, |prefix| prefix.len)
    }

    /// The shortest that the file can be, if nobody has tampered with it.
    fn claimed(&self, segment: SegmentId) -> u64 {
        let ahead = self.prefixes.get(&segment).and_then(|prefix| prefix.ahead.values().max());
        let noted = self.noted.as_ref().and_then(|noted| noted.get(&segment));
        self.len(segment).max(ahead.max(noted).copied().unwrap_or(0))
    }

    /// As [`Self::claimed`], with what has been put and not yet synced.
    fn written(&self, segment: SegmentId) -> u64 {
        let unsynced = self.unsynced.get(&segment).into_iter().flat_map(|put| &put.ranges);
        unsynced.map(|range| range.end).fold(self.claimed(segment), u64::max)
    }

    fn add(&mut self, segment: SegmentId, range: Range<u64>) {
        let prefix = self.prefixes.entry(segment).or_default();
        let before = prefix.len;
        let start = match prefix.ahead.range(..=range.start).next_back() {
            Some((&start, &end)) if end >= range.start => start,
            _ => range.start,
        };
        let end = prefix.ahead.entry(start).or_default();
        *end = range.end.max(*end);
        while let Some(next) = prefix.ahead.first_entry().filter(|next| *next.key() <= prefix.len) {
            prefix.len = prefix.len.max(next.remove());
        }
        self.unnoted_bytes += prefix.len - before;
    }

    fn see(&mut self, segment: SegmentId) -> Incarnation {
        self.incarnations += 1;
        *self.seen.entry(segment).or_insert(Incarnation(self.incarnations))
    }

    fn is_current(&self, segment: SegmentId, incarnation: Incarnation) -> bool {
        self.seen.get(&segment) == Some(&incarnation)
    }

    pub fn forget(&mut self, segment: SegmentId) {
        self.seen.remove(&segment);
        self.flushed.remove(&segment);
        self.prefixes.remove(&segment);
        self.unsynced.remove(&segment);
    }

    /// Another file has taken the segment's name.
    pub fn note_replacement(&mut self, segment: SegmentId) {
        self.forget(segment);
        self.note_fault();
    }

    /// A sync has failed, and taken with it whatever had been put, even while it ran: the next would find nothing dirty.
    fn lose_unsynced(&mut self, error: io::Error) -> Error {
        let error = Error::from(error);
        self.failed_syncs += 1;
        self.note_fault();
        if !mem::take(&mut self.unsynced).is_empty() {
            self.failure = Some(error.clone());
        }
        error
    }

    pub fn note_fault(&mut self) {
        self.faults.0 += 1;
    }

    /// Forgets all that the folder held.
    pub fn clear(&mut self) {
        let Self { incarnations, failed_syncs, faults, .. } = *self;
        *self = Self { incarnations, failed_syncs, faults, ..Self::default() };
        self.note_fault();
    }

    fn extents(&self) -> Vec<Extent> {
        let extents = self.prefixes.iter().map(|(&segment, prefix)| Extent { segment, len: prefix.len });
        extents.filter(|extent| extent.len > 0).collect()
    }
}

impl Folder {
    /// Makes durable all that was put or buffered before this call, directory entries too. After a failure it
    /// keeps failing until [`Folder::holdings`] or a boot has said what is really there.
    pub fn sync(&self) -> Result<(), Error> {
        let failure = || self.0.holdings.lock().failure.clone().map_or(Ok(()), Err);
        failure()?;
        self.write_back()?;
        self.sync_written()?;
        // Another caller's sync may have taken these bytes, and failed.
        failure()
    }

    pub(super) fn sync_written(&self) -> Result<(), Error> {
        let syncing = self.0.syncing.lock();
        let (unsynced, has_new_names) = {
            let mut holdings = self.0.holdings.lock();
            let has_new_names = holdings.unsynced.keys().any(|&segment| holdings.len(segment) == 0);
            (mem::take(&mut holdings.unsynced), has_new_names)
        };
        let bytes = |put: &Unsynced| put.ranges.iter().map(|range| range.end - range.start).sum::<u64>();
        let files = Vec::from_iter(unsynced.values().map(|put| (&put.file, bytes(put))));
        let mut result = sync_together(files, |file| file.start_sync(), |file| file.sync());
        if has_new_names {
            result = result.and_then(|()| self.sync_names());
        }
        let mut holdings = self.0.holdings.lock();
        if let Err(error) = result {
            let error = holdings.lose_unsynced(error);
            holdings.failure = Some(error.clone());
            return Err(error);
        }
        for (segment, put) in unsynced {
            if holdings.is_current(segment, put.incarnation) {
                holdings.flushed.extend(has_new_names.then_some(segment));
                put.ranges.into_iter().for_each(|range| holdings.add(segment, range));
            }
        }
        drop((holdings, syncing));
        self.note_if_due();
        Ok(())
    }

    /// Has the disk start on what has been put.
    pub(super) fn start_sync(&self) {
        let files = Vec::from_iter(self.0.holdings.lock().unsynced.values().map(|put| put.file.clone()));
        files.iter().for_each(|file| file.start_sync());
    }

    /// A count that changes whenever a sync fails, and so may have lost what anybody had put. No I/O.
    pub fn failed_syncs(&self) -> u64 {
        self.0.holdings.lock().failed_syncs
    }

    /// The synced, gap-free, authentic prefix of each segment that is here now. It reads only what was
    /// written since the last note, and makes that durable.
    pub fn holdings(&self) -> Result<Vec<Extent>, Error> {
        Ok(self.compare()?.0)
    }

    /// [`Folder::holdings`], and the count of faults for which they stand.
    pub fn compare(&self) -> Result<(Vec<Extent>, Faults), Error> {
        self.start_over();
        self.secure(|_| true)?;
        let mut holdings = self.0.holdings.lock();
        holdings.listed = true;
        Ok((holdings.extents(), holdings.faults))
    }

    /// [`Folder::holdings`] of the segments that `generation` starts from. The older ones that it does not need may go
    /// without that being a fault, since a predecessor on the same disk can still be removing them.
    pub fn compare_needed(&self, generation: u64, needs: &[Extent]) -> Result<Vec<Extent>, Error> {
        let needed: BTreeSet<_> = needs.iter().map(|need| need.segment).collect();
        self.start_over();
        self.secure(|segment| needed.contains(segment))?;
        let mut holdings = self.0.holdings.lock();
        holdings.seen.retain(|segment, _| !segment.precedes(generation) || needed.contains(segment));
        Ok(holdings.extents().into_iter().filter(|extent| needed.contains(&extent.segment)).collect())
    }

    /// No I/O.
    pub fn faults(&self) -> Faults {
        self.0.holdings.lock().faults
    }

    /// Fails if a sync has failed, or a file has been found shortened, since the count was `then`. No I/O.
    pub fn check_faults(&self, then: Faults) -> Result<(), Error> {
        let holdings = self.0.holdings.lock();
        if holdings.faults == then {
            return Ok(());
        }
        Err(holdings.failure.clone().unwrap_or_else(|| Error::Io("bytes that were written have gone".into())))
    }

    /// Makes durable what earlier processes left in the chosen segments.
    fn secure(&self, is_chosen: impl Fn(&SegmentId) -> bool) -> Result<(), Error> {
        self.write_back()?;
        self.load_note()?;
        let mut segments: Vec<_> = self.0.holdings.lock().prefixes.keys().copied().collect();
        segments.extend(self.segments()?);
        segments.retain(is_chosen);
        segments.sort_unstable();
        segments.dedup();
        let mut found = Vec::new();
        for &segment in &segments {
            let naming = self.0.naming.lock();
            let (size, incarnation) =
                self.distrust_if_shorter(segment, || Ok(self.file_size(segment)?.unwrap_or(0)))?;
            drop(naming);
            let start = self.0.holdings.lock().len(segment);
            if size <= start {
                continue;
            }
            let Some(file) = self.existing(segment)? else { continue };
            // A failed sync leaves bytes that can be read, and that no later sync writes unless they are written again.
            let rewrite = |chunk: &Chunk| file.write_at(&chunk.bytes, chunk.offset);
            let end = self.visit_authentic(segment, start, size, rewrite)?;
            if end > start {
                file.sync().map_err(|error| self.0.holdings.lock().lose_unsynced(error))?;
                found.push((segment, incarnation, start..end));
            }
        }
        if found.iter().any(|(_, _, range)| range.start == 0) {
            self.sync_names()?;
        }
        let mut holdings = self.0.holdings.lock();
        for (segment, incarnation, range) in found {
            if holdings.is_current(segment, incarnation) {
                holdings.add(segment, range);
            }
        }
        drop(holdings);
        self.flush(segments)?;
        self.note_if_due();
        Ok(())
    }

    /// Syncs the files and names of these segments, unless this process has done so before.
    pub fn flush(&self, mut segments: Vec<SegmentId>) -> Result<(), Error> {
        let replacements = self.0.holdings.lock().replacements;
        segments.retain(|segment| !self.0.holdings.lock().flushed.contains(segment));
        let mut flushed = Vec::new();
        for segment in segments {
            let Some(file) = self.readable(segment)? else { continue };
            file.sync().map_err(|error| self.0.holdings.lock().lose_unsynced(error))?;
            flushed.push(segment);
        }
        if !flushed.is_empty() {
            self.sync_names()?;
        }
        let mut holdings = self.0.holdings.lock();
        if holdings.replacements == replacements {
            holdings.flushed.extend(flushed);
        }
        Ok(())
    }

    /// The folder has been found wanting, so an operator may put other files in the place of any. No I/O.
    pub fn expect_other_files(&self) {
        let mut holdings = self.0.holdings.lock();
        holdings.flushed.clear();
        holdings.replacements += 1;
    }

    /// Whether the holdings, as last seen, cover `extent`. No I/O. A put that finds its file rewound shortens them.
    pub fn holds(&self, extent: Extent) -> bool {
        self.0.holdings.lock().len(extent.segment) >= extent.len
    }

    /// The holdings as last seen, so that a scrub notices what has gone since.
    pub(crate) fn believed_holdings(&self) -> Result<Vec<Extent>, Error> {
        let believed = Some(self.0.holdings.lock()).filter(|holdings| holdings.listed).map(|h| h.extents());
        believed.map_or_else(|| self.holdings(), Ok)
    }

    /// Forgets what has failed, for a caller that goes on to see what is really there.
    pub fn start_over(&self) {
        self.drop_refused_commits();
        self.0.holdings.lock().failure = None;
    }

    pub(super) fn write(&self, chunk: &Chunk, is_append: bool, has_other_copies: bool) -> io::Result<()> {
        self.load_note()?;
        let failed_syncs = self.failed_syncs();
        let naming = self.0.naming.lock();
        let open = self.0.holdings.lock().unsynced.get(&chunk.segment).map(|put| put.file.clone());
        let file = open.map_or_else(|| self.create(chunk.segment), Ok)?;
        let (size, incarnation) = self.distrust_if_shorter(chunk.segment, || file.size())?;
        drop(naming);
        self.0.holdings.lock().faults.0 += u64::from(is_append && size < chunk.offset);
        let has_met_bad_block = match file.write_at(&chunk.bytes, chunk.offset) {
            Err(error) if has_other_copies && is_bad_block(&error) => true,
            written => written.map(|()| false)?,
        };
        if has_met_bad_block && self.spare_unread(&*file, chunk)? {
            return self.write(chunk, is_append, false);
        }
        if has_met_bad_block && write_over(&*file, &chunk.bytes, chunk.offset)? {
            self.0.holdings.lock().note_fault();
            let good = self.authentic_until(chunk.segment, 0, chunk.offset).unwrap_or(0);
            self.distrust(chunk.segment, good)?;
        }
        let mut holdings = self.0.holdings.lock();
        // The descriptor may be the one that has heard of the failure, and will not hear of it again.
        if holdings.failed_syncs != failed_syncs {
            return Err(io::Error::other("a sync of the folder has failed meanwhile"));
        }
        if !holdings.is_current(chunk.segment, incarnation) {
            return Ok(());
        }
        let unsynced = Unsynced { file, incarnation, ranges: Vec::new() };
        let put = holdings.unsynced.entry(chunk.segment).or_insert(unsynced);
        match put.ranges.last_mut() {
            Some(last) if last.end == chunk.offset => last.end = chunk.end(),
            _ => put.ranges.push(chunk.offset..chunk.end()),
        }
        Ok(())
    }

    /// The owner has written and synced this prefix itself.
    pub fn add_own(&self, segment: SegmentId, len: u64) {
        let mut holdings = self.0.holdings.lock();
        holdings.see(segment);
        holdings.flushed.insert(segment);
        holdings.add(segment, 0..len);
    }

    /// Returns the file's size, and forgets the segment if that is less than was claimed. The caller holds `naming`.
    fn distrust_if_shorter(
        &self,
        segment: SegmentId,
        size: impl FnOnce() -> io::Result<u64>,
    ) -> io::Result<(u64, Incarnation)> {
        // In this order, so that a write and a sync in between cannot look like shrinking.
        let claimed = self.0.holdings.lock().written(segment);
        let size = size()?;
        if size < claimed {
            let mut holdings = self.0.holdings.lock();
            if holdings.seen.contains_key(&segment) {
                holdings.note_fault();
            }
            holdings.forget(segment);
            drop(holdings);
            self.distrust(segment, 0)?;
        }
        Ok((size, self.0.holdings.lock().see(segment)))
    }

    /// Shortens a segment's prefix to the frame that starts at `offset`. False if it was no longer than that.
    pub fn distrust(&self, segment: SegmentId, offset: u64) -> io::Result<bool> {
        self.load_note()?;
        let mut holdings = self.0.holdings.lock();
        let len = holdings.prefixes.remove(&segment).map_or(0, |prefix| prefix.len);
        if len.min(offset) > 0 {
            holdings.prefixes.insert(segment, Prefix { len: len.min(offset), ahead: BTreeMap::new() });
        }
        let overclaimed = holdings.claimed(segment) > offset;
        drop(holdings);
        if overclaimed {
            self.write_note()?;
        }
        Ok(len > offset)
    }

    /// A missed note costs only a longer read after a restart.
    pub fn note_if_due(&self) {
        let config = &self.store().config;
        let holdings = self.0.holdings.lock();
        let rested = || holdings.noted_at.is_none_or(|at| at.elapsed() >= config.note_interval);
        let is_due = holdings.unnoted_bytes >= config.note_bytes.1
            || holdings.unnoted_bytes >= config.note_bytes.0 && rested();
        let lags = holdings.unnoted_bytes > 0;
        drop(holdings);
        if is_due && !self.0.noting.is_locked() {
            self.note_the_rest();
        } else if lags {
            self.store().crowd.add_unnoted(self);
        }
    }

    pub(crate) fn note_the_rest(&self) {
        if self.0.holdings.lock().unnoted_bytes > 0 {
            let _ = self.load_note().and_then(|()| self.write_note());
        }
    }

    fn mac(&self, body: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.keys().derive("keelbox holdings note v1", &[]), body)
    }

    fn write_note(&self) -> io::Result<()> {
        let _noting = self.0.noting.lock();
        let extents = {
            let mut holdings = self.0.holdings.lock();
            (holdings.unnoted_bytes, holdings.noted_at) = (0, Some(Instant::now()));
            let extents = holdings.extents();
            // If the write fails, either note may be there.
            for extent in &extents {
                let len = holdings.noted.get_or_insert_default().entry(extent.segment).or_default();
                *len = extent.len.max(*len);
            }
            extents
        };
        let body = postcard::to_stdvec(&(NOTE_VERSION, &extents)).map_err(io::Error::other)?;
        let note = postcard::to_stdvec(&(self.mac(&body).as_bytes(), body)).map_err(io::Error::other)?;
        let path = self.0.dir.join(names::note(self.0.id));
        if let Some(file) = unless_absent(self.store().disk().open(&path, Open::OrCreate))? {
            let is_new = file.size()? == 0;
            write_over(&*file, &note, 0)?;
            file.sync()?;
            if is_new {
                self.sync_names()?;
            }
        }
        self.0.holdings.lock().noted =
            Some(extents.iter().map(|extent| (extent.segment, extent.len)).collect());
        Ok(())
    }

    fn load_note(&self) -> io::Result<()> {
        if self.0.holdings.lock().noted.is_some() {
            return Ok(());
        }
        let path = self.0.dir.join(names::note(self.0.id));
        let note = match unless_absent(self.store().disk().open(&path, Open::ToRead))? {
            Some(file) => read_exact(&*file, 0, file.size()?.min(MAX_NOTE_BYTES) as usize)?,
            None => None,
        };
        let extents = note.and_then(|note| self.parse_note(&note)).unwrap_or_default();
        let mut holdings = self.0.holdings.lock();
        if holdings.noted.is_none() {
            let unnoted_bytes = holdings.unnoted_bytes;
            extents.iter().for_each(|extent| holdings.add(extent.segment, 0..extent.len));
            holdings.unnoted_bytes = unnoted_bytes;
            holdings.noted = Some(extents.iter().map(|extent| (extent.segment, extent.len)).collect());
        }
        Ok(())
    }

    fn parse_note(&self, note: &[u8]) -> Option<Vec<Extent>> {
        let (mac, body): ([u8; 32], &[u8]) = postcard::from_bytes(note).ok()?;
        let (version, extents): (u8, _) =
            postcard::from_bytes(Some(body).filter(|_| self.mac(body) == mac)?).ok()?;
        (version == NOTE_VERSION).then_some(extents)
    }
}
