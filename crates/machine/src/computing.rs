//! Long computations, on threads that no call to the disk can take.
//!
//! The calls to a disk that hangs soon hold all of the runtime's blocking threads. A commit that could not be sealed would then
//! reach no mirror either, and its tenant could neither be served nor drained.
#![allow(clippy::disallowed_methods)]

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};

/// A job may wait for a long transaction, which is a job too. There is one of each for a tenant at most.
const JOBS_AT_ONCE: usize = 128;

/// Only its blocking threads are used. They start when needed, and end when idle.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("computing").max_blocking_threads(JOBS_AT_ONCE);
    builder.build().expect("a runtime with no drivers takes nothing from the system")
});

pub(crate) fn spawn(job: Box<dyn FnOnce() + Send>) {
    let runtime = Handle::current();
    // Such a runtime may have a paused clock, which waits only for the runtime's own threads.
    if runtime.runtime_flavor() == RuntimeFlavor::CurrentThread {
        return drop(runtime.spawn_blocking(job));
    }
    THREADS.spawn_blocking(move || {
        let _context = runtime.enter();
        job();
    });
}

/// B3051.
#[test]
fn a_computation_ends_while_every_blocking_thread_hangs() {
    let runtime = Builder::new_multi_thread().enable_time().max_blocking_threads(1).build().unwrap();
    let (machine, (mend, mended)) = (crate::Machine::os(), std::sync::mpsc::channel());
    runtime.block_on(async {
        let hung = machine.blocking(move || mended.recv_timeout(std::time::Duration::from_secs(30)));
        machine.computing(move || mend.send(())).await.unwrap();
        assert_eq!(hung.await, Ok(()));
    });
}
