//! The life of one large tenant, on one thread and with no waiting: a load, random overwrites, reads, a boot, and
//! deleting it all. It counts the bytes that each takes. Folds come by size alone, so the rate is a parameter.

use std::time::{Duration, Instant};

use bytes::Bytes;
use keelbox_chain::Version;
use keelbox_region::{Config, Region, Space, Store};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{commit, folder, io_count, memory_mib, new_region, run_chore, transact};

/// Writes in each commit of the load and of the deletes.
const BATCH: u64 = 1000;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 20_000_000)]
    keys: u64,
    #[arg(long, default_value_t = 100)]
    value_bytes: usize,
    /// Each is a commit of its own.
    #[arg(long, default_value_t = 3_000_000)]
    overwrites: u64,
    /// The tail at which the overwrites are folded. The default is that of 1,200 writes a second.
    #[arg(long, default_value_t = 1_800_000)]
    tail_bytes: u64,
    /// Loads and deletes in random order, not in key order.
    #[arg(long)]
    scattered: bool,
    /// The caches with which the reads of a `GET` are counted. The default is one tenant's share of 133. On tmpfs, one
    /// of each `GET`'s reads is a refused try at reading without waiting.
    #[arg(long, value_delimiter = ',', default_values_t = [Config::default().cache_bytes / 133])]
    cache_bytes: Vec<u64>,
    #[arg(long)]
    delete: bool,
}

struct Tenant {
    region: Region,
    version: Version,
    commit_bytes: u64,
    chore_bytes: u64,
    chore_time: Duration,
    peak_bytes: u64,
}

impl Tenant {
    fn new(region: Region, version: Version) -> Self {
        Self { region, version, commit_bytes: 0, chore_bytes: 0, chore_time: Duration::ZERO, peak_bytes: 0 }
    }

    fn settle(&mut self, idle: bool) {
        loop {
            if let Some((version, bytes)) = commit(&self.region) {
                (self.version, self.commit_bytes) = (version, self.commit_bytes + bytes);
            }
            self.region.folder().remove(&self.region.published(u64::MAX)).unwrap();
            let start = Instant::now();
            let Some(bytes) = run_chore(&self.region, idle) else { return };
            (self.chore_bytes, self.chore_time) =
                (self.chore_bytes + bytes, self.chore_time + start.elapsed());
            self.peak_bytes = self.peak_bytes.max(self.region.stats().disk_bytes);
        }
    }

    fn report(&mut self, what: &str, count: u64) {
        let stats = self.region.stats();
        println!(
            "{what}: {} + {} bytes each in commits + chores, {:.2?} of chores each; {} runs; {} MB live, {} MB on \
             disk, {} MB at most",
            self.commit_bytes / count,
            self.chore_bytes / count,
            self.chore_time / count as u32,
            stats.runs,
            stats.live_bytes / 1_000_000,
            stats.disk_bytes / 1_000_000,
            self.peak_bytes / 1_000_000,
        );
        *self = Self::new(self.region.clone(), self.version);
    }
}

/// As long as the keys of `keelbox bench`.
pub fn key(number: u64) -> String {
    format!("bench:00000000:{number:016}")
}

pub fn run(args: &Args, config: &Config, new_store: &dyn Fn(Config) -> Store) {
    let store = |checkpoint_bytes, slack_bytes| {
        new_store(Config { checkpoint_bytes, slack_bytes, busy_window: Duration::ZERO, ..config.clone() })
    };
    let boot = |store: Store, version: Version, generation| {
        Tenant::new(folder(&store, 0).open(&version).unwrap().begin(generation, u64::MAX), version)
    };
    // A prime above any count of keys visits each once.
    let order = |step: u64| if args.scattered { step * 2_654_435_761 % args.keys } else { step };
    let value = |number: u64, round: u8| Bytes::from(vec![number as u8 ^ round; args.value_bytes]);
    let batches = || (0..args.keys).step_by(BATCH as usize).map(|at| at..args.keys.min(at + BATCH));
    let (mut rng, mut rounds) = (SmallRng::from_os_rng(), vec![0u8; args.keys as usize]);

    let mut tenant = Tenant::new(new_region(&store(config.busy_bytes, config.busy_bytes), 0), Version::EMPTY);
    for batch in batches() {
        let put =
            |txn: &mut keelbox_region::Txn<'_>, it| txn.put(Space::Records, key(it).as_bytes(), value(it, 0));
        transact(&tenant.region, |txn| batch.clone().try_for_each(|step| put(txn, order(step))));
        tenant.settle(false);
    }
    tenant.settle(true);
    tenant.report("load", args.keys);

    tenant = boot(store(args.tail_bytes, config.slack_bytes), tenant.version, 2);
    let part = args.overwrites.div_ceil(4);
    for write in 1..=4 * part {
        let number = rng.random_range(0..args.keys);
        let round = &mut rounds[number as usize];
        *round = round.wrapping_add(1);
        transact(&tenant.region, |txn| {
            txn.put(Space::Records, key(number).as_bytes(), value(number, *round))
        });
        tenant.settle(false);
        if write % part == 0 {
            tenant.report("overwrites", part);
        }
    }

    let version = tenant.version;
    drop(tenant);
    for &cache_bytes in &args.cache_bytes {
        let (tenant, samples) =
            (boot(new_store(Config { cache_bytes, ..config.clone() }), version, 3), 20_000);
        let [_, reads] = [(); 2].map(|()| {
            let before = io_count("syscr");
            for number in (0..samples).map(|_| rng.random_range(0..args.keys)) {
                let found = transact(&tenant.region, |txn| txn.get(Space::Records, key(number).as_bytes()));
                assert_eq!(found, Some(value(number, rounds[number as usize])));
            }
            (io_count("syscr") - before) as f64 / f64::from(samples)
        });
        println!("a GET with {} KB of cache: {reads:.2} reads", cache_bytes / 1000);
    }
    let (store, start) = (store(config.busy_bytes / 4, config.busy_bytes), Instant::now());
    let mut tenant = boot(store, version, 3);
    println!("boot {:.1?}", start.elapsed());
    for pass in ["cold", "warm"] {
        let (start, samples) = (Instant::now(), 200_000);
        for number in (0..samples).map(|_| rng.random_range(0..args.keys)) {
            let found = transact(&tenant.region, |txn| txn.get(Space::Records, key(number).as_bytes()));
            assert_eq!(found, Some(value(number, rounds[number as usize])));
        }
        let (read, start) = (start.elapsed() / samples, Instant::now());
        for number in (0..samples / 10).map(|_| rng.random_range(0..args.keys - 100)) {
            let rows = transact(&tenant.region, |txn| txn.scan(Space::Records, key(number).as_bytes(), 100));
            assert!(rows.len() == 100 && rows[99].0 == key(number + 99));
        }
        println!(
            "{pass} cache: a read {read:.1?}, a scan of 100 keys {:.1?}",
            start.elapsed() / (samples / 10)
        );
    }

    if args.delete {
        for batch in batches() {
            let delete =
                |txn: &mut keelbox_region::Txn<'_>, it| txn.delete(Space::Records, key(it).as_bytes());
            transact(&tenant.region, |txn| {
                batch.clone().try_for_each(|step| delete(txn, order(step)).map(drop))
            });
            tenant.settle(false);
        }
        tenant.settle(true);
        tenant.report("deletes", args.keys);
    }
    println!("peak memory {:.0} MiB", memory_mib("VmHWM"));
}
