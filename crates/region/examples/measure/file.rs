//! One large file, as extents of 1 MiB.

use std::time::Instant;

use bytes::Bytes;
use keelbox_region::{MAX_VALUE_BYTES, Space, Store};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{commit, in_parallel, memory_mib, new_region, settle, transact};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 4096)]
    mib: usize,
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

pub fn run(args: &Args, store: &Store) {
    let (region, mut rng) = (new_region(store, 0), SmallRng::from_os_rng());
    let noise = Bytes::from_iter((0..MAX_VALUE_BYTES + args.mib).map(|_| rng.random::<u8>()));
    let extent = |number: usize| noise.slice(number..number + MAX_VALUE_BYTES);
    let keys = || (0..args.mib as u64).map(u64::to_be_bytes);
    let rate = |start: Instant| (args.mib * MAX_VALUE_BYTES) as f64 / 1e6 / start.elapsed().as_secs_f64();

    let start = Instant::now();
    let blobs = in_parallel(args.threads, args.mib, |number| region.stage(extent(number)).unwrap().0);
    let (staged, start) = (rate(start), Instant::now());
    transact(&region, |txn| {
        keys().zip(&blobs).try_for_each(|(key, blob)| txn.put_blob(Space::Extents, &key, blob.clone()))
    });
    commit(&region);
    println!("staged at {staged:.0} MB/s; linked and synced in {:.1?}", start.elapsed());
    drop(blobs);
    settle(&region, false);

    let start = Instant::now();
    let rows = transact(&region, |txn| txn.scan(Space::Extents, b"", usize::MAX));
    in_parallel(args.threads, args.mib, |number| assert!(rows[number].1.read().unwrap() == extent(number)));
    println!("read and checked at {:.0} MB/s from the page cache", rate(start));
    drop(rows);

    let start = Instant::now();
    transact(&region, |txn| keys().try_for_each(|key| txn.delete(Space::Extents, &key).map(drop)));
    commit(&region);
    let deleted = start.elapsed();
    settle(&region, false);
    println!(
        "deleted in {deleted:.1?}, leaving {} bytes; peak memory {:.0} MiB",
        region.stats().disk_bytes,
        memory_mib("VmHWM")
    );
}
