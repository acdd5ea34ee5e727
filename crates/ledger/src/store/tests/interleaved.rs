//! Overlapping appends on one thread, in a seeded order, with crashes and failed syncs between their steps.

use futures::future::BoxFuture;
use keelbox_machine::{Os, System, spawn_paused_steps};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{
    runtime::Builder,
    time::{Instant, sleep},
};

use super::*;

/// A file takes a few long entries, which have no zeros written ahead of them.
const LONG_ENTRY_BYTES: usize = 17 << 10;
const LARGE_VOLUME_BYTES: u64 = 128 << 10;

struct SlowDisk(Mutex<SmallRng>);

impl System for SlowDisk {
    fn spawn_steps(&self, job: BoxFuture<'static, ()>) {
        let mut rng = SmallRng::from_rng(&mut *self.0.lock());
        spawn_paused_steps(job, move || Duration::from_millis(1 << rng.random_range(0..5)));
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.0.lock().fill(bytes);
    }

    fn wall_time(&self) -> Duration {
        Duration::ZERO
    }

    fn sleep_exact(&self, until: Instant) -> BoxFuture<'static, ()> {
        Os.sleep_exact(until)
    }
}

/// One run of a process, which is killed in the middle of its appends. Returns how far its log was ever durable.
async fn run(disk: &MemoryDisk, rng: &mut SmallRng, durable: u64) -> u64 {
    let machine = Machine { system: Arc::new(SlowDisk(SmallRng::from_rng(rng).into())), ..disk.machine() };
    let folder = Folder::new(machine, "/disk/group-0".into(), Digest::of(b"a group"));
    let store = Store::open(folder, 3, LARGE_VOLUME_BYTES, Histogram::new([])).unwrap();
    let found = store.log.durable().unwrap().index;
    assert!(found >= durable, "{durable} entries were durable, and {found} are left");
    assert!(positions(&store).await.iter().map(|at| at.index).eq(1..=found));
    disk.set_faults(Faults { sync: [0.0, 0.1][rng.random_range(0..2)], ..Faults::default() });
    for index in found + 1..found + rng.random_range(1..40) {
        let entry = entry(TERM, index, vec![7; [20, LONG_ENTRY_BYTES][rng.random_range(0..2)]]);
        store.log.clone().append([entry], IOFlushed::signal(Types::oneshot().0)).await.unwrap();
        sleep(Duration::from_millis(rng.random_range(0..8))).await;
    }
    disk.set_faults(Faults::default());
    store.log.durable().unwrap().index
}

#[test]
fn what_was_durable_survives_kills_failed_syncs_and_power_cuts_between_any_two_steps() {
    for seed in 0..300 {
        let (disk, mut rng, mut durable) = (formatted(seed), SmallRng::seed_from_u64(seed), 0);
        for _ in 0..6 {
            let process = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
            durable = process.block_on(run(&disk, &mut rng, durable));
            drop(process);
            if rng.random() {
                disk.power_cut(Loss::Random);
            }
        }
    }
}
