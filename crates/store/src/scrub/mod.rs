//! When the scrub reads. All of a host's folders, owned or mirrored, share a part of the disk's time.
//!
//! Each folder's pass is spread over a period. Where the share is too small for that, the folders whose last passes
//! are oldest go first, so the host goes round all its bytes, however unequal the folders are.

mod bookmarks;
mod turns;

use std::time::Duration;

use tokio::time::Instant;

pub(crate) use self::{bookmarks::Bookmarks, turns::Turns};
use crate::{Folder, ScrubCursor, Scrubbed, Work, frame::MAX_FRAME_BYTES};

/// One folder's scrub. Owners and mirrors keep the same pace, since one goes on where the other has stopped.
pub struct Scrub {
    folder: Folder,
    /// For each MiB, so that a small folder does not take the whole period.
    longest_gap: Duration,
    /// The pass was begun earlier, so its first bytes may be due again by its end.
    is_resumed: bool,
    pass_began: Option<Instant>,
}

impl Scrub {
    /// Of the disk's time.
    pub const DEFAULT_SHARE: f64 = 0.1;
    /// With less, a long frame would be read in part, and then again.
    pub const STEP_BYTES: u64 = MAX_FRAME_BYTES as u64;

    /// Until it is dropped, the folder counts towards [`crate::Store::scrub_age`].
    pub fn new(folder: &Folder, longest_gap: Duration) -> Self {
        folder.store().bookmarks.enter(folder.id());
        let is_resumed = folder.scrubbed_to() != ScrubCursor::default();
        Self { folder: folder.clone(), longest_gap, is_resumed, pass_began: None }
    }

    /// Waits for the folder's turn, and has `read` go on from [where it has got to](Folder::scrubbed_to).
    pub async fn step<E: Send + 'static>(
        &self,
        read: impl FnOnce(&mut ScrubCursor) -> Result<Scrubbed, E> + Send + 'static,
    ) -> Result<Scrubbed, E> {
        let (store, folder) = (self.folder.store(), self.folder.clone());
        let mut own_turn = store.scrub_turns.take(store.bookmarks.begin(folder.id())).await;
        let _turn = store.budget.turn(Work::Scrub).await;
        own_turn.count_from_now();
        let step = move || {
            let mut cursor = folder.scrubbed_to();
            let outcome = read(&mut cursor);
            folder.store().bookmarks.set(folder.id(), cursor, outcome.as_ref().is_ok_and(|step| step.done));
            outcome
        };
        store.machine.blocking(step).await
    }

    /// The time from the step that `began` then to the next, in a folder of `total_bytes`.
    pub fn gap(&mut self, began: Instant, step: Scrubbed, total_bytes: u64, period: Duration) -> Duration {
        let pass_began = *self.pass_began.get_or_insert(began);
        if step.done {
            let rest = if self.is_resumed { Duration::ZERO } else { pass_began + period - began };
            (self.is_resumed, self.pass_began) = (false, None);
            return rest;
        }
        let share = step.bytes as f64 / total_bytes.max(1) as f64;
        period.mul_f64(share.min(1.0)).min(self.longest_gap.mul_f64(step.bytes as f64 / f64::from(1 << 20)))
    }
}

impl Drop for Scrub {
    fn drop(&mut self) {
        self.folder.store().bookmarks.leave(self.folder.id());
    }
}
