//! The jobs that are being followed. A job can hand its output to a process of the command's, and stopping that process
//! closes the output as if it were whole.

use super::places::Pool;
use super::relay::Command;
use super::source::{CHUNK_BYTES, Source};
use crate::sandbox::{Borrower, Sandbox, processes};
use parking_lot::Mutex;
use std::convert::Infallible;
use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// A look at a command with many files takes long, so a rest this many times as long follows it.
const RESTS_PER_LOOK: u32 = 20;
/// A job's own places have room to follow this many. Each further one takes the place of a connection.
const OWN_BORROWERS: usize = 4;

#[derive(Default)]
pub struct Jobs {
    all: Mutex<Vec<Weak<Job>>>,
    /// Held by the one job that looks for the borrowers of all.
    watch: tokio::sync::Mutex<()>,
}

pub struct Job {
    /// Its parent's id inside the sandbox, once it has started.
    pub shepherd: OnceLock<i32>,
    /// As `/proc` names them.
    outputs: Vec<PathBuf>,
    /// The command's processes that had one of those at the last look.
    borrowers: Mutex<Vec<Borrower>>,
    places: Mutex<Vec<OwnedSemaphorePermit>>,
    is_cut: AtomicBool,
}

impl Jobs {
    /// Takes the outer ends of a job's outputs.
    pub fn add(&self, outputs: &[OwnedFd]) -> io::Result<Arc<Job>> {
        let outputs = outputs.iter().map(name).collect::<Result<_, _>>()?;
        let job = Arc::new(Job {
            shepherd: OnceLock::new(),
            outputs,
            borrowers: Mutex::default(),
            places: Mutex::default(),
            is_cut: false.into(),
        });
        let mut all = self.all.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&job));
        Ok(job)
    }

    /// It blocks. Call it before the command's processes are stopped or killed.
    pub fn note_cuts(&self, sandbox: &Sandbox) {
        for (job, _) in self.loans(sandbox).iter().filter(|(_, holders)| !holders.is_empty()) {
            job.is_cut.store(true, SeqCst);
        }
    }

    fn note_borrowers(&self, sandbox: &Sandbox, pool: &Pool) {
        for (job, holders) in self.loans(sandbox) {
            let room = job.make_room(holders.len(), pool);
            let found = holders.into_iter().take(room).filter_map(Borrower::new).collect();
            // Only one that still lives after the look can have closed the output itself.
            job.is_cut.fetch_or(job.is_cut(), SeqCst);
            *job.borrowers.lock() = found;
        }
    }

    /// Each job, and the command's processes that have an output of its.
    fn loans(&self, sandbox: &Sandbox) -> Vec<(Arc<Job>, Vec<u32>)> {
        let started = self.started();
        let mut loans = Vec::from_iter(started.iter().map(|job| (job.clone(), Vec::new())));
        for process in commands_processes(sandbox, &started).take_while(|_| !started.is_empty()) {
            let files = Vec::from_iter(processes::open_files(process));
            for (job, holders) in &mut loans {
                let mut outputs = files.iter().filter(|(_, name)| job.outputs.contains(name));
                holders.extend(outputs.any(|it| processes::can_write(process, it.0)).then_some(process));
            }
        }
        loans
    }

    /// It blocks.
    pub fn is_command_busy(&self, sandbox: &Sandbox) -> bool {
        commands_processes(sandbox, &self.started()).any(processes::is_busy)
    }

    fn started(&self) -> Vec<Arc<Job>> {
        self.all.lock().iter().filter_map(Weak::upgrade).filter(|job| job.shepherd.get().is_some()).collect()
    }
}

impl Job {
    /// Returns how many borrowers it may follow.
    fn make_room(&self, borrowers: usize, pool: &Pool) -> usize {
        let (mut places, wanted) = (self.places.lock(), borrowers.saturating_sub(OWN_BORROWERS));
        places.truncate(wanted);
        let missing = places.len()..wanted;
        places.extend(missing.map_while(|_| pool.spare_place()));
        OWN_BORROWERS + places.len()
    }

    /// It blocks.
    pub fn is_cut(&self) -> bool {
        self.borrowers.lock().iter().any(Borrower::is_killed) || self.is_cut.load(SeqCst)
    }
}

/// Keeps track of who has the jobs' outputs, since nothing warns us of a crash.
pub async fn watch_borrowers(command: Arc<Command>, pool: Pool) -> Infallible {
    let (_turn, mut rest) = (command.jobs.watch.lock().await, Duration::ZERO);
    loop {
        sleep(rest.max(LOOK_PERIOD)).await;
        let (command, pool, began) = (command.clone(), pool.clone(), Instant::now());
        let _ = spawn_blocking(move || command.jobs.note_borrowers(&command.sandbox, &pool)).await;
        rest = RESTS_PER_LOOK * began.elapsed();
    }
}

/// All that a restart does not spare.
fn commands_processes(sandbox: &Sandbox, jobs: &[Arc<Job>]) -> impl Iterator<Item = u32> {
    let is_commands = |process: &u32| {
        processes::inner_id(*process).is_some_and(|id| jobs.iter().all(|job| job.shepherd.get() != Some(&id)))
    };
    sandbox.eldest_processes().into_iter().filter(is_commands).flat_map(processes::below)
}

/// What `/proc` calls the inner end of an output.
fn name(output: impl AsFd) -> io::Result<PathBuf> {
    Ok(match rustix::pty::ptsname(&output, []) {
        Ok(terminal) => OsString::from_vec(terminal.into_bytes()).into(),
        Err(_) => processes::pipe_name(rustix::fs::fstat(output)?.st_ino),
    })
}

/// Copies a job's terminal until the job `has_ended`, and no process has it open but as its input.
pub async fn copy_terminal(
    terminal: Arc<Source>,
    to: Arc<Source>,
    sandbox: Arc<Sandbox>,
    has_ended: CancellationToken,
) -> io::Result<()> {
    let name = name(&terminal)?;
    let has_writer = async || {
        sleep(LOOK_PERIOD).await;
        let (name, sandbox) = (name.clone(), sandbox.clone());
        let may_write = move |process| {
            processes::is_hidden(process) || processes::open_files(process).any(|it| it.0 > 0 && it.1 == name)
        };
        let look = move || sandbox.eldest_processes().into_iter().flat_map(processes::below).any(may_write);
        spawn_blocking(look).await.unwrap_or(true)
    };
    let mut deserted = pin!(async {
        has_ended.cancelled().await;
        // One look can miss a process that gets a new parent meanwhile.
        while has_writer().await || has_writer().await {}
    });
    loop {
        tokio::select! {
            read = terminal.read() => match &read?[..] {
                [] => return Ok(()),
                bytes => to.write(bytes).await?,
            },
            () = &mut deserted => break,
        }
    }
    let mut rest = vec![0; CHUNK_BYTES];
    while let Ok(length @ 1..) = rustix::io::read(&terminal, &mut rest[..]) {
        to.write(&rest[..length]).await?;
    }
    Ok(())
}
