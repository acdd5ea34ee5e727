//! The last commit of each segment, found from the file's end, so that a whole folder takes only a few small reads for each.

use keelbox_chain::{Digest, SegmentId, Stamp, Version};
use keelbox_machine::File;
use keelbox_store::{Unexamined, noting_bad_blocks, read_exact};

use super::{
    beyond::{MAX_FALSE_HEADERS, end_of, unless_lacking},
    log::LogReader,
};
use crate::{
    Error, Folder,
    format::frame::{self, HEADER_BYTES, Kind, MAX_FRAME_BYTES},
};

const FIRST_WINDOW_BYTES: u64 = 4096;

/// How a segment ends.
#[derive(Default)]
pub(super) struct Ending {
    pub last: Option<(Version, Option<Stamp>)>,
    /// A bad block may hide later commits.
    pub is_unread: bool,
}

/// How a folder's unexamined segments end.
#[derive(Default)]
pub struct Endings {
    /// Each one's last commit that can be read, if that has a stamp.
    pub commits: Vec<(Version, Stamp)>,
    /// Those that are known to have no later one.
    pub read: Vec<Unexamined>,
    pub are_all_read: bool,
}

impl Folder {
    /// Blocking. It leaves out the `voids`, and does not read the segments that are all in the past of `version`.
    pub fn unexamined_endings(&self, version: &Version, voids: &[Digest]) -> Result<Endings, Error> {
        let mut endings = Endings::default();
        let mut all = self.unexamined()?;
        if all.iter().any(|it| it.has_unread_file) {
            self.take_unread()?;
            all = self.unexamined()?;
        }
        let past = self.past(version, all.iter().map(|it| it.segment));
        for &unexamined in &all {
            if !unexamined.has_unread_file && past.covers(unexamined.segment, unexamined.bytes()) {
                endings.read.push(unexamined);
                continue;
            }
            let Ok(Ending { last, is_unread }) = self.ending(unexamined.segment, voids) else { continue };
            endings.commits.extend(last.and_then(|(version, stamp)| Some((version, stamp?))));
            endings.read.extend((!is_unread && !unexamined.has_unread_file).then_some(unexamined));
        }
        endings.are_all_read = endings.read.len() == all.len();
        Ok(endings)
    }

    /// Blocking. Counts the segments that are all in the past of some published version as examined, whether or not they can be read.
    pub fn pass_segments_before(&self, mut versions: Vec<Version>) -> Result<(), Error> {
        let all = self.unexamined()?;
        versions.retain(|version| all.iter().any(|it| it.segment.generation == version.segment.generation));
        versions.dedup();
        for version in versions {
            let past = self.past(&version, all.iter().map(|it| it.segment));
            let passed = all.iter().filter(|it| !it.has_unread_file && past.covers(it.segment, it.bytes()));
            self.note_examined(&Vec::from_iter(passed.copied()));
        }
        Ok(())
    }

    pub(super) fn ending(&self, segment: SegmentId, voids: &[Digest]) -> Result<Ending, Error> {
        let Some(file) = self.view(segment)? else { return Ok(Ending::default()) };
        let size = file.size()?;
        let (last, has_failed) = noting_bad_blocks(|| self.last_frame(segment, &*file, size, voids));
        Ok(match last? {
            Some(Frame::Data) => Ending::default(),
            Some(Frame::Commit(version, stamp)) => {
                Ending { last: Some((version, stamp)), is_unread: has_failed && end_of(&version) < size }
            }
            None => Ending { last: None, is_unread: has_failed },
        })
    }

    fn last_frame(
        &self,
        segment: SegmentId,
        file: &dyn File,
        size: u64,
        voids: &[Digest],
    ) -> Result<Option<Frame>, Error> {
        let is_authentic =
            |at| unless_lacking(self.read(segment, at, 0).map_err(Error::from)).map(|it| it.is_some());
        let (is_data, may_be_data) = noting_bad_blocks(|| {
            let first = read_exact(file, 0, HEADER_BYTES)?.unwrap_or_default();
            Ok::<_, Error>(
                matches!(frame::header(&first), Some((Kind::Value | Kind::Node, _))) && is_authentic(0)?,
            )
        });
        if is_data? {
            return Ok(Some(Frame::Data));
        }
        let (mut end, mut window, mut tries) =
            (size.min(u32::MAX.into()), FIRST_WINDOW_BYTES, 0..MAX_FALSE_HEADERS);
        while end > 0 && !tries.is_empty() {
            let start = end.saturating_sub(window);
            let len = size.min(end + HEADER_BYTES as u64 - 1) - start;
            let bytes = read_exact(file, start, len as usize)?.unwrap_or_default();
            let candidate = |at: usize| {
                let (kind, len) = frame::header(&bytes[at..])?;
                let tells = kind == Kind::Commit || may_be_data && matches!(kind, Kind::Value | Kind::Node);
                (tells && start + (at + len) as u64 <= size).then_some((kind, start + at as u64))
            };
            for ((kind, at), _) in (0..bytes.len()).rev().filter_map(candidate).zip(&mut tries) {
                if kind != Kind::Commit {
                    if is_authentic(at)? {
                        return Ok(Some(Frame::Data));
                    }
                } else if let Some(version) = self.commits(segment, at).next().transpose()?
                    && !voids.contains(&version.digest)
                    && let Some(commit) = unless_lacking(LogReader::new(self).commit(&version))?
                {
                    return Ok(Some(Frame::Commit(version, commit.stamp)));
                }
            }
            (end, window) = (start, (4 * window).min(MAX_FRAME_BYTES as u64));
        }
        Ok(None)
    }
}

enum Frame {
    Commit(Version, Option<Stamp>),
    /// A value or a node, whose segment has no commits.
    Data,
}
