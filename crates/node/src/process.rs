//! What every command needs from its process: descriptors, a runtime, and a way to be stopped.

use std::{
    backtrace::Backtrace,
    io::{self, Write},
    num::NonZeroUsize,
    os::fd::AsFd,
    process::ExitCode,
    thread,
};

use anyhow::Result;
use keelbox_machine::{LIFELINE, level::Outdated, runtime_with_crew};
pub use keelbox_script::enable_scripts;
use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};
use tokio::{
    io::AsyncReadExt,
    net::unix::pipe,
    signal::unix::{SignalKind, signal},
};

use crate::log;

/// Disk calls that may be under way for each worker thread. Such threads start only when needed.
const BLOCKING_THREADS_PER_WORKER: usize = 64;
const MAX_BLOCKING_THREADS: usize = 512;

/// jemalloc reads its settings from this symbol. Freed memory counts toward the enclave's cap until it is reused or given
/// back. Few arenas make the first likelier, and a short decay makes the second quick. An idle thread keeps its cache, so
/// those hold only small blocks. Its only huge pages are [a fixed run](crate::huge_pages).
// SAFETY: jemalloc declares the symbol as a pointer to a C string, and defines it only weakly.
#[allow(unsafe_code)]
#[unsafe(export_name = "_rjem_malloc_conf")]
#[used]
static ALLOCATOR_SETTINGS: &[u8; 55] = b"narenas:8,dirty_decay_ms:250,tcache_max:4096,thp:never\0";

/// A failure that starting the node again cannot mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Final(pub String);

impl Final {
    /// The units that `keelbox init` writes do not restart a node that ends with this.
    pub const STATUS: u8 = 78;
}

/// Prepares the process, runs `command`, and ends the process with its status or its error. Call it first, since each sandbox
/// for scripts runs the program up to here.
pub fn main(command: impl FnOnce() -> Result<ExitCode>) -> ! {
    enable_scripts();
    // With huge pages, each short-lived disk thread pins megabytes, and zeroing them stalls commits.
    // Only `enclave::run` allows them again, for its fixed run.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    // The usual limit of 1,024 is less than one host's connections.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    // Only the enclave has work that can fail by itself, and it sets a hook of its own.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if log::is_started() {
            log::say_last(&format!("{panic}\n{}\n", Backtrace::capture()));
        } else {
            report(panic);
        }
        std::process::abort()
    }));
    exit(command().unwrap_or_else(|error| {
        log::say_last(&format!("error: {error:#}\n"));
        if is_final(&error) { Final::STATUS.into() } else { ExitCode::FAILURE }
    }))
}

/// From now on a crash leaves no core file, and only root can trace this process or read its memory. Call it before
/// unsealing anything: a dump would put every key on the host's disk.
pub fn conceal_memory() -> io::Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    // The kernel resets that flag in a program that this one starts, but keeps the limit.
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}

fn is_final(error: &anyhow::Error) -> bool {
    let from_disk = error.downcast_ref().and_then(io::Error::get_ref);
    error.is::<Final>() || error.is::<Outdated>() || from_disk.is_some_and(|cause| cause.is::<Outdated>())
}

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// It is the last thing that a process does.
pub fn block_on<T>(threads: usize, task: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder
        .enable_all()
        .max_blocking_threads((threads * BLOCKING_THREADS_PER_WORKER).min(MAX_BLOCKING_THREADS));
    let runtime = runtime_with_crew(&mut builder, threads)?;
    let result = runtime.block_on(task);
    // The crew's tasks outlive the runtime, and panic if they then touch a timer. That must not change the exit status.
    let (report, ending) = (std::panic::take_hook(), thread::current().id());
    std::panic::set_hook(Box::new(move |panic| {
        if thread::current().id() == ending {
            report(panic);
        }
    }));
    // A hung disk must not keep the process from ending.
    runtime.shutdown_background();
    result
}

/// Starts listening now, and resolves on SIGINT, SIGTERM or the end of the [`LIFELINE`].
pub fn stop_requested() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let stdin = std::env::var_os(LIFELINE).and_then(|_| io::stdin().as_fd().try_clone_to_owned().ok());
    let lifeline = stdin.and_then(|stdin| pipe::Receiver::from_owned_fd(stdin).ok());
    let parent_gone = async {
        match lifeline {
            Some(mut pipe) => while pipe.read_u8().await.is_ok() {},
            None => std::future::pending().await,
        }
    };
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            () = parent_gone => {}
        }
    })
}

/// Ends the process without running C libraries' exit handlers. The cryptography library's frees its seed, and
/// a thread that asks for randomness after that aborts, which would turn a success into a crash.
fn exit(code: ExitCode) -> ! {
    log::say_last("");
    let _ = io::stdout().flush();
    // An `ExitCode` can be compared, but not read.
    let status = (0..=u8::MAX).find(|&status| ExitCode::from(status) == code).unwrap_or(1);
    signal_hook::low_level::exit(status.into())
}
