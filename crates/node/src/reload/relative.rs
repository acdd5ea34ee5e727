//! A process that is no child of this one.

use std::{fs, io, os::fd::OwnedFd};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tokio::io::{Interest, unix::AsyncFd};

/// It stands for one process, even once another has been given its id.
pub struct Relative {
    id: Pid,
    handle: AsyncFd<OwnedFd>,
}

impl Relative {
    pub fn find(id: Pid) -> io::Result<Self> {
        let handle = pidfd_open(id, PidfdFlags::empty())?;
        // SAFETY: an `OwnedFd` stays open, and the same descriptor, until it is dropped.
        #[allow(unsafe_code)]
        let handle = unsafe { AsyncFd::register_with_interest(handle, Interest::READABLE) }?;
        Ok(Self { id, handle })
    }

    pub fn id(&self) -> Pid {
        self.id
    }

    /// Does nothing if it has ended.
    pub fn signal(&self, signal: Signal) {
        let _ = pidfd_send_signal(&self.handle, signal);
    }

    pub async fn ended(&self) {
        let _ = self.handle.readable().await;
    }

    /// What it has in memory, but for its program and other files.
    pub(super) fn memory_bytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.id.as_raw_pid())).unwrap_or_default();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
        line.and_then(|kib| kib.trim().parse::<u64>().ok()).unwrap_or(0) << 10
    }
}
