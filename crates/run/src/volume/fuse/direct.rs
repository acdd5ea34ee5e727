//! Refuses a direct read into a shared mapping of the volume.
//!
//! The kernel pins those pages before it calls us, and makes them dirty only after our answer. A truncation or a punch of
//! their file drops them all the same, and with them the bytes of a read that has succeeded. We see neither moment.

use rustix::io::Errno;

use super::{Served, caller::Doing};

impl Served {
    pub(super) async fn admit_direct_read(&self, thread: u32) -> Result<(), Errno> {
        if !self.volume.call(|tree| Ok(tree.mounted.handles.has_mappable())).await? {
            return Ok(());
        }
        // A container may forbid the look.
        let mappings = self.callers.volume_mappings(thread).await.ok_or(Errno::INVAL)?;
        if mappings.is_empty() {
            return Ok(());
        }
        let may_meet = match self.callers.doing(thread).await {
            Doing::Reading(buffers) => buffers
                .iter()
                .any(|buffer| mappings.iter().any(|it| buffer.start.max(it.start) < buffer.end.min(it.end))),
            Doing::Unknown => true,
            Doing::Writing(_) | Doing::Copying | Doing::SomethingElse => false,
        };
        // As for any other buffer that does not suit `O_DIRECT`.
        if may_meet { Err(Errno::INVAL) } else { Ok(()) }
    }
}
