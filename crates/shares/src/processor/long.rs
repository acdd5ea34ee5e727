//! Work that cannot be cut into slices. It runs on other threads, one piece for each tenant at a time.
//!
//! A piece cannot be interrupted, so each [`Length`] has threads of its own. The next free one goes to the tenant that has
//! had least of them. So a piece waits for about one of its own length, however many tenants are busy.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedMutexGuard},
    time::{Instant, timeout_at},
};

use crate::{Panicked, Share, contain};

/// A free thread waits this long for each tenant that is ahead in the line. A busy one's task may get no slice for seconds.
const OFFER: Duration = Duration::from_millis(20);

/// How long a piece of work may take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Length {
    /// About a tenth of a second.
    Brief,
    /// A second or two.
    Full,
}

/// A tenant's turn at long work.
pub struct LongTurn {
    share: Share,
    _turn: OwnedMutexGuard<()>,
}

/// The threads for one [`Length`].
pub(crate) struct Lane {
    line: Mutex<Line>,
    changed: Notify,
}

struct Line {
    free_threads: usize,
    /// When a thread was last taken or given back.
    offered: Instant,
    /// The time that the last tenant to get a thread had had. One that has been idle starts from here.
    now_nanos: u64,
    arrivals: u64,
    waiting: BTreeSet<Rank>,
}

/// A tenant's time. Among equals the newest goes first, so that it does not wait for a crowd that has come at once.
type Rank = (u64, Reverse<u64>);

/// A place in a lane's line.
struct Place<'a>(&'a Lane, Rank);

/// The right to one of a lane's threads. Its tenant pays for the time until this is dropped.
struct Thread {
    share: Share,
    length: Length,
    since: Instant,
}

impl Lane {
    /// By [`Length`].
    pub fn for_workers(workers: usize) -> [Self; 2] {
        [2, 4].map(|part| {
            let (free_threads, offered) = (workers.div_ceil(part), Instant::now());
            let line = Line { free_threads, offered, now_nanos: 0, arrivals: 0, waiting: BTreeSet::new() };
            Self { line: Mutex::new(line), changed: Notify::new() }
        })
    }
}

impl Place<'_> {
    /// Takes a thread, or says when one that is free may be taken.
    fn try_take(&self) -> Result<(), Option<Instant>> {
        let (line, now) = (&mut *self.0.line.lock(), Instant::now());
        if line.free_threads == 0 {
            return Err(None);
        }
        let passed_over = (line.waiting.range(..self.1).count() + 1).saturating_sub(line.free_threads);
        let due = line.offered + OFFER * passed_over as u32;
        if now < due {
            return Err(Some(due));
        }
        (line.free_threads, line.offered) = (line.free_threads - 1, now);
        line.now_nanos = line.now_nanos.max(self.1.0);
        Ok(())
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let line = &mut *self.0.line.lock();
        line.waiting.remove(&self.1);
        if line.free_threads > 0 {
            self.0.changed.notify_waiters();
        }
    }
}

impl Share {
    /// Runs a [brief](Length::Brief) job that may take longer than a slice. It must not wait for the disk or the network.
    pub async fn compute<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Panicked> {
        Arc::new(self.long_turn().await).compute(job).await
    }

    /// Waits until the tenant has no other long work.
    pub async fn long_turn(&self) -> LongTurn {
        LongTurn { share: self.clone(), _turn: self.0.long_turn.clone().lock_owned().await }
    }

    async fn thread(&self, length: Length) -> Thread {
        let (lane, used_nanos) = (&self.0.host.lanes[length as usize], &self.0.long_nanos[length as usize]);
        let place = {
            let line = &mut *lane.line.lock();
            line.arrivals += 1;
            let used_nanos = used_nanos.fetch_max(line.now_nanos, Relaxed);
            let rank = (used_nanos.max(line.now_nanos), Reverse(line.arrivals));
            line.waiting.insert(rank);
            Place(lane, rank)
        };
        loop {
            let changed = lane.changed.notified();
            match place.try_take() {
                Ok(()) => return Thread { share: self.clone(), length, since: Instant::now() },
                Err(Some(due)) => drop(timeout_at(due, changed).await),
                Err(None) => changed.await,
            }
        }
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        let (account, length) = (&self.share.0, self.length as usize);
        account.long_nanos[length].fetch_add(self.since.elapsed().as_nanos() as u64, Relaxed);
        let lane = &account.host.lanes[length];
        let line = &mut *lane.line.lock();
        (line.free_threads, line.offered) = (line.free_threads + 1, Instant::now());
        lane.changed.notify_waiters();
    }
}

impl LongTurn {
    /// [`Share::compute`], within this turn. The job keeps the turn even if the future is dropped.
    pub async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Panicked> {
        self.compute_prepared(Length::Brief, async { job }).await
    }

    /// [`LongTurn::compute`] for a job that needs a lock. `prepare` takes that only once there is a thread, and must be quick.
    pub async fn compute_prepared<T: Send + 'static>(
        self: &Arc<Self>,
        length: Length,
        prepare: impl Future<Output: FnOnce() -> T + Send + 'static>,
    ) -> Result<T, Panicked> {
        let (thread, turn) = (self.share.thread(length).await, self.clone());
        let job = prepare.await;
        let run = move || {
            let result = contain(job);
            drop((thread, turn));
            result
        };
        self.share.0.host.machine.computing(run).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use keelbox_machine::Machine;
    use tokio::time::sleep;

    use super::*;
    use crate::Shares;

    #[tokio::test(start_paused = true)]
    async fn a_modest_tenant_waits_for_one_piece_however_many_tenants_are_busy() {
        const LONGEST: Duration = Duration::from_millis(100);
        let (shares, mut seed) = (Shares::new(Machine::os(), 1 << 20), 91_u32);
        let mut random = move || {
            seed = seed.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            LONGEST / 2 + LONGEST * (seed >> 24) / 512
        };
        for number in 0..50 {
            let (share, takes) = (shares.of(&number.to_string()), random());
            tokio::spawn(async move {
                loop {
                    let _thread = share.thread(Length::Brief).await;
                    sleep(takes).await;
                }
            });
        }
        sleep(300 * LONGEST).await;
        let modest = shares.of("modest");
        for _ in 0..100 {
            // One that gives up takes no thread with it.
            assert!(modest.thread(Length::Brief).now_or_never().is_none());
            let asked = Instant::now();
            drop(modest.thread(Length::Brief).await);
            assert!(asked.elapsed() <= 2 * LONGEST, "{:?}", asked.elapsed());
            sleep(5 * random()).await;
        }
        assert!(modest.thread(Length::Full).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_thread_does_not_wait_for_a_task_that_gets_no_slice() {
        let shares = Shares::new(Machine::os(), 1 << 20);
        let [first, starved, last] = ["first", "starved", "last"].map(|name| shares.of(name));
        let taken = first.thread(Length::Brief).await;
        last.0.long_nanos[Length::Brief as usize].store(1, Relaxed);
        let mut ahead = Box::pin(starved.thread(Length::Brief));
        assert!((&mut ahead).now_or_never().is_none());
        drop(taken);
        assert!(last.thread(Length::Brief).now_or_never().is_none());
        drop(tokio::time::timeout(2 * OFFER, last.thread(Length::Brief)).await.unwrap());
        assert!(ahead.now_or_never().is_some());
    }
}
