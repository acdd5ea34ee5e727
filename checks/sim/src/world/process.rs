//! One process: a tokio runtime of its own, with a clock that moves only when the world moves it.

use std::{
    cell::Cell,
    panic,
    sync::{
        Arc, Once,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::{System, spawn_paused_steps};
use parking_lot::Mutex;
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use tokio::{
    runtime::{Builder, RngSeed, Runtime},
    time::{Instant, sleep, sleep_until},
};

use super::{Clocks, EPOCH, Millis, Volume};

/// An idle process runs this often. Its timers fire that much late, as on a busy machine.
const IDLE_MILLIS: Millis = 10;
/// More polls than this in one turn mean that a task is spinning.
const MAX_POLLS_PER_TURN: u64 = 200_000;
/// The share of blocking jobs that wait far longer than the rest.
const SLOW_JOBS: f64 = 0.005;
const SLOW_JOB_MILLIS: Millis = 150;

pub(super) struct Process {
    pub runtime: Runtime,
    pub kernel: Arc<Kernel>,
    pub is_paused: bool,
    pub has_work: bool,
    polls: Arc<AtomicU64>,
    /// The world's time and its own when it last ran.
    ran_at: (Millis, Instant),
    /// How far its monotonic clock goes in a hundred true milliseconds.
    speed_percent: u32,
}

/// What a process gets from its operating system.
pub struct Kernel {
    rng: Mutex<SmallRng>,
    /// A wall time, the instant at which it was shown, and how fast it runs against the monotonic clock.
    wall: Mutex<(Duration, Instant, (u32, u32))>,
    /// The longest that a blocking job usually waits for its thread and its disk.
    pub job_millis: Arc<AtomicU64>,
    /// The same for the few that are slow.
    pub slow_job_millis: AtomicU64,
    /// Until when its disk hangs.
    hung_until: Arc<Mutex<Instant>>,
    /// It times the syncs of jobs that come in steps.
    pub(super) volume: Arc<Mutex<Option<Volume>>>,
}

impl Process {
    pub fn new(seed: u64, now: Millis, wall: Duration) -> Self {
        let polls = Arc::new(AtomicU64::new(0));
        let counter = polls.clone();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .on_before_task_poll(move |task| {
                let spins = counter.fetch_add(1, Relaxed) == MAX_POLLS_PER_TURN;
                assert!(!spins, "the task spawned at {} spins", task.spawned_at());
            })
            .build()
            .expect("a runtime without I/O starts");
        let start = runtime.block_on(async { Instant::now() });
        let mut rng = SmallRng::seed_from_u64(seed);
        let job_millis = Arc::new([0, 1, 4][rng.random_range(0..3)].into());
        let (wall, hung_until) = ((wall, start, (1, 1)).into(), Arc::new(start.into()));
        let kernel = Arc::new(Kernel {
            rng: rng.into(),
            wall,
            job_millis,
            slow_job_millis: SLOW_JOB_MILLIS.into(),
            hung_until,
            volume: Arc::default(),
        });
        Self {
            runtime,
            kernel,
            is_paused: false,
            has_work: true,
            polls,
            ran_at: (now, start),
            speed_percent: 100,
        }
    }

    pub fn is_due(&self, now: Millis) -> bool {
        !self.is_paused && (self.has_work || now - self.ran_at.0 >= IDLE_MILLIS)
    }

    /// Runs its tasks until `future` ends, and passes on a panic in any of them. Tokio's own way to do that drops
    /// the other tasks while its scheduler is borrowed, which can abort the whole program.
    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        thread_local!(static FIRST_PANIC: Cell<Option<String>> = const { Cell::new(None) });
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let report = panic::take_hook();
            panic::set_hook(Box::new(move |info| {
                FIRST_PANIC.set(FIRST_PANIC.take().or_else(|| Some(info.to_string())));
                report(info);
            }));
        });
        FIRST_PANIC.set(None);
        let output = self.runtime.block_on(future);
        if let Some(message) = FIRST_PANIC.take() {
            panic!("a task {message}");
        }
        output
    }

    /// Runs until its clock has caught up with the world's.
    pub fn run(&mut self, now: Millis) {
        let until = self.ran_at.1 + Duration::from_millis(now - self.ran_at.0) * self.speed_percent / 100;
        self.block_on(async { sleep_until(until).await });
        self.ran_at = (now, until);
        self.has_work = self.polls.swap(0, Relaxed) > 0;
    }

    /// Moves its monotonic clock on by `jump` at once, however long ago it last ran.
    pub fn leap(&mut self, now: Millis, jump: Millis) {
        let until = self.block_on(async {
            tokio::time::advance(Duration::from_millis(jump)).await;
            Instant::now()
        });
        (self.ran_at, self.has_work) = ((now, until), true);
    }

    pub fn idle_for(&self, now: Millis) -> Millis {
        now - self.ran_at.0
    }

    pub fn hang_disk(&self, lasts: Millis) {
        *self.kernel.hung_until.lock() = self.ran_at.1 + Duration::from_millis(lasts);
    }

    pub fn set_wall_time(&self, wall: Duration) {
        *self.kernel.wall.lock() = (wall, self.ran_at.1, (1, 1));
    }

    pub fn set_clocks(&mut self, clocks: Clocks) {
        let wall = (EPOCH.as_millis() as u64 + self.ran_at.0).saturating_add_signed(clocks.wall_error_millis);
        let against_monotonic = (clocks.wall_percent, clocks.monotonic_percent);
        *self.kernel.wall.lock() = (Duration::from_millis(wall), self.ran_at.1, against_monotonic);
        self.speed_percent = clocks.monotonic_percent;
    }
}

/// How long a job waits for its thread or its disk, if that is usually at most `usual`.
fn job_wait(rng: &mut SmallRng, least: Millis, usual: Millis, slow: Millis) -> Duration {
    let most = if rng.random_bool(SLOW_JOBS) { usual.max(slow) } else { usual };
    Duration::from_millis(rng.random_range(least..=most))
}

impl System for Kernel {
    fn spawn_steps(&self, job: BoxFuture<'static, ()>) {
        let (mut rng, usual) = (SmallRng::from_rng(&mut *self.rng.lock()), self.job_millis.clone());
        let (hung_until, slow) = (self.hung_until.clone(), self.slow_job_millis.load(Relaxed));
        let volume = self.volume.clone();
        spawn_paused_steps(job, move || {
            let syncs = volume.lock().as_mut().map_or(Duration::ZERO, Volume::time_last_step);
            // A busy writer's job never ends, and must not stay slow once its disk is quick again.
            let usual = usual.load(Relaxed);
            // Syncs overlap only on a disk that is never quick.
            job_wait(&mut rng, usual.min(1), usual, slow).max(syncs).max(*hung_until.lock() - Instant::now())
        });
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let wait = job_wait(
            &mut self.rng.lock(),
            0,
            self.job_millis.load(Relaxed),
            self.slow_job_millis.load(Relaxed),
        );
        let wait = wait.max(*self.hung_until.lock() - Instant::now());
        let volume = self.volume.clone();
        tokio::spawn(async move {
            if !wait.is_zero() {
                sleep(wait).await;
            }
            job();
            // Its syncs keep their files busy, but it has ended before they can hold it up.
            volume.lock().as_mut().map(Volume::time_last_step);
        });
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.rng.lock().fill_bytes(bytes);
    }

    fn wall_time(&self) -> Duration {
        let (wall, at, (wall_speed, monotonic_speed)) = *self.wall.lock();
        wall + at.elapsed() * wall_speed / monotonic_speed
    }

    fn sleep_exact(&self, until: Instant) -> BoxFuture<'static, ()> {
        sleep_until(until).boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the task's own words")]
    fn a_panic_in_a_task_ends_the_run() {
        let mut process = Process::new(0, 0, Duration::ZERO);
        process.runtime.spawn(async { panic!("the task's own words") });
        process.run(1);
    }
}
