//! A tenant on an in-memory disk.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    pin::Pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use keelbox_chain::{TenantId, Version};
use keelbox_machine::{Machine, Os, System, memory::MemoryDisk};
use keelbox_region::{Applied, Chunk, Config, Error, Folder, Pins, Region, Space, Store, Txn};
use keelbox_seal::TenantKey;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub const DISK: &str = "/disk";
pub const TENANT: TenantId = TenantId([7; 16]);

pub type Contents = BTreeMap<(Space, Vec<u8>), Bytes>;

pub fn store(disk: &MemoryDisk, config: &Config) -> Store {
    Store::new(disk.machine(), Path::new(DISK), config.clone())
}

pub fn folder(store: &Store) -> Folder {
    store.folder(&"alice".parse().unwrap(), TENANT, &TenantKey::from_bytes([9; 32]))
}

pub fn segment_files(disk: &MemoryDisk) -> Vec<PathBuf> {
    let mut files = disk.files(Path::new(DISK));
    files.retain(|path| path.extension().is_some_and(|it| it == "seg"));
    files
}

pub fn random_bytes(rng: &mut SmallRng, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    rng.fill(&mut bytes[..]);
    bytes.into()
}

pub fn transact<T>(
    region: &Region,
    body: impl Fn(&mut Txn<'_>) -> Result<T, Error>,
) -> Result<Applied<T>, Error> {
    let mut pins = Pins::default();
    match region.transact(&pins, &body) {
        // With nobody else at work, one dry run must be enough.
        Err(Error::Cold) => region.warm(&body, &mut pins).and_then(|()| region.transact(&pins, &body)),
        result => result,
    }
}

/// Everything in the region, after checking its counts against that.
pub fn contents(region: &Region) -> Result<Contents, Error> {
    let mut contents = Contents::new();
    for &space in Space::ALL {
        let (rows, count) =
            transact(region, |txn| Ok((txn.scan(space, b"", usize::MAX)?, txn.count(space)?)))?.value;
        assert_eq!(rows.len() as u64, count);
        for (key, blob) in rows {
            contents.insert((space, key.to_vec()), blob.read()?);
        }
    }
    assert_eq!(transact(region, |txn| txn.used_bytes())?.value, used_bytes(&contents));
    Ok(contents)
}

pub fn used_bytes(contents: &Contents) -> u64 {
    contents.iter().map(|((_, key), value)| (key.len() + value.len()) as u64).sum()
}

/// What a fresh process finds in a version.
pub fn read_back(disk: &MemoryDisk, config: &Config, version: &Version) -> Result<Contents, Error> {
    contents(&folder(&store(disk, config)).open(version)?.begin(u64::MAX, u64::MAX))
}

/// The real system, with randomness that repeats.
struct Seeded(Mutex<SmallRng>);

impl System for Seeded {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        Os.spawn_blocking(job);
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.0.lock().fill(bytes);
    }

    fn wall_time(&self) -> Duration {
        Duration::ZERO
    }

    fn sleep_exact(&self, until: tokio::time::Instant) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Os.sleep_exact(until)
    }
}

/// An owner whose every commit is anchored as soon as it is persisted.
pub struct Rig {
    pub disk: MemoryDisk,
    pub config: Config,
    pub store: Store,
    pub region: Region,
    pub anchored: Version,
    pub generation: u64,
    pub expected: Contents,
    /// All that a mirror would have been sent.
    pub shipped: Vec<Chunk>,
}

impl Rig {
    pub fn new(config: Config) -> Self {
        Self::on(config, Arc::new(Os))
    }

    /// Until it reboots, the same calls give the same files: their names are otherwise random.
    pub fn seeded(config: Config, seed: u64) -> Self {
        Self::on(config, Arc::new(Seeded(Mutex::new(SmallRng::seed_from_u64(seed)))))
    }

    fn on(config: Config, system: Arc<dyn System>) -> Self {
        let disk = MemoryDisk::new(1);
        let store = Store::new(Machine { system, ..disk.machine() }, Path::new(DISK), config.clone());
        let region = folder(&store).open(&Version::EMPTY).unwrap().begin(1, u64::MAX);
        Self {
            disk,
            config,
            store,
            region,
            anchored: Version::EMPTY,
            generation: 1,
            expected: Contents::new(),
            shipped: Vec::new(),
        }
    }

    pub fn reboot(&mut self, quota_bytes: u64) {
        self.store = store(&self.disk, &self.config);
        self.generation += 1;
        self.region = folder(&self.store).open(&self.anchored).unwrap().begin(self.generation, quota_bytes);
        self.region
            .folder()
            .remove_strays(&self.region.folder().strays(self.generation, &self.region.needs()).unwrap())
            .unwrap();
    }

    pub fn try_put(&mut self, key: &str, value: Bytes) -> Result<(), Error> {
        transact(&self.region, |txn| txn.put(Space::Records, key.as_bytes(), value.clone()))?;
        self.expected.insert((Space::Records, key.into()), value);
        Ok(())
    }

    pub fn put(&mut self, key: &str, value: Bytes) {
        self.try_put(key, value).unwrap();
    }

    pub fn delete(&mut self, key: &str) {
        let was_there =
            transact(&self.region, |txn| txn.delete(Space::Records, key.as_bytes())).unwrap().value;
        assert_eq!(was_there, self.expected.remove(&(Space::Records, key.into())).is_some());
    }

    pub fn commit(&mut self) {
        self.commit_stamped(None);
    }

    pub fn commit_stamped(&mut self, stamp: Option<keelbox_chain::Stamp>) {
        if let Some(sealed) = self.region.seal_stamped(stamp) {
            self.region.persist(std::slice::from_ref(&sealed)).unwrap();
            self.anchored = sealed.version;
            self.shipped.extend(sealed.chunks().to_vec());
        }
        self.region.folder().remove(&self.region.published(self.anchored.number)).unwrap();
    }

    /// Commits, and runs chores until none is due.
    pub fn settle(&mut self, idle: bool) {
        assert!((0..50).any(|_| !self.run_chore(idle)), "the chores never end");
        self.commit();
    }

    /// Commits, and says whether a chore was due then.
    pub fn run_chore(&mut self, idle: bool) -> bool {
        self.commit();
        let Some(mut chore) = self.region.chore(idle) else { return false };
        loop {
            let step = chore.step().unwrap();
            self.shipped.extend(step.chunks);
            if step.done {
                break;
            }
        }
        self.region.finish(chore);
        true
    }

    pub fn assert_intact(&self) {
        assert!(contents(&self.region).unwrap() == self.expected, "the running region differs");
        assert!(
            read_back(&self.disk, &self.config, &self.anchored).unwrap() == self.expected,
            "the disk differs"
        );
    }
}
