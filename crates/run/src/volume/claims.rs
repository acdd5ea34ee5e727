//! Room that the owner sets aside for one call, beyond the volume's share.
//!
//! A run's calls claim in turn. From a claim until its call is admitted, other calls must leave that room free, or the verdict
//! would be out of date by the time that it came. A volume that is alone waits for no verdict, so that it can write while it is
//! cut off. It tells the owner what it has taken, for the volumes that open later.

use std::time::Duration;

use keelbox_volume::protocol::Verdict;
use rustix::io::Errno;
use tokio::{sync::MutexGuard, time::sleep};

use super::{State, Volume, store::Store};

/// How often the owner is told how much of a claim is still needed.
const REPORT_PERIOD: Duration = Duration::from_millis(100);

/// One call's turn to claim.
pub(super) struct Turn<'a> {
    volume: &'a Volume,
    /// What it has been granted.
    pub bytes: u64,
    _alone: MutexGuard<'a, ()>,
}

impl<'a> Turn<'a> {
    pub async fn take(volume: &'a Volume) -> Self {
        Self { volume, bytes: 0, _alone: volume.shared.claiming.lock().await }
    }

    pub async fn claim(&mut self, bytes: u64) -> Result<Verdict, Errno> {
        let shared = &self.volume.shared;
        let asked = shared.attempt(|tree| Ok(tree.store.claim(bytes))).map_err(|_| Errno::IO)?;
        let Some(answered) = asked else { return Ok(Verdict::NoRoom) };
        answered.cancelled().await;
        let verdict = shared.state.lock().store.claims.verdict.take().ok_or(Errno::IO)?;
        match verdict {
            Verdict::Granted => self.bytes = bytes,
            _ if self.bytes == 0 => shared.state.lock().store.claims.asked_bytes = 0,
            _ => {}
        }
        Ok(verdict)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let store = &mut self.volume.shared.state.lock().store;
        // One that was given up unanswered may have been granted too.
        if std::mem::take(&mut store.claims.asked_bytes) > 0 {
            self.volume.let_claim_stand(store);
        }
        if store.claims.is_report_due {
            self.volume.shared.has_news.notify_one();
        }
    }
}

impl Volume {
    /// After each run of a call.
    pub(super) fn announce_room_taken_alone(&self, store: &mut Store) {
        if std::mem::take(&mut store.claims.is_taken_alone) {
            self.let_claim_stand(store);
            store.claims.is_report_due = true;
            self.shared.has_news.notify_one();
        }
    }

    fn let_claim_stand(&self, store: &mut Store) {
        store.claims.standing += 1;
        self.shared.runtime.spawn(self.clone().see_claim_through(store.promises.made()));
    }

    /// Keeps the room until the writes that had been `admitted` by then are anchored.
    async fn see_claim_through(self, admitted: u64) {
        let shared = &self.shared;
        let report = || {
            shared.state.lock().store.claims.is_report_due = true;
            shared.has_news.notify_one();
        };
        let goes_on = |state: &State| state.lost.is_none() && state.store.promises.has_any_until(admitted);
        while goes_on(&shared.state.lock()) {
            sleep(REPORT_PERIOD).await;
            self.forget_ended_writes().await;
            report();
        }
        let _ = self.barrier_without_collecting().await;
        shared.state.lock().store.claims.standing -= 1;
        report();
    }
}
