//! Values on their way to the disk or from it, outside any transaction. A transfer outlasts its generation.
//!
//! What an earlier generation staged, no mirror counts and no later one may append to. So its files are only kept open,
//! and the transaction that names such values has them staged again first.

use std::{sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use keelbox_region::{Blob, Chunk, Error as RegionError, MAX_VALUE_BYTES, Upload};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{HOLD_POLL, MAX_DISK_TRIPS, Session, heal_or_await_boot};
use crate::{
    Error,
    serving::{Serving, plain},
};

/// How long an upload waits for the disk that abandoned ones hold.
const REMOVAL_WAIT: Duration = Duration::from_secs(2);

impl Session {
    /// Writes a value of up to 1 MiB ahead of the transaction that will name it. If none does, the space is reclaimed.
    pub async fn stage(&self, bytes: Bytes) -> Result<Blob, Error> {
        Ok(self.stage_pieces(None, bytes, usize::MAX).await?.remove(0))
    }

    /// [`stage`](Self::stage) for a value that is cut into values of `piece_bytes`, in one write.
    pub(crate) async fn stage_pieces(
        &self,
        upload: Option<Upload>,
        bytes: Bytes,
        piece_bytes: usize,
    ) -> Result<Vec<Blob>, Error> {
        if !self.may_write {
            return Err(Error::ReadOnly);
        }
        for _ in 0..MAX_DISK_TRIPS {
            let serving = self.serving().await?;
            let _booking = serving.shipper.book(bytes.len() as u64);
            let (blobs, chunks) = self.write_ahead(&serving, &upload, &bytes, piece_bytes).await?;
            serving.retired.run_until_cancelled(serving.shipper.bulk(chunks)).await;
            // A generation keeps open only what was staged before it retired.
            if !serving.retired.is_cancelled() {
                return Ok(blobs);
            }
            sleep(HOLD_POLL).await;
        }
        Err(rebooted())
    }

    /// Waits until a mirror has what has been staged, so that the commit which names it holds no later write up.
    pub(crate) async fn until_staged_is_mirrored(&self) {
        if let Some(serving) = self.if_serving(Arc::clone) {
            serving.retired.run_until_cancelled(serving.shipper.settle()).await;
        }
    }

    async fn write_ahead(
        &self,
        serving: &Arc<Serving>,
        upload: &Option<Upload>,
        bytes: &Bytes,
        piece_bytes: usize,
    ) -> Result<(Vec<Blob>, Vec<Chunk>), Error> {
        let began = Instant::now();
        let staged = loop {
            let (upload, bytes) = (upload.clone(), bytes.clone());
            let stage = move |it: &Serving| {
                it.note_room();
                it.region.stage_pieces(upload.as_ref(), bytes, piece_bytes)
            };
            let staged = self.on_disk(serving, stage).await?;
            // The chores remove what this leaves behind if it is abandoned, and what is in its way.
            serving.published.notify_one();
            let is_crowded_out = matches!(staged, Err(RegionError::Quota { .. }));
            if !is_crowded_out || !serving.region.has_abandoned_uploads() || began.elapsed() > REMOVAL_WAIT {
                break staged;
            }
            sleep(10 * HOLD_POLL).await;
        };
        staged.map_err(|error| match error {
            RegionError::Io(_) | RegionError::Mismatch(_) => {
                serving.failed(serving.env.disk_error(serving.folder.name(), error))
            }
            other => plain(other),
        })
    }

    /// Stages copies of values that an earlier generation has left, for a transaction to name in their place.
    pub(super) async fn stage_again(&self, upload: &Upload, blobs: &[Blob]) -> Result<(), Error> {
        let _memory = self.share.charge(3 * MAX_VALUE_BYTES).await?;
        for alike in blobs.chunk_by(|one, next| one.len() == next.len()) {
            let piece_bytes = alike[0].len().max(1);
            for block in alike.chunks(if alike[0].is_empty() { 1 } else { MAX_VALUE_BYTES / piece_bytes }) {
                let mut bytes = BytesMut::with_capacity(block.len() * piece_bytes);
                for blob in block {
                    bytes.extend_from_slice(&self.read(blob).await?);
                }
                let copies = self.stage_pieces(Some(upload.clone()), bytes.freeze(), piece_bytes).await?;
                block.iter().zip(copies).for_each(|(blob, copy)| blob.forward_to(copy));
            }
        }
        Ok(())
    }

    /// The bytes of a value that a transaction returned, healed from a mirror if need be.
    pub async fn read(&self, blob: &Blob) -> Result<Bytes, Error> {
        if let Some(bytes) = blob.cached() {
            return Ok(bytes);
        }
        for _ in 0..MAX_DISK_TRIPS {
            let copy = blob.clone();
            let error = match self.off_thread(move || copy.read()).await? {
                Ok(bytes) => return Ok(bytes),
                Err(error) => error,
            };
            let serving = self.serving().await?;
            // A later generation may have cleaned it away, which is no fault of the disk.
            if !serving.region.owns(blob) {
                return Err(rebooted());
            }
            heal_or_await_boot(&serving, error).await?;
        }
        Err(Error::try_again("healing: the disk keeps returning bad bytes"))
    }

    /// Whether a reader of these values keeps too much on disk that has been deleted.
    pub(crate) fn overstay<'a>(&self, blobs: impl Iterator<Item = &'a Blob>) -> bool {
        self.if_serving(|serving| serving.region.overstay(blobs)).unwrap_or(false)
    }

    /// Cancelled once the generation that keeps this value on disk has retired.
    pub(crate) fn keeper_of(&self, blob: &Blob) -> Option<CancellationToken> {
        self.if_serving(|serving| serving.region.owns(blob).then(|| serving.retired.clone())).flatten()
    }
}

fn rebooted() -> Error {
    Error::try_again("the tenant booted again during the transfer")
}
