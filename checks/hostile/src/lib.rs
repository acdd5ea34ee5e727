//! The hostile host: runs a fleet of real processes under load, does to it what an untrusted operator can,
//! and checks what clients got against each promise. It knows Keelbox only from the outside.
#![allow(clippy::disallowed_methods)]

mod attack;
mod client;
pub mod demo;
mod faults;
mod host;
mod load;
mod operator;
mod programs;
mod recorder;
mod summary;
mod wait;
mod watch;

use anyhow::Result;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

/// Enough for the load and the proxies, and few enough that several runs can share a machine.
const THREADS: usize = 4;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox hostile --duration 10m
  keelbox hostile --seed 7 --copies 3 --only rewind,clone-on-copied-disk
  keelbox hostile --cluster fleet/cluster.json --duration 5m    (injects no faults of its own)

It exits with 0 only if every promise was kept.")]
pub struct Args {
    /// Decides the faults and their order [default: a fresh one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// How long to keep it up; the read-back and the check come on top
    #[arg(long, value_name = "TIME", default_value = "4m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How many hosts keep each tenant; rounds take these in turn
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "3,1", value_parser = clap::value_parser!(u8).range(1..=5))]
    copies: Vec<u8>,
    /// Play only these faults
    #[arg(long, value_name = "FAULT,...", value_delimiter = ',')]
    only: Vec<faults::Fault>,
    /// Also run archivers, kill them at random, and check tenants that are recovered from their points
    #[arg(long)]
    archive: bool,
    /// Record requests per second over all tenants, besides the surge before each fault
    #[arg(long, value_name = "N", default_value = "4000")]
    rate: NonZeroU32,
    /// How many tenants to load [default: 12, or a sample of 48 with --cluster]
    #[arg(long, value_name = "N")]
    tenants: Option<NonZeroUsize>,
    /// The ledger's least round trip, which no success may beat [default: 30ms, or 0 with --cluster]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    ledger_rtt: Option<Duration>,
    /// Where to put each round's fleet, which is kept if the round fails [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Only load and check this running fleet, until the time is up or SIGINT; leaves its test data there
    #[arg(long, value_name = "CLUSTER.JSON", conflicts_with_all = ["copies", "only", "dir", "archive"])]
    cluster: Option<PathBuf>,
    /// Be the program that a round runs behind the gate
    #[arg(long, hide = true)]
    gated_program: bool,
    /// Be the program that calls that one and the records, with early answers
    #[arg(long, hide = true)]
    early_program: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let passed = match &args.cluster {
        _ if args.gated_program => Ok(programs::server::serve().map(|()| true)?),
        _ if args.early_program => Ok(programs::front::serve().map(|()| true)?),
        Some(cluster) => block_on(watch::run(&args, cluster)),
        None => block_on(wait::unless_interrupted(attack::run(&args))),
    };
    Ok(if passed? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The faults run on the calling thread, so their blocking file work delays no client.
fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?.block_on(work)
}
