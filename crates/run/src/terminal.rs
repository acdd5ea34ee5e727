//! Our terminal, while the command has one of its own.

use crate::signals::GROUP_SIGNALS;
use rustix::process::Signal;
use rustix::stdio::{stderr, stdin, stdout};
use rustix::termios::{self, OptionalActions, OutputModes, Termios, isatty};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

/// Puts the terminal back as it was when dropped.
pub struct Terminal {
    /// The modes that we found, if a person is typing.
    modes: Option<Termios>,
    /// Each of our terminals, with the command's that stands for it.
    windows: Vec<(BorrowedFd<'static>, OwnedFd)>,
    /// Those of our streams that were terminals.
    ours: Vec<BorrowedFd<'static>>,
}

impl Terminal {
    /// `windows` has the command's terminal, if any, for its output and then its errors. They are made like ours.
    pub fn take(interactive: bool, windows: Vec<Option<OwnedFd>>) -> io::Result<Self> {
        let windows = [stdout(), stderr()].into_iter().zip(windows);
        let terminal = Self {
            modes: interactive.then(|| termios::tcgetattr(stdin())).transpose()?,
            windows: windows.filter_map(|(ours, commands)| Some((ours, commands?))).collect(),
            ours: [stdin(), stdout(), stderr()].into_iter().filter(|ours| isatty(ours)).collect(),
        };
        for (index, (ours, commands)) in terminal.windows.iter().enumerate() {
            let Ok(mut modes) = termios::tcgetattr(ours) else { continue };
            if !interactive || index > 0 {
                // Our terminal is not made raw, and so turns newlines into line ends itself.
                modes.output_modes.remove(OutputModes::OPOST);
            }
            termios::tcsetattr(commands, OptionalActions::Now, &modes)?;
        }
        terminal.copy_size();
        terminal.make_raw();
        Ok(terminal)
    }

    /// Does our part for a signal that we have been sent, and says whether it is for the command's whole process group.
    pub fn note(&self, signal: Signal) -> bool {
        if signal == Signal::CONT {
            self.make_raw();
        }
        if signal == Signal::CONT || signal == Signal::WINCH {
            self.copy_size();
        }
        // Any other SIGHUP asks a server to reload, and would kill its workers.
        let has_hung_up = || self.ours.iter().any(|ours| !isatty(ours));
        GROUP_SIGNALS.contains(&signal) && (signal != Signal::HUP || has_hung_up())
    }

    /// Passes every key on untouched, Ctrl-C too.
    fn make_raw(&self) {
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

    fn copy_size(&self) {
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
