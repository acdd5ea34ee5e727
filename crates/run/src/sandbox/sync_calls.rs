//! Holds a program's `sync` and `syncfs` until its stores through mappings have been collected.
//!
//! The kernel passes neither call to FUSE, and in both it only starts the write-back. So a seccomp filter stops the
//! caller, and tells `keelbox run`. A call for a lease waits in the same way: after a collection the syncer has the file
//! open, and opening it later would break the lease.

use super::privileges;
use crate::sys;
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use seccompiler::{SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompRule};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

/// Stops the calls of this thread, and of whatever it starts. Gives the descriptor for [`SyncCalls`].
///
/// A process can have one such listener. If a container has taken that, there is none, and the calls fail with `ENOSYS`.
pub(super) fn intercept() -> Result<Option<OwnedFd>> {
    let is_lease =
        SeccompCondition::new(1, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, libc::F_SETLEASE as u64)?;
    let lease = [SeccompRule::new(vec![is_lease])?];
    let calls = [(libc::SYS_sync, &[][..]), (libc::SYS_syncfs, &[]), (libc::SYS_fcntl, &lease)];
    // The library has no action that notifies, so another stands in for it.
    let mut filter = privileges::filter(&calls, SeccompAction::Log)?;
    for step in filter.iter_mut().filter(|step| step.k == libc::SECCOMP_RET_LOG) {
        step.k = libc::SECCOMP_RET_USER_NOTIF;
    }
    match sys::listen_to_calls(&filter) {
        Err(error) if error.raw_os_error() == Some(libc::EBUSY) => privileges::apply(&filter).map(|()| None),
        listener => listener.map(Some).context("this machine refuses a seccomp listener"),
    }
}

/// The calls as they are made, until every process inside has ended.
pub struct SyncCalls(pub(super) Option<Arc<OwnedFd>>);

pub struct SyncCall {
    listener: Arc<OwnedFd>,
    /// `None` if a signal has ended the call already, with `EINTR`.
    id: Option<u64>,
}

impl Iterator for SyncCalls {
    type Item = SyncCall;

    fn next(&mut self) -> Option<SyncCall> {
        let listener = self.0.clone()?;
        let id = sys::next_call(listener.as_fd()).ok();
        let mut watched = [PollFd::new(&listener, PollFlags::empty())];
        let has_ended = !matches!(poll(&mut watched, Some(&Timespec::default())), Ok(0) | Err(Errno::INTR));
        (!has_ended).then_some(SyncCall { listener, id })
    }
}

impl SyncCall {
    /// Lets the kernel carry the call out.
    pub fn resume(self) {
        if let Some(id) = self.id {
            // It fails if the caller has been killed.
            let _ = sys::resume_call(self.listener.as_fd(), id);
        }
    }
}
