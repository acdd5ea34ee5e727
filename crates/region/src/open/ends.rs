//! The last commit of each segment, found from the file's end, so that a whole folder takes only a few small reads for each.

use keelbox_chain::{Digest, SegmentId, Stamp, Version};
use keelbox_store::read_exact;

use super::{
    beyond::{MAX_FALSE_HEADERS, unless_lacking},
    log::LogReader,
};
use crate::{
    Error, Folder,
    format::frame::{self, HEADER_BYTES, Kind, MAX_FRAME_BYTES},
};

const FIRST_WINDOW_BYTES: u64 = 4096;

impl Folder {
    /// Blocking. Each segment's last commit but for the `voids`, if that has a stamp. It goes round bad blocks, but fails if
    /// they leave no commit or no readable file, since the whole disk may then be out of order for a while.
    pub fn last_commits(&self, voids: &[Digest]) -> Result<Vec<(Version, Stamp)>, Error> {
        let (mut commits, mut disk_answers) = (Vec::new(), false);
        // Such a spell may end in the middle of the first pass.
        for is_second in [false, true] {
            // A commit that is still in a buffer says nothing of the disk.
            disk_answers = is_second && self.segments()?.into_iter().any(|it| self.is_readable_on_disk(it));
            let mut has_failed = false;
            commits.clear();
            for segment in self.segments()?.into_iter().filter(|it| !it.is_of_restore()) {
                let last = self.last_commit(segment, voids, &mut has_failed);
                has_failed |= last.is_err();
                commits.extend(last.ok().flatten());
            }
            if !has_failed {
                return Ok(commits);
            }
        }
        if commits.is_empty() || !disk_answers {
            Err(std::io::Error::other("no commit can be read").into())
        } else {
            Ok(commits)
        }
    }

    fn last_commit(
        &self,
        segment: SegmentId,
        voids: &[Digest],
        has_failed: &mut bool,
    ) -> Result<Option<(Version, Stamp)>, Error> {
        let Some(file) = self.view(segment)? else { return Ok(None) };
        let size = file.size()?;
        let first = read_exact(&*file, 0, HEADER_BYTES)?.unwrap_or_default();
        if matches!(frame::header(&first), Some((Kind::Value | Kind::Node, _)))
            && unless_lacking(self.read(segment, 0, 0).map_err(Error::from))?.is_some()
        {
            return Ok(None);
        }
        let (mut end, mut window, mut tries) =
            (size.min(u32::MAX.into()), FIRST_WINDOW_BYTES, 0..MAX_FALSE_HEADERS);
        while end > 0 && !tries.is_empty() {
            let start = end.saturating_sub(window);
            let len = size.min(end + HEADER_BYTES as u64 - 1) - start;
            let mut bytes = vec![0; len as usize];
            if file.read_at(&mut bytes, start).is_err() {
                *has_failed = true;
                // This takes a bad block for zeros.
                bytes = read_exact(&*file, start, len as usize)?.unwrap_or_default();
            }
            let begins_a_commit = |at: &usize| matches!(frame::header(&bytes[*at..]), Some((Kind::Commit, len)) if start + (at + len) as u64 <= size);
            for (at, _) in (0..bytes.len()).rev().filter(begins_a_commit).zip(&mut tries) {
                if let Some(version) = self.commits(segment, start + at as u64).next().transpose()?
                    && !voids.contains(&version.digest)
                    && let Some(commit) = unless_lacking(LogReader::new(self).commit(&version))?
                {
                    return Ok(commit.stamp.map(|stamp| (version, stamp)));
                }
            }
            (end, window) = (start, (4 * window).min(MAX_FRAME_BYTES as u64));
        }
        Ok(None)
    }
}
