//! The scrub's share of the disk, and the order in which it goes round a host's folders.

use std::{
    path::Path,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_chain::{SegmentId, TenantId};
use keelbox_machine::{Machine, System, memory::MemoryDisk};
use keelbox_seal::TenantKey;
use keelbox_store::{Chunk, Config, Error, Extent, Folder, Scrub, Store, frame::Kind};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

/// What the disk takes over each frame.
const READ_TIME: Duration = Duration::from_millis(10);
const BODY_BYTES: usize = 80;
const FRAME_BYTES: u64 = 100;

struct Slow {
    jobs_to_hang: AtomicU32,
}

impl System for Slow {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let hangs = self.jobs_to_hang.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok();
        tokio::spawn(async move {
            sleep(if hangs { Duration::MAX } else { READ_TIME }).await;
            job();
        });
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        bytes.fill(0);
    }

    fn wall_time(&self) -> Duration {
        unreachable!("an enclave reads no wall clock")
    }

    fn sleep_exact(&self, until: Instant) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Box::pin(sleep_until(until))
    }
}

/// A host with far more bytes than its scrub could read in a period, so that no folder ever rests.
struct Host {
    disk: MemoryDisk,
    system: Arc<Slow>,
    /// Each folder's frames, and its whole passes so far.
    folders: Vec<(u64, Arc<AtomicU32>)>,
    tasks: JoinSet<()>,
}

impl Host {
    fn new(frames: impl IntoIterator<Item = u64>) -> Self {
        let host = Self {
            disk: MemoryDisk::new(0),
            system: Arc::new(Slow { jobs_to_hang: 0.into() }),
            folders: frames.into_iter().map(|frames| (frames, Arc::default())).collect(),
            tasks: JoinSet::new(),
        };
        let (store, segment) = (host.store(), SegmentId::default());
        for (number, (frames, _)) in host.folders.iter().enumerate() {
            let (folder, mut bytes) = (folder(&store, number), Vec::new());
            for frame in 0..*frames {
                folder.cipher(segment).seal(Kind::Value, frame * FRAME_BYTES, &[0; BODY_BYTES], &mut bytes);
            }
            folder.put(&Chunk { segment, offset: 0, bytes: bytes.into() }).unwrap();
        }
        host
    }

    fn store(&self) -> Store {
        let config = Config {
            reserve_bytes: 0,
            ballast_bytes: 0,
            note_bytes: (u64::MAX, u64::MAX),
            note_interval: Duration::MAX,
            sync_bytes: 64 << 10,
        };
        Store::new(Machine { system: self.system.clone(), ..self.disk.machine() }, Path::new("/disk"), config)
    }

    async fn restart(&mut self, share: f64) -> Store {
        self.tasks.shutdown().await;
        let store = self.store();
        self.tasks.spawn(store.resume_scrub(share).await);
        for (number, (frames, passes)) in self.folders.iter().cloned().enumerate() {
            let extents = [Extent { segment: SegmentId::default(), len: frames * FRAME_BYTES }];
            let folder = folder(&store, number);
            let scrub = Scrub::new(&folder, Duration::ZERO);
            self.tasks.spawn(async move {
                loop {
                    let folder = folder.clone();
                    let read = move |cursor: &mut _| {
                        folder.scrub_extents(&extents, cursor, FRAME_BYTES, |it| Err(Error::from(it)))
                    };
                    passes.fetch_add(scrub.step(read).await.unwrap().done.into(), Relaxed);
                }
            });
        }
        store
    }

    /// The part of the disk's bandwidth that is used in the next minute.
    async fn share_used(&self) -> f64 {
        let (before, minute) = (self.disk.counts().read_bytes, Duration::from_secs(60));
        sleep(minute).await;
        let frames = (self.disk.counts().read_bytes - before) / FRAME_BYTES;
        (READ_TIME * frames as u32).div_duration_f64(minute)
    }
}

fn folder(store: &Store, number: usize) -> Folder {
    let name = format!("t{number}").parse().unwrap();
    store.folder(&name, TenantId([number as u8; 16]), &TenantKey::from_bytes([1; 32]))
}

#[tokio::test(start_paused = true)]
async fn all_the_folders_together_take_a_tenth_of_the_disk_or_the_share_that_is_set() {
    let mut host = Host::new([100; 20]);
    for (share, expected) in [(Scrub::DEFAULT_SHARE, 0.1), (0.01, 0.01), (0.5, 0.5)] {
        host.restart(share).await;
        let used = host.share_used().await;
        assert!((0.9 * expected..=1.001 * expected).contains(&used), "{used} of the disk, with {share}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_that_restarts_several_times_a_round_goes_round_its_large_and_small_folders_alike() {
    // A round takes 300 s, and the one large folder 100 of them.
    let mut host = Host::new((0..201).map(|number| if number == 100 { 1000 } else { 10 }));
    let mut ages = Vec::new();
    for _ in 0..10 {
        ages.push(host.restart(Scrub::DEFAULT_SHARE).await.scrub_age().as_secs());
        sleep(Duration::from_secs(80)).await;
    }
    let passes = Vec::from_iter(host.folders.iter().map(|(_, passes)| passes.load(Relaxed)));
    assert!(passes.iter().all(|count| (2..=5).contains(count)), "{passes:?}");
    // Each restart loses the few seconds since the last save.
    assert!((220..=240).contains(&ages[3]) && ages.iter().all(|&age| age < 360), "{ages:?}");
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_hangs_stops_no_other_and_shows_in_the_age() {
    let mut host = Host::new([10; 3]);
    let store = host.restart(Scrub::DEFAULT_SHARE).await;
    host.system.jobs_to_hang.store(1, Relaxed);
    assert!(host.share_used().await > 0.08);
    assert_eq!(store.scrub_age().as_secs(), 60);
    host.tasks.shutdown().await;
    assert_eq!(store.scrub_age(), Duration::ZERO, "folders that are no longer in use have no age");
}
