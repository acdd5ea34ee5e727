//! A generation's background work: checkpoints, cleaning, and removing what anchors have left behind.

use std::{pin::pin, sync::Arc, time::Duration};

use keelbox_chain::{Head, SegmentId};
use keelbox_machine::Backoff;
use keelbox_region::{Chore, Error as RegionError};
use keelbox_shares::contain;
use keelbox_store::{Turn, Work};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::serving::Serving;

/// The pause after a step that wrote, in which commits have the disks of all the copies to themselves.
const STEP_REST: Duration = Duration::from_millis(2);
/// A step that takes longer than this gives its turn to other tenants.
const STEP_TURN: Duration = Duration::from_millis(500);
/// The pause after a chore that found the disk full.
const FULL_DISK_PAUSE: Duration = Duration::from_secs(1);
/// The least time between two looks at a region that has just had a chore. Others are looked at less often.
const LOOK_GAP: Duration = Duration::from_millis(5);
/// The most time between two looks at a region whose writers are held or turned away, or that has uploads which may be
/// abandoned. Those publish nothing.
const WAITING_GAP: Duration = Duration::from_millis(100);
/// With the usual limits, regions are looked at on this beat. Other timers that each tenant has keep to it too.
pub(crate) const BEAT: Duration = Duration::from_millis(50);

pub(crate) async fn run(serving: Arc<Serving>) {
    let env = &serving.env;
    let (mut strays, mut is_waiting, mut busy_until) = (true, false, Instant::now());
    let mut idle_at = Instant::now() + env.machine.jitter(env.limits.idle);
    loop {
        let look_at = if is_waiting { idle_at.min(Instant::now() + WAITING_GAP) } else { idle_at };
        let has_published = tokio::select! {
            biased;
            published = timeout_at(look_at, serving.published.notified()) => published.is_ok(),
            // Nothing may be published until those are cleaned away.
            () = serving.shipper.finds_unreadable() => false,
        };
        let idle = !has_published && Instant::now() >= idle_at;
        if has_published {
            serving.written.notify_one();
        }
        remove_dead(&serving).await;
        let is_full = serving.note_room();
        // Not at once, so that a fleet's boot does not share the disks with this.
        if strays && (idle || serving.began.elapsed() > env.limits.idle) {
            strays = false;
            Box::pin(remove_strays(&serving)).await;
        }
        // Without a mirror, the commit that ends a chore could not be anchored, and reads would wait for it. One
        // that drops all that a mirror lacks can be.
        let unreadable = serving.shipper.take_unreadable();
        // What is boxed takes no room in the task of an idle tenant.
        let frees_a_mirror = !unreadable.is_empty() && Box::pin(condemn(&serving, unreadable)).await;
        let may_begin = frees_a_mirror || serving.can_publish();
        if let Some(chore) = may_begin.then(|| serving.region.chore(idle).map(Box::new)).flatten() {
            Box::pin(see_through(&serving, chore, frees_a_mirror)).await;
            busy_until = Instant::now() + env.limits.idle / 10;
        }
        serving.gauge_load();
        let holds_writers = is_full || serving.region.holds_writers();
        is_waiting = holds_writers || serving.region.has_uploads();
        if holds_writers || Instant::now() < busy_until {
            sleep(LOOK_GAP).await;
        } else {
            sleep_until(beat_after(env.started, LOOK_GAP.max(env.limits.idle / 200), Instant::now())).await;
        }
        if has_published || idle {
            let is_at_rest = idle && may_begin && !is_waiting && busy_until < idle_at;
            let rounds = if is_at_rest { env.store.files().quiet_rounds() } else { 1 };
            idle_at = Instant::now() + env.machine.jitter(env.limits.idle * rounds);
        }
    }
}

/// The first multiple of `period` from `origin` that is after `moment`. All that sleep until then share one wake-up.
pub(crate) fn beat_after(origin: Instant, period: Duration, moment: Instant) -> Instant {
    moment + period - Duration::from_nanos(((moment - origin).as_nanos() % period.as_nanos()) as u64)
}

/// Whether the next chore will clean away the segments whose bad bytes keep a mirror from becoming whole.
async fn condemn(serving: &Serving, segments: Vec<SegmentId>) -> bool {
    let region = serving.region.clone();
    let condemn = move || contained(|| segments.into_iter().try_for_each(|segment| region.condemn(segment)));
    let Err(error) = serving.env.machine.blocking(condemn).await else { return true };
    let _ = serving.recover(error).await;
    false
}

async fn see_through(serving: &Arc<Serving>, mut chore: Box<Chore>, frees_a_mirror: bool) {
    if frees_a_mirror {
        chore.sweep_to_the_end();
    }
    match perform(serving, chore).await {
        Ok(()) => serving.signal.raise(),
        Err(RegionError::DiskFull) => sleep(FULL_DISK_PAUSE).await,
        Err(error @ RegionError::Io(_)) => serving.fail(serving.env.disk_error(serving.folder.name(), error)),
        Err(error) => drop(serving.recover(error).await),
    }
}

async fn perform(serving: &Arc<Serving>, mut chore: Box<Chore>) -> Result<(), RegionError> {
    let env = &serving.env;
    let mut syncing = None;
    loop {
        let turns = (turn_at_the_disk(serving).await, env.chores.acquire().await);
        let step;
        (step, chore) =
            in_turn(turns, STEP_TURN, env.machine.blocking(move || (contained(|| chore.step()), chore)))
                .await;
        let step = step?;
        let wrote = !step.chunks.is_empty();
        serving.shipper.bulk(step.chunks).await;
        // One sync runs beside the steps, and none outlasts them.
        if let Some(earlier) = syncing.take_if(|_| step.done || step.unsynced.is_some()) {
            earlier.await;
        }
        if step.done {
            break;
        }
        if let Some(unsynced) = step.unsynced {
            syncing = Some(env.machine.blocking(move || unsynced.sync()));
        }
        remove_dead(serving).await;
        serving.note_room();
        if wrote && !serving.region.is_pressed() {
            sleep(STEP_REST).await;
        }
    }
    // Otherwise the next commit, with its waiting clients, would queue behind these bytes.
    serving.shipper.settle().await;
    // Every read rests on the tree, so that takes in no commit which may never be anchored.
    while serving.head.lock().version().number < chore.folded() {
        sleep(STEP_REST).await;
    }
    contained(|| {
        serving.region.finish(*chore);
        Ok(())
    })
}

/// A chore that writers will soon wait for, or that keeps the disk from filling, does not wait for the budget.
async fn turn_at_the_disk(serving: &Serving) -> Option<Turn> {
    let (mut turn, mut looks) =
        (pin!(serving.env.store.budget().turn(Work::Chore)), Backoff::new(LOOK_GAP, WAITING_GAP));
    while !serving.region.is_pressed() {
        if let Ok(turn) = timeout(looks.pause(), &mut turn).await {
            return Some(turn);
        }
    }
    None
}

/// A panic in a region's background work ends that generation, as a failed disk would, and not the process.
pub(crate) fn contained<T>(work: impl FnOnce() -> Result<T, RegionError>) -> Result<T, RegionError> {
    contain(work).unwrap_or_else(|panicked| Err(RegionError::Io(panicked.to_string())))
}

/// Awaits `job`, holding `turn` for no longer than `limit`, so that a hung region delays only itself.
pub(crate) async fn in_turn<T>(turn: impl Send, limit: Duration, job: impl Future<Output = T>) -> T {
    let mut job = pin!(job);
    if let Ok(done) = timeout(limit, &mut job).await {
        return done;
    }
    drop(turn);
    job.await
}

async fn remove_dead(serving: &Arc<Serving>) {
    let published = serving.head.lock().version().number;
    for dead in serving.region.published(published) {
        serving.shipper.release(&[dead]);
        remove(serving, move |serving, head| serving.env.mirrors.release(head, &[dead])).await;
    }
}

/// Gives up what older generations left and this one's first version does not need.
async fn remove_strays(serving: &Arc<Serving>) {
    // Tenants that booted together come here together, and would each start a thread.
    let turn = serving.env.chores.acquire().await;
    let removal =
        remove(serving, |serving, head| serving.env.mirrors.release_strays(head, &serving.first_needs));
    in_turn(turn, STEP_TURN, removal).await;
}

async fn remove(
    serving: &Arc<Serving>,
    job: impl FnOnce(&Serving, &Head) -> Result<(), keelbox_store::Error> + Send + 'static,
) {
    let (owned, head) = (serving.clone(), serving.head.lock().clone());
    // What cannot be removed now is a stray to the next generation.
    if let Err(error) = serving.env.machine.blocking(move || job(&owned, &head)).await {
        tracing::warn!(tenant = %serving.head.lock().descriptor().name, %error, "cannot remove a segment");
    }
}
