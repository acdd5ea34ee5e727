//! The threads that wait for the disk.
//!
//! Every commit passes through here, so the thread that went idle last is the one that is woken: a steady
//! load then keeps a few threads warm, and those that a burst started go unused and end. Tokio's pool wakes
//! its threads in turn, which keeps them all alive, each with its own stack and allocator pages.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard, mpsc},
    thread::{self, ThreadId},
    time::Duration,
};

/// Enough for every commit of a busy host, with some regions hung besides. Further jobs queue.
const MAX_THREADS: usize = 192;
const IDLE_LIFE: Duration = Duration::from_secs(5);

type Job = Box<dyn FnOnce() + Send>;

struct Pool {
    threads: usize,
    idle: Vec<(ThreadId, mpsc::Sender<()>)>,
    /// Threads that have been woken or started, and have yet to look at the queue.
    waking: usize,
    queue: VecDeque<Job>,
}

static POOL: Mutex<Pool> =
    Mutex::new(Pool { threads: 0, idle: Vec::new(), waking: 0, queue: VecDeque::new() });

fn pool() -> MutexGuard<'static, Pool> {
    POOL.lock().expect("no job runs under the lock")
}

pub(crate) fn run(job: Job) {
    let mut pool = pool();
    pool.queue.push_back(job);
    rouse(pool);
}

/// Wakes one thread at a time, and each wakes the next if jobs remain. A run of short jobs thus takes few.
fn rouse(mut pool: MutexGuard<'_, Pool>) {
    if pool.queue.is_empty() || pool.waking >= 2.min(pool.queue.len()) {
        return;
    }
    if let Some((_, wake)) = pool.idle.pop() {
        pool.waking += 1;
        drop(pool);
        wake.send(()).expect("a thread takes itself off the idle list before it ends");
    } else if pool.threads < MAX_THREADS {
        pool.threads += 1;
        pool.waking += 1;
        drop(pool);
        thread::Builder::new().name("disk".into()).spawn(work).expect("the system has room for a thread");
    }
}

fn work() {
    let (me, (wake, woken)) = (thread::current().id(), mpsc::channel());
    let mut state = pool();
    state.waking -= 1;
    loop {
        if let Some(job) = state.queue.pop_front() {
            rouse(state);
            job();
            state = pool();
            continue;
        }
        state.idle.push((me, wake.clone()));
        drop(state);
        if woken.recv_timeout(IDLE_LIFE).is_err() {
            let mut state = pool();
            if let Some(place) = state.idle.iter().position(|(id, _)| *id == me) {
                state.idle.remove(place);
                state.threads -= 1;
                return;
            }
            drop(state);
            woken.recv().expect("whoever took this thread off the list is waking it");
        }
        state = pool();
        state.waking -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use super::*;

    #[test]
    fn blocked_jobs_do_not_hold_up_later_ones() {
        let (all_running, (done, finished)) = (Arc::new(Barrier::new(40)), mpsc::channel());
        for number in 0..2000 {
            let (all_running, done) = (all_running.clone(), done.clone());
            run(Box::new(move || {
                if number % 50 == 0 {
                    all_running.wait();
                }
                done.send(number).unwrap();
            }));
        }
        assert_eq!(finished.iter().take(2000).sum::<u32>(), (0..2000).sum());
    }
}
