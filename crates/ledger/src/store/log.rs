//! The Raft log and vote, as openraft sees them.
//!
//! The entries since about the last snapshot are all in memory. Changes take effect there at once and reach
//! the disk in order, and one sync covers all that arrived during the sync before it.

use std::{
    collections::VecDeque,
    fmt::Debug,
    io, mem,
    ops::{Bound, RangeBounds},
    sync::Arc,
    time::Duration,
};

use keelbox_chain::Record;
use keelbox_machine::{Append, Overlap};
use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::Instant};

use super::{
    Folder,
    extent::Extent,
    segments::{Change, Frame, Repair, Segments},
};
use crate::{
    Admission, Report, Timeline,
    protocol::Term,
    raft::{Encoded, Entry, LogId, Position, Types, Vote, leader_of, term_of},
};

/// The most that one message to a follower carries, beyond its first entry.
const MAX_REPLICATED_BYTES: usize = 1 << 20;

type Synced = Box<dyn FnOnce(io::Result<()>) + Send>;

/// Some consecutive entries of a log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tail {
    /// The entry before the first.
    pub follows: Option<Position>,
    pub entries: Vec<(Position, Option<Encoded>)>,
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Log(Arc<Shared>);

struct Shared {
    folder: Folder,
    memory: Mutex<Memory>,
    segments: Mutex<Segments>,
    overlap: Overlap,
    syncs: Histogram,
}

#[derive(Default)]
struct Memory {
    vote: Term,
    elected: bool,
    /// The entry before the first.
    purged: Option<Position>,
    entries: VecDeque<Entry>,
    /// The last entry that is synced.
    durable: Option<Position>,
    /// How much of the files is synced.
    synced: Extent,
    /// The last entry that is known to be committed, and whether the next frame has to say so. It costs no sync.
    committed: Option<Position>,
    has_committed_more: bool,
    unsynced: Vec<Change>,
    waiting: Vec<Synced>,
    /// A snapshot covers the log up to here.
    released: u64,
    /// Files that a snapshot has made needless, oldest first.
    needless: Vec<String>,
    failure: Option<(io::ErrorKind, String)>,
}

impl Memory {
    fn last(&self) -> Option<Position> {
        self.entries.back().map(|entry| entry.log_id.into()).or(self.purged)
    }

    /// How many of the entries come before `index`.
    fn before(&self, index: u64) -> usize {
        let first = self.entries.front().map_or(0, |entry| entry.log_id.index);
        index.saturating_sub(first).min(self.entries.len() as u64) as usize
    }

    fn apply(&mut self, change: &Change) {
        match change {
            Change::Truncate(index) => {
                self.entries.truncate(self.before(*index));
                self.committed.take_if(|committed| committed.index >= *index);
            }
            Change::Committed(at) => self.committed = Some(*at),
            Change::Follows(_) | Change::Synced(_) | Change::MoreAnchors(_) | Change::AllAnchors(_) => {}
            Change::Append(at, command) => {
                // Entries that do not follow on were written after a snapshot had replaced the log.
                if self.entries.back().is_some_and(|last| last.log_id.index + 1 != at.index) {
                    self.entries.clear();
                }
                let payload = command.clone().map_or(EntryPayload::Blank, EntryPayload::Normal);
                self.entries.push_back(Entry { log_id: (*at).into(), payload });
            }
        }
    }

    /// Whether `frame` skips entries that no snapshot at `base` covers. In format 1, only this shows a short file.
    fn is_gap_before(&self, frame: &Frame, base: Option<Position>) -> bool {
        let (Some(Change::Append(at, _)), Some(last)) = (frame.changes.first(), self.entries.back()) else {
            return false;
        };
        at.index > last.log_id.index + 1 && base.is_some_and(|base| at.index > base.index + 1)
    }

    fn fail(&mut self, folder: &Folder, error: &io::Error) {
        self.failure
            .get_or_insert_with(|| (error.kind(), format!("cannot write the log in {folder}: {error}")));
    }

    fn record(&mut self, change: Change) {
        self.apply(&change);
        self.unsynced.push(change);
    }

    /// Whether the entries go on from a snapshot at `base`.
    fn continues(&self, base: Option<Position>) -> bool {
        let (Some(base), Some(first)) = (base, self.entries.front()) else { return self.entries.is_empty() };
        let mut positions =
            self.entries.range(self.before(base.index)..).map(|entry| Position::from(entry.log_id));
        if first.log_id.index > base.index {
            first.log_id.index == base.index + 1 && Position::from(first.log_id) > base
        } else {
            positions.next() == Some(base)
        }
    }

    fn purge(&mut self, through: Position) -> Vec<Entry> {
        self.purged = self.purged.max(Some(through));
        self.entries.drain(..self.before(through.index + 1)).collect()
    }

    fn note_committed(&mut self, at: Option<Position>) {
        self.has_committed_more |= at > self.committed;
        self.committed = self.committed.max(at);
    }

    fn frame(&mut self) -> Frame {
        let is_news = mem::take(&mut self.has_committed_more);
        self.unsynced.extend(self.committed.filter(|_| is_news).map(Change::Committed));
        self.unsynced.push(Change::Synced(self.synced));
        Frame { vote: self.vote, elected: self.elected, changes: mem::take(&mut self.unsynced) }
    }
}

/// A log that has been read, with nothing changed yet.
pub(super) struct Unrepaired {
    /// Something is gone that was durable.
    pub is_damaged: bool,
    /// The witnessed anchors that it has if it is of format 3.
    pub anchors: Vec<Record>,
    folder: Folder,
    base: Option<Position>,
    alone: bool,
    memory: Memory,
    segments: Segments,
    repair: Repair,
}

impl Unrepaired {
    pub fn has_no_file(&self) -> bool {
        self.segments.extent() == Extent::default()
    }

    pub fn has_noted_a_commit(&self) -> bool {
        self.memory.committed.is_some()
    }

    /// Makes what was read durable, and drops the rest, unless `allowed` is an error. Blocks.
    ///
    /// If the disk takes no writes, the log opens as one that has failed. The replica can then still answer its
    /// peers, and learn from them which volumes it may drop to make room.
    pub fn repair(self, allowed: io::Result<()>, syncs: Histogram) -> Log {
        let Self { folder, base, alone, mut memory, mut segments, repair, .. } = self;
        let mut written = allowed.and_then(|()| segments.repair(repair));
        memory.synced = segments.extent();
        if !memory.continues(base) {
            memory.entries.clear();
            memory.unsynced.push(Change::Truncate(0));
            written = written.and_then(|()| segments.append(memory.frame())?());
        }
        if let Some(base) = base {
            memory.purge(base);
        }
        match written {
            Ok(()) => memory.durable = memory.last(),
            Err(error) => memory.fail(&folder, &error),
        }
        // A replica that is alone takes an intact frame behind a torn one for damage, so it syncs one at a time.
        let overlap = if alone { Overlap::default() } else { Overlap::allowed() };
        let (memory, segments) = (Mutex::new(memory), Mutex::new(segments));
        Log(Arc::new(Shared { folder, memory, segments, overlap, syncs }))
    }
}

impl Log {
    /// Reads the log that follows a snapshot at `base`. Changes nothing. Blocks.
    pub(super) fn read(
        folder: &Folder,
        names: &[String],
        base: Option<Position>,
        alone: bool,
        segment_bytes: u64,
    ) -> io::Result<Unrepaired> {
        let (mut memory, mut anchors) = (Memory::default(), Vec::new());
        let (segments, repair) = Segments::read(folder, names, alone, segment_bytes, |frame| {
            let follows = !memory.is_gap_before(frame, base);
            if follows {
                (memory.vote, memory.elected) = (frame.vote, frame.elected);
                for change in &frame.changes {
                    memory.apply(change);
                    match change {
                        Change::MoreAnchors(more) => anchors.extend_from_slice(more),
                        Change::AllAnchors(all) => anchors.clone_from(all),
                        _ => {}
                    }
                }
            }
            follows
        })?;
        let last_known = memory.last().max(base).unwrap_or_default();
        if last_known.term > memory.vote {
            (memory.vote, memory.elected) = (last_known.term, false);
        }
        if !memory.continues(base) && alone && Some(last_known) > base {
            return Err(folder.beyond_repair("snapshot"));
        }
        // Files go only once a snapshot covers them, and the last one never does.
        let covered = base.unwrap_or_default().index;
        let lacks_first_files = match memory.entries.front() {
            Some(first) => first.log_id.index > covered + 1,
            None => covered > 0 && segments.extent() == Extent::default(),
        };
        let (is_damaged, folder) = (repair.is_damaged || lacks_first_files, folder.clone());
        Ok(Unrepaired { is_damaged, anchors, folder, base, alone, memory, segments, repair })
    }

    /// What this replica tells a peer that is starting, given the timeline of what it has `applied`. It counts what is
    /// not synced yet, since a leader sends entries before it has synced them.
    pub(super) fn report(&self, applied: &Timeline) -> Report {
        let (memory, mut timeline) = (self.0.memory.lock(), applied.clone());
        for entry in memory.entries.range(memory.before(applied.end())..) {
            timeline.push(entry.log_id.into(), || command_of(entry)?.command().ok()?.author);
        }
        let noted = memory.committed.filter(|&at| timeline.position(at.index) == Some(at));
        let committed = applied.end().max(noted.map_or(0, |at| at.index + 1));
        Report { vote: memory.vote, timeline, committed, ..Report::default() }
    }

    pub fn vote(&self) -> Term {
        self.0.memory.lock().vote
    }

    pub fn last(&self) -> Option<Position> {
        self.0.memory.lock().last()
    }

    pub(super) fn note_committed(&self, at: Position) {
        self.0.memory.lock().note_committed(Some(at));
    }

    /// Makes the entries those that a start is admitted with. The next sync makes that durable.
    pub fn admit(&self, &Admission { end, committed, .. }: &Admission) {
        let mut memory = self.0.memory.lock();
        if memory.before(end) < memory.entries.len() {
            memory.record(Change::Truncate(end));
        }
        let last = memory.entries.range(..memory.before(committed)).next_back().map(|it| it.log_id.into());
        memory.note_committed(last);
    }

    /// A page of its entries from the index `from` on, or else from its first.
    pub fn tail(&self, from: u64) -> Tail {
        let memory = self.0.memory.lock();
        let skipped = memory.before(from);
        let before = memory.entries.range(..skipped).next_back().map(|entry| entry.log_id.into());
        let mut fits = page_limit();
        let page = memory.entries.range(skipped..).take_while(|entry| fits(entry));
        Tail {
            follows: before.or(memory.purged),
            entries: page.map(|entry| (entry.log_id.into(), command_of(entry).cloned())).collect(),
        }
    }

    /// Takes the end of a later log, which follows one of this log's entries, in place of whatever differs. Raft must not have
    /// begun. The next sync makes it durable.
    pub fn take_tail(&self, tail: Tail) {
        let mut memory = self.0.memory.lock();
        for (at, command) in tail.entries {
            match memory.entries.get(memory.before(at.index)).map(|own| Position::from(own.log_id)) {
                Some(own) if own == at => continue,
                Some(_) => memory.record(Change::Truncate(at.index)),
                None => {}
            }
            memory.record(Change::Append(at, command));
        }
    }

    pub async fn sync(&self) -> io::Result<()> {
        self.change_and_sync(|_| ()).await
    }

    pub fn durable(&self) -> Option<Position> {
        let memory = self.0.memory.lock();
        memory.durable.max(memory.purged)
    }

    pub(super) fn purged(&self) -> Option<Position> {
        self.0.memory.lock().purged
    }

    pub fn entries_in_memory(&self) -> usize {
        self.0.memory.lock().entries.len()
    }

    /// For how long one write has been holding the log up.
    pub fn stalled_for(&self) -> Duration {
        self.0.overlap.busy_since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Durably raises the vote to `vote`, as one whose holder is not known to have won.
    pub async fn adopt(&self, vote: Term) -> io::Result<()> {
        self.change_and_sync(|memory| {
            if vote > memory.vote {
                (memory.vote, memory.elected) = (vote, false);
            }
        })
        .await
    }

    /// Removes the files that a durable snapshot at `index` has made needless.
    pub(super) async fn release(&self, index: u64) -> io::Result<()> {
        self.change_and_sync(|memory| memory.released = index).await?;
        let (folder, needless) = (self.0.folder.clone(), mem::take(&mut self.0.memory.lock().needless));
        // One at a time, so that a power cut leaves no gap among the files.
        let remove =
            move || needless.iter().try_for_each(|name| folder.remove(name).and_then(|()| folder.sync()));
        self.0.folder.blocking(remove).await
    }

    async fn change_and_sync(&self, change: impl FnOnce(&mut Memory)) -> io::Result<()> {
        let (done, synced) = oneshot::channel();
        self.change(change, Box::new(|result| drop(done.send(result))));
        synced.await.map_err(io::Error::other)?
    }

    fn change(&self, change: impl FnOnce(&mut Memory), synced: Synced) {
        let mut memory = self.0.memory.lock();
        if let Some((kind, cause)) = memory.failure.clone() {
            drop(memory);
            return synced(Err(io::Error::new(kind, cause)));
        }
        change(&mut memory);
        memory.waiting.push(synced);
        if let Ok(append) = self.0.overlap.begin() {
            drop(memory);
            self.0.folder.spawn_steps(self.0.clone().write_all(append));
        }
    }
}

impl Shared {
    /// Blocking. Writes and syncs until nobody is waiting, or another job will see to them.
    async fn write_all(self: Arc<Self>, first: Append) {
        let mut next = Some(first);
        while let Some(append) = next {
            self.write(append).await;
            let memory = self.memory.lock();
            next = if memory.waiting.is_empty() { None } else { self.overlap.begin().ok() };
        }
    }

    async fn write(&self, append: Append) {
        let (frame, last, released, mut waiting) = {
            let mut memory = self.memory.lock();
            if memory.failure.is_some() {
                return;
            }
            (memory.frame(), memory.last(), memory.released, mem::take(&mut memory.waiting))
        };
        let began = Instant::now();
        let (written, extent, needless, note) = {
            let mut segments = self.segments.lock();
            (segments.append(frame), segments.extent(), segments.release(released), segments.note.clone())
        };
        let synced = match written {
            Ok(sync) => append.sync(sync).await,
            Err(error) => Err(error),
        };
        let has_failed = self.memory.lock().failure.is_some();
        let synced = synced.and_then(|()| if has_failed { Ok(()) } else { note.raise(extent) });
        keelbox_machine::next_step().await;
        self.syncs.observe(began.elapsed().as_secs_f64());
        let mut memory = self.memory.lock();
        if let Err(error) = synced {
            memory.fail(&self.folder, &error);
        }
        let failure = memory.failure.clone();
        if failure.is_some() {
            waiting.append(&mut memory.waiting);
        } else {
            (memory.durable, memory.synced) = (last, extent);
            memory.needless.extend(needless);
        }
        drop(memory);
        let result = || failure.clone().map_or(Ok(()), |(kind, cause)| Err(io::Error::new(kind, cause)));
        waiting.into_iter().for_each(|synced| synced(result()));
        drop(append);
    }
}

/// Says of each entry in turn whether it still goes in one message.
fn page_limit() -> impl FnMut(&Entry) -> bool {
    let mut bytes = 0;
    move |entry| {
        let fits = bytes < MAX_REPLICATED_BYTES;
        bytes += command_of(entry).map_or(0, |command| command.bytes.len());
        fits
    }
}

fn command_of(entry: &Entry) -> Option<&Encoded> {
    match &entry.payload {
        EntryPayload::Blank => None,
        EntryPayload::Normal(command) => Some(command),
        EntryPayload::Membership(_) => unreachable!("a group's members never change"),
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let memory = self.0.memory.lock();
        let from_start = memory.entries.range(memory.before(start)..);
        Ok(from_start.take_while(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        entries.retain(page_limit());
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        let memory = self.0.memory.lock();
        Ok(Some(Vote { leader_id: leader_of(memory.vote), committed: memory.elected }))
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let memory = self.0.memory.lock();
        Ok(LogState {
            last_purged_log_id: memory.purged.map(Into::into),
            last_log_id: memory.last().map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.change_and_sync(|memory| {
            (memory.vote, memory.elected) = (term_of(vote.leader_id), vote.committed)
        })
        .await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let change = |entry: Entry| Change::Append(entry.log_id.into(), command_of(&entry).cloned());
        let append = |memory: &mut Memory| entries.into_iter().for_each(|entry| memory.record(change(entry)));
        self.change(append, Box::new(|result| callback.io_completed(result)));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.change_and_sync(|memory| memory.record(Change::Truncate(last.map_or(0, |last| last.index + 1))))
            .await
    }

    /// Only forgets: the files go when [`release`](Self::release) knows that the snapshot is durable.
    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        let purged = self.0.memory.lock().purge(through.into());
        // Freeing tens of megabytes would hold up Raft's one task.
        drop(self.0.folder.blocking(move || {
            drop(purged);
            Ok(())
        }));
        Ok(())
    }
}
