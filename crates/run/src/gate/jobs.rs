//! The jobs that are being followed. A job can hand its output to a process of the command's, and stopping that process
//! closes the output as if it were whole.

use super::source::{CHUNK_BYTES, Source};
use crate::sandbox::{Sandbox, processes};
use parking_lot::Mutex;
use std::collections::HashSet;
use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const LOOK_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Jobs {
    all: Mutex<Vec<Weak<Job>>>,
}

pub struct Job {
    /// Its parent's id inside the sandbox, once it has started.
    pub shepherd: OnceLock<i32>,
    /// As `/proc` names them.
    outputs: Vec<PathBuf>,
    is_cut: AtomicBool,
}

impl Jobs {
    /// Takes the outer ends of a job's outputs.
    pub fn add(&self, outputs: &[OwnedFd]) -> io::Result<Arc<Job>> {
        let outputs = outputs.iter().map(name).collect::<Result<_, _>>()?;
        let job = Arc::new(Job { shepherd: OnceLock::new(), outputs, is_cut: false.into() });
        let mut all = self.all.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&job));
        Ok(job)
    }

    /// It blocks. Call it before the command's processes are stopped or killed.
    pub fn note_cuts(&self, sandbox: &Sandbox) {
        self.note_loans(sandbox, &self.started());
    }

    /// It blocks. Marks those of these `jobs` whose output a process of the command's has.
    pub fn note_loans(&self, sandbox: &Sandbox, jobs: &[Arc<Job>]) {
        for process in commands_processes(sandbox, &self.started()).take_while(|_| !jobs.is_empty()) {
            for (descriptor, name) in processes::open_files(process) {
                let owners = jobs.iter().filter(|job| job.outputs.contains(&name));
                owners.for_each(|job| {
                    _ = job.is_cut.fetch_or(processes::can_write(process, descriptor), SeqCst)
                });
            }
        }
    }

    /// It blocks. Marks the job if the command has yet to receive any descriptor, since Linux does not say what that is.
    /// Call it before [`Self::note_loans`], which finds one that has been received meanwhile.
    pub fn note_offers(&self, sandbox: &Sandbox, job: &Job) {
        let has_offer = |process| {
            let mut sockets =
                processes::open_files(process).filter(|it| it.1.to_string_lossy().starts_with("socket:"));
            sockets.any(|(socket, _)| processes::has_descriptors_waiting(process, socket))
        };
        job.is_cut.fetch_or(commands_processes(sandbox, &self.started()).any(has_offer), SeqCst);
    }

    /// It blocks.
    pub fn commands_files(&self, sandbox: &Sandbox) -> HashSet<PathBuf> {
        commands_processes(sandbox, &self.started()).flat_map(processes::open_files).map(|it| it.1).collect()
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
    /// Whether the command had its output when that was stopped, or after the job had ended and left processes running.
    pub fn is_cut(&self) -> bool {
        self.is_cut.load(SeqCst)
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
