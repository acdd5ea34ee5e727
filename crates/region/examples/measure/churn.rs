//! One tenant whose records are overwritten as fast as it takes them. It counts space and bytes.
//! Time is counted in a chore's steps, so the figures are the same on any machine.

use std::time::Duration;

use bytes::Bytes;
use keelbox_chain::Version;
use keelbox_region::{Chore, Config, Region, Space, Store};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{commit, folder, io_count, large::key, new_region, settle, transact};

/// The slowest stretch of this many steps is reported. It is about a second.
const WINDOW_STEPS: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 9_500_000)]
    keys: u64,
    #[arg(long, default_value_t = 100)]
    value_bytes: usize,
    /// Each has half as many overwrites as there are keys.
    #[arg(long, default_value_t = 4)]
    rounds: u64,
    /// The writes that are offered during each step of a chore.
    #[arg(long, default_value_t = 400)]
    writes_per_step: usize,
    /// Divides the keys, the cache and the region's sizes, for a quick likeness.
    #[arg(long, default_value_t = 1)]
    shrink: u64,
}

struct Tenant {
    region: Region,
    version: Version,
    chore: Option<Chore>,
    value: Bytes,
    writes_per_step: usize,
}

impl Tenant {
    fn write(
        &mut self,
        what: &str,
        fresh_bytes: Option<u64>,
        mut numbers: impl ExactSizeIterator<Item = u64>,
    ) {
        let (count, region) = (numbers.len() as u64, &self.region);
        let (mut written_bytes, mut peak_bytes, mut left) = (0, 0, Vec::new());
        let read_before = io_count("rchar");
        while numbers.len() > 0 {
            if !region.holds_writers() {
                let keys = Vec::from_iter(numbers.by_ref().take(self.writes_per_step).map(key));
                transact(region, |txn| {
                    keys.iter()
                        .try_for_each(|key| txn.put(Space::Records, key.as_bytes(), self.value.clone()))
                });
            }
            if let Some((version, bytes)) = commit(region) {
                (self.version, written_bytes) = (version, written_bytes + bytes);
            }
            region.folder().remove(&region.published(u64::MAX)).unwrap();
            self.chore = self.chore.take().or_else(|| region.chore(false));
            if let Some(step) = self.chore.as_mut().map(|chore| chore.step().unwrap()) {
                written_bytes += step.chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum::<u64>();
                if let Some(chore) = self.chore.take_if(|_| step.done) {
                    peak_bytes = peak_bytes.max(region.stats().disk_bytes);
                    region.finish(chore);
                }
            }
            left.push(numbers.len());
        }
        let slowest = left.windows(WINDOW_STEPS + 1).map(|it| it[0] - it[WINDOW_STEPS]).min().unwrap_or(0);
        let times =
            fresh_bytes.map(|it| format!(", or {:.2} times the fresh", peak_bytes as f64 / it as f64));
        println!(
            "{what}: {} bytes written and {} read for each; {:.1} writes a step, and {:.1} at the slowest; {} MB at \
             most{}",
            written_bytes / count,
            (io_count("rchar") - read_before) / count,
            count as f64 / left.len() as f64,
            slowest as f64 / WINDOW_STEPS as f64,
            peak_bytes / 1_000_000,
            times.unwrap_or_default(),
        );
    }
}

pub fn run(args: &Args, config: &Config, new_store: &dyn Fn(Config) -> Store) {
    let config = Config {
        cache_bytes: config.cache_bytes / args.shrink,
        unfolded_bytes: config.unfolded_bytes / args.shrink,
        min_segment_bytes: config.min_segment_bytes / args.shrink,
        max_segment_bytes: config.max_segment_bytes / args.shrink,
        busy_bytes: config.busy_bytes / args.shrink,
        // The tenant counts as busy however slow the machine is.
        busy_window: Duration::from_secs(3600),
        ..config.clone()
    };
    let (keys, mut rng) = (args.keys / args.shrink, SmallRng::seed_from_u64(0));
    let mut tenant = Tenant {
        region: new_region(&new_store(config.clone()), 0),
        version: Version::EMPTY,
        chore: None,
        value: vec![7; args.value_bytes].into(),
        writes_per_step: args.writes_per_step,
    };
    tenant.write("load", None, (0..keys as usize).map(|number| number as u64));
    tenant.chore = None;
    // An abandoned chore would put off the next.
    drop(tenant.region);
    tenant.region = folder(&new_store(config.clone()), 0).open(&tenant.version).unwrap().begin(2, u64::MAX);
    let files = tenant.region.folder();
    files.remove_strays(&files.strays(2, &tenant.region.needs()).unwrap()).unwrap();
    tenant.version = settle(&tenant.region, true).unwrap_or(tenant.version);
    let fresh = tenant.region.stats();
    println!("fresh: {} MB on disk, {} MB live", fresh.disk_bytes / 1_000_000, fresh.live_bytes / 1_000_000);
    for _ in 0..args.rounds {
        let numbers = (0..keys as usize / 2).map(|_| rng.random_range(0..keys));
        tenant.write("overwrites", Some(fresh.disk_bytes), numbers);
    }
}
