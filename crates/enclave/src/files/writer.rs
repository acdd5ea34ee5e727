//! Streams a file's content to disk ahead of the transaction that names it.

use std::collections::VecDeque;

use bytes::Bytes;
use keelbox_region::Blob;
use tokio_util::task::AbortOnDropHandle;

use super::{Content, FileError, MAX_FILE_BYTES, at_most, content::Source, extents::EXTENT_BYTES};
use crate::{Error, Session};

/// Extents that are being encrypted, written and mirrored at once. It bounds a stream's memory.
const STAGING_EXTENTS: usize = 4;

/// Builds a [`Content`]. Dropping either gives the space back.
pub struct Writer {
    session: Session,
    extent_bytes: usize,
    buffer: Vec<u8>,
    staging: VecDeque<AbortOnDropHandle<Result<Blob, Error>>>,
    content: Content,
    len: u64,
    /// Set while a write is under way, so that one which failed or was cancelled cannot leave a hole.
    is_broken: bool,
}

impl Writer {
    pub(super) fn new(session: Session) -> Self {
        let (buffer, staging, content) = Default::default();
        Self { session, extent_bytes: EXTENT_BYTES, buffer, staging, content, len: 0, is_broken: false }
    }

    /// Cuts the content into extents smaller than the usual 1 MiB. Small reads at random offsets then cost
    /// less, and streams more. Call it before the first write.
    pub fn with_extent_bytes(self, extent_bytes: usize) -> Self {
        assert!(self.len == 0 && (1..=EXTENT_BYTES).contains(&extent_bytes));
        Self { extent_bytes, ..self }
    }

    /// Adds `data` at the end, waiting if the disk or the mirrors are behind.
    pub async fn write(&mut self, mut data: Bytes) -> Result<(), FileError> {
        self.begin()?;
        self.len += data.len() as u64;
        at_most(self.len, MAX_FILE_BYTES, "a file")?;
        while !data.is_empty() {
            let piece = data.split_to(data.len().min(self.extent_bytes - self.buffer.len()));
            if piece.len() == self.extent_bytes {
                self.stage(piece).await?;
                continue;
            }
            if self.buffer.len() + piece.len() > self.in_commit_bytes() {
                self.buffer.reserve_exact(self.extent_bytes - self.buffer.len());
            }
            self.buffer.extend_from_slice(&piece);
            if self.buffer.len() == self.extent_bytes {
                let extent = std::mem::take(&mut self.buffer);
                self.stage(extent.into()).await?;
            }
        }
        self.is_broken = false;
        Ok(())
    }

    /// Ends the content. Nothing is promised of it until a transaction that names it is acknowledged.
    pub async fn finish(mut self) -> Result<Content, FileError> {
        self.begin()?;
        let mut tail = std::mem::take(&mut self.buffer);
        if tail.len() > self.in_commit_bytes() {
            self.stage(std::mem::take(&mut tail).into()).await?;
        }
        self.settle(0).await?;
        tail.shrink_to_fit();
        self.content.append(Bytes::from(tail).into());
        Ok(self.content)
    }

    /// A last piece up to this size travels in the commit, which saves a small file a write and a sync.
    fn in_commit_bytes(&self) -> usize {
        self.extent_bytes / 16
    }

    fn begin(&mut self) -> Result<(), FileError> {
        if std::mem::replace(&mut self.is_broken, true) { Err(FileError::Interrupted) } else { Ok(()) }
    }

    async fn stage(&mut self, extent: Bytes) -> Result<(), FileError> {
        self.settle(STAGING_EXTENTS - 1).await?;
        let session = self.session.clone();
        self.staging
            .push_back(AbortOnDropHandle::new(tokio::spawn(async move { session.stage(extent).await })));
        Ok(())
    }

    async fn settle(&mut self, leave: usize) -> Result<(), FileError> {
        while self.staging.len() > leave
            && let Some(oldest) = self.staging.pop_front()
        {
            let blob = oldest.await.map_err(|_| FileError::Interrupted)??;
            self.content.push(blob.len(), Source::Stored(blob));
        }
        Ok(())
    }
}
