//! Whether a job's output has a writer. The job can hand it to a process of the command's, whose death closes it as if
//! it were whole.

use crate::sys;
use rustix::fs::{self, Mode, OFlags};
use rustix::termios::isatty;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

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
