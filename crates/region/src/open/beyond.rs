//! The commits that a folder has beyond a head, for when the ledger may have lost their anchors.
//!
//! A segment has one writer, so its commits follow one another. Only its first can branch off from anywhere else.

use std::collections::BTreeMap;

use keelbox_chain::{Digest, Head, SegmentId, Stamp, Version};
use keelbox_store::{noting_bad_blocks, read_exact};
use serde::{Deserialize, Serialize};

use super::{Opened, log::LogReader};
use crate::{
    Error, Extent, Folder, Want,
    format::frame::{self, MAX_FRAME_BYTES},
};

/// Bounds the search for a frame behind damage. Two MiB of ciphertext have about a thousand places that look like one.
pub(super) const MAX_FALSE_HEADERS: usize = 2048;

/// What one folder has, set against one head. A generation before the head's has been fenced, so its commits do not count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beyond {
    /// The last commit of the newest generation, whether or not its version opens. It also marks [an unread disk](Self::is_unread).
    pub newest: Option<Version>,
    pub lines: Vec<Line>,
    /// The folder has the head's own commit.
    pub has_head: bool,
    /// If it has not, and the head is a fence: the newest version before that commit which is whole here.
    pub earlier: Option<Version>,
}

impl Beyond {
    /// Whether the holder may have more, in blocks that it cannot read.
    pub fn is_unread(&self) -> bool {
        self.newest.is_some_and(|it| it.len == 0)
    }

    /// An earlier release takes this for a commit that no line has, and so makes no fence and has no default either.
    pub fn mark_unread(&mut self, generation: u64) {
        let generation = self.newest.map_or(generation, |it| it.segment.generation.max(generation));
        let segment = SegmentId { generation, ..Version::EMPTY.segment };
        self.newest = Some(Version { number: u64::MAX, segment, ..Version::EMPTY });
    }
}

/// A line of commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// The newest whose version is whole and synced here.
    pub version: Version,
    /// Each segment that the line passes through, with the number of its last commit there.
    path: BTreeMap<SegmentId, u64>,
    /// Every commit back to the head's is there, and names the one before.
    pub is_unbroken: bool,
}

impl Line {
    pub fn passes(&self, version: &Version) -> bool {
        self.path.get(&version.segment).is_some_and(|&last| version.number <= last.min(self.version.number))
    }
}

/// Some commits of one segment.
struct Run {
    previous: Option<Version>,
    /// Never empty.
    commits: Vec<Version>,
}

impl Folder {
    /// Blocking. It removes nothing, and what it offers as a version it has synced. It leaves out the `voids`.
    pub fn beyond(&self, head: &Head, voids: &[Digest]) -> Result<Beyond, Error> {
        let (base, (mut runs, unread)) = (head.version(), self.runs_and_unread(head)?);
        runs.values_mut().for_each(|run| run.commits.retain(|it| !voids.contains(&it.digest)));
        runs.retain(|_, run| !run.commits.is_empty());
        let ends = || runs.values().filter_map(|run| run.commits.last().copied());
        let mut lines = Vec::<Line>::new();
        for end in ends().filter(|end| runs.values().all(|run| run.previous != Some(*end))) {
            let (mut line, mut path, mut next) = (Vec::new(), BTreeMap::new(), Some(end));
            while let Some((run, last)) = next.and_then(|last| Some((runs.get(&last.segment)?, last)))
                && run.commits.contains(&last)
                && path.insert(last.segment, last.number).is_none()
            {
                line.extend(run.commits.iter().rev().skip_while(|it| **it != last));
                next = run.previous;
            }
            let is_unbroken = next == Some(base);
            lines.extend(self.newest_whole(line)?.map(|version| Line { version, path, is_unbroken }));
        }
        let has_head =
            base == Version::EMPTY || unless_lacking(LogReader::new(self).commit(&base))?.is_some();
        let earlier = if has_head || head.last != head.fence { None } else { self.whole_before(&base)? };
        let newest = ends().max_by_key(|it| (it.segment.generation, it.number));
        let mut beyond = Beyond { newest, lines, has_head, earlier };
        unread.into_iter().for_each(|it| beyond.mark_unread(it.generation));
        Ok(beyond)
    }

    /// Blocking. The generation and stamp of the last commit beyond `head` in each segment, and whether bad blocks may hide others.
    pub fn stamps_beyond(&self, head: &Head) -> Result<(Vec<(u64, Stamp)>, bool), Error> {
        let ((runs, unread), mut stamps) = (self.runs_and_unread(head)?, Vec::new());
        let mut is_unread = !unread.is_empty();
        for last in runs.values().filter_map(|run| run.commits.last()) {
            let commit = unless_lacking(LogReader::new(self).commit(last))?;
            is_unread |= commit.is_none();
            stamps.extend(commit.and_then(|it| it.stamp).map(|stamp| (last.segment.generation, stamp)));
        }
        Ok((stamps, is_unread))
    }

    /// Blocking. The bytes to heal, so that all that lies beyond `head` can be read and its versions are whole.
    pub fn wants_beyond(&self, head: &Head) -> Result<Vec<Want>, Error> {
        let (runs, mut wants) = (self.runs_beyond(head)?, Vec::new());
        let held = BTreeMap::from_iter(self.holdings()?.into_iter().map(|it| (it.segment, it.len)));
        let unheld = |Extent { segment, len }| Want {
            segment,
            offset: held.get(&segment).copied().unwrap_or(0),
            end: len,
        };
        for (segment, start) in self.places_beyond(head)? {
            let last = runs.get(&segment).and_then(|run| run.commits.last());
            let offset = last.map_or(start, end_of);
            if unless_lacking(self.read(segment, offset, 0).map_err(Error::from))?.is_none() {
                let end = self.view(segment)?.map_or(Ok(0), |file| file.size())?;
                wants.push(Want { segment, offset, end });
            }
            match last.map(|last| Opened::read(self, *last)) {
                Some(Ok(opened)) => wants.extend(opened.needs().into_iter().map(unheld)),
                Some(Err(Error::Mismatch(mismatch))) => wants.extend(mismatch.wants),
                Some(Err(error)) => return Err(error),
                None => {}
            }
        }
        wants.retain(|want| want.offset < want.end);
        Ok(wants)
    }

    /// Each segment that may have commits beyond `head`, and where those would begin.
    fn places_beyond(&self, head: &Head) -> Result<Vec<(SegmentId, u64)>, Error> {
        let (base, mut segments) = (head.version(), self.segments()?);
        segments.retain(|it| may_be_beyond(it, head));
        let (past, mut places) = (self.past(&base, segments.iter().copied()), Vec::new());
        for segment in segments {
            if self.furthest_end(segment)?.is_some_and(|len| !past.covers(segment, len)) {
                places.push((segment, if segment == base.segment { end_of(&base) } else { 0 }));
            }
        }
        Ok(places)
    }

    /// A segment's commits from `offset` on. Damage hides only those that it is in.
    fn commits_around_damage(&self, segment: SegmentId, offset: u64) -> Result<Vec<Version>, Error> {
        let (mut all, mut next) = (Vec::new(), Some(offset));
        while let Some(offset) = next {
            let commits = self.commits(segment, offset).collect::<Result<Vec<_>, _>>()?;
            next = self.frame_after_damage(segment, commits.last().map_or(offset, end_of))?;
            all.extend(commits);
        }
        Ok(all)
    }

    /// Where authentic frames go on after the first damage from `offset`, if that is within two of the longest frames.
    fn frame_after_damage(&self, segment: SegmentId, mut offset: u64) -> Result<Option<u64>, Error> {
        let Some(file) = self.view(segment)? else { return Ok(None) };
        let read = |offset| unless_lacking(self.read(segment, offset, 0).map_err(Error::from));
        let is_of_log = |bytes: &[u8]| {
            matches!(frame::header(bytes), Some((frame::Kind::Commit | frame::Kind::Logged, _)))
        };
        let size = file.size()?;
        while offset < size
            && let Some(chunk) = read(offset)?
        {
            if !is_of_log(&chunk.bytes) {
                return Ok(None);
            }
            offset = chunk.end();
        }
        let len = size.saturating_sub(offset).min(2 * MAX_FRAME_BYTES as u64);
        let bytes = read_exact(&*file, offset, len as usize)?.unwrap_or_default();
        for at in (1..bytes.len()).filter(|&at| is_of_log(&bytes[at..])).take(MAX_FALSE_HEADERS) {
            if read(offset + at as u64)?.is_some() {
                return Ok(Some(offset + at as u64));
            }
        }
        Ok(None)
    }

    /// The runs beyond `head`, and the segments in which bad blocks may have hidden later commits.
    fn runs_and_unread(&self, head: &Head) -> Result<(BTreeMap<SegmentId, Run>, Vec<SegmentId>), Error> {
        let mut unread = Vec::from_iter(self.take_unread()?.into_iter().filter(|it| may_be_beyond(it, head)));
        let (runs, has_failed) = noting_bad_blocks(|| self.runs_beyond(head));
        let runs = runs?;
        for (segment, start) in if has_failed { self.places_beyond(head)? } else { Vec::new() } {
            let reached = runs.get(&segment).and_then(|run| run.commits.last()).map_or(start, end_of);
            if reached < self.view(segment)?.map_or(Ok(0), |file| file.size())? {
                let ending = self.ending(segment, &[])?;
                let hides = ending.is_unread || ending.last.is_some_and(|(it, _)| it.offset >= reached);
                unread.extend(hides.then_some(segment));
            }
        }
        Ok((runs, unread))
    }

    fn runs_beyond(&self, head: &Head) -> Result<BTreeMap<SegmentId, Run>, Error> {
        let (base, mut runs) = (head.version(), BTreeMap::new());
        for (segment, offset) in self.places_beyond(head)? {
            // A generation that has written nothing can be forgotten, and its number used again from an earlier version.
            let is_beyond =
                |it: &Version| it.number > base.number || segment.generation > base.segment.generation;
            if offset == 0 && self.ending(segment, &[])?.last.is_some_and(|(last, _)| !is_beyond(&last)) {
                continue;
            }
            let commits = self.commits_around_damage(segment, offset)?;
            let Some(first) = commits.first().copied().filter(is_beyond) else { continue };
            let commit = unless_lacking(LogReader::new(self).commit(&first))?;
            let previous = commit.map(|it| it.header.previous.version(&first));
            runs.insert(segment, Run { previous, commits });
        }
        Ok(runs)
    }

    /// A generation's first anchor is bare, so any commit that rode has a durable one of its own generation before it.
    fn whole_before(&self, base: &Version) -> Result<Option<Version>, Error> {
        let mut firsts = Vec::new();
        for segment in self.segments()?.into_iter().filter(|it| it.generation == base.segment.generation) {
            firsts.extend(self.commits(segment, 0).next().transpose()?.filter(|it| it.number < base.number));
        }
        let Some(first) = firsts.into_iter().max_by_key(|it| it.number) else { return Ok(None) };
        let commits = self.commits(first.segment, 0).collect::<Result<Vec<_>, _>>()?;
        self.newest_whole(commits.into_iter().rev().filter(|it| it.number < base.number).collect())
    }

    /// The first whole version of a line that is given newest first.
    fn newest_whole(&self, line: Vec<Version>) -> Result<Option<Version>, Error> {
        let held = BTreeMap::from_iter(self.holdings()?.into_iter().map(|it| (it.segment, it.len)));
        let is_whole =
            |opened: Opened| opened.needs().iter().all(|it| held.get(&it.segment) >= Some(&it.len));
        let (mut reader, mut is_worth_trying) = (LogReader::new(self), true);
        for (place, version) in line.iter().enumerate() {
            if is_worth_trying && unless_lacking(Opened::read(self, *version))?.is_some_and(is_whole) {
                return Ok(Some(*version));
            }
            // A commit that needs only its own bytes is whole if the one before is, so that one is not.
            let header = unless_lacking(reader.commit(version))?.map(|commit| commit.header);
            is_worth_trying = header.is_none_or(|it| it.checkpoint.is_some() || !it.links.is_empty())
                || line.get(place + 1).is_some_and(|before| before.segment != version.segment);
        }
        Ok(None)
    }
}

/// A restore writes its segments ahead of a fence that may never land.
fn may_be_beyond(segment: &SegmentId, head: &Head) -> bool {
    segment.generation >= head.generation().number && !segment.is_of_restore()
}

pub(super) fn end_of(commit: &Version) -> u64 {
    commit.offset + u64::from(commit.len)
}

/// Bytes that are missing or damaged are an answer, and a disk that fails to read is not.
pub(super) fn unless_lacking<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Mismatch(_)) => Ok(None),
        read => read.map(Some),
    }
}
