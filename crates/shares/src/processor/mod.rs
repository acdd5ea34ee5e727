//! Processor time, in slices.
//!
//! A tenant's task is not polled by the runtime. When it is woken it joins one [`Queue`], from which a few
//! **runners** take tasks and poll them. The runners are tasks of the runtime, one fewer than its worker threads. So
//! the runtime's own queues stay short whatever the load, and one thread is always left for the rest of the host.

mod credit;
mod flood;
#[cfg(test)]
mod interleavings;
mod long;
mod overdue;
mod queue;

use std::{
    cell::Cell,
    future::poll_fn,
    mem,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
#[cfg(not(test))]
use keelbox_machine::QueueLock;
use keelbox_machine::in_crew;
#[cfg(not(test))]
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    task::{
        JoinHandle,
        coop::{consume_budget, has_budget_remaining},
        yield_now,
    },
    time::Instant,
};

pub use self::flood::is_flooded;
#[cfg(test)]
use self::interleavings::{Mutex, Mutex as QueueLock};
pub(crate) use self::{credit::Credit, long::Lane, overdue::await_next_turn, queue::Age};
use self::{
    credit::Terms,
    flood::{Flood, IS_FLOODED},
    overdue::{Claim, Visit},
    queue::{Place, Queue, Turn},
};
pub use self::{
    long::{Length, LongTurn},
    overdue::{Leeway, OVERDUE, claim_overdue_turn, take_leeway, woken},
    queue::Rush,
};
use crate::{Panicked, Share, contain, lobby::Source};

/// How long a task runs before [`pause`] lets others in.
const SLICE: Duration = Duration::from_micros(500);
/// The most that a slice counts for. One that seems longer has met a pause of the host, and its tenant would wait until every other
/// had had as much.
const LONGEST_SLICE: Duration = Duration::from_millis(10);
/// How long a runner goes from task to task before it yields. What they have woken, such as the committer, is next on
/// its thread.
const RUN: Duration = Duration::from_micros(100);
/// A task that wakes itself, as an HTTP connection does for a request's body, is polled again at once while its slice
/// is short. At the back of the queue, its memory would leave the processor's cache.
const POLLS_PER_SLICE: usize = 4;
/// Enough for a handshake and a login. A task goes ahead of its tenant's older ones for so long, so that a new
/// connection does not wait behind strangers who keep trying.
const YOUNG_POLLS: u32 = 16;
/// A task that gets less than one of so many parts of a thread [is crowded](is_crowded). Fewer empty full sockets within a second or two.
const CROWD: usize = 8;

thread_local! {
    /// When the slice that this thread is running began.
    static SLICE_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The task that this thread is running is to count as polled so often.
    static NEW_AGE: Cell<Option<u32>> = const { Cell::new(None) };
    static IS_CROWDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether the host is overloaded, and the running task gets only a small part of a thread. Another tenant counts as one rival,
/// however many tasks it has.
pub fn is_crowded() -> bool {
    IS_CROWDED.get()
}

/// The running task has waited, outside the scheduler, in an overloaded line of so many for one thread.
pub fn note_crowd(crowd: usize) {
    if crowd >= CROWD && SLICE_BEGAN.get().is_some() {
        IS_CROWDED.set(true);
    }
}

/// The running task no longer goes ahead of older ones.
pub(crate) fn grow_old() {
    NEW_AGE.set(Some(YOUNG_POLLS));
}

fn is_slice_over() -> bool {
    SLICE_BEGAN.get().is_some_and(|began| {
        began.elapsed() > if overdue::is_overdue() { overdue::SHORT_SLICE } else { SLICE }
    })
}

/// Lets other tasks run if this one has used up its slice. Call it often in a long loop: it is nearly free.
pub async fn pause() {
    if is_slice_over() {
        grow_old();
        yield_now().await;
    }
}

/// [`pause`] for a task that does what others of its tenant's have spent their turns to hand it. It lets other tenants in, and
/// stays ahead of its own tenant's older tasks.
pub async fn pause_in_front() {
    if is_slice_over() {
        NEW_AGE.set(Some(0));
        yield_now().await;
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Processor(Arc<QueueLock<State>>);

struct State {
    /// `None` once the runtime has shut down.
    ready: Option<Queue<Arc<Task>>>,
    /// The runners that have nothing to do. The last one is woken first, as its thread may still be awake.
    idle: Vec<Waker>,
    /// One has been woken, and none has looked at the queue since its rest. It will wake the next if it leaves any task.
    is_one_coming: bool,
    /// See [`Processor::take_waits`].
    waits: (u64, Duration),
}

impl State {
    fn call_runner(&mut self) -> Option<Waker> {
        let is_needed = !self.is_one_coming && self.ready.as_ref().is_some_and(|ready| !ready.is_empty());
        self.idle.pop_if(|_| is_needed).inspect(|_| self.is_one_coming = true)
    }
}

impl Processor {
    /// Starts the runners on the current runtime.
    pub fn start(workers: usize) -> Self {
        let state = State {
            ready: Some(Queue::new(Instant::now())),
            idle: Vec::new(),
            is_one_coming: false,
            waits: Default::default(),
        };
        let processor = Self(Arc::new(QueueLock::new(state)));
        let runners = (workers - 1).max(1);
        for _ in 0..runners {
            let mut runner = Runner::new(&processor);
            runner.least_crowd = CROWD * runners;
            tokio::spawn(in_crew(runner.run()));
        }
        processor
    }

    /// The turns since the last call, and the sum of their waits in the queue.
    pub fn take_waits(&self) -> (u64, Duration) {
        mem::take(&mut self.0.lock().waits)
    }

    /// Returns the runner to wake.
    fn push(
        &self,
        payer: &Share,
        task: Arc<Task>,
        at: (Age, Option<Place>),
        claim: Option<Claim>,
    ) -> Option<Waker> {
        let now = Instant::now();
        let mut state = self.0.lock();
        state.ready.as_mut()?.push_at(
            payer,
            task,
            at,
            claim.map(|claim| claim.due(now)).unwrap_or_default(),
            now,
        );
        state.call_runner()
    }
}

struct Runner {
    processor: Processor,
    /// The last turn, until it is counted: who pays, how long it took, its weight and its terms.
    last: Option<(Share, Duration, u64, Terms)>,
    /// How long it has run since it last gave its thread up.
    busy: Duration,
    is_idle: bool,
    least_crowd: usize,
    flood: Flood,
}

impl Runner {
    fn new(processor: &Processor) -> Self {
        Self {
            processor: processor.clone(),
            last: None,
            busy: Duration::ZERO,
            is_idle: false,
            least_crowd: CROWD,
            flood: Flood::default(),
        }
    }

    async fn run(mut self) {
        loop {
            match poll_fn(|context| self.poll_next(context)).await {
                Some(turn) => self.give(turn).await,
                None => yield_now().await,
            }
            // The tasks spend this runner's budget, and can do nothing once it is gone.
            consume_budget().await;
            if !has_budget_remaining() {
                yield_now().await;
            }
        }
    }

    /// Runs a task until it waits, or its turn is over. Between two slices the host's own tasks may have the thread.
    async fn give(
        &mut self,
        Turn { task, woken, leeway, place, weight, terms, crowd, tenants }: Turn<Arc<Task>>,
    ) {
        let (mut took, is_flooded) = (Duration::ZERO, self.flood.note(tenants >= self.least_crowd));
        while let Some(slice) = task.run_slice((woken, leeway), crowd >= self.least_crowd, is_flooded) {
            (took, self.busy) = (took + slice.took, self.busy + slice.took);
            // It was stopped, and did not stop of its own accord.
            let was_cut_off = slice.took > SLICE || !has_budget_remaining();
            if !(was_cut_off && slice.may_go_on && took < terms.length() && task.take_wake()) {
                self.last = Some((slice.payer, took, weight, terms));
                return task.end_turn(place);
            }
            self.busy = Duration::ZERO;
            yield_now().await;
        }
    }

    /// The next turn, or `None` if there is one and this runner should yield first.
    fn poll_next(&mut self, context: &Context) -> Poll<Option<Turn<Arc<Task>>>> {
        let (last, now) = (self.last.take(), Instant::now());
        let mut state = self.processor.0.lock();
        let State { ready: Some(ready), idle, is_one_coming, waits } = &mut *state else {
            return Poll::Pending;
        };
        if let Some((payer, took, weight, terms)) = &last {
            ready.note_ran(payer, *took, *weight, *terms, now);
        }
        if mem::take(&mut self.is_idle) {
            // The runtime may poll a task that nobody has woken.
            idle.retain(|runner| !runner.will_wake(context.waker()));
            *is_one_coming = false;
        }
        if ready.is_empty() {
            idle.push(context.waker().clone());
            (self.busy, self.is_idle) = (Duration::ZERO, true);
            return Poll::Pending;
        } else if self.busy > RUN {
            self.busy = Duration::ZERO;
            return Poll::Ready(None);
        }
        let next = ready.pop(now);
        next.iter().for_each(|turn| *waits = (waits.0 + 1, waits.1 + (now - turn.woken)));
        let called = state.call_runner();
        drop(state);
        called.into_iter().for_each(Waker::wake);
        Poll::Ready(next)
    }
}

impl Drop for Runner {
    /// The queue and its tasks refer to each other.
    fn drop(&mut self) {
        let ready = self.processor.0.lock().ready.take();
        drop(ready);
    }
}

struct Task {
    /// What it is once it is young no more. An usher never is.
    last_age: Age,
    standing: Mutex<Standing>,
    /// `None` once it has ended.
    work: Mutex<Option<Work>>,
}

struct Work {
    future: BoxFuture<'static, ()>,
    payer: Share,
    /// Asked after each poll, since a stranger's task can become a tenant's.
    next_payer: Box<NextPayer>,
}

/// Given the last payer, it names another if that has changed.
type NextPayer = dyn Fn(&Share) -> Option<Share> + Send;

struct Standing {
    stage: Stage,
    payer: Share,
    polls: u32,
    claim: Option<Claim>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asleep,
    /// In the queue, or ended. Waking it does nothing.
    Queued,
    Running,
    WokenWhileRunning,
}

struct Slice {
    payer: Share,
    took: Duration,
    /// The task has not ended, and has the same payer.
    may_go_on: bool,
}

impl Task {
    /// `None` if it has been dropped. Until [`Task::end_turn`], waking it does not queue it.
    fn run_slice(
        self: &Arc<Self>,
        (woken, leeway): (Instant, Leeway),
        is_crowded: bool,
        is_flooded: bool,
    ) -> Option<Slice> {
        let mut held = self.work.lock();
        let work = held.as_mut()?;
        self.standing.lock().stage = Stage::Running;
        let (began, waker) = (Instant::now(), Waker::from(self.clone()));
        SLICE_BEGAN.set(Some(began));
        NEW_AGE.set(None);
        IS_CROWDED.set(is_crowded);
        IS_FLOODED.set(is_flooded);
        Visit::begin(woken, leeway);
        let mut poll = || work.future.poll_unpin(&mut Context::from_waker(&waker)).is_ready();
        let mut is_over = poll();
        for _ in 1..POLLS_PER_SLICE {
            if is_over || began.elapsed() > RUN || !self.take_wake() {
                break;
            }
            is_over = poll();
        }
        SLICE_BEGAN.set(None);
        IS_CROWDED.set(false);
        IS_FLOODED.set(false);
        let (took, payer, visit) = (began.elapsed().min(LONGEST_SLICE), work.payer.clone(), Visit::end());
        let next_payer = (work.next_payer)(&work.payer).inspect(|next| work.payer = next.clone());
        held.take_if(|_| is_over);
        drop(held);

        let may_go_on = !is_over && next_payer.is_none();
        let mut standing = self.standing.lock();
        if let Some(next) = next_payer {
            standing.payer = next;
        }
        standing.polls = NEW_AGE.get().unwrap_or(standing.polls.saturating_add(1));
        standing.claim = visit.claim;
        if is_over {
            standing.stage = Stage::Queued;
        } else if visit.was_held_back {
            standing.stage = Stage::WokenWhileRunning;
        }
        Some(Slice { payer, took, may_go_on })
    }

    /// It goes back to its `place`, if it has one and has been woken.
    fn end_turn(self: Arc<Self>, place: Option<Place>) {
        let mut standing = self.standing.lock();
        let stage = standing.stage;
        if stage != Stage::Queued {
            standing.stage = Stage::Asleep;
        }
        drop(standing);
        if stage == Stage::WokenWhileRunning {
            self.wake_at(place);
        }
    }

    fn wake_at(self: &Arc<Self>, place: Option<Place>) {
        let mut standing = self.standing.lock();
        match standing.stage {
            Stage::Asleep => standing.stage = Stage::Queued,
            Stage::Running => {
                standing.stage = Stage::WokenWhileRunning;
                return;
            }
            Stage::Queued | Stage::WokenWhileRunning => return,
        }
        let age = match self.last_age {
            Age::Old(_) if standing.polls < YOUNG_POLLS => Age::Young,
            age => age,
        };
        let processor = &standing.payer.0.host.processor;
        let runner = processor.push(&standing.payer, self.clone(), (age, place), standing.claim);
        drop(standing);
        runner.into_iter().for_each(Waker::wake);
    }

    /// Whether it has been woken since its last poll began. The caller must then poll it again.
    fn take_wake(&self) -> bool {
        mem::replace(&mut self.standing.lock().stage, Stage::Running) == Stage::WokenWhileRunning
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.wake_at(None);
    }
}

/// Ends a task when it is dropped. Whatever could wake the task refers to it, so counting references would not.
struct Owner(Arc<Task>);

impl Drop for Owner {
    fn drop(&mut self) {
        let work = self.0.work.lock().take();
        drop(work);
    }
}

/// Starts `work` in slices that `payer` pays for, until there is a `next_payer`. Dropping the result ends it.
pub(crate) fn in_slices<P, F>(
    payer: &Share,
    next_payer: P,
    last_age: Age,
    work: F,
) -> impl Future<Output = Result<F::Output, Panicked>> + Send + use<P, F>
where
    P: Fn(&Share) -> Option<Share> + Send + 'static,
    F: Future<Output: Send> + Send + 'static,
{
    let (done, outcome) = oneshot::channel();
    // Boxed first, since an async block would keep two copies of it.
    let mut work = Box::pin(work);
    let future = async move {
        let contained = poll_fn(|context| match contain(|| work.as_mut().poll(context)) {
            Ok(poll) => poll.map(Ok),
            Err(panicked) => Poll::Ready(Err(panicked)),
        });
        let outcome = contained.await;
        drop(work);
        // Nobody need wait for it.
        let _ = done.send(outcome);
    };
    let payer = next_payer(payer).unwrap_or_else(|| payer.clone());
    let task = Arc::new(Task {
        last_age,
        standing: Mutex::new(Standing { stage: Stage::Asleep, payer: payer.clone(), polls: 0, claim: None }),
        work: Mutex::new(Some(Work { future: future.boxed(), payer, next_payer: Box::new(next_payer) })),
    });
    task.clone().wake();
    let owner = Owner(task);
    async move {
        let outcome = outcome.await.expect("only its owner drops a task that has not ended");
        drop(owner);
        outcome
    }
}

impl Share {
    /// Starts a task whose processor time is this tenant's, and whose panic ends only itself.
    pub fn spawn<F>(&self, work: F) -> JoinHandle<Result<F::Output, Panicked>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        tokio::spawn(self.run(work))
    }

    /// The same for a caller that waits for the result, which then passes through no other thread. Dropping this ends the work.
    pub fn run<F>(&self, work: F) -> impl Future<Output = Result<F::Output, Panicked>> + Send + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        in_slices(self, |_| None, Age::Old(Source::default()), work)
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

    #[tokio::test(start_paused = true)]
    async fn a_task_that_wakes_itself_goes_on_for_a_few_polls_and_then_lets_others_in() {
        let (share, order) = (shares().of("tenant"), Arc::new(Mutex::new(String::new())));
        let restless = |name: char| {
            let (order, mut polls) = (order.clone(), 0);
            share.spawn(poll_fn(move |context| {
                order.lock().push(name);
                polls += 1;
                context.waker().wake_by_ref();
                if polls == 6 { Poll::Ready(()) } else { Poll::Pending }
            }))
        };
        for task in ['a', 'b'].map(restless) {
            task.await.unwrap().unwrap();
        }
        assert_eq!(*order.lock(), "aaaabbbbaabb");
    }

    #[tokio::test(start_paused = true)]
    async fn each_turns_wait_in_the_queue_is_counted_once() {
        let shares = shares();
        let tasks = [(); 2].map(|()| shares.of("tenant").run(async {}));
        tokio::time::advance(Duration::from_millis(7)).await;
        futures::future::join_all(tasks).await;
        assert_eq!(shares.take_waits(), (2, Duration::from_millis(14)));
        assert_eq!(shares.take_waits(), (0, Duration::ZERO));
    }

    #[tokio::test]
    async fn a_panic_ends_its_own_work_and_frees_its_slot() {
        let share = shares().of("buggy");
        assert_eq!(share.spawn(async { panic!("a bug") }).await.unwrap(), Err::<(), _>(Panicked));
        assert_eq!(share.compute(|| panic!("a bug")).await, Err::<(), _>(Panicked));
        assert_eq!((share.spawn(async { 1 }).await.unwrap(), share.compute(|| 2).await), (Ok(1), Ok(2)));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn no_wake_up_is_lost_between_tasks_on_several_threads() {
        let shares = shares();
        let pair = |number: usize| {
            let ((ping, mut pinged), (pong, mut ponged)) =
                (tokio::sync::mpsc::channel(1), tokio::sync::mpsc::channel(1));
            shares.of("server").spawn(async move {
                while let Some(count) = pinged.recv().await {
                    pong.send(count + 1).await.unwrap();
                }
            });
            shares.of(&(number % 3).to_string()).spawn(async move {
                let mut count = 0;
                for _ in 0..2000 {
                    ping.send(count).await.unwrap();
                    count = ponged.recv().await.unwrap();
                }
                count
            })
        };
        for client in (0..16).map(pair).collect::<Vec<_>>() {
            assert_eq!(client.await.unwrap(), Ok(2000));
        }
    }

    #[test]
    fn a_task_is_dropped_when_it_is_aborted_or_its_runtime_ends() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let held = Arc::new(());
        runtime.block_on(async {
            let share = shares().of("tenant");
            let sleeper = |held: Arc<()>| async move {
                // It holds its own waker, as a socket would.
                let (_sender, receiver) = oneshot::channel::<()>();
                let _ = receiver.await;
                drop(held);
            };
            let [aborted, _left] = [(); 2].map(|()| share.spawn(sleeper(held.clone())));
            share.spawn(async {}).await.unwrap().unwrap();
            aborted.abort();
            assert!(aborted.await.unwrap_err().is_cancelled());
            assert_eq!(Arc::strong_count(&held), 2);
        });
        drop(runtime);
        assert_eq!(Arc::strong_count(&held), 1);
    }
}
