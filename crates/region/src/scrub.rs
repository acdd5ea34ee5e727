//! The owner's scrub, which tells a bad live block from a bad dead one.

use keelbox_chain::SegmentId;

use crate::{Error, Opened, Region, ScrubCursor, Scrubbed};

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
            (state.head, number, state.table.all().cloned().collect::<Vec<_>>())
        };
        let Some(number) = number else { return Ok(()) };
        let opened = Opened::read(self.folder(), version).map_err(|it| self.folder().widen(it, &[]))?;
        opened.verify_live(number).map_err(|error| opened.widen(error))?;
        self.0.state.lock().upkeep.condemn(number);
        Ok(())
    }
}
