//! Our terminal, while the command has one of its own.

use crate::gate;
use crate::sandbox::Wiring;
use crate::signals::GROUP_SIGNALS;
use rustix::process::Signal;
use rustix::stdio::{stderr, stdin, stdout};
use rustix::termios::{self, LocalModes, OptionalActions, OutputModes, SpecialCodeIndex, Termios, isatty};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

/// Puts the terminal back as it was when dropped.
pub struct Terminal {
    /// The modes that we found, if a person is typing.
    modes: Option<Termios>,
    /// Our output goes elsewhere, so the rest of a pipeline may write to the terminal, and must get its signals.
    is_shared: bool,
    /// Each of our terminals, with the command's that stands for it.
    windows: Vec<(BorrowedFd<'static>, OwnedFd)>,
    /// Those of our streams that were terminals.
    ours: Vec<BorrowedFd<'static>>,
}

impl Terminal {
    /// `windows` has the command's terminal, if any, for each of its outputs. They are made like ours.
    pub fn take(wiring: &Wiring, windows: Vec<Option<OwnedFd>>) -> io::Result<Self> {
        let windows = wiring.destinations().into_iter().zip(windows);
        let terminal = Self {
            modes: wiring.interactive.then(|| termios::tcgetattr(stdin())).transpose()?,
            is_shared: !wiring.terminals[0],
            windows: windows.filter_map(|(ours, commands)| Some((ours, commands?))).collect(),
            ours: [stdin(), stdout(), stderr()].into_iter().filter(|ours| isatty(ours)).collect(),
        };
        for (index, (ours, commands)) in terminal.windows.iter().enumerate() {
            let Ok(mut modes) = termios::tcgetattr(ours) else { continue };
            if !wiring.interactive || terminal.is_shared || index > 0 {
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

    /// Passes every key on untouched.
    fn make_raw(&self) {
        let Some((found, mut present)) = self.modes_in_foreground() else { return };
        if let (true, Some((_, commands))) =
            (present.local_modes.contains(LocalModes::ICANON), self.windows.first())
        {
            // Linux would turn each Ctrl-D that waits into a NUL. So it is given no more, and those are read first.
            let end_key =
                std::mem::replace(&mut present.special_codes[SpecialCodeIndex::VEOF], libc::_POSIX_VDISABLE);
            set(&present);
            gate::pass_typed_lines(commands, end_key);
        }
        set(&self.raw(found));
    }

    fn raw(&self, found: &Termios) -> Termios {
        let mut raw = found.clone();
        raw.make_raw();
        if self.is_shared {
            raw.output_modes = found.output_modes;
            raw.local_modes |= found.local_modes & LocalModes::ISIG;
        }
        raw
    }

    /// Modes that a pager has set since are left to it.
    pub fn restore(&self) {
        if let Some((found, present)) = self.modes_in_foreground()
            && (!self.is_shared || present.local_modes == self.raw(found).local_modes)
        {
            set(found);
        }
    }

    /// Those that we found, and the present ones. A terminal that has hung up, or that the shell has taken back, is left alone.
    fn modes_in_foreground(&self) -> Option<(&Termios, Termios)> {
        let found =
            self.modes.as_ref().filter(|_| termios::tcgetpgrp(stdin()) == Ok(rustix::process::getpgrp()))?;
        Some((found, termios::tcgetattr(stdin()).ok()?))
    }

    fn copy_size(&self) {
        for (ours, commands) in &self.windows {
            let _ = termios::tcgetwinsize(ours).and_then(|size| termios::tcsetwinsize(commands, size));
        }
    }
}

fn set(modes: &Termios) {
    let _ = termios::tcsetattr(stdin(), OptionalActions::Now, modes);
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.restore();
    }
}
