//! A mirror's checks on its own disk, which the host may change at any time.
//!
//! A cheap look at the files' lengths notices a rewound or emptied disk in seconds, and a paced read of every
//! byte notices the rest within the hour. Either ends the owner's claim, so the copy stops counting until it
//! has been compared again.

use std::{sync::Arc, time::Duration};

use keelbox_store::{Error, ScrubCursor};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Holder, copy::Copy};
use crate::heal::Healer;

pub(super) const FAILING: &str = "the disk is failing";

const PRESENCE_EVERY: Duration = Duration::from_secs(4);
/// The scrub waits this long after a start, and starts no more often than this.
const SCRUB_REST: Duration = Duration::from_secs(20);
/// A pass is paced to take at most this long, and may take less at the lowest rate.
const SCRUB_PASS: Duration = Duration::from_secs(45 * 60);
const LOWEST_BYTES_PER_SECOND: u64 = 1 << 20;
const STEP_BYTES: u64 = 256 << 10;
/// What opening a folder costs, so that a pass over many small ones is paced too.
const FOLDER_COST_BYTES: u64 = 64 << 10;

impl Holder {
    pub(super) async fn check_presence(self: Arc<Self>) {
        loop {
            sleep(self.host.machine.jitter(PRESENCE_EVERY)).await;
            let (copies, mut ailments) = (self.kept(), self.host.log.store().ailments());
            let check =
                self.host.machine.blocking(move || copies.iter().for_each(|copy| copy.check_presence()));
            // A copy whose folder hangs loses its claim, and so the next round passes over it.
            tokio::select! {
                biased;
                () = check => {}
                _ = ailments.changed() => {}
            }
        }
    }

    pub(super) fn is_ailing(&self, copy: &Copy) -> bool {
        self.host.log.store().ailments().borrow().affect(&copy.name)
    }

    /// No copy counts while its folder hangs or the whole disk is failing, however little its owner writes.
    pub(super) async fn follow_disk(self: Arc<Self>) {
        let mut ailments = self.host.log.store().ailments();
        while ailments.changed().await.is_ok() {
            for copy in self.kept().iter().filter(|copy| self.is_ailing(copy)) {
                copy.fault(&Error::Io(FAILING.to_owned()));
            }
        }
    }

    pub(super) async fn scrub(self: Arc<Self>, healer: Arc<Healer>) {
        let mut next_pass = Instant::now() + self.host.machine.jitter(SCRUB_REST);
        loop {
            sleep_until(next_pass).await;
            next_pass = Instant::now() + SCRUB_REST;
            let copies = self.kept();
            let promised = copies.iter().filter_map(|copy| copy.promised());
            let bytes: u64 = promised.flat_map(|(_, extents)| extents).map(|extent| extent.len).sum();
            let costs = bytes + FOLDER_COST_BYTES * copies.len() as u64;
            let bytes_per_second = (costs / SCRUB_PASS.as_secs()).max(LOWEST_BYTES_PER_SECOND);
            for copy in copies {
                self.scrub_one(&copy, &healer, bytes_per_second).await;
            }
        }
    }

    async fn scrub_one(&self, copy: &Copy, healer: &Healer, bytes_per_second: u64) {
        let Some((head, extents)) = copy.promised() else { return };
        // A folder that grows as fast as it is read must not keep the scrub to itself.
        let mut allowance = 2 * extents.iter().map(|extent| extent.len).sum::<u64>() + STEP_BYTES;
        let mut cursor = ScrubCursor::default();
        while allowance > 0 {
            let folder = copy.folder.clone();
            let (step, mut ailments) =
                (move || (folder.scrub(&mut cursor, STEP_BYTES), cursor), self.host.log.store().ailments());
            let step = tokio::select! {
                biased;
                (step, reached) = self.host.machine.blocking(step) => { cursor = reached; step }
                _ = ailments.wait_for(|it| it.affect(&copy.name)) => return,
            };
            let (bytes, done) = match step {
                Ok(step) => (step.bytes, step.done),
                Err(error) => {
                    if let Error::Io(_) = error {
                        *copy.unreadable_at.lock() = Some(cursor.clone());
                    }
                    copy.fault(&error);
                    // Fetching the bad bytes alone spares the owner from sending the rest of their segment.
                    let Error::Mismatch(mismatch) = &error else { return };
                    let repaired = healer.repair(&head, &copy.folder, &mismatch.wants).await;
                    tracing::warn!(tenant = %head.descriptor().name, %error, ?repaired, "the scrub found a bad copy");
                    (0, repaired.is_err())
                }
            };
            self.host.metrics.scrubbed_bytes.inc_by(bytes);
            let cost = bytes.max(FOLDER_COST_BYTES);
            allowance = if done { 0 } else { allowance.saturating_sub(cost) };
            sleep(Duration::from_secs_f64(cost as f64 / bytes_per_second as f64)).await;
        }
    }
}

impl Copy {
    /// Blocking. Fails while the disk will not read the place at which the scrub has stopped. A comparison reads nothing.
    pub(super) fn check_readable(&self) -> Result<(), Error> {
        let Some(mut cursor) = self.unreadable_at.lock().clone() else { return Ok(()) };
        self.folder.scrub(&mut cursor, STEP_BYTES)?;
        *self.unreadable_at.lock() = None;
        Ok(())
    }

    /// Blocking.
    fn check_presence(&self) {
        let check = || self.promised().map_or(Ok(()), |(_, extents)| self.folder.check_presence(&extents));
        // The first look can race with the removal of a segment.
        if let Err(error) = check().or_else(|_| check()).and_then(|()| self.check_faults()) {
            self.fault(&error);
        }
    }
}
