//! Streams a file's content to disk ahead of the transaction that names it.
//!
//! Each block is charged to the tenant before it is filled. A tenant that is short of memory gets small blocks, one
//! at a time, so its streams slow down and do not fail.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use keelbox_region::{Blob, Upload};
use keelbox_shares::Charge;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::{
    Content, EXTENT_BYTES, FileError, MAX_FILE_BYTES, at_most, charge_ahead, charge_needed, content::Source,
};
use crate::{Error, Session};

/// Blocks that are being encrypted, written and mirrored at once.
const STAGING_BLOCKS: usize = 4;
const MAX_BLOCK_EXTENTS: usize = 256;
const SMALL_BLOCK_BYTES: usize = super::RANGED_EXTENT_BYTES;
/// Content of over this length reaches a mirror before its commit is made. Less would not be worth the extra trip.
const LONG_BYTES: u64 = 4 << 20;
/// A block is in memory twice: as it came, and encrypted.
const COPIES: usize = 2;

/// Builds a [`Content`]. Dropping either gives the space back.
pub struct Writer {
    session: Session,
    extent_bytes: usize,
    expected_bytes: Option<u64>,
    copies: Option<mpsc::Sender<Bytes>>,
    filling: Option<Block>,
    staging: VecDeque<AbortOnDropHandle<Result<Vec<Blob>, Error>>>,
    content: Content,
    len: u64,
    /// Set while a write is under way, so that one which failed or was cancelled cannot leave a hole.
    is_broken: bool,
}

struct Block {
    bytes: Vec<u8>,
    full_bytes: usize,
    charge: Charge,
}

impl Writer {
    pub(super) fn new(session: Session) -> Self {
        let (expected_bytes, copies, filling, staging, content, len, is_broken) = Default::default();
        let extent_bytes = EXTENT_BYTES;
        Self { session, extent_bytes, expected_bytes, copies, filling, staging, content, len, is_broken }
    }

    /// Cuts the content into extents smaller than the usual 1 MiB. Small reads at random offsets then cost
    /// less, and streams more. Call it before the first write.
    pub fn with_extent_bytes(self, extent_bytes: usize) -> Self {
        assert!(self.len == 0 && (1..=EXTENT_BYTES).contains(&extent_bytes));
        Self { extent_bytes, ..self }
    }

    /// Says how much will be written, so that no more memory is taken than that needs. It is only a hint.
    pub fn with_len(self, len: u64) -> Self {
        Self { expected_bytes: Some(len), ..self }
    }

    /// Also sends all the bytes to `copies`, in order and in large blocks, such as to hash them on another thread.
    pub fn with_copies_to(self, copies: mpsc::Sender<Bytes>) -> Self {
        Self { copies: Some(copies), ..self }
    }

    /// Adds `data` at the end, waiting if the disk or the mirrors are behind.
    pub async fn write(&mut self, data: Bytes) -> Result<(), FileError> {
        self.begin()?;
        at_most(self.len + data.len() as u64, MAX_FILE_BYTES, "a file")?;
        let mut rest = &data[..];
        while !rest.is_empty() {
            let mut block = match self.filling.take_if(|block| block.bytes.len() < block.full_bytes) {
                Some(block) => block,
                None => self.next_block().await?,
            };
            let piece;
            (piece, rest) = rest.split_at(rest.len().min(block.full_bytes - block.bytes.len()));
            block.bytes.extend_from_slice(piece);
            self.len += piece.len() as u64;
            if block.bytes.len() == block.full_bytes && block.full_bytes > self.in_commit_bytes() {
                self.stage(block).await?;
            } else {
                self.filling = Some(block);
            }
        }
        self.is_broken = false;
        Ok(())
    }

    /// Ends the content. Nothing is promised of it until a transaction that names it is acknowledged.
    pub async fn finish(mut self) -> Result<Content, FileError> {
        self.begin()?;
        let in_commit_bytes = self.in_commit_bytes();
        if let Some(block) = self.filling.take_if(|block| block.bytes.len() > in_commit_bytes) {
            self.stage(block).await?;
        }
        self.settle(0).await?;
        if self.len > LONG_BYTES {
            self.session.until_staged_is_mirrored().await;
        }
        if let Some(Block { mut bytes, mut charge, .. }) = self.filling.take() {
            bytes.shrink_to_fit();
            charge.force(bytes.len());
            let bytes = Bytes::from(bytes);
            self.copy(&bytes).await?;
            self.content.push(bytes.len(), Source::Memory(bytes));
            self.content.charges.push(Arc::new(charge));
        }
        Ok(self.content)
    }

    /// A last piece up to this size travels in the commit, which saves a small file a write and a sync.
    fn in_commit_bytes(&self) -> usize {
        self.extent_bytes / 16
    }

    fn begin(&mut self) -> Result<(), FileError> {
        if std::mem::replace(&mut self.is_broken, true) { Err(FileError::Interrupted) } else { Ok(()) }
    }

    async fn next_block(&mut self) -> Result<Block, FileError> {
        // More has come than was expected.
        if let Some(block) = self.filling.take() {
            self.stage(block).await?;
        }
        let left_bytes =
            self.expected_bytes.and_then(|len| len.checked_sub(self.len)).filter(|left| *left > 0);
        let extents = (EXTENT_BYTES / self.extent_bytes).min(MAX_BLOCK_EXTENTS);
        let wanted_bytes = left_bytes.unwrap_or(u64::MAX).min((extents * self.extent_bytes) as u64) as usize;
        let block = |full_bytes, charge| Block { bytes: Vec::with_capacity(full_bytes), full_bytes, charge };
        while wanted_bytes > SMALL_BLOCK_BYTES || !self.staging.is_empty() {
            if let Some(charge) = charge_ahead(self.session.share(), COPIES * wanted_bytes) {
                return Ok(block(wanted_bytes, charge));
            }
            let Some(others) = self.staging.len().checked_sub(1) else { break };
            self.settle(others).await?;
        }
        let small_bytes = wanted_bytes.min(SMALL_BLOCK_BYTES);
        Ok(block(small_bytes, charge_needed(self.session.share(), COPIES * small_bytes).await?))
    }

    async fn stage(&mut self, block: Block) -> Result<(), FileError> {
        let bytes = block.charge.attach(block.bytes.into());
        self.copy(&bytes).await?;
        self.settle(STAGING_BLOCKS - 1).await?;
        if self.content.uploads.is_empty() {
            self.content.uploads.push(Upload::default());
        }
        let (session, extent_bytes) = (self.session.clone(), self.extent_bytes);
        let upload = self.content.uploads.first().cloned();
        // The clone keeps the charge until the mirrors have the encrypted copy.
        let staged =
            tokio::spawn(async move { session.stage_pieces(upload, bytes.clone(), extent_bytes).await });
        self.staging.push_back(AbortOnDropHandle::new(staged));
        Ok(())
    }

    async fn copy(&self, bytes: &Bytes) -> Result<(), FileError> {
        let Some(copies) = &self.copies else { return Ok(()) };
        copies.send(bytes.clone()).await.map_err(|_| FileError::Interrupted)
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
