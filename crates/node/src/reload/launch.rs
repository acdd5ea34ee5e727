//! Starting a successor.
#![allow(unsafe_code)]

use std::{
    env,
    ffi::{CStr, OsStr},
    io::{self, Read},
    os::{
        fd::{AsRawFd, RawFd},
        unix::{ffi::OsStrExt, process::CommandExt},
    },
    path::Path,
    process::Command,
};

use anyhow::{Context, Result};
use rustix::process::Pid;

use super::Ports;

/// Blocking. Starts whatever file is now at the path that this process was started by, with the same arguments.
pub(super) fn successor(ports: &Ports, variable: (&str, String)) -> Result<Pid> {
    // SAFETY: the kernel gives every process this string, which lasts as long as the process.
    let path = unsafe { CStr::from_ptr(libc::getauxval(libc::AT_EXECFN) as *const _) };
    // A bare name would be looked for in PATH. An absolute one stays as it is.
    let path = Path::new(".").join(OsStr::from_bytes(path.to_bytes()));
    let (mut command, mut arguments) = (Command::new(&path), env::args_os());
    command.arg0(arguments.next().unwrap_or_default()).args(arguments).env(variable.0, variable.1);
    let (mut report, reporter) = io::pipe()?;
    let started = ports.bequeath(|sockets, (name, value)| {
        let reporter = reporter.as_raw_fd();
        // SAFETY: it makes only system calls, on descriptors that stay open until `spawn` returns.
        unsafe { command.env(name, value).pre_exec(move || detach(&sockets, reporter)) }.spawn()
    });
    drop(reporter);
    started.with_context(|| format!("cannot start {}", path.display()))?.wait()?;
    let mut id = [0; size_of::<libc::pid_t>()];
    report.read_exact(&mut id).context("cannot learn the successor's id")?;
    Pid::from_raw(libc::pid_t::from_ne_bytes(id)).context("the successor has no id")
}

/// Runs between `fork` and `exec`, and forks again. The child reports the grandchild's id and ends, so the supervisor
/// adopts the successor. systemd does not see a main process die that is another's child.
fn detach(sockets: &[RawFd], reporter: RawFd) -> io::Result<()> {
    let checked = |result| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) };
    // SAFETY: these may be called after a fork, and the buffer outlives the write.
    unsafe {
        // It would kill a successor that has yet to listen for it.
        libc::signal(libc::SIGUSR2, libc::SIG_IGN);
        sockets.iter().try_for_each(|&socket| checked(libc::fcntl(socket, libc::F_SETFD, 0)).map(drop))?;
        let id = checked(libc::fork())?;
        if id > 0 {
            libc::write(reporter, id.to_ne_bytes().as_ptr().cast(), size_of_val(&id));
            libc::_exit(0);
        }
    }
    Ok(())
}
