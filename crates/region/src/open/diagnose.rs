//! Explaining why a version did not open, and what would mend it.

use keelbox_chain::{Digest, SegmentId, Version};

use crate::{
    Error, Extent, Folder, MismatchKind, Want,
    format::{
        commit::{self, Header},
        frame::{self, Kind, MAX_FRAME_BYTES},
    },
};

/// How many segments are looked into for the newest commit. A host could supply any number.
const MAX_SEGMENTS: usize = 1024;

impl Folder {
    pub(super) fn diagnose(&self, version: &Version, error: Error) -> Error {
        let head =
            Extent { segment: version.segment, len: version.offset.saturating_add(version.len.into()) };
        let lacks_head = matches!(&error, Error::Mismatch(it)
            if it.kind != MismatchKind::Damaged && it.wants[0].segment == head.segment);
        let mut mismatch = match self.widen(error, &[head]) {
            Error::Mismatch(mismatch) => mismatch,
            other => return other,
        };
        mismatch.expected = Some(version.number);
        if lacks_head {
            mismatch.found = self.newest_commit().ok().flatten().map(|newest| newest.number);
            if mismatch.found.is_some_and(|found| found < version.number) {
                mismatch.kind = MismatchKind::Rewound;
            }
        }
        mismatch.into()
    }

    /// One bad frame may be the edge of a hole. Unless the frames around it are good, this asks for everything
    /// from the segment's first bad frame on, so that healing takes one round and not one for each frame.
    pub(crate) fn widen(&self, error: Error, needs: &[Extent]) -> Error {
        let Error::Mismatch(mut mismatch) = error else { return error };
        if let [want @ Want { segment, offset, end }] = mismatch.wants[..] {
            let needed = needs.iter().find(|it| it.segment == segment).map_or(end, |it| it.len.max(end));
            let first = self.authentic_until(segment, 0, offset).unwrap_or(offset).min(offset);
            let is_alone = end >= needed || self.read(segment, end, 0).is_ok();
            let wide = Want { segment, offset: first, end: if is_alone { end } else { needed } };
            // The damage before the frame may be in a dead block, which no copy need have.
            mismatch.wants = if mismatch.kind == MismatchKind::Damaged && first < offset {
                vec![want, wide]
            } else {
                vec![wide]
            };
        }
        mismatch.into()
    }

    /// The newest commit of the newest generation that wrote one here. Nothing may be served from it.
    pub(super) fn newest_commit(&self) -> Result<Option<Version>, Error> {
        let mut segments = self.segments()?;
        segments.sort_unstable_by(|a, b| b.cmp(a));
        segments.truncate(MAX_SEGMENTS);
        for generation in segments.chunk_by(|a, b| a.generation == b.generation) {
            let firsts = generation.iter().filter_map(|&segment| self.commits(segment, 0).next()?.ok());
            if let Some(first) = firsts.max() {
                return Ok(self.commits(first.segment, 0).map_while(Result::ok).last());
            }
        }
        Ok(None)
    }

    /// The commits in a segment's authentic frames from `offset` on. A failure to read comes last.
    pub(super) fn commits(
        &self,
        segment: SegmentId,
        offset: u64,
    ) -> impl Iterator<Item = Result<Version, Error>> {
        let (cipher, mut next, mut max_bytes) = (self.cipher(segment), Some(offset), 4096);
        let chunks = std::iter::from_fn(move || {
            let chunk = match self.read(segment, next.take()?, max_bytes).map_err(Error::from) {
                Ok(chunk) => chunk,
                Err(Error::Mismatch(_)) => return None,
                Err(error) => return Some(Err(error)),
            };
            frame::header(&chunk.bytes).filter(|(kind, _)| matches!(kind, Kind::Commit | Kind::Logged))?;
            (next, max_bytes) = (Some(chunk.end()), MAX_FRAME_BYTES.min(4 * max_bytes));
            Some(Ok(chunk))
        });
        chunks.flat_map(move |chunk| {
            let chunk = match chunk {
                Ok(chunk) => chunk,
                Err(error) => return vec![Err(error)],
            };
            let version = |(at, _, frame): (usize, Kind, &[u8])| {
                let offset = chunk.offset + at as u64;
                let (pieces, last) = commit::parse_ending(&cipher.open(offset, frame.to_vec())?)?;
                let first = match pieces.first() {
                    None => last,
                    Some(piece) => {
                        let frame = self.read(segment, piece.offset.into(), 0).ok()?.bytes;
                        cipher.open(piece.offset.into(), frame.into())?
                    }
                };
                let number = Header::number(&first)?;
                Some(Version { number, segment, offset, len: frame.len() as u32, digest: Digest::of(frame) })
            };
            frame::frames(&chunk.bytes)
                .filter(|it| it.1 == Kind::Commit)
                .filter_map(version)
                .map(Ok)
                .collect::<Vec<_>>()
        })
    }
}
