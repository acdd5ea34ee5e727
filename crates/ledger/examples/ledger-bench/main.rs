//! Measures the ledger alone: real replica processes, with TLS links and synced disks, and simulated hosts.
//!
//! `cargo run --release -p keelbox-ledger --example ledger-bench -- --help`
#![allow(clippy::disallowed_methods)]

mod hosts;
mod replicas;

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use hosts::{Host, Tally};
use humantime::parse_duration;
use keelbox_ledger_client::{Client, ReplicaState};
use replicas::Replicas;
use tokio::time::{Instant, sleep, sleep_until};

/// Threads that run the hosts.
const SHARDS: usize = 16;
/// The time that hosts have to dial before their load begins.
const DIALLING: Duration = Duration::from_secs(1);

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Creates tenants, boots them all at once, then sends anchors and checks every verdict and the final heads.
#[derive(Clone, Parser)]
struct Args {
    #[arg(long, default_value_t = 1)]
    groups: usize,
    /// Replica processes. Each group has three of them.
    #[arg(long, default_value_t = 3)]
    replicas: usize,
    /// Threads of each replica's runtime.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    #[arg(long, default_value_t = 300)]
    hosts: usize,
    #[arg(long, default_value_t = 40_000)]
    tenants: usize,
    /// Anchors a second from all hosts, at random times. With 0, each host keeps `--window` under way.
    #[arg(long, default_value_t = 360_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 512)]
    window: usize,
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Added to every round trip between a host and the ledger.
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    rtt: Duration,
    /// For how long anchors are locked.
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    retention: Duration,
    /// What happens half-way through.
    #[arg(long)]
    fault: Option<Fault>,
    /// Where the replicas' disks go. The default is the system's temporary folder.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Runs as the replica whose bundle lies in this folder.
    #[arg(long, hide = true)]
    serve: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    /// The first group's leader is killed.
    Kill,
    /// It hangs, with its connections open.
    Pause,
    /// It is killed, and started again on an empty disk.
    Replace,
    /// Nine hosts in ten, which send no anchors, boot again all at once.
    Storm,
}

fn main() -> Result<()> {
    rustix::thread::disable_transparent_huge_pages(true)?;
    let args = Args::parse();
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    match &args.serve {
        Some(dir) => {
            runtime.worker_threads(args.threads).enable_all().build()?.block_on(replicas::serve(dir, &args))
        }
        None => runtime.worker_threads(4).enable_all().build()?.block_on(measure(args)),
    }
}

/// Runs one step on every host at once.
async fn on_all<F: Future<Output = Result<Host>>>(
    hosts: Vec<Host>,
    step: impl Fn(Host) -> F,
) -> Result<Vec<Host>> {
    try_join_all(hosts.into_iter().map(step)).await
}

/// Deals the hosts out to threads with a runtime each, so that they share no more than processes would. Each
/// host dials afresh there.
async fn in_shards<T: Send + 'static>(
    hosts: Vec<Host>,
    step: impl AsyncFnOnce(Vec<Host>) -> Result<T> + Clone + Send + 'static,
) -> Result<Vec<T>> {
    let mut shards: Vec<Vec<Host>> = (0..hosts.len().min(SHARDS)).map(|_| Vec::new()).collect();
    hosts.into_iter().enumerate().for_each(|(number, host)| shards[number % SHARDS].push(host));
    let run = |hosts: Vec<Host>| {
        let step = step.clone();
        tokio::task::spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async { step(hosts.into_iter().map(Host::reconnect).collect()).await })
        })
    };
    try_join_all(shards.into_iter().map(run)).await?.into_iter().collect()
}

async fn measure(args: Args) -> Result<()> {
    let mut replicas = Replicas::start(&args)?;
    let admin = replicas.administrator()?;
    let hosts = (0..args.hosts).map(|number| Host::new(number, &replicas, &args)).collect::<Result<_>>()?;
    let hosts = on_all(hosts, Host::create).await?;
    // Leaders spread out within this time.
    sleep(Duration::from_secs(if args.groups > 1 { 4 } else { 0 })).await;
    let mut hosts = boot(hosts).await?;
    let restarting =
        hosts.split_off(if args.fault == Some(Fault::Storm) { args.hosts.div_ceil(10) } else { args.hosts });

    let (terms, began, shared) = (terms(&admin).await, Instant::now() + DIALLING, args.clone());
    let load = in_shards(hosts, async move |mut hosts| {
        let tally = hosts::load(&mut hosts, &shared, began).await?;
        let took = began.elapsed();
        // Other shards may still be measuring.
        sleep(DIALLING).await;
        on_all(hosts, Host::check).await.map(|_| (tally, took))
    });
    let watch = async {
        sleep_until(began).await;
        let (cpu, sent) = (replicas.cpu_seconds(), packets());
        strike(&args, &mut replicas, &admin, restarting).await?;
        sleep_until(began + args.duration).await;
        Ok(((replicas.cpu_seconds() - cpu) / args.duration.as_secs_f64(), packets() - sent))
    };
    let (loaded, (cores, packets)) = tokio::try_join!(load, watch)?;
    let (tallies, took): (Vec<Tally>, Vec<_>) = loaded.into_iter().unzip();
    let took = took.into_iter().max().unwrap_or_default().as_secs_f64();

    let mut all = Tally::new(args.groups);
    tallies.iter().try_for_each(|tally| all.add(tally))?;
    let anchors: u64 = all.waits.iter().map(|waits| waits.len()).sum();
    for (group, waits) in all.waits.iter().enumerate() {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|at| waits.value_at_quantile(at) as f64 / 1e3);
        println!("group {group}: p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms, max {max:.1} ms");
    }
    println!("terms: {terms:?} before, {:?} after", self::terms(&admin).await);
    if args.fault.is_none() {
        println!("replicas: {:.2} cores in all, at most {} MiB each", cores, replicas.peak_mebibytes());
        println!("{:.2} packets for each anchor", packets as f64 / anchors as f64);
    }
    println!("{:.0} anchors/s, all published, and every head as expected", anchors as f64 / took);
    Ok(())
}

/// All that the loopback device has carried. They are only ours in a network namespace of our own.
fn packets() -> u64 {
    let devices = std::fs::read_to_string("/proc/net/dev").unwrap_or_default();
    let counters = devices.lines().find_map(|line| line.trim().strip_prefix("lo:")).unwrap_or_default();
    counters.split_whitespace().nth(1).and_then(|count| count.parse().ok()).unwrap_or(0)
}

/// Each host dials, reads its heads, and fences its tenants.
async fn boot(hosts: Vec<Host>) -> Result<Vec<Host>> {
    let (tenants, began) = (hosts.iter().map(Host::tenants).sum::<usize>(), Instant::now());
    let hosts = in_shards(hosts, async |hosts| on_all(hosts, Host::boot).await).await?;
    println!("boot: {tenants} heads read and fences published in {} ms", began.elapsed().as_millis());
    Ok(hosts.into_iter().flatten().collect())
}

async fn terms(admin: &Client) -> Vec<u64> {
    let term = |group: keelbox_ledger_client::GroupStatus| {
        group.replicas.iter().flat_map(|(_, it)| it).map(|it| it.term).max()
    };
    admin.status().await.into_iter().filter_map(term).collect()
}

async fn strike(args: &Args, replicas: &mut Replicas, admin: &Client, restarting: Vec<Host>) -> Result<()> {
    let Some(fault) = args.fault else { return Ok(()) };
    sleep(args.duration / 2).await;
    let leader =
        admin.status().await.remove(0).leader.ok_or_else(|| anyhow::anyhow!("there is no leader"))?;
    match fault {
        Fault::Storm => boot(restarting).await.map(drop),
        Fault::Kill => replicas.kill(&leader),
        Fault::Pause => replicas.pause(&leader),
        Fault::Replace => {
            replicas.replace(&leader)?;
            let began = Instant::now();
            for refilled in [false, true] {
                loop {
                    let groups = admin.status().await.into_iter().flat_map(|group| group.replicas);
                    let mine: Option<Vec<_>> =
                        groups.filter(|(name, _)| *name == leader).map(|(_, it)| it).collect();
                    let votes = |state| matches!(state, ReplicaState::Follower | ReplicaState::Leader);
                    if let Some(mine) = mine
                        && mine.iter().all(|it| votes(it.state) && (it.missing_volumes == 0 || !refilled))
                    {
                        let history = mine.iter().map(|it| it.history_bytes).sum::<u64>() >> 20;
                        let what =
                            if refilled { format!("has {history} MiB of history") } else { "votes".into() };
                        println!("the replacement {what} after {:.1?}", began.elapsed());
                        break;
                    }
                    sleep(Duration::from_millis(20)).await;
                }
            }
            Ok(())
        }
    }
}
