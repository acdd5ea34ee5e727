//! The modes of the terminal at which a person types. It is raw while the keys are the command's, whose own terminal
//! then echoes and edits.
//!
//! If our output goes elsewhere, the rest of a pipeline may ask for keys too. So they are then the command's only while it
//! waits for some, or has changed its terminal's modes. At other times we leave ours alone. The same goes for a run that
//! starts in the background, since nothing tells it when it is brought forward.

use crate::gate;
use parking_lot::{Mutex, MutexGuard};
use rustix::event::Timespec;
use rustix::fs::OFlags;
use rustix::io::Errno;
use rustix::pty::{self, OpenptFlags};
use rustix::stdio::stdin;
use rustix::termios::{self, LocalModes, OptionalActions, SpecialCodeIndex, Termios};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

/// A terminal tells nobody of new modes, or of a reader.
const LOOK_PERIOD: Duration = Duration::from_millis(20);
/// Keys that no other program has taken by then go to the command, which may be polling for them.
const SHOWN_KEYS_PATIENCE: Duration = Duration::from_millis(200);
/// The same, if another program has turned the echo off.
const HIDDEN_KEYS_PATIENCE: Duration = Duration::from_secs(5);

static SHARED: Mutex<Weak<Keyboard>> = Mutex::new(Weak::new());

pub struct Keyboard {
    /// The outer end of the command's terminal.
    commands: OwnedFd,
    commands_first_modes: LocalModes,
    is_shared: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The run is suspended, or over.
    is_paused: bool,
    /// A thread is looking whether the run has been brought forward.
    awaits_foreground: bool,
    /// The modes that we found, while ours are set.
    found: Option<Termios>,
}

impl Keyboard {
    pub fn new(commands: OwnedFd, is_shared: bool) -> io::Result<Arc<Self>> {
        let commands_first_modes = termios::tcgetattr(&commands)?.local_modes;
        let keyboard = Arc::new(Self { commands, commands_first_modes, is_shared, state: Mutex::default() });
        keyboard.resume();
        if is_shared {
            *SHARED.lock() = Arc::downgrade(&keyboard);
            thread::Builder::new().spawn(|| {
                while shared().is_some() {
                    follow_command();
                    thread::sleep(LOOK_PERIOD);
                }
            })?;
        }
        Ok(keyboard)
    }

    /// The shell may have set its own modes meanwhile.
    pub fn resume(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.is_paused = false;
        if !self.is_shared && !is_in_foreground() && !state.awaits_foreground {
            let keyboard = self.clone();
            state.awaits_foreground =
                thread::Builder::new().spawn(move || keyboard.await_foreground()).is_ok();
        }
        if self.is_wanted() {
            self.take(&mut state);
        }
    }

    /// A shell sends no signal when it brings a running job forward.
    fn await_foreground(&self) {
        let mut state = self.state.lock();
        while !state.is_paused && !is_in_foreground() {
            MutexGuard::unlocked(&mut state, || thread::sleep(LOOK_PERIOD));
        }
        state.awaits_foreground = false;
        if !state.is_paused {
            self.take(&mut state);
        }
    }

    pub fn pause(&self) {
        let mut state = self.state.lock();
        state.is_paused = true;
        self.give_back(&mut state);
    }

    fn is_wanted(&self) -> bool {
        !self.is_shared
            || termios::tcgetattr(&self.commands).is_ok_and(|it| it.local_modes != self.commands_first_modes)
            || self.has_reader().unwrap_or_default()
    }

    /// A terminal's readers take turns, so even a read of no bytes would block behind one that waits.
    fn has_reader(&self) -> Result<bool, Errno> {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let inner = pty::ioctl_tiocgptpeer(&self.commands, flags)?;
        rustix::fs::fcntl_setfl(&inner, OFlags::NONBLOCK)?;
        Ok(rustix::io::read(&inner, &mut [0_u8; 0]) == Err(Errno::AGAIN))
    }

    fn take(&self, state: &mut State) {
        let Some(mut present) = modes_in_foreground() else { return };
        let raw = self.raw(state.found.get_or_insert_with(|| present.clone()));
        if present.local_modes.contains(LocalModes::ICANON) {
            // Linux would turn each Ctrl-D that waits into a NUL. So it is given no more, and those are read first.
            let end_key =
                std::mem::replace(&mut present.special_codes[SpecialCodeIndex::VEOF], libc::_POSIX_VDISABLE);
            set(&present);
            gate::take_typed_lines(end_key);
        }
        set(&raw);
    }

    /// Modes that a pager has set since are left to it.
    fn give_back(&self, state: &mut State) {
        if let Some(present) = modes_in_foreground()
            && let Some(found) = state.found.take()
            && (!self.is_shared || self.are_ours(&present, &found))
        {
            set(&found);
        }
    }

    fn are_ours(&self, present: &Termios, found: &Termios) -> bool {
        (present.local_modes ^ self.raw(found).local_modes).difference(LocalModes::ISIG).is_empty()
    }

    fn follow_signal_keys(&self, state: &State) {
        if let Some((present, found)) = modes_in_foreground().zip(state.found.as_ref())
            && self.are_ours(&present, found)
            && present.local_modes != self.raw(found).local_modes
        {
            set(&self.raw(found));
        }
    }

    fn raw(&self, found: &Termios) -> Termios {
        let mut raw = found.clone();
        raw.make_raw();
        if self.is_shared {
            // The rest of a pipeline may write to the terminal, and must get its signals, unless the command wants those keys.
            raw.output_modes = found.output_modes;
            let commands = termios::tcgetattr(&self.commands).map_or(LocalModes::ISIG, |it| it.local_modes);
            raw.local_modes |= found.local_modes & commands & LocalModes::ISIG;
        }
        raw
    }
}

/// Takes a shared keyboard, or gives it back. Call it before any output is shown, since that may be a prompt.
pub fn follow_command() {
    let Some(keyboard) = shared() else { return };
    let mut state = keyboard.state.lock();
    match (!state.is_paused && keyboard.is_wanted(), state.found.is_some()) {
        (true, false) => keyboard.take(&mut state),
        // A command that is busy with a paste will come back for the rest.
        (false, true) if state.is_paused || !has_keys() => keyboard.give_back(&mut state),
        (true, true) => keyboard.follow_signal_keys(&state),
        _ => {}
    }
}

/// Lets other programs have the keys that wait at a shared keyboard first. Says whether the caller is to read them.
pub fn await_turn() -> bool {
    let Some(keyboard) = shared() else { return true };
    let mut waited = Duration::ZERO;
    while has_keys() {
        let state = keyboard.state.lock();
        let Some(modes) = modes_in_foreground().filter(|_| state.found.is_none()) else { return true };
        let is_shown = modes.local_modes.contains(LocalModes::ECHO);
        if waited >= if is_shown { SHOWN_KEYS_PATIENCE } else { HIDDEN_KEYS_PATIENCE } {
            let has_lines = modes.local_modes.contains(LocalModes::ICANON);
            if has_lines {
                gate::take_typed_lines(modes.special_codes[SpecialCodeIndex::VEOF]);
            }
            return !has_lines;
        }
        drop(state);
        thread::sleep(LOOK_PERIOD);
        waited += LOOK_PERIOD;
    }
    false
}

fn has_keys() -> bool {
    gate::has_input(Some(&Timespec::default()))
}

fn shared() -> Option<Arc<Keyboard>> {
    SHARED.lock().upgrade()
}

/// A terminal that has hung up, or that the shell has taken back, is left alone.
fn modes_in_foreground() -> Option<Termios> {
    termios::tcgetattr(stdin()).ok().filter(|_| is_in_foreground())
}

pub fn is_in_foreground() -> bool {
    termios::tcgetpgrp(stdin()) == Ok(rustix::process::getpgrp())
}

fn set(modes: &Termios) {
    let _ = termios::tcsetattr(stdin(), OptionalActions::Now, modes);
}
