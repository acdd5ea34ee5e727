//! The command's standard streams. It gets none of ours, not even for input, which may be a socket or terminal
//! that can be written. It gets pipes, and a terminal of its own where we have one.

use crate::sys;
use anyhow::{Context, Result};
use rustix::fs::{self, Mode};
use rustix::pipe::{self, PipeFlags};
use rustix::pty::{self, OpenptFlags};
use rustix::stdio::{self, stderr, stdin, stdout};
use rustix::termios::{self, OptionalActions, OutputModes, isatty};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::process::Command;

/// A larger pipe means fewer switches between the command and the gate.
const PIPE_BYTES: usize = 1 << 20;

/// Which of our own streams are the same, and which are terminals.
pub struct Wiring {
    /// A person is typing: all input goes to the command's terminal, which does the echoing and editing.
    pub interactive: bool,
    /// Output and errors go to one place, so they share a stream to stay in order.
    pub merged: bool,
}

impl Wiring {
    pub fn like_ours() -> Self {
        let same = |one: BorrowedFd, other: BorrowedFd| {
            let identity = |stream| fs::fstat(stream).map(|file| (file.st_dev, file.st_ino));
            identity(one) == identity(other)
        };
        let in_foreground = termios::tcgetpgrp(stdin()) == Ok(rustix::process::getpgrp());
        Self { interactive: in_foreground && isatty(stdout()), merged: same(stdout(), stderr()) }
    }
}

/// The outer ends.
pub struct Streams {
    pub input: OwnedFd,
    pub output: OwnedFd,
    /// `None` if they are merged with the output.
    pub errors: Option<OwnedFd>,
}

impl Streams {
    /// Takes what [`create`] gave, in its order.
    pub(super) fn receive(wiring: &Wiring, mut next: impl FnMut() -> Result<OwnedFd>) -> Result<Self> {
        Ok(Self { input: next()?, output: next()?, errors: (!wiring.merged).then(next).transpose()? })
    }
}

/// Gives the command its streams, lets go of the ones that we inherited, and gives the outer ends.
pub(super) fn create(wiring: &Wiring, command: &mut Command) -> Result<Vec<OwnedFd>> {
    let output = output_like(stdout(), wiring.interactive)?;
    let input = if wiring.interactive {
        rustix::process::ioctl_tiocsctty(&output.inner)?;
        sys::take_foreground(command);
        // A terminal seems to end when nobody has it open, yet `/dev/tty` can open this one again until we exit.
        std::mem::forget(output.inner.try_clone()?);
        Pair { inner: output.inner.try_clone()?, outer: output.outer.try_clone()? }
    } else {
        let (inner, outer) = pipe()?;
        Pair { inner, outer }
    };
    let mut ends = vec![input.outer, output.outer];
    if wiring.merged {
        command.stderr(output.inner.try_clone()?);
    } else {
        let errors = output_like(stderr(), false)?;
        command.stderr(errors.inner);
        ends.push(errors.outer);
    }
    command.stdin(input.inner).stdout(output.inner);
    let null = std::fs::File::options().read(true).write(true).open("/dev/null")?;
    [stdio::dup2_stdin, stdio::dup2_stdout, stdio::dup2_stderr]
        .iter()
        .try_for_each(|replace| replace(&null))?;
    Ok(ends)
}

struct Pair {
    inner: OwnedFd,
    outer: OwnedFd,
}

fn output_like(ours: BorrowedFd, interactive: bool) -> Result<Pair> {
    let Ok(mut modes) = termios::tcgetattr(ours) else {
        let (outer, inner) = pipe()?;
        return Ok(Pair { inner, outer });
    };
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let outer = pty::openpt(flags).context("cannot open a terminal")?;
    pty::unlockpt(&outer)?;
    let inner = pty::ioctl_tiocgptpeer(&outer, flags)?;
    if !interactive {
        // Our terminal is not made raw, and so turns newlines into line ends itself.
        modes.output_modes.remove(OutputModes::OPOST);
    }
    termios::tcsetattr(&inner, OptionalActions::Now, &modes)?;
    termios::tcsetwinsize(&inner, termios::tcgetwinsize(ours)?)?;
    open_to_all(&inner)?;
    Ok(Pair { inner, outer })
}

fn pipe() -> Result<(OwnedFd, OwnedFd)> {
    let (reader, writer) = pipe::pipe_with(PipeFlags::CLOEXEC)?;
    // A user's pipes share a budget, and a small one works too.
    let _ = pipe::fcntl_setpipe_size(&reader, PIPE_BYTES);
    open_to_all(&reader)?;
    Ok((reader, writer))
}

/// Lets a command that has changed its user still open `/dev/stderr`.
fn open_to_all(stream: impl AsFd) -> Result<()> {
    Ok(fs::fchmod(stream, Mode::from(0o666))?)
}
