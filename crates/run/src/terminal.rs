//! Our terminal, while the command has one of its own.

use crate::sandbox::Streams;
use rustix::stdio::{stderr, stdin, stdout};
use rustix::termios::{self, OptionalActions, Termios, isatty};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

/// Puts the terminal back as it was when dropped.
pub struct Terminal {
    /// The modes that we found, if a person is typing.
    modes: Option<Termios>,
    /// Each of our terminals, with the command's that stands for it.
    windows: Vec<(BorrowedFd<'static>, OwnedFd)>,
}

impl Terminal {
    pub fn take(interactive: bool, streams: &Streams) -> io::Result<Self> {
        let mut windows = Vec::new();
        for (ours, commands) in [(stdout(), Some(&streams.output)), (stderr(), streams.errors.as_ref())] {
            if let Some(commands) = commands.filter(|stream| isatty(stream)) {
                windows.push((ours, commands.try_clone()?));
            }
        }
        let terminal = Self { modes: interactive.then(|| termios::tcgetattr(stdin())).transpose()?, windows };
        terminal.make_raw();
        Ok(terminal)
    }

    /// Passes every key on untouched, Ctrl-C too.
    pub fn make_raw(&self) {
        self.set(Termios::make_raw);
    }

    pub fn restore(&self) {
        self.set(|_| {});
    }

    /// A terminal that has hung up, or that the shell has taken back, is left alone.
    fn set(&self, change: impl FnOnce(&mut Termios)) {
        if let Some(mut modes) = self.modes.clone()
            && termios::tcgetpgrp(stdin()) == Ok(rustix::process::getpgrp())
        {
            change(&mut modes);
            let _ = termios::tcsetattr(stdin(), OptionalActions::Now, &modes);
        }
    }

    pub fn copy_size(&self) {
        for (ours, commands) in &self.windows {
            let _ = termios::tcgetwinsize(ours).and_then(|size| termios::tcsetwinsize(commands, size));
        }
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.restore();
    }
}
