//! The crew under `shuttle`, which changes threads at random before each use of the roster. A lost wake-up shows as a
//! deadlock. Only the reactor and the threads' sleep are stand-ins.

use std::{pin::pin, sync::atomic::AtomicBool, task::Context};

use futures::{channel::oneshot, task::AtomicWaker};
use shuttle::future::block_on;

use super::*;

const HANDS: usize = 3;
const SCHEDULES: usize = 3000;

thread_local! {
    /// Shuttle runs all its threads on this one.
    static IS_SHUTTLE: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn switch() {
    if IS_SHUTTLE.get() && !thread::panicking() {
        let is_watching = IS_WATCHING.replace(false);
        shuttle::thread::yield_now();
        IS_WATCHING.set(is_watching);
    }
}

#[derive(Default)]
struct Bell(AtomicBool, AtomicWaker);

impl std::task::Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
        self.1.wake();
    }
}

#[derive(Default)]
struct World {
    /// An event wakes its task only once a hand has heard it.
    events: parking_lot::Mutex<Vec<oneshot::Sender<()>>>,
    listener: AtomicWaker,
    is_over: AtomicBool,
}

struct Thread(Arc<World>, Arc<Bell>);

impl Thread {
    fn wait(&self, mut poll: impl FnMut(&mut Context) -> Poll<()>) -> Option<()> {
        let is_watching = IS_WATCHING.replace(false);
        block_on(poll_fn(|context| {
            self.1.1.register(context.waker());
            IS_WATCHING.set(is_watching);
            let polled = poll(context);
            IS_WATCHING.set(false);
            if self.0.is_over.load(Relaxed) { Poll::Ready(None) } else { polled.map(Some) }
        }))
    }
}

impl Waits for Thread {
    fn run<T>(&self, tasks: impl Future<Output = T>) -> T {
        block_on(tasks)
    }

    fn hear(&self, until: impl Future<Output = ()>) -> Option<()> {
        let mut until = pin!(until);
        self.wait(|context| {
            self.0.listener.register(context.waker());
            let events = mem::take(&mut *self.0.events.lock());
            events.into_iter().for_each(|event| event.send(()).unwrap());
            until.as_mut().poll(context)
        })
    }

    fn rest(&self) -> Option<()> {
        self.wait(|_| if self.1.0.swap(false, Relaxed) { Poll::Ready(()) } else { Poll::Pending })
    }
}

fn with_crew(test: fn(&Arc<Crew>, &Arc<World>)) {
    let scenario = move || {
        IS_SHUTTLE.set(true);
        let roster = QueueLock::new(Roster::new(HANDS, Instant::now()));
        let (crew, world) = (Arc::new(Crew { roster, started: Once::new() }), Arc::<World>::default());
        let hand = |hand| {
            let bell = Arc::<Bell>::default();
            let (crew, thread) = (crew.clone(), Thread(world.clone(), bell.clone()));
            (bell, shuttle::thread::spawn(move || crew.work(hand, &thread.1.clone().into(), &thread)))
        };
        let hands: Vec<_> = (0..HANDS).map(hand).collect();
        test(&crew, &world);
        world.is_over.store(true, Relaxed);
        for (bell, thread) in hands {
            Waker::from(bell).wake();
            thread.join().unwrap();
        }
        IS_SHUTTLE.set(false);
    };
    let mut config = shuttle::Config::new();
    (config.stack_size, config.failure_persistence) = (1 << 20, shuttle::FailurePersistence::Print);
    shuttle::Runner::new(shuttle::scheduler::RandomScheduler::new_from_seed(69, SCHEDULES), config)
        .run(scenario);
}

#[test]
fn each_task_runs_whether_an_event_a_task_or_another_thread_wakes_it() {
    with_crew(|crew, world| {
        let [(event, heard), (pass, passed), (tell, told)] = [(); 3].map(|()| oneshot::channel());
        let tasks = [
            crew.clone().spawn(async { heard.await.is_ok() && pass.send(()).is_ok() }),
            crew.clone().spawn(async { passed.await.is_ok() }),
            crew.clone().spawn(async { told.await.is_ok() }),
        ];
        switch();
        tell.send(()).unwrap();
        switch();
        world.events.lock().push(event);
        world.listener.wake();
        assert!(tasks.into_iter().all(block_on));
    });
}

#[test]
fn an_event_is_heard_while_a_long_task_keeps_its_hand() {
    with_crew(|crew, world| {
        let [(event, heard), (release, released)] = [(); 2].map(|()| oneshot::channel());
        let short = crew.clone().spawn(async { heard.await.is_ok() && release.send(()).is_ok() });
        let builder = async_task::Builder::new().metadata(Arc::new(AtomicU8::new(LONG_FOR_POLLS)));
        let (task, long) = builder.spawn(|_| async { block_on(released).is_ok() }, drop::<Task>);
        crew.push(task);
        switch();
        world.events.lock().push(event);
        world.listener.wake();
        assert!(block_on(short) && block_on(long));
    });
}
