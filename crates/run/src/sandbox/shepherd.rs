//! A job's parent, which adopts whatever the job leaves running. So all its processes can be told from the command's,
//! whichever group or session they have moved to.
//!
//! It reports the job's process id, each time that SIGSTOP stops it, and how it ended. It ends with the last of those processes.

use super::children::{as_a_shell_gives, killed_by};
use super::processes;
use crate::sys;
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{self, Pid, Signal, WaitOptions};
use std::io::{self, PipeReader, Read};
use std::os::fd::BorrowedFd;
use std::process::Command;

/// The report of an end has 0 or 1 as its second byte.
const STOPPED: [u8; 2] = [0, 2];

pub(super) struct Shepherd {
    pub pid: Pid,
    /// The job's first process.
    pub job: Pid,
    /// Readable once that has stopped or ended.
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

    /// Waits for the job's status, and says whether it has left any process. `None` if it has only stopped.
    ///
    /// The run's end kills the shepherd before any of them can be reaped. So no report misses one that it has killed.
    pub fn outcome(&self) -> Option<(u8, bool)> {
        let mut report = [0; 2];
        if (&self.reports).read_exact(&mut report).is_ok() {
            if report == STOPPED && processes::has_suspended_itself(self.job.as_raw_pid() as u32) {
                let _ = process::kill_process_group(self.job, Signal::CONT);
            }
            return (report != STOPPED).then_some((report[0], report[1] != 0));
        }
        let _ = process::kill_process_group(self.job, Signal::KILL);
        Some((killed_by(Signal::KILL.as_raw()), true))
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
        } else if pid == job && status.stopping_signal() == Some(Signal::STOP.as_raw()) {
            let _ = rustix::io::write(reports, &STOPPED);
        }
        if let Some(status) = as_a_shell_gives(status).filter(|_| pid == job) {
            while let Ok(Some(_)) = reap(WaitOptions::NOHANG) {}
            let _ = rustix::io::write(reports, &[status, reap(WaitOptions::NOHANG).is_ok().into()]);
        }
    }
}
