//! Sees that no file outside the volume can be read with `O_DIRECT`. Its reads go through the cache instead.
//!
//! A direct read pins its buffer's pages. If those belong to a mapping of the volume, a truncation drops them, and with
//! them the bytes of a read that succeeds. We never hear of such a read, so the flag must not stay on the descriptor.
//!
//! The caller makes its own `open`, with its own rights and view of the path. We only keep it from returning, as a
//! debugger would, until the flag is off. Where we may not, the call fails as on a filesystem without `O_DIRECT`.

use super::caller::Caller;
use crate::sys::{self, Answer, Held};
use anyhow::Result;
use rustix::fs::{self, FileType, OFlags};
use rustix::io::Errno;
use rustix::process::Pid;
use seccompiler::{SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompRule};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::{fs::File, io, thread};

const REFUSED: Errno = Errno::INVAL;

/// The calls that ask for direct reads in an argument, which a filter can see. `openat2` has its flags in memory.
pub(super) fn rules() -> Result<Vec<(i64, Vec<SeccompRule>)>> {
    let has = |argument, mask: i32, value: i32| {
        let masked = SeccompCmpOp::MaskedEq((mask as u32).into());
        SeccompCondition::new(argument, SeccompCmpArgLen::Dword, masked, value as u64)
    };
    let opens = |flags| -> Result<_> {
        let is_mode = |mode| has(flags, libc::O_DIRECT | OFlags::RWMODE.bits() as i32, libc::O_DIRECT | mode);
        [libc::O_RDONLY, libc::O_RDWR]
            .into_iter()
            .map(|it| Ok(SeccompRule::new(vec![is_mode(it)?])?))
            .collect()
    };
    let sets = SeccompRule::new(vec![has(1, !0, libc::F_SETFL)?, has(2, libc::O_DIRECT, libc::O_DIRECT)?])?;
    Ok(vec![
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_open, opens(1)?),
        (libc::SYS_openat, opens(2)?),
        (libc::SYS_open_by_handle_at, opens(2)?),
        (libc::SYS_fcntl, vec![sets]),
    ])
}

/// Whether this thread waits in an `open` that may ask for direct reads. See `proc_pid_syscall(5)`.
pub(super) fn may_be_opening(thread: Pid) -> bool {
    // One that we may not look at might be.
    let Ok(call) = std::fs::read_to_string(format!("/proc/{}/syscall", thread.as_raw_pid())) else {
        return true;
    };
    let mut fields = call.split(' ');
    let flags = match fields.next().and_then(|number| number.parse().ok()) {
        #[cfg(target_arch = "x86_64")]
        Some(libc::SYS_open) => fields.nth(1),
        Some(libc::SYS_openat | libc::SYS_open_by_handle_at) => fields.nth(2),
        number => return number == Some(libc::SYS_openat2),
    };
    let flags = flags.and_then(|it| u64::from_str_radix(it.trim_start_matches("0x"), 16).ok());
    flags.is_some_and(|it| it & libc::O_DIRECT as u64 != 0)
}

/// A call that the filter has stopped, and that may ask for direct reads.
pub(super) struct DirectCall {
    pub call: libc::seccomp_notif,
    pub caller: Caller,
}

impl DirectCall {
    /// Answers it on a thread of its own, since an `open` can wait for long.
    pub fn start(self, listener: &Arc<OwnedFd>) {
        let (id, ours) = (self.call.id, listener.clone());
        let refuse = move |listener: &OwnedFd| sys::answer_call(listener.as_fd(), id, Answer::Fail(REFUSED));
        let serve = move || self.serve(ours.as_fd()).or_else(|_| refuse(&ours));
        // An answer fails if the caller has been killed.
        let _ = thread::Builder::new().spawn(serve).map(drop).or_else(|_| refuse(listener));
    }

    fn serve(&self, listener: BorrowedFd) -> io::Result<()> {
        let answer = |answer| sys::answer_call(listener, self.call.id, answer);
        let [descriptor, _, third, ..] = self.call.data.args;
        match super::privileges::number(&self.call) {
            libc::SYS_fcntl => {
                let Some(file) = self.outside_file(descriptor as RawFd)? else {
                    return answer(Answer::Resume);
                };
                let set = fs::fcntl_setfl(file, OFlags::from_bits_retain(third as u32) - OFlags::DIRECT);
                return answer(set.map_or_else(Answer::Fail, |()| Answer::Succeed));
            }
            libc::SYS_openat2 => match self.flags_at(third) {
                Ok(flags) if !flags.contains(OFlags::DIRECT) => return answer(Answer::Resume),
                Ok(_) => {}
                // Its callers then turn to `openat`.
                Err(_) => return answer(Answer::Fail(Errno::NOSYS)),
            },
            _ => {}
        }
        super::last_look::await_release(self.call.pid);
        let held = Held::after_call(self.call.pid as i32, || answer(Answer::Resume))?;
        let Ok(opened @ 0..) = RawFd::try_from(held.result()?) else { return Ok(()) };
        let cleared = self.outside_file(opened).and_then(|file| {
            file.map_or(Ok(()), |file| Ok(fs::fcntl_setfl(&file, fs::fcntl_getfl(&file)? - OFlags::DIRECT)?))
        });
        cleared.or_else(|_| held.fail(REFUSED))
    }

    /// The first field of an `open_how`.
    fn flags_at(&self, address: u64) -> io::Result<OFlags> {
        let mut flags = [0; 8];
        File::open(format!("/proc/{}/mem", self.call.pid))?.read_exact_at(&mut flags, address)?;
        Ok(OFlags::from_bits_retain(u64::from_ne_bytes(flags) as u32))
    }

    /// On a pipe, the flag means packets.
    fn outside_file(&self, descriptor: RawFd) -> io::Result<Option<OwnedFd>> {
        self.caller.outside_file(descriptor, &[FileType::RegularFile, FileType::BlockDevice])
    }
}
