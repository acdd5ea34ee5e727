//! Measures the region alone, on a real disk, with no network and no ledger.
//!
//! `cargo run --release -p keelbox-region --example measure -- --dir D writes --help`
#![allow(clippy::disallowed_methods)]

mod boot;
mod churn;
mod file;
mod large;
mod small;
mod syncs;
mod writes;

use std::path::PathBuf;

use clap::{Parser, Subcommand};
use keelbox_chain::{TenantId, Version};
use keelbox_machine::Machine;
use keelbox_region::{Config, Error, Folder, Pins, Region, Store, Txn};
use keelbox_seal::TenantKey;

#[derive(Parser)]
struct Args {
    /// A scratch folder is made in here, and removed afterwards.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = Config::default().inline_bytes)]
    inline_bytes: usize,
    #[arg(long, default_value_t = Config::default().node_bytes)]
    node_bytes: usize,
    /// A size above any tree's turns the sorted runs off.
    #[arg(long, default_value_t = Config::default().plain_tree_bytes)]
    plain_tree_bytes: u64,
    #[arg(long, default_value_t = Config::default().run_ratio)]
    run_ratio: u64,
    /// 0 makes every tenant fold and clean as early as a quiet one.
    #[arg(long, default_value_t = Config::default().busy_window.as_secs_f64())]
    busy_seconds: f64,
    #[command(subcommand)]
    case: Case,
}

#[derive(Subcommand)]
enum Case {
    /// Blind writes to random keys, with checkpoints and cleaning.
    Writes(writes::Args),
    /// The bytes that one large tenant takes to load, overwrite and delete.
    Large(large::Args),
    /// The space that one takes under heavy overwrites.
    Churn(churn::Args),
    /// The processor time of small transactions and commits.
    Small,
    /// Opening tenants with nothing in the page cache.
    Boot(boot::Args),
    /// Staging, linking, reading and deleting one large file.
    File(file::Args),
    /// Syncing each tenant's file against syncing the filesystem.
    Syncs(syncs::Args),
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Args::parse();
    let dir = tempfile::tempdir_in(&args.dir)?;
    let config = Config {
        inline_bytes: args.inline_bytes,
        node_bytes: args.node_bytes,
        plain_tree_bytes: args.plain_tree_bytes,
        run_ratio: args.run_ratio,
        busy_window: std::time::Duration::from_secs_f64(args.busy_seconds),
        ..Config::default()
    };
    let new_store = || Store::new(Machine::os(), dir.path(), config.clone());
    match args.case {
        Case::Writes(case) => writes::run(&case, &new_store()),
        Case::Large(case) => large::run(&case, &config, &|it| Store::new(Machine::os(), dir.path(), it)),
        Case::Churn(case) => churn::run(&case, &config, &|it| Store::new(Machine::os(), dir.path(), it)),
        Case::Small => small::run(&new_store()),
        Case::Boot(case) => boot::run(&case, dir.path(), &new_store),
        Case::Syncs(case) => syncs::run(&case, dir.path()),
        Case::File(case) => file::run(&case, &new_store()),
    }
    Ok(())
}

fn folder(store: &Store, tenant: usize) -> Folder {
    let id = (tenant as u128).to_le_bytes();
    let key = TenantKey::from_bytes(blake3::hash(&id).into());
    store.folder(&format!("t{tenant}").parse().unwrap(), TenantId(id), &key)
}

fn new_region(store: &Store, tenant: usize) -> Region {
    folder(store, tenant).open(&Version::EMPTY).unwrap().begin(1, u64::MAX)
}

fn transact<T>(region: &Region, body: impl Fn(&mut Txn<'_>) -> Result<T, Error>) -> T {
    let mut pins = Pins::default();
    loop {
        match region.transact(&pins, &body) {
            Err(Error::Cold) => region.warm(&body, &mut pins).unwrap(),
            result => return result.unwrap().value,
        }
    }
}

/// Seals and persists, and treats that as published. Returns the version and the bytes written.
fn commit(region: &Region) -> Option<(Version, u64)> {
    let sealed = region.seal()?;
    region.persist(std::slice::from_ref(&sealed)).unwrap();
    Some((sealed.version, sealed.chunks().iter().map(|chunk| chunk.bytes.len() as u64).sum()))
}

/// Runs a chore if one is due, and returns the bytes that it wrote.
fn run_chore(region: &Region, idle: bool) -> Option<u64> {
    let (mut chore, mut bytes) = (region.chore(idle)?, 0);
    loop {
        let step = chore.step().unwrap();
        bytes += step.chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum::<u64>();
        if step.done {
            region.finish(chore);
            return Some(bytes);
        }
    }
}

/// Commits, and runs chores until none is due. Returns the newest version, if there is a new one.
fn settle(region: &Region, idle: bool) -> Option<Version> {
    let mut newest = None;
    loop {
        newest = commit(region).map(|(version, _)| version).or(newest);
        region.folder().remove(&region.published(u64::MAX)).unwrap();
        if run_chore(region, idle).is_none() {
            return newest;
        }
    }
}

/// A figure of this process from the kernel, in MiB: `VmRSS` or `VmHWM`.
fn memory_mib(name: &str) -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<f64>().unwrap() / 1024.0
}

/// A count of this process's calls or bytes, from the kernel.
fn io_count(name: &str) -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")?.parse().ok()).unwrap()
}

/// Calls `work` for each number below `count`, on several threads, and returns the results in order.
fn in_parallel<T: Send>(threads: usize, count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let next = std::sync::atomic::AtomicUsize::new(0);
    let take = || Some(next.fetch_add(1, std::sync::atomic::Ordering::Relaxed)).filter(|&it| it < count);
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let worker = || std::iter::from_fn(take).map(|it| (it, work(it))).collect::<Vec<_>>();
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    results.sort_by_key(|&(number, _)| number);
    results.into_iter().map(|(_, result)| result).collect()
}
