//! Reading segments through, to find damage before a client does.
//!
//! A scrub goes by path and by position, so it reads in sequence and sees what the host has put there now.

use keelbox_chain::SegmentId;

use crate::{Error, Extent, Folder, Mismatch, Opened, Region, format::frame::MAX_FRAME_BYTES};

/// Where a scrub has got to. It starts over after a full pass.
#[derive(Clone, Debug, Default)]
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
    fn scrub_extents(
        &self,
        extents: &[Extent],
        cursor: &mut ScrubCursor,
        budget_bytes: u64,
        mut on_damage: impl FnMut(Mismatch) -> Result<(), Error>,
    ) -> Result<Scrubbed, Error> {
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
                    Err(error) => return Err(error),
                }
            }
        }
        *cursor = ScrubCursor::default();
        Ok(Scrubbed { bytes, done: true })
    }
}

impl Region {
    /// Blocking. The owner's scrub. Only a bad live block is a `Mismatch`; a segment with a bad dead one is
    /// left to the next chore to clean away.
    pub fn scrub(&self, cursor: &mut ScrubCursor, budget_bytes: u64) -> Result<Scrubbed, Error> {
        let (_kept, extents) = {
            let state = self.0.state.lock();
            (state.table.segments.clone(), state.table.written_needs())
        };
        self.folder().scrub_extents(&extents, cursor, budget_bytes, |mismatch| {
            let want = mismatch.wants[0];
            self.folder().distrust(want.segment, want.offset)?;
            self.condemn(want.segment)
        })
    }

    /// Blocking. For a segment that cannot be read through: a `Mismatch` if a live block in it is bad, and
    /// otherwise the next chore cleans it away.
    pub fn condemn(&self, segment: SegmentId) -> Result<(), Error> {
        let (version, number, _kept) = {
            let state = self.0.state.lock();
            let number = state.table.all().find(|it| it.id == segment).map(|it| it.number);
            (state.persisted, number, state.table.all().cloned().collect::<Vec<_>>())
        };
        let Some(number) = number else { return Ok(()) };
        let opened = Opened::read(self.folder(), version).map_err(|it| self.folder().widen(it, &[]))?;
        opened.verify_live(number).map_err(|error| opened.widen(error))?;
        self.0.state.lock().upkeep.condemn(number);
        Ok(())
    }
}
