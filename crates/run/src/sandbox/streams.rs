//! The command's standard streams. It gets none of ours, not even for input, which may be a socket or terminal
//! that can be written. It gets pipes, and a terminal of its own where we have one.

use crate::sys;
use anyhow::{Context, Result};
use rustix::fs::{self, Mode, OFlags};
use rustix::pipe::{self, PipeFlags};
use rustix::pty::{self, OpenptFlags};
use rustix::stdio::{self, stderr, stdin, stdout};
use rustix::termios::{self, isatty};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::LazyLock;

/// A larger pipe means fewer switches between the command and the gate.
const PIPE_BYTES: usize = 1 << 20;

/// Where prompts and echoes go if neither our output nor our errors go to a terminal.
static OUR_TERMINAL: LazyLock<Option<File>> =
    LazyLock::new(|| File::options().write(true).open("/dev/tty").ok());

/// Which of our own streams are the same, and which are terminals.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Wiring {
    /// A person is typing, or may bring us to the foreground: all input goes to the command's terminal, which does the echoing and editing.
    pub interactive: bool,
    /// Others may use that keyboard too, since our output is redirected or we start in the background.
    pub is_shared: bool,
    /// Output and errors go to one place, so they share a stream to stay in order.
    pub merged: bool,
    /// Whether output, and errors, go to a terminal.
    pub terminals: [bool; 2],
    /// Every read of our input fails, as after `nohup`. So must those of the command.
    pub is_input_unreadable: bool,
}

impl Wiring {
    pub fn like_ours() -> Self {
        let same = |one: BorrowedFd, other: BorrowedFd| {
            let identity = |stream| fs::fstat(stream).map(|file| (file.st_dev, file.st_ino));
            identity(one) == identity(other)
        };
        let interactive = termios::tcgetsid(stdin()).is_ok_and(|it| Ok(it) == rustix::process::getsid(None));
        let terminals = [stdout(), stderr()].map(isatty);
        let is_input_unreadable =
            fs::fcntl_getfl(stdin()).is_ok_and(|it| it & OFlags::RWMODE == OFlags::WRONLY);
        let is_shared = interactive && !(terminals[0] && crate::keyboard::is_in_foreground());
        Self { interactive, is_shared, is_input_unreadable, merged: same(stdout(), stderr()), terminals }
    }

    /// For each of the command's separate outputs, whether it is a terminal. A person types at the first that is.
    pub fn outputs(&self) -> impl Iterator<Item = bool> + use<> {
        let prompts = self.interactive && !self.terminals.contains(&true);
        self.terminals.into_iter().take(if self.merged { 1 } else { 2 }).chain(prompts.then_some(true))
    }

    /// Where each of those goes.
    pub fn destinations(&self) -> Vec<BorrowedFd<'static>> {
        let standard = [stdout()].into_iter().chain((!self.merged).then(stderr));
        let prompts = std::iter::once_with(|| OUR_TERMINAL.as_ref().map_or(stdin(), File::as_fd));
        standard.chain(prompts).take(self.outputs().count()).collect()
    }
}

/// The outer ends.
pub struct Streams {
    pub input: OwnedFd,
    /// In the order of [`Wiring::outputs`].
    pub outputs: Vec<OwnedFd>,
}

impl Streams {
    /// Takes what [`create`] gave, in its order.
    pub fn receive(wiring: &Wiring, mut next: impl FnMut() -> Result<OwnedFd>) -> Result<Self> {
        Ok(Self { input: next()?, outputs: wiring.outputs().map(|_| next()).collect::<Result<_>>()? })
    }

    /// The terminal behind each output, if it has one.
    pub fn windows(&self) -> io::Result<Vec<Option<OwnedFd>>> {
        self.outputs.iter().map(|output| isatty(output).then(|| output.try_clone()).transpose()).collect()
    }
}

/// The inner ends: input, output and errors.
pub(super) struct Inner(pub [OwnedFd; 3]);

impl Inner {
    pub fn try_clone(&self) -> io::Result<Self> {
        let [input, output, errors] = &self.0;
        Ok(Self([input.try_clone()?, output.try_clone()?, errors.try_clone()?]))
    }

    pub fn give_to(self, command: &mut Command) {
        let [input, output, errors] = self.0;
        command.stdin(input).stdout(output).stderr(errors);
    }
}

/// Also gives the outer ends. Whoever has the real terminal sets the modes and size of one that stands for it.
pub(super) fn create(wiring: &Wiring) -> Result<(Inner, Vec<OwnedFd>)> {
    let outputs = wiring.outputs().map(new_output).collect::<Result<Vec<_>>>()?;
    let input = match outputs.iter().find(|it| wiring.interactive && isatty(&it.inner)) {
        Some(terminal) => Pair { inner: terminal.inner.try_clone()?, outer: terminal.outer.try_clone()? },
        None if wiring.is_input_unreadable => {
            Pair { inner: File::options().write(true).open("/dev/null")?.into(), outer: pipe()?.1 }
        }
        None => pipe().map(|(inner, outer)| Pair { inner, outer })?,
    };
    let [output, errors] = [0, usize::from(!wiring.merged)].map(|at| outputs[at].inner.try_clone());
    let ends = [input.outer].into_iter().chain(outputs.into_iter().map(|it| it.outer)).collect();
    Ok((Inner([input.inner, output?, errors?]), ends))
}

/// Makes the command's terminal that of our session, and lets go of the streams that we inherited.
pub(super) fn adopt(Inner([input, ..]): &Inner, wiring: &Wiring) -> Result<()> {
    if wiring.interactive {
        rustix::process::ioctl_tiocsctty(input)?;
        // A terminal seems to end when nobody has it open, yet `/dev/tty` can open this one again until we exit.
        std::mem::forget(input.try_clone()?);
    }
    let null = File::options().read(true).write(true).open("/dev/null")?;
    Ok([stdio::dup2_stdin, stdio::dup2_stdout, stdio::dup2_stderr]
        .iter()
        .try_for_each(|replace| replace(&null))?)
}

/// Gives the command a process group of its own in our session.
pub(super) fn lead_group(command: &mut Command, wiring: &Wiring) {
    command.process_group(0);
    if wiring.interactive {
        sys::take_foreground(command);
    }
}

struct Pair {
    inner: OwnedFd,
    outer: OwnedFd,
}

fn new_output(is_terminal: bool) -> Result<Pair> {
    if !is_terminal {
        let (outer, inner) = pipe()?;
        return Ok(Pair { inner, outer });
    }
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let outer = pty::openpt(flags).context("cannot open a terminal")?;
    pty::unlockpt(&outer)?;
    let inner = pty::ioctl_tiocgptpeer(&outer, flags)?;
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
