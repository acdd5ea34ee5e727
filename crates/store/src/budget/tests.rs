//! The budget before a modelled volume, in virtual time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, sleep_until, timeout};

use super::*;

const SECONDS: u32 = 10;
const PIECE_BYTES: u64 = 1 << 20;

/// It serves operations in order of arrival, and each then takes a fixed time.
struct Volume {
    operation: Duration,
    bytes_a_second: f64,
    latency: Duration,
    free_at: Mutex<Instant>,
}

impl Volume {
    fn new(operations_a_second: u32, bytes_a_second: f64, latency_millis: u64) -> Arc<Self> {
        let (operation, latency) =
            (Duration::from_secs(1) / operations_a_second, Duration::from_millis(latency_millis));
        Arc::new(Self { operation, bytes_a_second, latency, free_at: Mutex::new(Instant::now()) })
    }

    fn cloud() -> Arc<Self> {
        Self::new(3000, 125e6, 1)
    }

    async fn transfer(&self, bytes: u64) {
        let done = {
            let mut free_at = self.free_at.lock();
            let cost = self.operation.max(Duration::from_secs_f64(bytes as f64 / self.bytes_a_second));
            *free_at = Instant::now().max(*free_at) + cost;
            *free_at
        };
        sleep_until(done + self.latency).await;
    }
}

#[derive(Debug)]
struct Outcome {
    append_p99: Duration,
    reads_a_second: u64,
    /// For each kind of background work that was given.
    pieces: Vec<u64>,
}

/// A log that always has something to append, random reads, and four tasks for each kind of `background` work.
async fn play(volume: Arc<Volume>, is_budgeted: bool, reads_a_second: u32, background: &[Work]) -> Outcome {
    let (budget, mut tasks) = (Budget::default(), tokio::task::JoinSet::new());
    let job = |work: Work, bytes: u64, count: Arc<AtomicU64>| {
        let (budget, volume) = (budget.clone(), volume.clone());
        async move {
            let _turn = if is_budgeted { Some(budget.turn(work).await) } else { None };
            let began = Instant::now();
            volume.transfer(bytes).await;
            if work == Work::Request {
                budget.note_read(began);
            }
            count.fetch_add(1, Relaxed);
        }
    };
    let (reads, pieces) =
        (Arc::default(), Vec::from_iter(background.iter().map(|_| Arc::<AtomicU64>::default())));
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..reads_a_second * SECONDS {
        let (at, read) = (
            Duration::from_secs(SECONDS.into()).mul_f64(rng.random()),
            job(Work::Request, 4096, Arc::clone(&reads)),
        );
        tasks.spawn(async move {
            sleep(at + Duration::from_millis(50)).await;
            read.await;
        });
    }
    for (&work, count) in background.iter().zip(&pieces).flat_map(|it| [it; 4]) {
        let jobs = Vec::from_iter((0..5000).map(|_| job(work, PIECE_BYTES, count.clone())));
        tasks.spawn(async move {
            sleep(Duration::from_millis(50)).await;
            for job in jobs {
                job.await;
            }
        });
    }
    let (end, mut appends) = (Instant::now() + Duration::from_secs(SECONDS.into()), Vec::new());
    while Instant::now() < end {
        let began = Instant::now();
        // The record, and then the flush.
        volume.transfer(32 << 10).await;
        volume.transfer(0).await;
        budget.note_append(began);
        appends.push(began.elapsed());
        sleep(Duration::from_millis(4)).await;
    }
    appends.sort();
    Outcome {
        append_p99: appends[appends.len() * 99 / 100],
        reads_a_second: reads.load(Relaxed) / u64::from(SECONDS),
        pieces: pieces.iter().map(|it| it.load(Relaxed)).collect(),
    }
}

/// What an append has beside the trip to the ledger.
const TRIP: Duration = Duration::from_millis(30);

#[tokio::test(start_paused = true)]
async fn a_refill_leaves_the_log_its_time() {
    let without = play(Volume::cloud(), false, 1000, &[Work::Refill]).await;
    let with = play(Volume::cloud(), true, 1000, &[Work::Refill]).await;
    assert!(without.append_p99 > 2 * TRIP && with.append_p99 < TRIP, "{without:?} {with:?}");
    assert!(with.reads_a_second > 980 && with.pieces[0] > 10 * u64::from(SECONDS), "{with:?}");
}

#[tokio::test(start_paused = true)]
async fn too_many_reads_wait_behind_the_log_and_still_fill_the_disk() {
    let without = play(Volume::cloud(), false, 4000, &[]).await;
    let with = play(Volume::cloud(), true, 4000, &[]).await;
    assert!(without.append_p99 > 10 * TRIP && with.append_p99 < TRIP, "{without:?} {with:?}");
    assert!(with.reads_a_second > 2500, "{with:?}");
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_work_goes_on_under_overload() {
    let outcome = play(Volume::cloud(), true, 4000, &[Work::Chore, Work::Refill, Work::Scrub]).await;
    let [chores, refills, scrubs] = outcome.pieces[..] else { unreachable!() };
    assert!(chores > refills && refills > scrubs && scrubs >= 5, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_quick_or_only_far_away_is_not_rationed() {
    for volume in [|| Volume::new(200_000, 2e9, 0), || Volume::new(200_000, 2e9, 20)] {
        let without = play(volume(), false, 1000, &[Work::Refill]).await;
        let with = play(volume(), true, 1000, &[Work::Refill]).await;
        assert_eq!(with.pieces, without.pieces);
    }
}

#[tokio::test(start_paused = true)]
async fn jobs_that_hang_or_are_given_up_hold_up_no_other() {
    let budget = Budget::default();
    for work in [Work::Request, Work::Chore] {
        let mut hung = Vec::new();
        for _ in 0..300 {
            hung.extend(timeout(Duration::ZERO, budget.turn(work)).await);
        }
        assert!(hung.len() < 300);
        timeout(Duration::from_secs(1), budget.turn(work)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_not_polled_holds_up_no_other_and_one_that_is_dropped_does_not_run() {
    let (budget, machine) = (Budget::default(), keelbox_machine::memory::MemoryDisk::new(0).machine());
    let under_way = futures::future::join_all((0..256).map(|_| budget.turn(Work::Request))).await;
    let ran = Arc::new(AtomicU64::new(0));
    let request = |bit| {
        let ran = ran.clone();
        Box::pin(budget.run_request(&machine, move || ran.fetch_or(bit, Relaxed)))
    };
    let (mut dropped, mut unpolled) = (request(1), request(2));
    assert!(futures::poll!(&mut dropped).is_pending() && futures::poll!(&mut unpolled).is_pending());
    drop(dropped);
    sleep(Duration::from_millis(1)).await;
    drop(under_way);
    timeout(Duration::from_millis(1), request(4)).await.unwrap();
    unpolled.await;
    assert_eq!(ran.load(Relaxed), 6);
}
