//! The commits that a folder has beyond a head, for when the ledger may have lost their anchors.
//!
//! A segment has one writer, so its commits follow one another. Only its first can branch off from anywhere else.

use std::collections::BTreeMap;

use keelbox_chain::{Head, SegmentId, Version};
use serde::{Deserialize, Serialize};

use super::{Opened, log::LogReader};
use crate::{Error, Folder};

/// What one folder has, set against one head. A generation before the head's has been fenced, so its commits do not count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beyond {
    /// The last commit of the newest generation, whether or not its version opens.
    pub newest: Option<Version>,
    pub lines: Vec<Line>,
    /// The folder has the head's own commit.
    pub has_head: bool,
    /// If it has not, and the head is a fence: the newest version before that commit which is whole here.
    pub earlier: Option<Version>,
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
    /// Blocking. It removes nothing, and what it offers as a version it has synced.
    pub fn beyond(&self, head: &Head) -> Result<Beyond, Error> {
        let (base, runs) = (head.version(), self.runs_beyond(head)?);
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
        Ok(Beyond {
            newest: ends().max_by_key(|it| (it.segment.generation, it.number)),
            lines,
            has_head,
            earlier,
        })
    }

    fn runs_beyond(&self, head: &Head) -> Result<BTreeMap<SegmentId, Run>, Error> {
        let (base, generation, mut runs) = (head.version(), head.generation().number, BTreeMap::new());
        // A restore writes its segments ahead of a fence that may never land.
        for segment in
            self.segments()?.into_iter().filter(|it| it.generation >= generation && !it.is_of_restore())
        {
            let offset = if segment == base.segment { base.offset + u64::from(base.len) } else { 0 };
            let mut commits = self.commits(segment, offset);
            // A generation that has written nothing can be forgotten, and its number used again from an earlier version.
            let first = commits.next().transpose()?;
            let Some(first) =
                first.filter(|it| it.number > base.number || segment.generation > base.segment.generation)
            else {
                continue;
            };
            let commit = unless_lacking(LogReader::new(self).commit(&first))?;
            let previous = commit.map(|it| it.header.previous.version(&first));
            runs.insert(
                segment,
                Run { previous, commits: [Ok(first)].into_iter().chain(commits).collect::<Result<_, _>>()? },
            );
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

/// Bytes that are missing or damaged are an answer, and a disk that fails to read is not.
fn unless_lacking<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Mismatch(_)) => Ok(None),
        read => read.map(Some),
    }
}
