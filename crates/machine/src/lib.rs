//! The disk, network, clock and randomness that a node runs on.
//!
//! Product code reaches the outside only through a [`Machine`] and `tokio::time`, so the simulator runs
//! the same code over its own disk and network, and a seed replays exactly.

mod backoff;
mod btrfs;
mod cache;
mod clock;
mod computing;
mod crew;
mod dial;
mod disk;
mod drive;
mod file;
mod gauge;
pub mod level;
mod lock;
mod loops;
pub mod memory;
mod names;
mod net;
mod os;
mod overlap;
mod peers;
pub mod planted;
mod rare;
mod reactor;
mod reaper;
mod steps;

use std::{io, sync::Arc, time::Duration};

pub use backoff::Backoff;
pub use cache::{PREFETCHED, prefetch};
pub use clock::{Clock, Moment};
pub use crew::{in_crew, runtime_with_crew, spread};
pub use disk::{Disk, File, Open, Space, is_bad_block, is_foreign_dir, is_out_of_space};
pub use drive::Drive;
use futures::future::BoxFuture;
pub use gauge::{Call, Gauge, Load, is_fault};
pub use lock::QueueLock;
pub use loops::doze;
pub use net::{Callee, Io, Listener, Net, Stream};
pub use os::{LIFELINE, Os};
pub use overlap::{Append, Overlap};
pub use peers::PeerWatch;
pub use rare::Rare;
pub use steps::{next_step, spawn_paused_steps};
use tokio::{sync::oneshot, time::Instant};

/// Threads, clocks and randomness.
pub trait System: Send + Sync + 'static {
    /// Runs `job` where it may block.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
    /// Runs `job`, which may take long but makes no call to the disk, where it waits behind no such call.
    fn spawn_computing(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }
    /// Runs `job` where it may block. The simulator lets other jobs, and faults, come between its steps.
    fn spawn_steps(&self, job: BoxFuture<'static, ()>) {
        self.spawn_blocking(Box::new(|| futures::executor::block_on(job)));
    }
    /// Runs `job` on a thread of its own, to which the sockets that it uses move. In the simulator it is a task.
    fn spawn_loop(&self, _name: &str, job: BoxFuture<'static, ()>) -> io::Result<()> {
        tokio::spawn(job);
        Ok(())
    }
    /// Fills `bytes` with secret-grade randomness.
    fn fill_random(&self, bytes: &mut [u8]);
    /// Time since the Unix epoch. It can jump either way, so it never decides safety.
    fn wall_time(&self) -> Duration;
    /// Sleeps without rounding up to tokio's millisecond tick.
    fn sleep_exact(&self, until: Instant) -> BoxFuture<'static, ()>;
}

/// Everything outside the process. Cheap to clone.
#[derive(Clone)]
pub struct Machine {
    pub disk: Arc<dyn Disk>,
    pub net: Arc<dyn Net>,
    pub system: Arc<dyn System>,
    /// What this process may send and store.
    pub levels: level::Levels,
}

impl Machine {
    /// The real machine.
    pub fn os() -> Self {
        Self { disk: Arc::new(Os), net: Arc::new(Os), system: Arc::new(Os), levels: Default::default() }
    }

    /// Starts `job` where it may block, and returns its result. The job runs even if the future is dropped.
    pub fn blocking<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (job, result) = with_result(job);
        self.system.spawn_blocking(job);
        result
    }

    /// As [`blocking`](Self::blocking), for a job that must run though the disk hangs. See [`System::spawn_computing`].
    pub fn computing<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (job, result) = with_result(job);
        self.system.spawn_computing(job);
        result
    }

    /// `N` fresh random bytes.
    pub fn random<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.system.fill_random(&mut bytes);
        bytes
    }

    /// A random duration between half of `around` and one and a half times it, to spread retries out.
    pub fn jitter(&self, around: Duration) -> Duration {
        around.mul_f64(0.5 + f64::from(u16::from_le_bytes(self.random())) / 65536.0)
    }

    /// See [`System::wall_time`].
    #[allow(clippy::disallowed_methods, reason = "its callers are checked instead")]
    pub fn wall_time(&self) -> Duration {
        self.system.wall_time()
    }

    /// See [`System::sleep_exact`].
    pub fn sleep_exact(&self, until: Instant) -> BoxFuture<'static, ()> {
        self.system.sleep_exact(until)
    }
}

fn with_result<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> (Box<dyn FnOnce() + Send>, impl Future<Output = T> + Send) {
    let (done, result) = oneshot::channel();
    let result = async move {
        match result.await {
            Ok(value) => value,
            // The runtime is shutting down, or the job panicked and has said so.
            Err(_) => std::future::pending().await,
        }
    };
    (Box::new(move || drop(done.send(job()))), result)
}
