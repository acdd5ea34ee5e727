//! Processor time, in slices.
//!
//! A tenant's task needs a slot for each poll, and there is one slot fewer than there are worker threads. While
//! slots are free this costs a lock and no wake-up. When they are not, tasks wait here rather than in the
//! runtime's queues, and each slot that comes free goes to the tenant that has had the least time.
//!
//! Work that cannot be cut into slices runs on other threads, one piece for each tenant at a time.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    pin::{Pin, pin},
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedMutexGuard, Semaphore, oneshot},
    task::JoinHandle,
    time::Instant,
};

use crate::{Panicked, Share, contain};

/// How long a task runs before [`pause`] lets others in.
const SLICE: Duration = Duration::from_micros(500);
/// Enough for a handshake and a login. A task goes ahead of its tenant's older ones for so long, so that a new
/// connection does not wait behind strangers who keep trying.
const YOUNG_POLLS: u32 = 16;

thread_local! {
    /// When the slice that this thread is running began.
    static SLICE_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Lets other tasks run if this one has used up its slice. Call it often in a long loop: it is nearly free.
pub async fn pause() {
    if SLICE_BEGAN.get().is_some_and(|began| began.elapsed() > SLICE) {
        tokio::task::yield_now().await;
    }
}

pub(crate) struct Processor {
    state: Mutex<State>,
    /// Threads for long work.
    long: Arc<Semaphore>,
}

#[derive(Default)]
struct State {
    free_slots: usize,
    /// The time of the tenant served last. One that has been idle starts from here, so it cannot save time up.
    clock_nanos: u64,
    /// The tenants that have tasks waiting, by their time when it was last looked at, and their ids.
    order: BTreeMap<(u64, u64), Share>,
    waiting: BTreeMap<u64, Queue>,
}

/// One tenant's waiting tasks: those that have only just begun, and then the others.
type Queue = [VecDeque<oneshot::Sender<Slot>>; 2];

/// The right to run one poll.
struct Slot(Option<Share>);

impl Processor {
    pub fn new(workers: usize) -> Self {
        let state = State { free_slots: (workers - 1).max(1), ..State::default() };
        Self { state: Mutex::new(state), long: Arc::new(Semaphore::new(workers.div_ceil(2))) }
    }
}

impl State {
    /// The longest-waiting task of the tenant that has had the least time.
    fn next(&mut self) -> Option<(Share, oneshot::Sender<Slot>)> {
        loop {
            let ((noted, id), share) = self.order.pop_first()?;
            let used = share.0.used_nanos.load(Relaxed);
            if used > noted && self.order.first_key_value().is_some_and(|((other, _), _)| *other < used) {
                self.order.insert((used, id), share);
                continue;
            }
            self.clock_nanos = self.clock_nanos.max(used);
            let queue = self.waiting.get_mut(&id).expect("a tenant in the order has a queue");
            let task = queue.iter_mut().find_map(VecDeque::pop_front).expect("a queue is never empty");
            if queue.iter().all(VecDeque::is_empty) {
                self.waiting.remove(&id);
            } else {
                self.order.insert((used, id), share.clone());
            }
            return Some((share, task));
        }
    }
}

impl Slot {
    fn take(share: Share, is_young: bool) -> Result<Self, oneshot::Receiver<Self>> {
        let mut state = share.0.host.processor.state.lock();
        // A slice behind the clock, so that a quiet tenant goes ahead of all the busy ones.
        let floor = state.clock_nanos.saturating_sub(SLICE.as_nanos() as u64);
        let used = share.0.used_nanos.fetch_max(floor, Relaxed).max(floor);
        if state.free_slots > 0 {
            state.free_slots -= 1;
            drop(state);
            return Ok(Self(Some(share)));
        }
        let (grant, granted) = oneshot::channel();
        let queue = state.waiting.entry(share.0.id).or_default();
        queue[usize::from(!is_young)].push_back(grant);
        if queue.iter().map(VecDeque::len).sum::<usize>() == 1 {
            state.order.insert((used, share.0.id), share.clone());
        }
        Err(granted)
    }

    fn run<T>(self, work: impl FnOnce() -> T) -> Result<T, Panicked> {
        let began = Instant::now();
        SLICE_BEGAN.set(Some(began));
        let result = contain(work);
        SLICE_BEGAN.set(None);
        if let Some(share) = &self.0 {
            share.0.used_nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
        }
        result
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let Some(share) = self.0.take() else { return };
        loop {
            let mut state = share.0.host.processor.state.lock();
            let Some((next, task)) = state.next() else {
                // Time that nobody else wanted is not held against the tenant.
                state.clock_nanos = state.clock_nanos.max(share.0.used_nanos.load(Relaxed));
                state.free_slots += 1;
                return;
            };
            drop(state);
            match task.send(Self(Some(next))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

/// Runs `work` in slots that `payer` pays for. It must be a whole task: a slot that is granted to a future
/// that nobody polls would be lost.
pub(crate) async fn in_slices<F: Future>(payer: impl Fn() -> Share, work: F) -> Result<F::Output, Panicked> {
    let mut work = pin!(work);
    let (mut queued, mut polls) = (None, 0_u32);
    poll_fn(|context| {
        let slot = match queued.take().map_or_else(|| Slot::take(payer(), polls < YOUNG_POLLS), Err) {
            Ok(slot) => slot,
            Err(granted) => {
                let slot = ready!(Pin::new(queued.insert(granted)).poll(context));
                queued = None;
                slot.expect("the scheduler outlives its tasks")
            }
        };
        polls = polls.saturating_add(1);
        match slot.run(|| work.as_mut().poll(context)) {
            Ok(poll) => poll.map(Ok),
            Err(panicked) => Poll::Ready(Err(panicked)),
        }
    })
    .await
}

/// A tenant's turn at long work.
pub struct LongTurn {
    share: Share,
    _turn: OwnedMutexGuard<()>,
}

impl Share {
    /// Starts a task whose processor time is this tenant's, and whose panic ends only itself.
    pub fn spawn<F>(&self, work: F) -> JoinHandle<Result<F::Output, Panicked>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let share = self.clone();
        tokio::spawn(in_slices(move || share.clone(), work))
    }

    /// Runs a job that may take longer than a slice. It must not wait for the disk or the network.
    pub async fn compute<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Panicked> {
        Arc::new(self.long_turn().await).compute(job).await
    }

    /// Waits until the tenant has no other long work.
    pub async fn long_turn(&self) -> LongTurn {
        LongTurn { share: self.clone(), _turn: self.0.long_turn.clone().lock_owned().await }
    }
}

impl LongTurn {
    /// [`Share::compute`], within this turn. The job keeps the turn even if the future is dropped.
    pub async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Panicked> {
        let host = &self.share.0.host;
        let held = (self.clone(), host.processor.long.clone().acquire_owned().await);
        host.machine.blocking(move || (contain(job), drop(held)).0).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use keelbox_machine::Machine;

    use super::*;
    use crate::Shares;

    fn shares() -> Shares {
        Shares::new(Machine::os(), 1 << 20)
    }

    #[tokio::test]
    async fn a_quiet_tenant_goes_ahead_of_a_thousand_tasks_of_a_busy_one() {
        let shares = shares();
        let (busy, quiet) = (shares.of("busy"), shares.of("quiet"));
        let running = Slot::take(busy.clone(), false).ok().unwrap();
        let mut crowd: Vec<_> = (0..1000).map(|_| Slot::take(busy.clone(), false).err().unwrap()).collect();
        let mut late = Slot::take(quiet, false).err().unwrap();
        busy.0.used_nanos.fetch_add(1000, Relaxed);
        drop(running);
        assert!(crowd[0].try_recv().is_err());
        drop(late.try_recv().unwrap());
        assert!(crowd[0].try_recv().is_ok());
        drop(crowd);
        assert!(Slot::take(busy, false).is_ok(), "the slots of dropped tasks come back");
    }

    #[tokio::test]
    async fn a_new_connection_goes_ahead_of_strangers_who_keep_trying() {
        let strangers = shares().of("strangers");
        let running = Slot::take(strangers.clone(), false).ok().unwrap();
        let _crowd: Vec<_> = (0..1000).map(|_| Slot::take(strangers.clone(), false)).collect();
        let mut new = Slot::take(strangers, true).err().unwrap();
        drop(running);
        assert!(new.try_recv().is_ok());
    }

    #[tokio::test]
    async fn time_that_nobody_else_wanted_is_not_held_against_a_tenant() {
        let shares = shares();
        let (early, late) = (shares.of("early"), shares.of("late"));
        let alone = Slot::take(early.clone(), false).ok().unwrap();
        early.0.used_nanos.fetch_add(60_000_000_000, Relaxed);
        drop(alone);
        let running = Slot::take(late.clone(), false).ok().unwrap();
        let (_more, mut waiting) = (Slot::take(late.clone(), false), Slot::take(early, false).err().unwrap());
        late.0.used_nanos.fetch_add(2 * SLICE.as_nanos() as u64, Relaxed);
        drop(running);
        assert!(waiting.try_recv().is_ok());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn tenants_never_take_the_last_worker() {
        let share = shares().of("greedy");
        let (finish, finished) = mpsc::channel();
        let finished = Arc::new(Mutex::new(finished));
        let (began, mut has_begun) = tokio::sync::mpsc::unbounded_channel();
        let hog = |_| {
            let (began, finished) = (began.clone(), finished.clone());
            share
                .spawn(async move { (began.send(()), finished.lock().recv_timeout(Duration::from_secs(30))) })
        };
        let hogs: Vec<_> = (0..8).map(hog).collect();
        has_begun.recv().await;
        tokio::spawn(async move { (0..8).try_for_each(|_| finish.send(())) });
        for hog in hogs {
            assert_eq!(hog.await.unwrap(), Ok((Ok(()), Ok(()))));
        }
    }

    #[tokio::test]
    async fn a_panic_ends_its_own_work_and_frees_its_slot() {
        let share = shares().of("buggy");
        assert_eq!(share.spawn(async { panic!("a bug") }).await.unwrap(), Err::<(), _>(Panicked));
        assert_eq!(share.compute(|| panic!("a bug")).await, Err::<(), _>(Panicked));
        assert_eq!((share.spawn(async { 1 }).await.unwrap(), share.compute(|| 2).await), (Ok(1), Ok(2)));
    }
}
