//! A mirror's checks on its own disk, which the host may change at any time.
//!
//! A cheap look at the files' lengths notices a rewound or emptied disk in seconds, and a paced read of every
//! byte notices the rest. Either ends the owner's claim, so the copy stops counting until it
//! has been compared again.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use keelbox_chain::{Head, TenantId};
use keelbox_store::{Error, Scrub, ScrubCursor, Scrubbed};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{Holder, copy::Copy};
use crate::heal::Healer;

pub(super) const FAILING: &str = "the disk is failing";

const PRESENCE_EVERY: Duration = Duration::from_secs(4);
const UNEXAMINED_EVERY: Duration = Duration::from_secs(8);
/// The scrub waits this long after a start, and starts no more often than this.
const SCRUB_REST: Duration = Duration::from_secs(20);
/// A pass is paced to take this long if the scrub's share of the disk allows, and may take less at the lowest rate.
const SCRUB_PASS: Duration = Duration::from_secs(45 * 60);
const LOWEST_BYTES_PER_SECOND: u64 = 1 << 20;
/// What opening a folder costs, so that a pass over many small ones is paced too.
const FOLDER_COST_BYTES: u64 = 64 << 10;
/// As an owner's, for each MiB.
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// How often the scrub looks which copies there are, and how large.
const REVIEW_EVERY: Duration = Duration::from_secs(4);

/// The task that scrubs one copy.
struct Scrubbing {
    copy: Arc<Copy>,
    pace: Arc<Mutex<Pace>>,
    task: AbortOnDropHandle<()>,
}

/// A copy's bytes, and the time over which to spread them.
type Pace = (u64, Duration);

impl Holder {
    pub(super) async fn check_presence(self: Arc<Self>) {
        let store = self.host.log.store();
        let (mut losses, mut looked) = (store.losses(), Instant::now());
        for round in 0.. {
            sleep(self.host.machine.jitter(PRESENCE_EVERY)).await;
            let has_lost = losses.borrow_and_update().has_changed();
            let rounds = if has_lost { 1 } else { store.quiet_rounds() as usize };
            let since = mem::replace(&mut looked, Instant::now());
            let is_due = |(number, copy): &(usize, Arc<Copy>)| {
                (number + round).is_multiple_of(rounds) || copy.was_written_since(since)
            };
            let copies = Vec::from_iter(self.kept().into_iter().enumerate().filter(is_due).map(|it| it.1));
            let mut ailments = store.ailments();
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

    /// Files may be put back, or become readable, at any time.
    pub(super) async fn watch_for_unexamined(self: Arc<Self>) {
        let store = self.host.log.store();
        loop {
            sleep(UNEXAMINED_EVERY * store.quiet_rounds()).await;
            let (host, mut copies, mut ailments) = (self.host.clone(), self.kept(), store.ailments());
            copies.retain(|copy| !self.is_ailing(copy));
            let look = move || copies.iter().for_each(|copy| drop(host.find_unexamined(&copy.folder)));
            tokio::select! {
                biased;
                () = self.host.machine.blocking(look) => {}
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
        sleep(self.host.machine.jitter(SCRUB_REST)).await;
        let mut scrubs = BTreeMap::new();
        loop {
            self.review(&mut scrubs, &healer);
            sleep(REVIEW_EVERY * self.host.log.store().quiet_rounds()).await;
        }
    }

    /// Has each copy scrubbed that another host counts on, and no other.
    fn review(self: &Arc<Self>, scrubs: &mut BTreeMap<TenantId, Scrubbing>, healer: &Arc<Healer>) {
        let bytes_of = |copy: &Copy| Some(copy.promised()?.iter().map(|extent| extent.len).sum::<u64>());
        let copies =
            Vec::from_iter(self.kept().into_iter().filter_map(|copy| Some((bytes_of(&copy)?, copy))));
        let time_for = |bytes: u64| Duration::from_secs_f64(bytes as f64 / LOWEST_BYTES_PER_SECOND as f64);
        let rounds = self.host.log.store().quiet_rounds();
        let opening = time_for(FOLDER_COST_BYTES * copies.len() as u64) * rounds;
        let reading = time_for(copies.iter().map(|(bytes, _)| bytes).sum());
        let period = (opening + reading).clamp(SCRUB_REST, SCRUB_PASS);
        let mut earlier = mem::take(scrubs);
        for (bytes, copy) in copies {
            let goes_on = |it: &Scrubbing| Arc::ptr_eq(&it.copy, &copy) && !it.task.is_finished();
            let scrubbing = earlier.remove(&copy.tenant).filter(goes_on).unwrap_or_else(|| {
                let wait =
                    self.host.machine.jitter(opening.min(period)).saturating_sub(opening.min(period) / 2);
                let pace = Arc::new(Mutex::new((bytes, period)));
                let task = self.clone().scrub_copy(copy.clone(), wait, pace.clone(), healer.clone());
                Scrubbing { copy: copy.clone(), pace, task: AbortOnDropHandle::new(tokio::spawn(task)) }
            });
            *scrubbing.pace.lock() = (bytes, period);
            scrubs.insert(copy.tenant, scrubbing);
        }
    }

    /// Ends when the copy no longer counts.
    async fn scrub_copy(
        self: Arc<Self>,
        copy: Arc<Copy>,
        wait: Duration,
        pace: Arc<Mutex<Pace>>,
        healer: Arc<Healer>,
    ) {
        let mut scrub = Scrub::new(&copy.folder, LONGEST_GAP);
        let (mut due, mut ailments) = (Instant::now() + wait, self.host.log.store().ailments());
        loop {
            sleep_until(due).await;
            let began = Instant::now();
            let step = tokio::select! {
                biased;
                _ = ailments.wait_for(|it| it.affect(&copy.name)) => None,
                // What is boxed takes no room between steps.
                step = Box::pin(self.scrub_step(&copy, &scrub, &healer)) => step,
            };
            let Some(step) = step else { return };
            let (bytes, period) = *pace.lock();
            due = began + scrub.gap(began, step, bytes, period);
        }
    }

    /// `None` if the copy no longer counts.
    async fn scrub_step(&self, copy: &Copy, scrub: &Scrub, healer: &Healer) -> Option<Scrubbed> {
        let (earlier_head, folder) = (copy.claimed_head()?, copy.folder.clone());
        let error = match scrub.step(move |cursor| folder.scrub(cursor, Scrub::STEP_BYTES)).await {
            Ok(step) => {
                self.host.metrics.scrubbed_bytes.inc_by(step.bytes);
                return Some(step);
            }
            Err(error) => error,
        };
        // The turn may have been long in coming.
        let head = copy.claimed_head().unwrap_or(earlier_head);
        copy.mend(&head, &error, copy.folder.scrubbed_to(), healer).await;
        None
    }

    /// One pass with no rests, over what the copy has now. `None` if it is found wanting, or its disk hangs.
    pub async fn read_through(&self, tenant: TenantId, healer: &Healer) -> Option<()> {
        let copy = self.copy(tenant)?;
        let (head, extents, mut cursor) =
            (copy.claimed_head()?, Arc::new(copy.promised()?), ScrubCursor::default());
        loop {
            let (folder, extents) = (copy.folder.clone(), extents.clone());
            let read = move || (folder.scrub_held(&extents, &mut cursor, Scrub::STEP_BYTES), cursor);
            let step;
            (step, cursor) = timeout(LONGEST_GAP, self.host.machine.blocking(read)).await.ok()?;
            match step {
                Ok(Scrubbed { done: true, .. }) => return Some(()),
                Ok(_) => {}
                Err(error) => {
                    copy.mend(&head, &error, cursor, healer).await;
                    return None;
                }
            }
        }
    }
}

impl Copy {
    /// Deals with a failed read `at` that place.
    async fn mend(&self, head: &Head, error: &Error, at: ScrubCursor, healer: &Healer) {
        if let Error::Io(_) = error {
            *self.unreadable_at.lock() = Some(at);
        }
        self.fault(error);
        // Fetching the bad bytes alone spares the owner from sending the rest of their segment.
        if let Error::Mismatch(mismatch) = error {
            let repaired = Box::pin(healer.repair(head, &self.folder, &mismatch.wants)).await;
            tracing::warn!(tenant = %self.name, %error, ?repaired, "the scrub found a bad copy");
        }
    }

    /// Blocking. Fails while the disk will not read the place at which the scrub has stopped. A comparison reads nothing.
    pub(super) fn check_readable(&self) -> Result<(), Error> {
        let Some(mut cursor) = self.unreadable_at.lock().clone() else { return Ok(()) };
        self.folder.scrub(&mut cursor, Scrub::STEP_BYTES)?;
        *self.unreadable_at.lock() = None;
        Ok(())
    }

    /// Blocking.
    fn check_presence(&self) {
        let check = || self.promised().map_or(Ok(()), |extents| self.folder.check_presence(&extents));
        // The first look can race with the removal of a segment.
        if let Err(error) = check().or_else(|_| check()).and_then(|()| self.check_faults()) {
            self.host.log.store().note_loss();
            self.fault(&error);
        }
    }
}
