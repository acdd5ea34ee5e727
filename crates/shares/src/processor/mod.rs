//! Processor time, in slices.
//!
//! A tenant's task is not polled by the runtime. When it is woken it joins one [`Queue`], from which a few
//! **runners** take tasks and poll them. The runners are tasks of the runtime, one fewer than its worker threads. So
//! the runtime's own queues stay short whatever the load, and one thread is always left for the rest of the host.

mod long;
mod queue;

use std::{
    cell::Cell,
    future::poll_fn,
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::{QueueLock, in_crew};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    task::{JoinHandle, coop::consume_budget, yield_now},
    time::Instant,
};

pub(crate) use self::long::Lane;
pub use self::long::{Length, LongTurn};
use self::queue::{Age, Queue};
use crate::{Panicked, Share, contain, lobby::Source};

/// How long a task runs before [`pause`] lets others in.
const SLICE: Duration = Duration::from_micros(500);
/// How long a runner goes from task to task before it yields. What they have woken, such as the committer, is next on
/// its thread.
const RUN: Duration = Duration::from_micros(100);
/// A task that wakes itself, as an HTTP connection does for a request's body, is polled again at once while its slice
/// is short. At the back of the queue, its memory would leave the processor's cache.
const POLLS_PER_SLICE: usize = 4;
/// Enough for a handshake and a login. A task goes ahead of its tenant's older ones for so long, so that a new
/// connection does not wait behind strangers who keep trying.
const YOUNG_POLLS: u32 = 16;

thread_local! {
    /// When the slice that this thread is running began.
    static SLICE_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The task that this thread is running has done more than a login would.
    static HAS_GROWN_OLD: Cell<bool> = const { Cell::new(false) };
}

/// The running task no longer goes ahead of older ones.
pub(crate) fn grow_old() {
    HAS_GROWN_OLD.set(true);
}

/// Lets other tasks run if this one has used up its slice. Call it often in a long loop: it is nearly free.
pub async fn pause() {
    if SLICE_BEGAN.get().is_some_and(|began| began.elapsed() > SLICE) {
        grow_old();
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
        let state = State { ready: Some(Queue::new()), idle: Vec::new(), is_one_coming: false };
        let processor = Self(Arc::new(QueueLock::new(state)));
        for _ in 0..(workers - 1).max(1) {
            let runner =
                Runner { processor: processor.clone(), used_nanos: 0, busy: Duration::ZERO, is_idle: false };
            tokio::spawn(in_crew(runner.run()));
        }
        processor
    }

    /// Returns the runner to wake.
    fn push(&self, payer: &Share, task: Arc<Task>, age: Age) -> Option<Waker> {
        let mut state = self.0.lock();
        state.ready.as_mut()?.push(payer, task, age);
        state.call_runner()
    }
}

struct Runner {
    processor: Processor,
    /// The time of the tenant whose task it ran last.
    used_nanos: u64,
    /// How long it has run since it last gave its thread up.
    busy: Duration,
    is_idle: bool,
}

impl Runner {
    async fn run(mut self) {
        loop {
            match poll_fn(|context| self.poll_next(context)).await {
                Some((task, weight)) => task.run(&mut self, weight),
                None => yield_now().await,
            }
            // The tasks spend this runner's budget, and can do nothing once it is gone.
            consume_budget().await;
        }
    }

    /// The next task and its weight, or `None` if there is one and this runner should yield first.
    fn poll_next(&mut self, context: &Context) -> Poll<Option<(Arc<Task>, u64)>> {
        let mut state = self.processor.0.lock();
        let State { ready: Some(ready), idle, is_one_coming } = &mut *state else { return Poll::Pending };
        ready.note_ran(self.used_nanos);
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
        let (next, called) = (ready.pop_weighted(), state.call_runner());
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
    source: Source,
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
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asleep,
    /// In the queue, or ended. Waking it does nothing.
    Queued,
    Running,
    WokenWhileRunning,
}

impl Task {
    /// Gives it one slice, and counts the time.
    fn run(self: Arc<Self>, runner: &mut Runner, weight: u64) {
        let mut held = self.work.lock();
        let Some(work) = &mut *held else { return };
        self.standing.lock().stage = Stage::Running;
        let (began, waker) = (Instant::now(), Waker::from(self.clone()));
        SLICE_BEGAN.set(Some(began));
        HAS_GROWN_OLD.set(false);
        let mut poll = || work.future.poll_unpin(&mut Context::from_waker(&waker)).is_ready();
        let mut is_over = poll();
        for _ in 1..POLLS_PER_SLICE {
            if is_over || began.elapsed() > RUN || !self.take_wake() {
                break;
            }
            is_over = poll();
        }
        SLICE_BEGAN.set(None);
        let took = began.elapsed();
        let nanos = took.as_nanos() as u64 / weight;
        runner.used_nanos = work.payer.0.used_nanos.fetch_add(nanos, Relaxed) + nanos;
        let next_payer = (work.next_payer)(&work.payer).inspect(|next| work.payer = next.clone());
        held.take_if(|_| is_over);
        drop(held);

        let mut standing = self.standing.lock();
        if let Some(next) = next_payer {
            standing.payer = next;
        }
        runner.busy += took;
        standing.polls = if HAS_GROWN_OLD.get() { YOUNG_POLLS } else { standing.polls.saturating_add(1) };
        let was_woken = standing.stage == Stage::WokenWhileRunning;
        standing.stage = if is_over { Stage::Queued } else { Stage::Asleep };
        drop(standing);
        if was_woken {
            self.wake();
        }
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
        let mut standing = self.standing.lock();
        match standing.stage {
            Stage::Asleep => standing.stage = Stage::Queued,
            Stage::Running => {
                standing.stage = Stage::WokenWhileRunning;
                return;
            }
            Stage::Queued | Stage::WokenWhileRunning => return,
        }
        let age = if standing.polls < YOUNG_POLLS { Age::Young } else { Age::Old(self.source) };
        let runner = standing.payer.0.host.processor.push(&standing.payer, self.clone(), age);
        drop(standing);
        runner.into_iter().for_each(Waker::wake);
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
    source: Source,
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
        source,
        standing: Mutex::new(Standing { stage: Stage::Asleep, payer: payer.clone(), polls: 0 }),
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
        tokio::spawn(in_slices(self, |_| None, Source::default(), work))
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
