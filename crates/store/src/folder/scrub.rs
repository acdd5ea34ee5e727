//! Reading segments through, to find damage before a client does.
//!
//! A scrub goes by path and by position, so it reads in sequence and sees what the host has put there now.

use std::time::Duration;

use keelbox_chain::SegmentId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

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

/// Spreads a folder's passes out, so that each byte is read once a period. Owners and mirrors keep the same pace, since
/// one goes on where the other has stopped.
pub struct ScrubPace {
    /// For each MiB, so that a small folder does not take the whole period.
    longest_gap: Duration,
    /// `None` for a pass that was begun earlier. Its first bytes may be due by its end.
    pass_began: Option<Instant>,
}

impl ScrubPace {
    pub fn new(folder: &Folder, longest_gap: Duration) -> Self {
        Self { longest_gap, pass_began: (folder.scrubbed_to() == ScrubCursor::default()).then(Instant::now) }
    }

    /// The time from the step that `began` then to the next, in a folder of `total_bytes`.
    pub fn gap(&mut self, began: Instant, step: Scrubbed, total_bytes: u64, period: Duration) -> Duration {
        if step.done {
            let next = self.pass_began.map_or(began, |last| began.max(last + period));
            self.pass_began = Some(next);
            return next - began;
        }
        let share = step.bytes as f64 / total_bytes.max(1) as f64;
        period.mul_f64(share.min(1.0)).min(self.longest_gap.mul_f64(step.bytes as f64 / f64::from(1 << 20)))
    }
}

impl Folder {
    /// Where this host's scrub of the folder has got to, as its owner or as a mirror, and in an earlier process too. No I/O.
    pub fn scrubbed_to(&self) -> ScrubCursor {
        self.store().bookmarks.get(self.id())
    }

    /// Has `step` go on from [there](Self::scrubbed_to).
    pub fn scrub_on<T>(&self, step: impl FnOnce(&mut ScrubCursor) -> T) -> T {
        let mut cursor = self.scrubbed_to();
        let outcome = step(&mut cursor);
        self.store().bookmarks.set(self.id(), cursor);
        outcome
    }

    /// Blocking. A mirror's scrub, over its holdings. Damage is a `Mismatch`, and shortens the holdings until
    /// it is healed.
    pub fn scrub(&self, cursor: &mut ScrubCursor, budget_bytes: u64) -> Result<Scrubbed, Error> {
        self.scrub_extents(&self.believed_holdings()?, cursor, budget_bytes, |mismatch| {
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
                match self.read(segment, cursor.offset, max_bytes as usize) {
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
