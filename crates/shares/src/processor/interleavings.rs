//! The runners and their tasks under `shuttle`, which changes threads at random before each lock. A lost wake-up shows
//! as a deadlock, and a starved tenant as too many steps.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::{future::abortable, task::AtomicWaker};
use keelbox_machine::Machine;
use shuttle::{future::block_on, thread};

use super::*;
use crate::Shares;

const RUNNERS: usize = 3;

thread_local! {
    /// Shuttle runs all its threads on this one.
    static IS_SHUTTLE: Cell<bool> = const { Cell::new(false) };
}

/// An ordinary lock in the other tests.
pub(super) struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    pub fn lock(&self) -> parking_lot::MutexGuard<'_, T> {
        while IS_SHUTTLE.get() && !std::thread::panicking() {
            thread::yield_now();
            if let Some(guard) = self.0.try_lock() {
                return guard;
            }
        }
        self.0.lock()
    }
}

fn with_runners(schedules: usize, test: fn(&Shares)) {
    let scenario = move || {
        // It is never driven, so only the runners below run.
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let shares = (runtime.enter(), Shares::new(Machine::os(), 1 << 20)).1;
        IS_SHUTTLE.set(true);
        let runner = |_| {
            let (runner, stop) = abortable(Runner::new(&shares.0.host.processor).run());
            (stop, thread::spawn(move || block_on(runner)))
        };
        let runners: Vec<_> = (0..RUNNERS).map(runner).collect();
        test(&shares);
        for (stop, thread) in runners {
            stop.abort();
            thread.join().unwrap().unwrap_err();
        }
        IS_SHUTTLE.set(false);
    };
    let mut config = shuttle::Config::new();
    config.stack_size = 1 << 20;
    shuttle::Runner::new(shuttle::scheduler::RandomScheduler::new_from_seed(69, schedules), config)
        .run(scenario);
}

fn start<T: Send + 'static>(
    shares: &Shares,
    tenant: &str,
    work: impl Future<Output = T> + Send + 'static,
) -> BoxFuture<'static, T> {
    in_slices(&shares.of(tenant), |_| None, Age::Old(Source::default()), work).map(Result::unwrap).boxed()
}

#[test]
fn a_task_woken_by_two_threads_misses_no_wake_up_and_is_run_once_for_each_at_most() {
    with_runners(2000, |shares| {
        const WAKES: usize = 4;
        let state = Arc::new((AtomicUsize::new(0), AtomicWaker::new()));
        let (seen, mut polls) = (state.clone(), 0);
        let work = poll_fn(move |context| {
            seen.1.register(context.waker());
            let wakes = seen.0.load(Relaxed);
            polls += 1;
            thread::yield_now();
            if wakes == WAKES { Poll::Ready(polls) } else { Poll::Pending }
        });
        let task = start(shares, "tenant", work);
        let wakers = [state.clone(), state].map(|state| {
            thread::spawn(move || {
                for _ in 0..WAKES / 2 {
                    state.0.fetch_add(1, Relaxed);
                    state.1.wake();
                    thread::yield_now();
                }
            })
        });
        assert!(block_on(task) <= WAKES + 1);
        wakers.into_iter().for_each(|waker| waker.join().unwrap());
    });
}

#[test]
fn a_task_does_not_wait_for_a_runner_that_is_held_up() {
    with_runners(2000, |shares| {
        let [(first, awaits_first), (second, awaits_second)] = [(); 2].map(|()| oneshot::channel());
        let held = [awaits_first, awaits_second].map(|told| start(shares, "held", async { block_on(told) }));
        block_on(start(shares, "other", async { [first, second].map(|tell| tell.send(()).unwrap()) }));
        assert_eq!(held.map(block_on), [Ok(()), Ok(())]);
    });
}

#[test]
fn a_tenant_is_served_beside_tasks_that_never_wait_and_those_can_be_dropped_in_mid_turn() {
    with_runners(100, |shares| {
        let held = Arc::new(());
        let hog = |_| {
            let held = held.clone();
            let work = poll_fn(move |context| {
                let _held = &held;
                let began = Instant::now();
                while began.elapsed() <= SLICE {}
                context.waker().wake_by_ref();
                Poll::<()>::Pending
            });
            start(shares, "greedy", work)
        };
        let mut hogs: Vec<_> = (0..=RUNNERS).map(hog).collect();
        assert_eq!(block_on(start(shares, "quiet", async { 7 })), 7);
        assert!(hogs.iter_mut().all(|hog| hog.now_or_never().is_none()));
        drop(hogs);
        assert_eq!(Arc::strong_count(&held), 1);
    });
}
