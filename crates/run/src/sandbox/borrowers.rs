//! A job can hand its output to a process of the command's, whose death closes it as if it were whole.

use super::children::Children;
use crate::sys;
use parking_lot::Mutex;
use rustix::fs::{self, Mode, OFlags};
use rustix::process::{self, Pid, PidfdFlags};
use rustix::termios::isatty;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::Duration;

/// These end a worker whose work is done: a pool sends the first, and a pipeline the second.
const ROUTINE_SIGNALS: [i32; 2] = [libc::SIGTERM, libc::SIGPIPE];
/// A look at a pipe waits for a writer that is inside `splice`, which must not hold a restart up.
const SETTLING_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Loans(Mutex<Vec<Weak<Loan>>>);

/// Output that has stayed open after the last of its job's processes.
pub(super) struct Loan {
    outputs: Vec<Output>,
    command: Option<Pid>,
    is_settled: AtomicBool,
}

impl Loans {
    /// Takes the outputs of a job that has no process left.
    pub fn find(&self, outputs: Vec<Output>, children: &Children) -> Option<Arc<Loan>> {
        let mut all = self.0.lock();
        let loan = Arc::new(Loan { outputs, command: children.steady_command(), is_settled: false.into() });
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&loan));
        drop(all);
        loan.is_open().then_some(loan)
    }

    /// Call it before the command is restarted.
    pub fn settle(&self, children: &Arc<Children>) {
        let (busy, done) = mpsc::channel::<()>();
        for loan in self.0.lock().iter().filter_map(Weak::upgrade) {
            let (children, busy) = (children.clone(), busy.clone());
            let _ = thread::Builder::new().spawn(move || {
                loan.settle(&children);
                drop(busy);
            });
        }
        drop(busy);
        let _ = done.recv_timeout(SETTLING_PATIENCE);
    }
}

impl Loan {
    /// Says whether it has ever been found closed while its command went on.
    pub fn settle(&self, children: &Children) -> bool {
        let is_whole = !self.is_open() && self.has_its_command(children);
        self.is_settled.fetch_or(is_whole, SeqCst) || is_whole
    }

    pub fn has_its_command(&self, children: &Children) -> bool {
        self.command.is_some() && self.command == children.steady_command()
    }

    fn is_open(&self) -> bool {
        self.outputs.iter().any(Output::is_open)
    }
}

/// Tells whether anyone can still write an output, even by a descriptor that is on its way. It is no reader of a pipe.
pub(super) struct Output(OwnedFd);

impl Output {
    pub fn of(outer_end: &OwnedFd) -> io::Result<Self> {
        if isatty(outer_end) { outer_end.try_clone() } else { reopen(outer_end, OFlags::PATH) }.map(Self)
    }

    /// In doubt, it is.
    pub fn is_open(&self) -> bool {
        let end = if isatty(&self.0) { self.0.try_clone() } else { reopen(&self.0, OFlags::NONBLOCK) };
        !end.is_ok_and(|it| sys::has_hung_up(it.as_fd()))
    }
}

fn reopen(pipe: &OwnedFd, how: OFlags) -> io::Result<OwnedFd> {
    Ok(fs::open(format!("/proc/thread-self/fd/{}", pipe.as_raw_fd()), how | OFlags::CLOEXEC, Mode::empty())?)
}

/// A process that has been seen with a job's output.
pub struct Borrower {
    id: u32,
    handle: OwnedFd,
}

impl Borrower {
    pub fn new(id: u32) -> Option<Self> {
        Some(Self { id, handle: process::pidfd_open(Pid::from_raw(id as i32)?, PidfdFlags::empty()).ok()? })
    }

    /// It is known before its files are closed. Before Linux 6.15, it is forgotten once the process has been reaped.
    pub fn is_killed(&self) -> bool {
        let dying = super::leftovers::exit_status(self.id);
        let status = sys::reaped_status(self.handle.as_fd()).or(dying);
        status.is_some_and(|it| libc::WIFSIGNALED(it) && !ROUTINE_SIGNALS.contains(&libc::WTERMSIG(it)))
    }
}
