//! Copying a version without its dead blocks, as a backup must where no holder can read them.

use std::collections::BTreeSet;

use keelbox_chain::{SegmentId, Version};

use super::Opened;
use crate::{Error, Folder, format::frame::Place};

impl Folder {
    /// Blocking. The offset of every frame in `segment` that is read to open `version` and to
    /// [copy](Opened::copy_into) it.
    pub fn live_frames(&self, version: &Version, segment: SegmentId) -> Result<BTreeSet<u64>, Error> {
        Opened::read(self, *version).map_err(|error| self.widen(error, &[]))?.live_frames(segment)
    }

    /// Blocking. [`open`](Self::open), for a scratch folder that may have been given only the live frames. Segments that
    /// end early are padded, which no read can take for a frame.
    pub fn open_with_gaps(&self, version: &Version) -> Result<Opened, Error> {
        let wants = match self.open(version) {
            Err(Error::Mismatch(mismatch)) => mismatch.wants,
            opened => return opened,
        };
        for want in wants {
            let file = self.create(want.segment)?;
            if file.size()? < want.end {
                file.write_at(&[0], want.end - 1)?;
            }
        }
        self.open(version)
    }
}

impl Opened {
    pub(super) fn live_frames(&self, segment: SegmentId) -> Result<BTreeSet<u64>, Error> {
        let number = self.table.all().find(|it| it.id == segment).map(|it| it.number);
        let offset = |place: &Place| (Some(place.segment) == number).then_some(u64::from(place.offset));
        let mut frames = BTreeSet::from_iter(self.log.iter().filter(|it| it.0 == segment).map(|it| it.1));
        let mut nodes = BTreeSet::new();
        let walked = self.walk_live(
            |node| nodes.extend(offset(node)),
            |entry| {
                frames.extend(entry.pointer().as_ref().and_then(offset));
                Ok(())
            },
        );
        walked.map_err(|error| self.widen(error))?;
        Ok(&frames | &nodes)
    }
}
