//! The crew runs the tasks of the write path on as few threads as keep up with them.
//!
//! Tokio wakes another thread whenever two tasks are ready, and that thread wakes a third. A wake-up costs as much as
//! most of these tasks' polls, and each thread that takes a turn finds its caches cold. So such tasks wait in one queue,
//! from which threads called **hands** take them in order.
//!
//! The hands watch the tasks' sockets and exact timers too, one at a time, and the hand that hears an event runs its task.
//! So at a host's usual load one hand does everything. Another is called when work has waited for longer than the crew's
//! patience, or to watch while a task is run that has lately had a long poll.
//!
//! The crew decides only which thread polls a task. Where there is none, as in the simulator, tokio does.
#![allow(clippy::disallowed_methods)]

#[cfg(test)]
mod interleavings;
mod roster;
mod spread;

use std::{
    cell::{Cell, OnceCell},
    convert::Infallible,
    future::poll_fn,
    io, mem,
    sync::{
        Arc, MutexGuard, Once,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    thread,
    time::Instant,
};

use async_task::Runnable;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::yield_now,
};

use self::roster::{LONG_POLL, Roster, Step};
pub use self::spread::spread;
use crate::{QueueLock, loops::unparker, reactor::Reactor};

/// A task counts as long for this many polls after a long one. The committer's are long and short by turns.
const LONG_FOR_POLLS: u8 = 8;

thread_local! {
    static CREW: OnceCell<Arc<Crew>> = const { OnceCell::new() };
    /// This thread is the hand that waits for events.
    static IS_WATCHING: Cell<bool> = const { Cell::new(false) };
}

/// Builds a runtime of `threads` workers, and a crew of as many hands. They start when a task joins.
pub fn runtime_with_crew(builder: &mut Builder, threads: usize) -> io::Result<Runtime> {
    // One worker wakes no other.
    if threads > 1 {
        let crew = Arc::new(Crew {
            roster: QueueLock::new(Roster::new(threads, Instant::now())),
            started: Once::new(),
        });
        builder.on_thread_start(move || crew.adopt_thread());
    }
    builder.worker_threads(threads).build()
}

/// Has the crew run `work`, which suits a task that every write wakes. Dropping the future ends the work soon after.
pub async fn in_crew<F: Future<Output: Send> + Send + 'static>(work: F) -> F::Output {
    let Some(crew) = CREW.with(|crew| crew.get().cloned()) else { return work.await };
    crew.started.call_once(|| crew.start().expect("a process can start its threads"));
    crew.spawn(work).await
}

/// For how many more polls a task counts as long.
type LongFor = Arc<AtomicU8>;
type Task = Runnable<LongFor>;

struct Crew {
    roster: QueueLock<Roster<Task>>,
    started: Once,
}

/// How a hand's thread waits. `None` ends the hand, which only a test does.
trait Waits {
    fn run<T>(&self, tasks: impl Future<Output = T>) -> T;
    /// Wakes the tasks whose events come, until `until` is ready.
    fn hear(&self, until: impl Future<Output = ()>) -> Option<()>;
    fn rest(&self) -> Option<()>;
}

struct Runtimes {
    runtime: Handle,
    events: Arc<Runtime>,
}

impl Waits for Runtimes {
    fn run<T>(&self, tasks: impl Future<Output = T>) -> T {
        // That gives the tasks a budget, and what they spawn belongs to the runtime.
        self.runtime.block_on(tasks)
    }

    fn hear(&self, until: impl Future<Output = ()>) -> Option<()> {
        self.events.block_on(until);
        Some(())
    }

    fn rest(&self) -> Option<()> {
        thread::park();
        Some(())
    }
}

impl Crew {
    fn adopt_thread(self: &Arc<Self>) {
        CREW.with(|crew| _ = crew.set(self.clone()));
    }

    fn start(self: &Arc<Self>) -> io::Result<()> {
        // It has no thread and no task of its own.
        let events = Arc::new(Builder::new_current_thread().enable_io().build()?);
        let (reactor, hands) = (Reactor::new(events.handle().clone()), self.roster().hands());
        for hand in 0..hands {
            let (crew, runtime, events, reactor) =
                (self.clone(), Handle::current(), events.clone(), reactor.clone());
            thread::Builder::new().name("crew".into()).spawn(move || {
                crew.adopt_thread();
                reactor.adopt_thread();
                crew.work(hand, &unparker(), &Runtimes { runtime, events })
            })?;
        }
        Ok(())
    }

    fn roster(&self) -> MutexGuard<'_, Roster<Task>> {
        #[cfg(test)]
        interleavings::switch();
        self.roster.lock()
    }

    fn spawn<F>(self: Arc<Self>, work: F) -> async_task::Task<F::Output, LongFor>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let builder = async_task::Builder::new().metadata(LongFor::default()).propagate_panic(true);
        let (task, outcome) = builder.spawn(|_| work, move |task| self.push(task));
        task.schedule();
        outcome
    }

    /// Works until a wait says to stop. `waker` ends a rest.
    fn work(&self, hand: usize, waker: &Waker, waits: &impl Waits) -> Option<Infallible> {
        let next = |now| {
            let (step, called) = self.roster().next(hand, waker, now);
            called.into_iter().for_each(Waker::wake);
            step
        };
        let mut step = next(Instant::now());
        loop {
            match step {
                Step::Run(task) => {
                    step = waits.run(run(task, next));
                    continue;
                }
                Step::Look => waits.hear(yield_now())?,
                Step::Watch => {
                    IS_WATCHING.set(true);
                    waits.hear(poll_fn(|context| self.roster().watch(hand, context.waker())))?;
                    IS_WATCHING.set(false);
                }
                Step::Rest => waits.rest()?,
            }
            step = next(Instant::now());
        }
    }

    /// Has up to `helpers` other hands run `help`, ahead of any task.
    fn call_for_help(&self, helpers: usize, help: impl FnOnce() + Clone + Send + 'static) {
        let others = self.roster().hands() - 1;
        for help in std::iter::repeat_n(help, helpers.min(others)) {
            let builder = async_task::Builder::new().metadata(LongFor::default());
            let (task, outcome) = builder.spawn(|_| async { help() }, drop::<Task>);
            outcome.detach();
            let called = self.roster().push_urgent(task, Instant::now());
            called.into_iter().for_each(Waker::wake);
        }
    }

    fn push(&self, task: Task) {
        let is_long = task.metadata().load(Relaxed) > 0;
        let called = self.roster().push(task, is_long, IS_WATCHING.get(), Instant::now());
        called.into_iter().for_each(Waker::wake);
    }
}

/// Polls tasks until the next step is another kind, and returns that step.
///
/// Each task has a poll of this future to itself, and so a whole budget of tokio's. With what the task before had left, it
/// could be cut off halfway through a request, which would then wait behind every other connection.
fn run(first: Task, next: impl Fn(Instant) -> Step<Task>) -> impl Future<Output = Step<Task>> {
    let (mut step, mut now) = (Step::Run(first), Instant::now());
    poll_fn(move |context| {
        let task = match mem::replace(&mut step, Step::Rest) {
            Step::Run(task) => task,
            other => return Poll::Ready(other),
        };
        let long_for = task.metadata().clone();
        task.run();
        let began = mem::replace(&mut now, Instant::now());
        let left = long_for.load(Relaxed).saturating_sub(1);
        long_for.store(if now - began > LONG_POLL { LONG_FOR_POLLS } else { left }, Relaxed);
        step = next(now);
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use futures::FutureExt;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        task::coop::consume_budget,
    };

    use super::*;
    use crate::Machine;

    fn runtime() -> Runtime {
        runtime_with_crew(Builder::new_multi_thread().enable_all(), 3).unwrap()
    }

    fn thread_name() -> String {
        thread::current().name().unwrap().into()
    }

    #[test]
    fn its_tasks_have_sockets_and_timers_and_what_they_spawn_is_the_runtimes() {
        let runtime = runtime();
        let work = async {
            let machine = Machine::os();
            let listener = machine.net.listen("127.0.0.1:0").await.unwrap();
            let mut near = machine.net.connect(&listener.address()).await.unwrap();
            let mut far = listener.accept().await.unwrap();
            let many = vec![7; 8 << 20];
            let echoed =
                tokio::spawn(in_crew(async move { far.read_exact(&mut vec![0; 8 << 20]).await.unwrap() }));
            machine.sleep_exact(tokio::time::Instant::now() + LONG_POLL).await;
            tokio::time::sleep(LONG_POLL).await;
            near.write_all(&many).await.unwrap();
            assert_eq!(echoed.await.unwrap(), many.len());
            (thread_name(), tokio::spawn(async { thread_name() }).await.unwrap())
        };
        let (own, spawned) = runtime.block_on(runtime.spawn(in_crew(work))).unwrap();
        assert!(own == "crew" && spawned != "crew", "{own} and {spawned}");
    }

    #[test]
    fn no_wake_up_is_lost_among_short_and_long_tasks() {
        let runtime = runtime();
        let pair = |number: i32| {
            let ((ping, mut pinged), (pong, mut ponged)) =
                (tokio::sync::mpsc::channel(1), tokio::sync::mpsc::channel(1));
            runtime.spawn(in_crew(async move {
                while let Some(count) = pinged.recv().await {
                    if count % 100 == number {
                        thread::sleep(2 * LONG_POLL);
                    }
                    pong.send(count + 1).await.unwrap();
                }
            }));
            runtime.spawn(in_crew(async move {
                let mut count = 0;
                for _ in 0..2000 {
                    ping.send(count).await.unwrap();
                    count = ponged.recv().await.unwrap();
                }
                count
            }))
        };
        for client in (0..16).map(pair).collect::<Vec<_>>() {
            assert_eq!(runtime.block_on(client).unwrap(), 2000);
        }
    }

    #[test]
    fn no_task_is_cut_off_by_what_others_have_spent() {
        let runtime = runtime();
        let spender = |_| {
            runtime.spawn(in_crew(async {
                for _ in 0..1000 {
                    assert!((0..100).all(|_| consume_budget().now_or_never().is_some()));
                    yield_now().await;
                }
            }))
        };
        (0..8).map(spender).collect::<Vec<_>>().into_iter().for_each(|task| runtime.block_on(task).unwrap());
    }

    #[test]
    fn a_task_is_dropped_when_it_is_aborted() {
        let (runtime, (held, released)) = (runtime(), mpsc::channel());
        let task = runtime.spawn(in_crew(async move {
            held.send(()).unwrap();
            std::future::pending::<()>().await;
        }));
        released.recv().unwrap();
        task.abort();
        assert_eq!(released.recv_timeout(Duration::from_secs(30)), Err(mpsc::RecvTimeoutError::Disconnected));
    }
}
