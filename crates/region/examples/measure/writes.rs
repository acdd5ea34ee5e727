//! Writers, committers and chores on threads of their own, as in an enclave.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use bytes::Bytes;
use keelbox_region::{Region, Space, Store};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{commit, memory_mib, new_region, run_chore, transact};

const PAUSE: Duration = Duration::from_micros(200);
/// What clients may have in flight on one tenant.
const UNWRITTEN_BYTES: u64 = 2 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    tenants: usize,
    /// For each tenant.
    #[arg(long, default_value_t = 1_000_000)]
    keys: u64,
    #[arg(long, default_value_t = 256)]
    value_bytes: usize,
    /// Writes a second, in all.
    #[arg(long, default_value_t = f64::INFINITY)]
    rate: f64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Writes every key once before the clock starts.
    #[arg(long)]
    fill: bool,
}

#[derive(Default)]
struct Counters {
    commit_bytes: AtomicU64,
    chore_bytes: AtomicU64,
    chore_micros: AtomicU64,
    chores: AtomicU64,
    peak_disk_bytes: AtomicU64,
    stop: AtomicBool,
}

fn key(number: u64) -> String {
    format!("key:{number:012}")
}

pub fn run(args: &Args, store: &Store) {
    let regions: Vec<_> = (0..args.tenants).map(|tenant| new_region(store, tenant)).collect();
    let mut rng = SmallRng::from_os_rng();
    let noise = Bytes::from_iter((0..(1 << 20) + args.value_bytes).map(|_| rng.random::<u8>()));
    let value = |start: u32| noise.slice(start as usize..start as usize + args.value_bytes);
    // Where each key's value starts in the noise.
    let mut expected = vec![None; args.tenants * args.keys as usize];
    let mut put = |rng: &mut SmallRng, slot: usize| {
        let start = *expected[slot].insert(rng.random_range(0..1 << 20));
        let key = key((slot / args.tenants) as u64);
        transact(&regions[slot % args.tenants], |txn| txn.put(Space::Records, key.as_bytes(), value(start)));
    };
    let slots = args.tenants * args.keys as usize;
    for slot in 0..if args.fill { slots } else { 0 } {
        put(&mut rng, slot);
        if (slot + 1) % 200_000 == 0 || slot + 1 == slots {
            crate::in_parallel(16, args.tenants, |tenant| crate::settle(&regions[tenant], slot + 1 == slots));
        }
    }

    let (counters, start, mut writes, mut slowest) =
        (Counters::default(), Instant::now(), 0u64, Duration::ZERO);
    thread::scope(|scope| {
        for group in regions.chunks(args.tenants.div_ceil(16)) {
            scope.spawn(|| commit_in_turn(group, &counters));
            scope.spawn(|| do_chores(group, &counters));
        }
        while start.elapsed().as_secs() < args.seconds {
            let tenant = rng.random_range(0..args.tenants);
            let (began, stats) = (Instant::now(), regions[tenant].stats());
            let is_early = writes as f64 > args.rate * start.elapsed().as_secs_f64();
            if is_early || stats.hold_writers || stats.unwritten_bytes > UNWRITTEN_BYTES {
                sleep(PAUSE);
                continue;
            }
            for _ in 0..32 {
                let slot = rng.random_range(0..args.keys as usize) * args.tenants + tenant;
                put(&mut rng, slot);
            }
            (writes, slowest) = (writes + 32, slowest.max(began.elapsed()));
        }
        counters.stop.store(true, Relaxed);
    });

    let (seconds, user_bytes) = (args.seconds as f64, (writes as usize * (16 + args.value_bytes)) as f64);
    let live_bytes = (expected.iter().flatten().count() * (16 + args.value_bytes)) as f64;
    let count = |counter: &AtomicU64| counter.load(Relaxed) as f64;
    println!(
        "{:.0} writes/s; slowest 32 writes {slowest:.1?}; peak memory {:.0} MiB",
        writes as f64 / seconds,
        memory_mib("VmHWM")
    );
    println!(
        "bytes written per byte put: {:.2} in commits + {:.2} in {} chores, which kept {:.2} threads busy",
        count(&counters.commit_bytes) / user_bytes,
        count(&counters.chore_bytes) / user_bytes,
        count(&counters.chores),
        count(&counters.chore_micros) / 1e6 / seconds
    );
    let disk_bytes = || regions.iter().map(|region| region.stats().disk_bytes).sum::<u64>() as f64;
    let at_end = disk_bytes();

    let (start, samples) = (Instant::now(), 100_000);
    for slot in (0..samples).map(|_| rng.random_range(0..slots)) {
        let key = key((slot / args.tenants) as u64);
        let found = transact(&regions[slot % args.tenants], |txn| txn.get(Space::Records, key.as_bytes()));
        assert_eq!(found, expected[slot].map(value));
    }
    println!("a random read, checked: {:.1?}", start.elapsed() / samples);
    regions.iter().for_each(|region| _ = crate::settle(region, true));
    println!(
        "disk per live byte: {:.2} at most on one tenant, {:.2} at the end, {:.2} once idle",
        count(&counters.peak_disk_bytes) * args.tenants as f64 / live_bytes,
        at_end / live_bytes,
        disk_bytes() / live_bytes
    );
}

fn commit_in_turn(regions: &[Region], counters: &Counters) {
    while !counters.stop.load(Relaxed) {
        let bytes = regions.iter().filter_map(commit).map(|(_, bytes)| bytes).sum();
        counters.commit_bytes.fetch_add(bytes, Relaxed);
        if bytes == 0 {
            sleep(PAUSE);
        }
    }
}

fn do_chores(regions: &[Region], counters: &Counters) {
    while !counters.stop.load(Relaxed) {
        for region in regions {
            counters.peak_disk_bytes.fetch_max(region.stats().disk_bytes, Relaxed);
            region.folder().remove(&region.published(u64::MAX)).unwrap();
            let start = Instant::now();
            if let Some(bytes) = run_chore(region, false) {
                counters.chore_bytes.fetch_add(bytes, Relaxed);
                counters.chore_micros.fetch_add(start.elapsed().as_micros() as u64, Relaxed);
                counters.chores.fetch_add(1, Relaxed);
            }
        }
        sleep(10 * PAUSE);
    }
}
