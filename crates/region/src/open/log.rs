//! Reading a chain of commits backwards.

use std::sync::Arc;

use bytes::Bytes;
use keelbox_chain::{Digest, SegmentId, Version};
use keelbox_machine::File;
use keelbox_store::read_exact;

use crate::{
    Error, Folder, Mismatch, MismatchKind,
    format::{
        commit::{self, Commit},
        frame::{self, Cipher, MAX_FRAME_BYTES},
    },
};

/// Commits closer together than this are read in one go with the values between them.
const NEAR_BYTES: u64 = 32 << 10;
pub const WINDOW_BYTES: u64 = 256 << 10;

pub struct LogReader<'a> {
    folder: &'a Folder,
    window: Option<Window>,
    pub frames_read: Vec<(SegmentId, u64)>,
    /// What it has read, where a short read counts as one that is `NEAR_BYTES` long, since it takes a disk as long.
    pub read_bytes: u64,
}

struct Window {
    segment: SegmentId,
    file: Arc<dyn File>,
    cipher: Cipher,
    start: u64,
    bytes: Vec<u8>,
    /// The frame that was asked for last.
    last_offset: u64,
}

impl<'a> LogReader<'a> {
    pub fn new(folder: &'a Folder) -> Self {
        Self { folder, window: None, frames_read: Vec::new(), read_bytes: 0 }
    }

    /// The commit that `at` names, checked against its digest.
    pub fn commit(&mut self, at: &Version) -> Result<Commit, Error> {
        let damaged =
            |offset: u64, len: u64| Mismatch::new(MismatchKind::Damaged, at.segment, offset, offset + len);
        let (frame, cipher) = self.frame(at.segment, at.offset, at.len.into())?;
        let body = (Digest::of(&frame) == at.digest).then(|| cipher.open(at.offset, frame)).flatten();
        let own = || damaged(at.offset, at.len.into());
        let (pieces, mut bytes) = body.and_then(|body| commit::parse_ending(&body)).ok_or_else(own)?;
        if !pieces.is_empty() {
            let mut whole = Vec::new();
            for place in pieces {
                let (frame, cipher) = self.frame(at.segment, place.offset.into(), place.frame_bytes())?;
                let piece =
                    cipher.open(place.offset.into(), frame).filter(|it| frame::digest(it) == place.digest);
                whole.extend_from_slice(
                    &piece.ok_or_else(|| damaged(place.offset.into(), place.frame_bytes()))?,
                );
            }
            whole.extend_from_slice(&bytes);
            bytes = Bytes::from(whole);
        }
        Ok(Commit::parse(bytes).filter(|commit| commit.header.number == at.number).ok_or_else(own)?)
    }

    fn frame(&mut self, segment: SegmentId, offset: u64, len: u64) -> Result<(Vec<u8>, &Cipher), Error> {
        let end = offset.saturating_add(len);
        let mismatch = |kind| Mismatch::new(kind, segment, offset, end);
        if len > MAX_FRAME_BYTES as u64 || end > u32::MAX.into() {
            return Err(mismatch(MismatchKind::Damaged).into());
        }
        let window = match self.window.take().filter(|window| window.segment == segment) {
            Some(window) => window,
            None => {
                let file = self.folder.view(segment)?.ok_or_else(|| mismatch(MismatchKind::Missing))?;
                let cipher = self.folder.new_cipher(segment);
                Window { segment, file, cipher, start: 0, bytes: Vec::new(), last_offset: u64::MAX }
            }
        };
        let window = self.window.insert(window);
        if offset < window.start || end > window.start + window.bytes.len() as u64 {
            let is_near = window.last_offset.checked_sub(end).is_some_and(|gap| gap < NEAR_BYTES);
            let start = if is_near { offset.min(end.saturating_sub(WINDOW_BYTES)) } else { offset };
            let bytes = read_exact(&*window.file, start, (end - start) as usize)?;
            self.read_bytes += (end - start).max(NEAR_BYTES);
            (window.start, window.bytes) = (start, bytes.ok_or_else(|| mismatch(MismatchKind::Rewound))?);
        }
        window.last_offset = offset;
        self.frames_read.push((segment, offset));
        Ok((window.bytes[(offset - window.start) as usize..][..len as usize].to_vec(), &window.cipher))
    }
}
