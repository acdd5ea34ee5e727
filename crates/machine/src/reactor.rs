//! The reactor that watches a thread's sockets and exact timers, where that is not the current runtime's.
//!
//! An event that another thread hears costs a second wake-up. So a loop watches its own, and so does the crew.
#![allow(clippy::disallowed_methods)]

use std::{cell::OnceCell, io, os::fd::OwnedFd, sync::Arc};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::Handle,
    time::Instant,
};

/// Timers that are kept for the next sleeps. Making and closing one takes four system calls, and setting it takes one.
const MAX_SPARE_TIMERS: usize = 8;

thread_local! {
    static REACTOR: OnceCell<Arc<Reactor>> = const { OnceCell::new() };
}

pub(crate) struct Reactor {
    runtime: Handle,
    spare_timers: Mutex<Vec<AsyncFd<OwnedFd>>>,
}

impl Reactor {
    pub fn new(runtime: Handle) -> Arc<Self> {
        Arc::new(Self { runtime, spare_timers: Mutex::default() })
    }

    /// From now on it watches what this thread registers.
    pub fn adopt_thread(self: &Arc<Self>) {
        REACTOR.with(|reactor| _ = reactor.set(self.clone()));
    }

    pub fn of_this_thread() -> Option<Arc<Self>> {
        REACTOR.with(|reactor| reactor.get().cloned())
    }

    /// Runs `register`, and watches what that registers, whichever runtime is current.
    pub fn watch<T>(&self, register: impl FnOnce() -> T) -> T {
        let _entered = self.runtime.enter();
        register()
    }
}

/// Sleeps on a timer of the kernel's.
pub(crate) async fn sleep_exact(until: Instant) -> io::Result<()> {
    let mut wait = until.saturating_duration_since(Instant::now());
    if wait.is_zero() {
        return Ok(());
    }
    let (reactor, due) = (Reactor::of_this_thread(), std::time::Instant::now() + wait);
    let timer = match &reactor {
        Some(reactor) => {
            let spare = reactor.spare_timers.lock().pop();
            spare.map_or_else(|| reactor.watch(new_timer), Ok)?
        }
        None => new_timer()?,
    };
    // Each ring is an edge, so the timer is never read. A ring may be news of its last, or early by a clock that is slow.
    while !wait.is_zero() {
        let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&timer, TimerfdTimerFlags::empty(), &once)?;
        timer.readable().await?.clear_ready();
        wait = due.saturating_duration_since(std::time::Instant::now());
    }
    if let Some(reactor) = reactor {
        let spares = &mut *reactor.spare_timers.lock();
        spares.extend((spares.len() < MAX_SPARE_TIMERS).then_some(timer));
    }
    Ok(())
}

fn new_timer() -> io::Result<AsyncFd<OwnedFd>> {
    let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
    // SAFETY: an `OwnedFd` stays open, and the same descriptor, until it is dropped.
    #[allow(unsafe_code)]
    let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
    Ok(timer)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{FutureExt, future::join_all};

    use super::*;

    #[tokio::test]
    async fn timers_that_are_used_again_are_never_early() {
        let reactor = Reactor::new(Handle::current());
        reactor.adopt_thread();
        let sleep = async |micros| {
            let until = Instant::now() + Duration::from_micros(micros);
            sleep_exact(until).await.unwrap();
            assert!(Instant::now() >= until);
        };
        for round in 0..50 {
            assert!(sleep(60_000_000).now_or_never().is_none());
            join_all((0..2 * MAX_SPARE_TIMERS as u64).map(|it| sleep((round * 37 + it * 61) % 500))).await;
        }
        assert!((1..=MAX_SPARE_TIMERS).contains(&reactor.spare_timers.lock().len()));
    }
}
