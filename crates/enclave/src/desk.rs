//! Serves a tenant's transactions that keep its region's lock throughout, one after another and on one thread.
//!
//! Such transactions cannot overlap. If each thread waited for the lock and then ran its own, the threads would spin, and the
//! region's state would move to another core's cache each time. See `journal/one-thread-for-a-busy-tenant.md`.
//!
//! Those in line are hidden from the scheduler, and their own tasks cannot stop them in time. So the line keeps their places among
//! the tenant's tasks, tells them when they are crowded, and runs none late.

use std::{collections::VecDeque, sync::Arc};

use keelbox_shares::{Rush, Share, note_crowd, pause_in_front};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

/// It is told the time, and how many are in line if the desk is overloaded.
type Job = Box<dyn FnOnce(Instant, usize) + Send>;

/// Those that wait, or `None` if nobody is being served. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Desk(Arc<Mutex<Option<VecDeque<Job>>>>);

/// The right to be served. When it is dropped, a task of the tenant's serves whoever has come since.
pub(crate) struct Place<'a>(&'a Desk, &'a Share);

/// Frees the desk if its task is dropped, which fails those that wait.
struct Clerk(Option<Desk>);

impl Desk {
    pub fn step_up<'a>(&'a self, share: &'a Share) -> Option<Place<'a>> {
        let waiting = &mut *self.0.lock();
        waiting.is_none().then(|| {
            *waiting = Some(VecDeque::new());
            Place(self, share)
        })
    }

    /// Has `job` run after those that wait already, unless the result has been dropped by then. `None` if it has been lost.
    ///
    /// It is told whether its turn has come before the `deadline`. After a pause of the host, that turn may come before any timer rings.
    pub fn wait_in_line<T, J>(
        &self,
        share: &Share,
        deadline: Instant,
        job: J,
    ) -> impl Future<Output = Option<T>> + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce(bool) -> T + Send + 'static,
    {
        let (done, outcome) = oneshot::channel();
        let job = Box::new(move |now: Instant, crowd: usize| {
            _ = (!done.is_closed()).then(|| done.send((job(now < deadline), crowd)))
        });
        let mut waiting = self.0.lock();
        let was_free = waiting.is_none();
        waiting.get_or_insert_default().push_back(job);
        drop(waiting);
        if was_free {
            drop(Place(self, share));
        }
        async {
            let (outcome, crowd) = outcome.await.ok()?;
            note_crowd(crowd);
            Some(outcome)
        }
    }

    /// How many wait, and the first of them. Frees the desk if nobody does.
    fn next(&self) -> Option<(usize, Job)> {
        let waiting = &mut *self.0.lock();
        waiting.take_if(|jobs| jobs.is_empty());
        waiting.as_mut().and_then(|jobs| Some((jobs.len(), jobs.pop_front()?)))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if self.0.0.lock().take_if(|jobs| jobs.is_empty()).is_none() {
            self.1.spawn(Clerk(Some(self.0.clone())).serve());
        }
    }
}

impl Clerk {
    async fn serve(mut self) {
        let mut rush = Rush::begin(Instant::now());
        while let Some((waiting, job)) = self.0.as_ref().and_then(Desk::next) {
            let now = Instant::now();
            job(now, if rush.go_on(now) { waiting } else { 0 });
            pause_in_front().await;
        }
        self.0 = None;
    }
}

impl Drop for Clerk {
    fn drop(&mut self) {
        let lost = self.0.take().and_then(|desk| desk.0.lock().take());
        drop(lost);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicU64, Ordering::SeqCst},
        time::Duration,
    };

    use futures::{FutureExt, future::join_all};
    use keelbox_machine::Machine;
    use keelbox_shares::{Shares, is_crowded, pause};

    use super::*;

    fn share() -> Share {
        Shares::new(Machine::os(), 1 << 20).of("tenant")
    }

    fn never() -> Instant {
        Instant::now() + Duration::from_secs(3600)
    }

    #[tokio::test]
    async fn those_that_wait_are_served_in_order_unless_they_have_gone() {
        let (desk, share, served) = (Desk::default(), share(), Arc::new(AtomicU64::new(0)));
        let place = desk.step_up(&share).unwrap();
        let [first, gone, last] = [(); 3].map(|()| {
            let served = served.clone();
            desk.wait_in_line(&share, never(), move |_| served.fetch_add(1, SeqCst))
        });
        drop((gone, place));
        assert!(desk.step_up(&share).is_none(), "nobody passes those that wait");
        assert_eq!((first.await, last.await), (Some(0), Some(1)));
        assert!(desk.step_up(&share).is_some());
    }

    #[tokio::test]
    async fn a_panic_fails_those_that_wait_and_frees_the_desk() {
        let (desk, share) = (Desk::default(), share());
        let (bug, behind) = (
            desk.wait_in_line(&share, never(), |_| panic!("a bug")),
            desk.wait_in_line(&share, never(), |_| 1),
        );
        assert_eq!((bug.await, behind.await), (None::<()>, None));
        assert_eq!(desk.wait_in_line(&share, never(), |_| 2).await, Some(2));
    }

    /// Moves the paused clock on, without a pause of the task.
    fn work_for(millis: u64) {
        let _ = tokio::time::advance(Duration::from_millis(millis)).now_or_never();
    }

    /// B2501
    #[tokio::test(start_paused = true)]
    async fn the_line_does_not_wait_a_round_of_its_tenants_other_tasks_for_each_slice() {
        const EACH: u64 = 50;
        let (desk, share, reads) = (Desk::default(), share(), Arc::new(AtomicU64::new(0)));
        for _ in 0..EACH {
            let reads = reads.clone();
            share.spawn(async move {
                loop {
                    work_for(1);
                    reads.fetch_add(1, SeqCst);
                    pause().await;
                }
            });
        }
        let write = |_| {
            let reads = reads.clone();
            desk.wait_in_line(&share, never(), move |_| {
                work_for(1);
                reads.load(SeqCst)
            })
        };
        let reads_ahead = join_all((0..EACH).map(write)).await.into_iter().flatten().max().unwrap();
        assert!(reads_ahead < 3 * EACH, "{reads_ahead}");
    }

    /// B2502
    #[tokio::test(start_paused = true)]
    async fn those_whose_deadline_has_passed_in_line_are_told_so() {
        let (desk, share) = (Desk::default(), share());
        let paused_host = desk.wait_in_line(&share, never(), |_| work_for(5000));
        let [late, in_time] = [4, 6].map(|seconds| {
            desk.wait_in_line(&share, Instant::now() + Duration::from_secs(seconds), |is_in_time| is_in_time)
        });
        assert_eq!((paused_host.await, late.await, in_time.await), (Some(()), Some(false), Some(true)));
    }

    /// Whether any of so many clients is told that it is crowded, while each makes so many writes, of so many ms.
    async fn is_any_crowded(clients: u64, writes: u64, millis: u64) -> bool {
        // The clients have a scheduler of their own, which stands for the threads that the line leaves idle.
        let (desk, clerks, idle) = (Desk::default(), share(), share());
        let client = |_| {
            let (desk, clerks) = (desk.clone(), clerks.clone());
            idle.spawn(async move {
                let mut was_crowded = false;
                for _ in 0..writes {
                    desk.wait_in_line(&clerks, never(), move |_| work_for(millis)).await;
                    was_crowded |= is_crowded();
                }
                was_crowded
            })
        };
        join_all((0..clients).map(client)).await.into_iter().any(|it| it.unwrap().unwrap())
    }

    /// B2500
    #[tokio::test(start_paused = true)]
    async fn a_long_line_that_lasts_is_a_crowd() {
        assert!(is_any_crowded(30, 7, 10).await);
        assert!(!is_any_crowded(30, 3, 10).await, "a burst");
        assert!(!is_any_crowded(7, 30, 10).await, "a few bulk loads");
        assert!(!is_any_crowded(30, 1, 10_000).await, "pauses of the host");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn no_two_are_served_at_once_and_none_is_forgotten() {
        let (desk, share, count) = (Desk::default(), share(), Arc::new(Mutex::new(0)));
        let client = |_| {
            let (desk, payer, count) = (desk.clone(), share.clone(), count.clone());
            share.spawn(async move {
                for _ in 0..2000 {
                    let count = count.clone();
                    let add = move || *count.try_lock().expect("it is served alone") += 1;
                    if desk.step_up(&payer).map(|_place| add()).is_none() {
                        desk.wait_in_line(&payer, never(), move |_| add()).await.unwrap();
                    }
                }
            })
        };
        for client in Vec::from_iter((0..8).map(client)) {
            client.await.unwrap().unwrap();
        }
        assert_eq!(*count.lock(), 16_000);
    }
}
