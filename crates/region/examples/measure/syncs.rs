//! Ways to make many tenants' small commits durable, on bare files.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Condvar, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Way {
    /// Append, then sync the file: what a region does.
    Append,
    /// The same into a file already filled with zeros, so that no metadata changes.
    Overwrite,
    /// Append, then share one sync of the whole filesystem with the other waiting tenants.
    Batch,
}

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    way: Way,
    #[arg(long, default_value_t = 133)]
    tenants: usize,
    /// Writes of 800 bytes a second, in all. A commit takes those that arrived during the one before.
    #[arg(long, default_value_t = 1200.0)]
    rate: f64,
    #[arg(long, default_value_t = 4.0)]
    seconds: f64,
    /// Another tenant stages this many MiB a second meanwhile.
    #[arg(long, default_value_t = 0)]
    bulk_mib: u32,
}

/// How many syncs of the filesystem have begun and ended.
#[derive(Default)]
struct Batches(Mutex<(u64, u64)>, Condvar);

impl Batches {
    fn sync(&self, file: &File) {
        let mut counts = self.0.lock().unwrap();
        let needed = counts.0 + 1;
        counts = self.1.wait_while(counts, |(begun, ended)| *ended < needed && begun > ended).unwrap();
        if counts.1 < needed {
            counts.0 += 1;
            drop(counts);
            rustix::fs::syncfs(file).unwrap();
            self.0.lock().unwrap().1 += 1;
            self.1.notify_all();
        }
    }
}

pub fn run(args: &Args, dir: &Path) {
    let (batches, stop, rate) = (Batches::default(), AtomicBool::new(false), args.rate / args.tenants as f64);
    let zeros = vec![0; (rate * args.seconds * 1200.0) as usize + (4 << 20)];
    let files = crate::in_parallel(8, args.tenants, |tenant| {
        let file = File::create(dir.join(tenant.to_string())).unwrap();
        // In small writes, or the page cache would later write back large folios whole.
        let pages = zeros[..zeros.len() - (4 << 20) + 8192]
            .chunks(4096)
            .zip(0..)
            .filter(|_| args.way == Way::Overwrite);
        pages.for_each(|(page, number)| file.write_all_at(page, number * 4096).unwrap());
        file.sync_all().map(|()| file).unwrap()
    });
    let (start, cpu_before) = (Instant::now(), cpu_seconds());
    let commit_in_turn = |tenant: usize| {
        let (mut rng, file, mut offset, mut waits) = (SmallRng::from_os_rng(), &files[tenant], 0, Vec::new());
        let arrivals = std::iter::successors(Some(0.0), |at| Some(at - rng.random::<f64>().ln() / rate));
        let arrivals = arrivals.skip(1).take_while(|&at| at < args.seconds);
        let mut arrivals = arrivals.map(|at| start + Duration::from_secs_f64(at)).peekable();
        while let Some(first) = arrivals.peek() {
            sleep(first.saturating_duration_since(Instant::now()));
            let now = Instant::now();
            let commit: Vec<_> = std::iter::from_fn(|| arrivals.next_if(|&at| at <= now)).collect();
            file.write_all_at(&zeros[..800 * commit.len()], offset).unwrap();
            offset += 800 * commit.len() as u64;
            if args.way == Way::Batch {
                batches.sync(file)
            } else {
                file.sync_data().unwrap()
            }
            let now = Instant::now();
            waits.extend(commit.iter().map(|&at| now - at));
        }
        waits
    };
    let stage = || {
        let file = File::create(dir.join("bulk")).unwrap();
        for mib in (0..).take_while(|_| args.bulk_mib > 0 && !stop.load(Relaxed)) {
            sleep(
                (start + Duration::from_secs(mib) / args.bulk_mib).saturating_duration_since(Instant::now()),
            );
            file.write_all_at(&zeros[..1 << 20], mib << 20).unwrap();
            if mib % 4 == 3 {
                file.sync_data().unwrap();
            }
        }
    };
    let mut waits = thread::scope(|scope| {
        scope.spawn(stage);
        let waits = crate::in_parallel(args.tenants, args.tenants, commit_in_turn).concat();
        stop.store(true, Relaxed);
        waits
    });
    waits.sort_unstable();
    let (median, tail) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    println!(
        "{:?}: p50 {median:.1?}, p99 {tail:.1?}, {:.2} cores",
        args.way,
        (cpu_seconds() - cpu_before) / args.seconds
    );
}

fn cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
