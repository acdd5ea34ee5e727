//! Streams a file's content to disk ahead of the transaction that names it.

use std::collections::VecDeque;

use bytes::Bytes;
use keelbox_region::Blob;
use tokio_util::task::AbortOnDropHandle;

use super::{Content, Cutter, FileError, MAX_FILE_BYTES, at_most, content::Source, extents::EXTENT_BYTES};
use crate::{Error, Session};

/// Blocks of 1 MiB that are being encrypted, written and mirrored at once. It bounds a stream's memory.
const STAGING_BLOCKS: usize = 4;

const MAX_BLOCK_EXTENTS: usize = 256;

/// Builds a [`Content`]. Dropping either gives the space back.
pub struct Writer {
    session: Session,
    cutter: Cutter,
    extent_bytes: usize,
    staging: VecDeque<AbortOnDropHandle<Result<Vec<Blob>, Error>>>,
    content: Content,
    len: u64,
    /// Set while a write is under way, so that one which failed or was cancelled cannot leave a hole.
    is_broken: bool,
}

impl Writer {
    pub(super) fn new(session: Session) -> Self {
        let (staging, content) = Default::default();
        let cutter = Cutter::new(EXTENT_BYTES);
        Self { session, cutter, extent_bytes: EXTENT_BYTES, staging, content, len: 0, is_broken: false }
    }

    /// Cuts the content into extents smaller than the usual 1 MiB. Small reads at random offsets then cost
    /// less, and streams more. Call it before the first write.
    pub fn with_extent_bytes(self, extent_bytes: usize) -> Self {
        assert!(self.len == 0 && (1..=EXTENT_BYTES).contains(&extent_bytes));
        let extents = (EXTENT_BYTES / extent_bytes).min(MAX_BLOCK_EXTENTS);
        Self { cutter: Cutter::new(extents * extent_bytes), extent_bytes, ..self }
    }

    /// Adds `data` at the end, waiting if the disk or the mirrors are behind.
    pub async fn write(&mut self, mut data: Bytes) -> Result<(), FileError> {
        self.begin()?;
        self.len += data.len() as u64;
        at_most(self.len, MAX_FILE_BYTES, "a file")?;
        while let Some(block) = self.cutter.next_block(&mut data) {
            self.stage(block).await?;
        }
        self.is_broken = false;
        Ok(())
    }

    /// Ends the content. Nothing is promised of it until a transaction that names it is acknowledged.
    pub async fn finish(mut self) -> Result<Content, FileError> {
        self.begin()?;
        let mut tail = self.cutter.take_rest();
        if tail.len() > self.in_commit_bytes() {
            self.stage(std::mem::take(&mut tail)).await?;
        }
        self.settle(0).await?;
        while !tail.is_empty() {
            let extent = tail.split_to(tail.len().min(self.extent_bytes));
            self.content.push(extent.len(), Source::Memory(extent));
        }
        Ok(self.content)
    }

    /// A last piece up to this size travels in the commit, which saves a small file a write and a sync.
    fn in_commit_bytes(&self) -> usize {
        self.cutter.block_bytes() / 16
    }

    fn begin(&mut self) -> Result<(), FileError> {
        if std::mem::replace(&mut self.is_broken, true) { Err(FileError::Interrupted) } else { Ok(()) }
    }

    async fn stage(&mut self, block: Bytes) -> Result<(), FileError> {
        self.settle(STAGING_BLOCKS - 1).await?;
        let (session, extent_bytes) = (self.session.clone(), self.extent_bytes);
        let staged = tokio::spawn(async move { session.stage_pieces(block, extent_bytes).await });
        self.staging.push_back(AbortOnDropHandle::new(staged));
        Ok(())
    }

    async fn settle(&mut self, leave: usize) -> Result<(), FileError> {
        while self.staging.len() > leave
            && let Some(oldest) = self.staging.pop_front()
        {
            for blob in oldest.await.map_err(|_| FileError::Interrupted)?? {
                self.content.push(blob.len(), Source::Stored(blob));
            }
        }
        Ok(())
    }
}
