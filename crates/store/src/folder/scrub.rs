//! Reading segments through, to find damage before a client does.
//!
//! A scrub goes by path and by position, so it reads in sequence and sees what the host has put there now. It reads past
//! the page cache, which would hide the drive's damage, and lose what clients are reading.

use keelbox_chain::SegmentId;
use keelbox_machine::Open;
use serde::{Deserialize, Serialize};

use crate::{Error, Extent, Folder, Mismatch, frame::MAX_FRAME_BYTES};

/// Where a scrub has got to. It starts over after a full pass.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubCursor {
    segment: SegmentId,
    offset: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scrubbed {
    pub bytes: u64,
    /// A pass has ended.
    pub done: bool,
}

impl Folder {
    /// Where this host's scrub of the folder has got to, as its owner or as a mirror, and in an earlier process too. No I/O.
    pub fn scrubbed_to(&self) -> ScrubCursor {
        self.store().bookmarks.get(self.id())
    }

    /// Blocking. A mirror's scrub, over its holdings. Damage is a `Mismatch`, and shortens the holdings until
    /// it is healed.
    pub fn scrub(&self, cursor: &mut ScrubCursor, budget_bytes: u64) -> Result<Scrubbed, Error> {
        self.scrub_held(&self.believed_holdings()?, cursor, budget_bytes)
    }

    /// Blocking. The same over `extents`, which are in order, and were once held.
    pub fn scrub_held(
        &self,
        extents: &[Extent],
        cursor: &mut ScrubCursor,
        budget_bytes: u64,
    ) -> Result<Scrubbed, Error> {
        self.scrub_extents(extents, cursor, budget_bytes, |mismatch| {
            let want = mismatch.wants[0];
            // If it was not held any more, it has just been removed.
            if self.distrust(want.segment, want.offset)? { Err(mismatch.into()) } else { Ok(()) }
        })
    }

    /// `extents` are in order. If `on_damage` forgives it, the rest of that segment is skipped.
    pub fn scrub_extents<E: From<Error>>(
        &self,
        extents: &[Extent],
        cursor: &mut ScrubCursor,
        budget_bytes: u64,
        mut on_damage: impl FnMut(Mismatch) -> Result<(), E>,
    ) -> Result<Scrubbed, E> {
        let mut bytes = 0;
        for &Extent { segment, len } in &extents[extents.partition_point(|it| it.segment < cursor.segment)..]
        {
            if segment != cursor.segment {
                *cursor = ScrubCursor { segment, offset: 0 };
            }
            while cursor.offset < len {
                if bytes >= budget_bytes.max(1) {
                    return Ok(Scrubbed { bytes, done: false });
                }
                let max_bytes =
                    (len - cursor.offset).min(budget_bytes.max(1) - bytes).min(MAX_FRAME_BYTES as u64);
                match self.read_as(Open::PastCache, segment, cursor.offset, max_bytes as usize) {
                    Ok(chunk) => (cursor.offset, bytes) = (chunk.end(), bytes + chunk.bytes.len() as u64),
                    Err(Error::Mismatch(mut mismatch)) => {
                        mismatch.wants[0].end = len;
                        on_damage(mismatch)?;
                        cursor.offset = u64::MAX;
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        }
        *cursor = ScrubCursor::default();
        Ok(Scrubbed { bytes, done: true })
    }
}
