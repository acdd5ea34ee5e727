//! Fills tenants, leaves each with a tail of small commits, and opens them all again.

use std::{fs, path::Path, time::Instant};

use bytes::Bytes;
use keelbox_region::{Space, Store};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::fs::{Advice, fadvise};

use crate::{folder, in_parallel, memory_mib, new_region, settle, transact};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 133)]
    tenants: usize,
    /// Of 700 bytes, for each tenant.
    #[arg(long, default_value_t = 40_000)]
    records: u64,
    /// The most single-write commits that a tenant makes at the end.
    #[arg(long, default_value_t = 600)]
    commits: u64,
    #[arg(long, default_value_t = 16)]
    threads: usize,
}

pub fn run(args: &Args, dir: &Path, new_store: &dyn Fn() -> Store) {
    let store = new_store();
    let versions = in_parallel(args.threads, args.tenants, |tenant| {
        let (region, mut rng) = (new_region(&store, tenant), SmallRng::from_os_rng());
        let value = Bytes::from_iter((0..700).map(|_| rng.random::<u8>()));
        let put = |number: u64| {
            transact(&region, |txn| {
                txn.put(Space::Records, format!("key:{number:012}").as_bytes(), value.clone())
            });
        };
        for number in 0..args.records {
            put(number);
            if number % 10_000 == 9_999 {
                settle(&region, false);
            }
        }
        put(0);
        let mut version = settle(&region, true);
        // A quiet tenant, which the bulk load has not left looking busy.
        let region = folder(&store, tenant).open(&version.unwrap()).unwrap().begin(2, u64::MAX);
        for _ in 0..rng.random_range(0..=args.commits) {
            let key = format!("key:{:012}", rng.random_range(0..args.records));
            transact(&region, |txn| txn.put(Space::Records, key.as_bytes(), value.clone()));
            version = settle(&region, false);
        }
        version.unwrap()
    });
    drop(store);

    for _ in 0..3 {
        let disk_bytes = evict(dir);
        let (store, before, start) = (new_store(), memory_mib("VmRSS"), Instant::now());
        let open = |tenant| folder(&store, tenant).open(&versions[tenant]).unwrap().begin(3, u64::MAX);
        let regions = in_parallel(args.threads, args.tenants, open);
        let (elapsed, grown) = (start.elapsed(), memory_mib("VmRSS") - before);
        println!(
            "{} tenants, {:.2} GB: opened in {elapsed:.0?}; memory grew by {:.1} KiB each",
            args.tenants,
            disk_bytes as f64 / 1e9,
            grown * 1024.0 / args.tenants as f64
        );
        assert_eq!(transact(&regions[0], |txn| txn.count(Space::Records)), args.records);
    }
}

/// Drops the files' contents from the page cache, and returns the space that they take.
pub fn evict(path: &Path) -> u64 {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| evict(&entry.unwrap().path())).sum();
    }
    let file = fs::File::open(path).unwrap();
    fadvise(&file, 0, None, Advice::DontNeed).unwrap();
    std::os::unix::fs::MetadataExt::blocks(&file.metadata().unwrap()) * 512
}
