//! The owner as one of the holders.
//!
//! Two mirrors can make a commit durable without it, so an owner that starts a generation may lack bytes that its
//! boot did not read. Like a mirror, it counts only once its folder has been compared, and what it lacks fetched.

use std::{sync::Arc, time::Duration};

use keelbox_machine::Backoff;
use keelbox_store::{Error, Extent, Want};
use tokio::time::sleep;

use super::shipment::Shipment;
use crate::protocol::Span;

/// The pause before comparing again.
const RETRY: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(2));

impl Shipment {
    /// This host has made these bytes durable. It fails if the folder has lost any since the generation began.
    pub(super) fn persisted(&self, spans: impl IntoIterator<Item = Span>) -> Result<(), Error> {
        self.folder.check_faults(self.faults)?;
        let state = &mut *self.state.lock();
        state.tally.synced(state.tally.owner(), spans);
        self.publish(state, false);
        Ok(())
    }

    /// Runs until the folder is known to hold `needs`, which is what the fence's version needs.
    pub(super) async fn compare_own(self: Arc<Self>, needs: Vec<Extent>) {
        let (mut retry, generation) = (RETRY, self.head.generation().number);
        while self.is_open() {
            // A failed sync would end the generation, and with it an only copy's move.
            if self.head.descriptor().mirrors.is_empty() && self.host.log.store().is_failing() {
                sleep(retry.pause()).await;
                continue;
            }
            let (folder, needed) = (self.folder.clone(), needs.clone());
            let compare = move || folder.compare_needed(generation, &needed);
            if let Ok(held) = self.host.comparisons.run(&self.host.machine, &self.write_waits, compare).await
            {
                let wants = self.count_own(held.iter(), &needs);
                if wants.is_empty() {
                    return;
                }
                let is_repaired = self.healer.repair(&self.head, &self.folder, &wants).await.is_ok();
                // With no mirror, no version is anchored without this holder, and a takeover has seen all of it synced.
                // So this is damage, which a move's target makes no worse than it is for an only copy.
                if !is_repaired && self.head.descriptor().mirrors.is_empty() {
                    self.count_own(needs.iter(), &[]);
                    return;
                }
                if is_repaired && retry.is_fresh() {
                    // Only the first repair is checked at once.
                    retry.pause();
                    continue;
                }
            }
            sleep(retry.pause()).await;
        }
    }

    /// Counts what is held, and returns what is still lacking.
    pub(super) fn count_own<'a>(
        &self,
        held: impl Iterator<Item = &'a Extent>,
        needs: &[Extent],
    ) -> Vec<Want> {
        let state = &mut *self.state.lock();
        let owner = state.tally.owner();
        state.tally.synced(owner, held.map(|extent| (extent.segment, 0..extent.len)));
        self.publish(state, false);
        let want = |need: &Extent| {
            let offset = state.tally.lacks_from(owner, *need)?;
            Some(Want { segment: need.segment, offset, end: need.len })
        };
        needs.iter().filter_map(want).collect()
    }
}
