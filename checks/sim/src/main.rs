//! Plays a range of seeds on every core, or one seed with its story and logs.
#![allow(clippy::disallowed_methods)]

use std::{
    collections::BTreeMap,
    io::{self, BufRead, BufReader},
    ops::Range,
    process::{Command, ExitCode, Stdio},
    sync::{
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;

/// Each batch runs in a process of its own, which bounds memory and contains an abort.
const BATCH_SEEDS: u64 = 25;
/// A seed takes about a second. A task that never yields stops the simulated clock, so only the real one can tell.
const SEED_DEADLINE: Duration = Duration::from_secs(300);

#[derive(Parser)]
#[command(about, after_help = "With one seed, RUST_LOG=debug shows what each process does.")]
struct Args {
    /// The first seed
    first: u64,
    /// How many seeds to play. Without it, plays one and tells its story
    count: Option<u64>,
    /// Seeds played at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// Plays the seeds in this process, and prints lines for the parent to add up
    #[arg(long, hide = true)]
    batch: bool,
}

fn main() -> io::Result<ExitCode> {
    let args = Args::parse();
    let passed = match args.count.map(|count| args.first..args.first + count) {
        None => tell(args.first),
        Some(seeds) if args.batch => play(seeds),
        Some(seeds) => {
            campaign(seeds, args.jobs.map_or_else(|| thread::available_parallelism().map(usize::from), Ok)?)?
        }
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn tell(seed: u64) -> bool {
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    println!("{:?}", keelbox_sim::Shape::draw(seed));
    keelbox_sim::run(seed).is_ok_and(|run| {
        println!("{}\n{}\nfingerprint {:016x}", run.story.join("\n"), run.report, run.fingerprint);
        run.report.passed()
    })
}

fn play(seeds: Range<u64>) -> bool {
    for seed in seeds {
        let _watchdog = watch(seed);
        let failure = keelbox_sim::run(seed).map_or_else(Some, |run| {
            run.counts.iter().for_each(|(what, times)| println!("{times} {what}"));
            run.report
                .violations
                .first()
                .map(|violation| format!("{:?} {}", violation.promises, violation.what))
        });
        println!("1 seeds");
        if let Some(failure) = failure {
            eprintln!("seed {seed} fails: {failure}");
            println!("1 seeds that failed");
        }
    }
    true
}

/// Ends the process unless the result is dropped in time.
fn watch(seed: u64) -> mpsc::Sender<()> {
    let (guard, dropped) = mpsc::channel();
    thread::spawn(move || {
        if dropped.recv_timeout(SEED_DEADLINE) == Err(mpsc::RecvTimeoutError::Timeout) {
            eprintln!("seed {seed} fails: it does not end");
            std::process::exit(1);
        }
    });
    guard
}

fn campaign(seeds: Range<u64>, jobs: usize) -> io::Result<bool> {
    let (began, next) = (Instant::now(), AtomicU64::new(seeds.start));
    let totals = Mutex::new(BTreeMap::from([("seeds that failed".to_owned(), 0), ("seeds".to_owned(), 0)]));
    let work = || -> io::Result<()> {
        loop {
            let first = next.fetch_add(BATCH_SEEDS, Relaxed);
            let count = BATCH_SEEDS.min(seeds.end.saturating_sub(first));
            if count == 0 {
                return Ok(());
            }
            let mut command = Command::new(std::env::current_exe()?);
            let mut child = command
                .args(["--batch", &first.to_string(), &count.to_string()])
                .stdout(Stdio::piped())
                .spawn()?;
            for line in BufReader::new(child.stdout.take().expect("it is piped")).lines() {
                let line = line?;
                let (times, what) =
                    line.split_once(' ').ok_or_else(|| io::Error::other("a line has no count"))?;
                *totals.lock().entry(what.to_owned()).or_default() +=
                    times.parse::<u64>().map_err(io::Error::other)?;
            }
            if !child.wait()?.success() {
                eprintln!("the process that played {count} seeds from {first} died");
            }
        }
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker does not panic"))
    })?;
    let totals = totals.into_inner();
    totals.iter().for_each(|(what, times)| println!("{times:>14}  {what}"));
    println!("seeds {seeds:?} took {:.0} s with {jobs} jobs", began.elapsed().as_secs_f64());
    Ok(totals["seeds"] == seeds.end - seeds.start && totals["seeds that failed"] == 0)
}
