//! Our terminal, while the command has one of its own.

use crate::keyboard::{self, Keyboard};
use crate::sandbox::Wiring;
use crate::signals::GROUP_SIGNALS;
use rustix::process::Signal;
use rustix::stdio::{stderr, stdin, stdout};
use rustix::termios::{self, OptionalActions, OutputModes, isatty};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

/// Puts the terminal back as it was when dropped.
pub struct Terminal {
    /// If a person is typing.
    keyboard: Option<Arc<Keyboard>>,
    /// Each of our terminals, with the command's that stands for it.
    windows: Vec<(BorrowedFd<'static>, OwnedFd)>,
    /// Those of our streams that were terminals.
    ours: Vec<BorrowedFd<'static>>,
}

impl Terminal {
    /// `windows` has the command's terminal, if any, for each of its outputs. They are made like ours.
    pub fn take(wiring: &Wiring, windows: Vec<Option<OwnedFd>>) -> io::Result<Self> {
        let windows = wiring.destinations().into_iter().zip(windows);
        let starts_behind = wiring.interactive && !keyboard::is_in_foreground();
        let is_shared = wiring.is_shared;
        let mut terminal = Self {
            keyboard: None,
            windows: windows.filter_map(|(ours, commands)| Some((ours, commands?))).collect(),
            ours: [stdin(), stdout(), stderr()].into_iter().filter(|ours| isatty(ours)).collect(),
        };
        for (index, (ours, commands)) in terminal.windows.iter().enumerate() {
            // Behind another program, our terminal has that one's modes.
            let model = if starts_behind { commands.as_fd() } else { *ours };
            let Ok(mut modes) = termios::tcgetattr(model) else { continue };
            if !wiring.interactive || is_shared || index > 0 {
                // Our terminal is not made raw, and so turns newlines into line ends itself.
                modes.output_modes.remove(OutputModes::OPOST);
            }
            termios::tcsetattr(commands, OptionalActions::Now, &modes)?;
        }
        terminal.copy_size();
        if let Some((_, commands)) = terminal.windows.first().filter(|_| wiring.interactive) {
            terminal.keyboard = Some(Keyboard::new(commands.try_clone()?, is_shared)?);
        }
        Ok(terminal)
    }

    /// Does our part for a signal that we have been sent, and says whether it is for the command's whole process group.
    pub fn note(&self, signal: Signal) -> bool {
        if signal == Signal::CONT {
            self.keyboard.iter().for_each(|it| it.resume());
        }
        if signal == Signal::CONT || signal == Signal::WINCH {
            self.copy_size();
        }
        // Any other SIGHUP asks a server to reload, and would kill its workers.
        let has_hung_up = || self.ours.iter().any(|ours| !isatty(ours));
        GROUP_SIGNALS.contains(&signal) && (signal != Signal::HUP || has_hung_up())
    }

    pub fn restore(&self) {
        self.keyboard.iter().for_each(|it| it.pause());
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
