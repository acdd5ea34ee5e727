//! A mirror's checks on its own disk, which the host may change at any time.
//!
//! A cheap look at the files' lengths notices a rewound or emptied disk in seconds, and a paced read of every
//! byte notices the rest within the hour. Either ends the owner's claim, so the copy stops counting until it
//! has been compared again.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use keelbox_chain::TenantId;
use keelbox_store::{Error, ScrubPace, Scrubbed};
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
/// As an owner's, for each MiB.
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// How often the scrub looks which copies there are, and how large.
const REVIEW_EVERY: Duration = Duration::from_secs(4);

/// A copy's place in the scrub.
struct Turn {
    copy: Arc<Copy>,
    bytes: u64,
    pace: ScrubPace,
}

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

    /// Takes one step at a time, of whichever copy's is due first.
    pub(super) async fn scrub(self: Arc<Self>, healer: Arc<Healer>) {
        sleep(self.host.machine.jitter(SCRUB_REST)).await;
        let mut turns = BTreeMap::new();
        loop {
            let (period, review_at) = (self.review(&mut turns), Instant::now() + REVIEW_EVERY);
            while let Some(first) = turns.first_entry().filter(|first| first.key().0 < review_at)
                && Instant::now() < review_at
            {
                let ((due, tenant), mut turn) = first.remove_entry();
                if Instant::now() < due {
                    sleep_until(due).await;
                }
                let mut ailments = self.host.log.store().ailments();
                let step = tokio::select! {
                    biased;
                    _ = ailments.wait_for(|it| it.affect(&turn.copy.name)) => None,
                    step = self.scrub_step(&turn.copy, &healer) => step,
                };
                if let Some(step) = step {
                    let next = due + turn.pace.gap(due, step, turn.bytes, period);
                    turns.insert((next, tenant), turn);
                }
            }
            sleep_until(review_at).await;
        }
    }

    /// Gives a turn to each copy that another host counts on, and to no other. Returns how long their passes take.
    fn review(&self, turns: &mut BTreeMap<(Instant, TenantId), Turn>) -> Duration {
        let bytes_of = |copy: &Copy| Some(copy.promised()?.iter().map(|extent| extent.len).sum::<u64>());
        let copies =
            Vec::from_iter(self.kept().into_iter().filter_map(|copy| Some((bytes_of(&copy)?, copy))));
        let time_for = |bytes: u64| Duration::from_secs_f64(bytes as f64 / LOWEST_BYTES_PER_SECOND as f64);
        let opening = time_for(FOLDER_COST_BYTES * copies.len() as u64);
        let reading = time_for(copies.iter().map(|(bytes, _)| bytes).sum());
        let (period, now) = ((opening + reading).clamp(SCRUB_REST, SCRUB_PASS), Instant::now());
        let mut earlier: BTreeMap<_, _> =
            mem::take(turns).into_iter().map(|((due, tenant), turn)| (tenant, (due, turn.pace))).collect();
        for (bytes, copy) in copies {
            let (due, pace) = earlier.remove(&copy.tenant).unwrap_or_else(|| {
                let wait =
                    self.host.machine.jitter(opening.min(period)).saturating_sub(opening.min(period) / 2);
                (now + wait, ScrubPace::new(&copy.folder, LONGEST_GAP))
            });
            // Time that has been lost is not made up in a burst.
            let due = due.clamp(now.checked_sub(REVIEW_EVERY).unwrap_or(now), now + period);
            turns.insert((due, copy.tenant), Turn { copy, bytes, pace });
        }
        period
    }

    /// `None` if the copy no longer counts.
    async fn scrub_step(&self, copy: &Copy, healer: &Healer) -> Option<Scrubbed> {
        let (head, folder) = (copy.claimed_head()?, copy.folder.clone());
        let step = move || folder.scrub_on(|cursor| folder.scrub(cursor, STEP_BYTES));
        let error = match self.host.machine.blocking(step).await {
            Ok(step) => {
                self.host.metrics.scrubbed_bytes.inc_by(step.bytes);
                return Some(step);
            }
            Err(error) => error,
        };
        if let Error::Io(_) = error {
            *copy.unreadable_at.lock() = Some(copy.folder.scrubbed_to());
        }
        copy.fault(&error);
        // Fetching the bad bytes alone spares the owner from sending the rest of their segment.
        if let Error::Mismatch(mismatch) = &error {
            let repaired = healer.repair(&head, &copy.folder, &mismatch.wants).await;
            tracing::warn!(tenant = %copy.name, %error, ?repaired, "the scrub found a bad copy");
        }
        None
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
        let check = || self.promised().map_or(Ok(()), |extents| self.folder.check_presence(&extents));
        // The first look can race with the removal of a segment.
        if let Err(error) = check().or_else(|_| check()).and_then(|()| self.check_faults()) {
            self.fault(&error);
        }
    }
}
