//! Holds a program's `sync` and `syncfs` until its stores through mappings have been collected.
//!
//! The kernel passes neither call to FUSE, and in both it only starts the write-back. So a seccomp filter stops the
//! caller, and tells `keelbox run`. A call for a lease waits in the same way: after a collection the syncer has the file
//! open, and opening it later would break the lease.
//!
//! A signal can end that wait until the call has been received. All that is left of it then is a wake-up of our thread.

use super::caller::Caller;
use super::direct_calls::{self, DirectCall};
use super::lock_calls::Sorter;
use super::privileges;
use crate::sys::{self, Answer};
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use seccompiler::{SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompRule};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

/// Stops the calls of this thread, and of whatever it starts. Gives the descriptor for [`SyncCalls`].
///
/// A process can have one such listener. If a container has taken that, there is none, and the calls fail with `ENOSYS`.
/// So it also takes those of [`direct_calls`], which then fail with `EINVAL`, and [locks](super::lock_calls), which then pass.
pub(super) fn intercept() -> Result<Option<OwnedFd>> {
    let is_lease =
        SeccompCondition::new(1, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, libc::F_SETLEASE as u64)?;
    let lease = [SeccompRule::new(vec![is_lease])?];
    let direct = direct_calls::rules()?;
    let direct: Vec<_> = direct.iter().map(|(call, rules)| (*call, &rules[..])).collect();
    let ours = [(libc::SYS_sync, &[][..]), (libc::SYS_syncfs, &[]), (libc::SYS_fcntl, &lease)];
    let calls = [&ours[..], &direct, &[(libc::SYS_openat2, &[])]].concat();
    // The library has no action that notifies, so another stands in for it.
    let mut filter =
        privileges::filter(&[&calls[..], &[(libc::SYS_flock, &[])]].concat(), SeccompAction::Log)?;
    for step in filter.iter_mut().filter(|step| step.k == libc::SECCOMP_RET_LOG) {
        step.k = libc::SECCOMP_RET_USER_NOTIF;
    }
    match sys::listen_to_calls(&filter) {
        Err(error) if error.raw_os_error() == Some(libc::EBUSY) => {
            privileges::apply(&privileges::filter(&calls, SeccompAction::Errno(libc::ENOSYS as u32))?)?;
            privileges::apply(&privileges::filter(&direct, SeccompAction::Errno(libc::EINVAL as u32))?)?;
            Ok(None)
        }
        listener => listener.map(Some).context("this machine refuses a seccomp listener"),
    }
}

/// The calls as they are made, until every process inside has ended. One thread must take them all.
pub struct SyncCalls {
    listener: Option<Arc<OwnedFd>>,
    volume_device: Option<u64>,
    locks: Sorter,
    pub missed: Arc<Missed>,
}

/// The calls that a signal has ended before they were received.
#[derive(Default)]
pub struct Missed {
    has_listener: bool,
    count: AtomicU64,
    /// Odd while the thread is receiving.
    steps: AtomicU64,
    /// The thread's `stat` in `/proc`.
    thread: OnceLock<io::Result<File>>,
}

impl Missed {
    /// All that have returned so far, or `None` if that cannot be told: it is sure only while the thread sleeps, waiting
    /// for the next one.
    pub fn count(&self) -> Option<u64> {
        if !self.has_listener {
            return Some(0);
        }
        let (steps, mut line) = (self.steps.load(SeqCst), [0; 64]);
        let len = rustix::io::pread(self.thread.get()?.as_ref().ok()?, &mut line[..], 0).ok()?;
        let is_asleep = line[..len].windows(3).any(|it| it == b") S");
        let count = self.count.load(SeqCst);
        (is_asleep && steps % 2 == 1 && steps == self.steps.load(SeqCst)).then_some(count)
    }
}

impl SyncCalls {
    pub(super) fn new(listener: Option<OwnedFd>, volume_device: Option<u64>, locks: Sorter) -> Self {
        let missed = Missed { has_listener: listener.is_some(), ..Missed::default() };
        Self { listener: listener.map(Arc::new), volume_device, locks, missed: missed.into() }
    }
}

pub struct SyncCall {
    listener: Arc<OwnedFd>,
    /// `None` if a signal has ended the call already, with `EINTR`.
    id: Option<u64>,
}

impl Iterator for SyncCalls {
    type Item = SyncCall;

    fn next(&mut self) -> Option<SyncCall> {
        let (listener, missed) = (self.listener.clone()?, &self.missed);
        missed.thread.get_or_init(|| File::open("/proc/thread-self/stat"));
        loop {
            missed.steps.fetch_add(1, SeqCst);
            let call = sys::next_call(listener.as_fd()).ok();
            missed.steps.fetch_add(1, SeqCst);
            missed.count.fetch_add(call.is_none().into(), SeqCst);
            if let Some(call) = call.filter(|call| !is_sync(call)) {
                let caller = Caller { thread: call.pid, volume: self.volume_device };
                match privileges::number(&call) {
                    libc::SYS_flock => self.locks.start(call, caller, &listener),
                    _ => DirectCall { call, caller }.start(&listener),
                }
                continue;
            }
            let mut watched = [PollFd::new(&listener, PollFlags::empty())];
            let has_ended =
                !matches!(poll(&mut watched, Some(&Timespec::default())), Ok(0) | Err(Errno::INTR));
            return (!has_ended).then_some(SyncCall { listener, id: call.map(|call| call.id) });
        }
    }
}

fn is_sync(call: &libc::seccomp_notif) -> bool {
    match privileges::number(call) {
        libc::SYS_fcntl => call.data.args[1] as i32 == libc::F_SETLEASE,
        number => matches!(number, libc::SYS_sync | libc::SYS_syncfs),
    }
}

impl SyncCall {
    /// Lets the kernel carry the call out.
    pub fn resume(self) {
        if let Some(id) = self.id {
            // It fails if the caller has been killed.
            let _ = sys::answer_call(self.listener.as_fd(), id, Answer::Resume);
        }
    }
}
