//! A job's parent, which adopts whatever the job leaves running. So all its processes can be told from the command's,
//! whichever group or session they have moved to.
//!
//! It reports the job's process id and how it ended. It ends with the last of those processes.

use super::channel::Ending;
use super::children::{ending, killed_by};
use crate::sys;
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{self, Pid, Signal, WaitOptions};
use std::io::{self, PipeReader, Read};
use std::os::fd::BorrowedFd;
use std::process::Command;

pub(super) struct Shepherd {
    pub pid: Pid,
    /// The job's first process.
    pub job: Pid,
    /// Readable once that has ended.
    pub reports: PipeReader,
}

impl Shepherd {
    /// What `prepare` has the command do before it is executed applies to the job alone.
    pub fn start(mut command: Command, prepare: impl FnOnce(&mut Command)) -> io::Result<Self> {
        let (mut reports, theirs) = io::pipe()?;
        sys::give_a_reaper(&mut command, theirs.into(), tend);
        prepare(&mut command);
        let (pid, mut job) = (Pid::from_child(&command.spawn()?), [0; 4]);
        drop(command);
        reports.read_exact(&mut job)?;
        Ok(Self { pid, job: Pid::from_raw(i32::from_ne_bytes(job)).ok_or(Errno::SRCH)?, reports })
    }

    /// Waits for the job's status, and says whether it has left any process.
    ///
    /// The run's end kills the shepherd before any of them can be reaped. So no report misses one that it has killed.
    pub fn outcome(&self) -> (Ending, bool) {
        let mut report = [0; 3];
        if (&self.reports).read_exact(&mut report).is_err() {
            let _ = process::kill_process_group(self.job, Signal::KILL);
            report = [killed_by(Signal::KILL.as_raw()), false.into(), true.into()];
        }
        (Ending { status: report[0], is_interrupted: report[1] != 0 }, report[2] != 0)
    }
}

/// It runs in a fork of a process that has threads, so it makes nothing but system calls.
fn tend(job: Pid, reports: BorrowedFd) {
    let reap = |options| retry_on_intr(|| process::wait(options));
    // A report fails if nobody follows the job any more.
    let _ = rustix::io::write(reports, &job.as_raw_pid().to_ne_bytes());
    while let Ok(Some((pid, status))) = reap(WaitOptions::UNTRACED) {
        // No shell is there to resume it, as after an editor's Ctrl-Z.
        if pid == job && status.stopping_signal() == Some(Signal::TSTP.as_raw()) {
            let _ = process::kill_process_group(job, Signal::CONT);
        }
        if let Some(Ending { status, is_interrupted }) = ending(status).filter(|_| pid == job) {
            while let Ok(Some(_)) = reap(WaitOptions::NOHANG) {}
            let has_left_any = reap(WaitOptions::NOHANG).is_ok();
            let _ = rustix::io::write(reports, &[status, is_interrupted.into(), has_left_any.into()]);
        }
    }
}
