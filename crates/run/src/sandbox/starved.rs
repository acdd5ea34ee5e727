//! Ends a job that waits for an input which was cut. A pipe cannot fail a read, and its end would make half look whole.
//!
//! A job that never reads its input, as under `nohup`, must live on. So this looks at the call in which each thread sleeps.

use super::caller::Caller;
use super::processes;
use rustix::fs::FileType;
use rustix::net::sockopt;
use rustix::process::{self, Pid, Signal};
use std::collections::HashSet;
use std::fs::{self, File};
use std::os::fd::RawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

#[cfg(target_arch = "x86_64")]
const POLLS_AND_SELECTS: [&[i64]; 2] =
    [&[libc::SYS_ppoll, libc::SYS_poll], &[libc::SYS_pselect6, libc::SYS_select]];
#[cfg(not(target_arch = "x86_64"))]
const POLLS_AND_SELECTS: [&[i64]; 2] = [&[libc::SYS_ppoll], &[libc::SYS_pselect6]];
const READS: [i64; 5] = [libc::SYS_read, libc::SYS_readv, libc::SYS_preadv2, libc::SYS_splice, libc::SYS_tee];
/// Of a longer list, only so many descriptors are looked at.
const MAX_POLLED: u64 = 1024;

/// Kills the group of each job's process that waits for the pipe with this inode, and that of its session's leader.
pub(super) fn kill_readers(init: Pid, pipe: u64) {
    for process in processes::below(init.as_raw_pid() as u32).filter(|&it| waits_for(it, pipe)) {
        let pid = Pid::from_raw(process as i32);
        // The command is in the first process's session, and no job is.
        if let (Ok(session), Ok(group)) = (process::getsid(pid), process::getpgid(pid))
            && session != init
        {
            doom_connections(init, &[session, group]);
            [session, group].into_iter().for_each(|it| super::children::send(it, Signal::KILL, true));
        }
    }
}

/// Call it before these groups are killed. Linux would close their connections in order, as if all had been sent.
pub(super) fn doom_connections(init: Pid, groups: &[Pid]) {
    let is_doomed =
        |it: &u32| process::getpgid(Pid::from_raw(*it as i32)).is_ok_and(|it| groups.contains(&it));
    let (doomed, others): (Vec<_>, Vec<_>) = processes::below(init.as_raw_pid() as u32).partition(is_doomed);
    let sockets = |it| processes::open_files(it).filter(|it| it.1.to_string_lossy().starts_with("socket:"));
    let outlasting: HashSet<_> = others.into_iter().flat_map(sockets).map(|(_, name)| name).collect();
    for thread in doomed {
        for (descriptor, _) in sockets(thread).filter(|(_, name)| !outlasting.contains(name)) {
            // No socket is on the volume, and no device has this number.
            let copy = Caller { thread, volume: Some(0) }.outside_file(descriptor, &[FileType::Socket]);
            if let Ok(Some(socket)) = copy {
                let _ = sockopt::set_socket_linger(socket, Some(Duration::ZERO));
            }
        }
    }
}

fn waits_for(process: u32, pipe: u64) -> bool {
    let named = |name: PathBuf| processes::open_files(process).filter(move |it| it.1 == name).map(|it| it.0);
    let is_watched_by = |epoll| {
        fs::read_to_string(format!("/proc/{process}/fdinfo/{epoll}"))
            .is_ok_and(|it| it.contains(&format!(" ino:{pipe:x} ")))
    };
    named(processes::pipe_name(pipe)).any(|input| {
        processes::threads(process).any(|thread| sleeps_on(thread, input) == Some(true))
            || named("anon_inode:[eventpoll]".into()).any(is_watched_by)
    })
}

/// From `proc_pid_syscall(5)`.
fn sleeps_on(thread: u32, input: RawFd) -> Option<bool> {
    let line = fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
    let mut words = line.split(" 0x");
    let call = words.next()?.parse().ok()?;
    let mut argument = || u64::from_str_radix(words.next()?, 16).ok();
    let (first, second, [polls, selects]) = (argument()?, argument()?, POLLS_AND_SELECTS);
    let memory = |address, length| {
        let mut bytes = vec![0; length];
        File::open(format!("/proc/{thread}/mem"))
            .ok()?
            .read_exact_at(&mut bytes, address)
            .ok()
            .map(|()| bytes)
    };
    Some(if polls.contains(&call) {
        let list = memory(first, second.min(MAX_POLLED) as usize * size_of::<libc::pollfd>())?;
        list.chunks(size_of::<libc::pollfd>()).any(|it| it.starts_with(&input.to_ne_bytes()))
    } else if selects.contains(&call) {
        (input as u64) < first
            && memory(second.checked_add(input as u64 / 8)?, 1)?[0] & (1 << (input % 8)) != 0
    } else {
        READS.contains(&call) && first == input as u64
    })
}
