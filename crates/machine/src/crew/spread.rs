//! Sharing a list of short jobs with the hands that are free.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use super::CREW;
use crate::QueueLock;

struct Jobs<I, T, F> {
    /// Each has its item until a thread has worked on it, and then its result.
    slots: Vec<QueueLock<(Option<I>, Option<T>)>>,
    claimed: AtomicUsize,
    work: F,
}

/// Gives the result of `work` for each item, in order. Up to `helpers` other hands work ahead of the caller.
///
/// The caller waits only for a job that a hand has begun, and does all the others. So `work` must be short, and must not panic.
pub fn spread<I, T, F>(items: Vec<I>, helpers: usize, work: F) -> impl Iterator<Item = T>
where
    I: Send + 'static,
    T: Send + 'static,
    F: Fn(I) -> T + Send + Sync + 'static,
{
    let slots = items.into_iter().map(|item| QueueLock::new((Some(item), None))).collect();
    let jobs = Arc::new(Jobs { slots, claimed: AtomicUsize::new(0), work });
    CREW.with(|crew| {
        if let Some(crew) = crew.get().filter(|_| helpers > 0) {
            let jobs = jobs.clone();
            crew.call_for_help(helpers, move || while jobs.do_next() {});
        }
    });
    (0..jobs.slots.len()).map(move |index| jobs.result(index))
}

impl<I, T, F: Fn(I) -> T> Jobs<I, T, F> {
    /// False if all have been claimed.
    fn do_next(&self) -> bool {
        self.slots.get(self.claimed.fetch_add(1, Relaxed)).map(|slot| self.fill(&mut slot.lock())).is_some()
    }

    fn fill(&self, (item, result): &mut (Option<I>, Option<T>)) {
        if let Some(item) = item.take() {
            *result = Some((self.work)(item));
        }
    }

    fn result(&self, index: usize) -> T {
        let slot = &self.slots[index];
        while slot.try_lock().is_none_or(|slot| slot.1.is_none()) && self.do_next() {}
        let slot = &mut *slot.lock();
        self.fill(slot);
        slot.1.take().expect("each result is taken once")
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use tokio::runtime::Builder;

    use super::*;
    use crate::{in_crew, runtime_with_crew};

    fn on_a_hand(test: impl FnOnce() + Send + 'static) {
        let runtime = runtime_with_crew(Builder::new_multi_thread().enable_all(), 3).unwrap();
        runtime.block_on(runtime.spawn(in_crew(async { test() }))).unwrap();
    }

    #[test]
    fn each_job_is_done_once_and_its_result_comes_in_order() {
        let test = || {
            for round in 0..2000 {
                let (count, done) = (round % 40, Arc::new(AtomicUsize::new(0)));
                let counter = done.clone();
                let work = move |item| (counter.fetch_add(1, Relaxed), item).1;
                assert!(spread((0..count).collect(), round % 7, work).eq(0..count));
                assert_eq!(done.load(Relaxed), count);
            }
        };
        test();
        on_a_hand(test);
    }

    #[test]
    fn two_jobs_run_at_once() {
        on_a_hand(|| {
            let ((ping, pinged), (pong, ponged)) = (mpsc::channel(), mpsc::channel());
            let meet = |(tell, hear): (mpsc::Sender<()>, mpsc::Receiver<()>)| {
                tell.send(()).is_ok() && hear.recv_timeout(Duration::from_secs(30)).is_ok()
            };
            assert!(spread(vec![(ping, ponged), (pong, pinged)], 1, meet).all(|has_met| has_met));
        });
    }
}
