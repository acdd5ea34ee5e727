//! An open-loop load generator that checks every answer.
//!
//! Requests fall due on a schedule that does not depend on the answers, and each wait is counted from the
//! time the request was due. A stall therefore shows in every request that it delays, not just in the first.

// The generator runs on the real clock, outside the simulator.
#![allow(clippy::disallowed_methods)]

mod args;
mod arrivals;
mod connects;
mod link;
mod measure;
mod objects;
mod oracle;
mod phases;
mod pieces;
mod plan;
mod protocol;
mod report;
mod rota;
mod stand_ins;
mod target;
mod value;
mod worker;

use std::{
    collections::BTreeMap,
    fmt::Display,
    fs,
    io::Write,
    process::ExitCode,
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
pub use args::Args;
use keelbox_fleet::Cluster;
use measure::Measurements;
use report::Report;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use target::Host;
use tokio::{sync::Barrier, task::LocalSet};
use tokio_rustls::TlsConnector;

/// For the threads' runtimes and timers, and the report.
const SPARE_DESCRIPTORS: u64 = 200;

/// Runs the benchmark and prints its report. Fails if an answer was wrong or a key could not be read back.
pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(dir) = &args.pieces {
        let pieces =
            pieces::Pieces::measure(dir).with_context(|| format!("cannot measure in {}", dir.display()))?;
        return print(&pieces, args.json).map(|()| ExitCode::SUCCESS);
    }
    if let Some(folder) = &args.stand_ins {
        return print(&stand_ins::run(folder, &args)?, args.json).map(|()| ExitCode::SUCCESS);
    }
    let measurements = if args.merge.is_empty() {
        let (cluster, _fleet) = target::find_or_start(&args)?;
        measure(&args, &cluster)?
    } else {
        let add =
            |sum: Measurements, path: &std::path::PathBuf| anyhow::Ok(sum.add(Measurements::load(path)?));
        args.merge.iter().try_fold(Measurements::default(), add)?
    };
    let saved = args.save.as_ref().map_or(Ok(()), |path| measurements.save(path));
    if let Some(path) = &args.trace {
        fs::write(path, &measurements.trace).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let report = Report::new(measurements, args.timeline);
    print(&report, args.json)?;
    saved.map(|()| if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print(report: &(impl Serialize + Display), as_json: bool) -> Result<()> {
    let text = if as_json { serde_json::to_string(report)? + "\n" } else { report.to_string() };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

/// What the generator's threads share.
struct Run {
    args: Args,
    hosts: Vec<Host>,
    tls: TlsConnector,
    /// The address of each tenant's `keelbox connect`, by its place in `cluster.json`.
    connects: BTreeMap<usize, String>,
    key_prefix: String,
    /// The same for the paths of objects.
    path_prefix: String,
    first_tick: oracle::Tick,
    ready: Barrier,
    /// When the warm-up begins, on the steady clock and in Unix time.
    start: OnceLock<(Instant, Duration)>,
}

impl Run {
    /// Waits until every thread is ready, and returns the start that they all use.
    async fn start(&self) -> Result<Instant> {
        self.ready.wait().await;
        let (now, unix_now) = (Instant::now(), unix_time());
        let unix_start = self.args.start_at.map_or(unix_now, Duration::from_secs);
        let wait = unix_start.checked_sub(unix_now).with_context(|| {
            format!(
                "this shard was ready only {:.1?} after --start-at; choose a later time",
                unix_now - unix_start
            )
        })?;
        let announce = || {
            let (warmup, duration) = (self.args.warmup, self.args.duration);
            eprintln!("measuring for {duration:?} from Unix time {:.3}", (unix_start + warmup).as_secs_f64());
            (now + wait, unix_start)
        };
        Ok(self.start.get_or_init(announce).0)
    }
}

fn unix_time() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

fn measure(args: &Args, cluster: &Cluster) -> Result<Measurements> {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let plans = plan::threads(args, cluster)?;
    let tenants = plans.iter().flat_map(|plan| &plan.tenants);
    let needed = |it: &plan::TenantPlan| {
        usize::from(args.connections) * (1 + it.followers.len()) + it.object_connections
    };
    let connections = tenants.map(needed).sum::<usize>() as u64;
    let is_listed = |name: &&String| cluster.hosts.iter().any(|host| host.name == **name);
    if let Some(name) = args.balancer.iter().flatten().chain(&args.tenants_of).find(|name| !is_listed(name)) {
        bail!("{name} is no host of the fleet");
    }
    let allowed = files.maximum.unwrap_or(u64::MAX).saturating_sub(SPARE_DESCRIPTORS);
    ensure!(
        connections <= allowed,
        "{connections} connections are needed, and the limit on open files leaves room for {allowed}: \
         split them over several processes with --shard"
    );
    let key_space = args.key_space.clone().unwrap_or_else(|| format!("{:08x}", rand::random::<u32>()));
    let key_prefix = format!("bench:{key_space}:");
    let tenants = plans.iter().filter(|_| args.connect).flat_map(|plan| &plan.tenants);
    let connects =
        connects::Connects::start(cluster, tenants.flat_map(|it| [it].into_iter().chain(&it.followers)))?;
    let run = Arc::new(Run {
        connects: connects.addresses.clone(),
        args: args.clone(),
        hosts: target::hosts(cluster)?,
        tls: target::tls(cluster)?,
        path_prefix: objects::path_prefix(&key_prefix),
        key_prefix,
        first_tick: unix_time().as_nanos() as u64,
        ready: Barrier::new(plans.len()),
        start: OnceLock::new(),
    });
    let seed = args.seed.unwrap_or_else(rand::random);
    let (finished, results) = mpsc::channel();
    for plan in plans {
        let (run, finished) = (run.clone(), finished.clone());
        let seed = seed ^ ((plan.tenants[0].index as u64) << 32);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let generate =
            move || drop(finished.send(LocalSet::new().block_on(&runtime, phases::run(run, plan, seed))));
        thread::Builder::new().name("bench".into()).spawn(generate)?;
    }
    drop(finished);
    let sum =
        results.iter().try_fold(Measurements::default(), |sum, result| result.map(|part| sum.add(part)))?;
    let started_at = run.start.get().map_or(0.0, |(_, unix)| (*unix + args.warmup).as_secs_f64());
    Ok(Measurements { started_at, ..sum })
}
