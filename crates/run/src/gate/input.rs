//! From our standard input to the command's. It is read ahead, on a thread of its own.

use super::stdio::{is_device, write_all};
use crate::{cuts, keyboard, sys};
use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, SeekFrom};
use rustix::io::Errno;
use rustix::process::Signal;
use rustix::stdio::stdin;
use rustix::termios::{self, LocalModes, SpecialCodeIndex, isatty};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::thread::JoinHandle;
use std::time::Duration;

const INPUT_CHUNK_BYTES: usize = 64 << 10;
/// Any more stay in the terminal.
const MAX_LINES_BYTES: usize = 1 << 20;
/// A terminal has no way to say that we have come to the foreground.
const BACKGROUND_POLL: Duration = Duration::from_millis(200);
/// A read of our input blocks only on a stalled filesystem, or if another process has taken what was there.
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// How long a command may take to obey a signal that may have cut its input. It could be waiting for the end of that.
const CUT_PATIENCE: Duration = Duration::from_secs(20);

/// Nothing tells the feeder of lines that another thread has taken from our terminal.
const LINES_POLL: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };

/// Whoever reads our input holds this.
static TAKEN: Mutex<Taken> = Mutex::new(Taken { bytes: 0, lines: Vec::new() });

struct Taken {
    bytes: i64,
    /// They come before all that is still to be read.
    lines: Vec<u8>,
}

/// Blocks until our input ends, or the command closes its own. Our terminal is raw while the command has one, so
/// `note_key` is told of the keys that would have stopped us.
///
/// A pipe cannot pass a failure on. So after one it is left open, and the caller must end the command. An end that a
/// signal may have caused is such a failure.
pub fn feed_input(command: OwnedFd, mut note_key: impl FnMut(Signal)) -> Result<()> {
    let mut buffer = vec![0; INPUT_CHUNK_BYTES];
    let in_background = || termios::tcgetpgrp(stdin()).is_ok_and(|group| group != rustix::process::getpgrp());
    let patience = isatty(stdin()).then_some(LINES_POLL);
    // A slow command keeps us from reading the end for any time, so that is judged as it happens.
    let judge = || has_lost_producer(None) && cuts::may_have_cut_input();
    let mut verdict = has_producer().then(|| std::thread::Builder::new().spawn(judge).ok()).flatten();
    loop {
        let has_lines = !TAKEN.lock().lines.is_empty();
        if !has_lines {
            if !has_input(patience.as_ref()) {
                continue;
            }
            // Reading a terminal from the background would suspend us, though the command may never want input.
            if in_background() {
                std::thread::sleep(BACKGROUND_POLL);
                continue;
            }
            if !keyboard::await_turn() {
                continue;
            }
        }
        let read = TAKEN.lock().next(&mut buffer);
        match read {
            Ok(length @ 1..) => {
                stop_keys(&command, &buffer[..length]).into_iter().for_each(&mut note_key);
                if write_all(command.as_fd(), &buffer[..length]).is_err() {
                    return Ok(());
                }
            }
            Err(Errno::INTR | Errno::AGAIN) => {}
            Ok(_) if has_producer() && is_cut(verdict.take()) => {
                std::thread::sleep(CUT_PATIENCE);
                if sys::has_hung_up(command.as_fd()) {
                    return Ok(());
                }
                std::mem::forget(command);
                bail!("the command was killed, since it outlasted a signal that may have cut its input");
            }
            // `nohup` leaves an input that cannot be read.
            Ok(_) | Err(Errno::BADF) => return Ok(()),
            // So does a socket that was never connected. A file gives this error when its FUSE daemon has died.
            Err(Errno::NOTCONN) if rustix::net::sockopt::socket_type(stdin()).is_ok() => return Ok(()),
            Err(Errno::IO) if rustix::fs::fstat(stdin()).is_ok_and(is_device) => return Ok(()),
            Err(_) if sys::has_hung_up(command.as_fd()) => return Ok(()),
            Err(error) => {
                std::mem::forget(command);
                return Err(io::Error::from(error)).context("cannot read the command's input");
            }
        }
    }
}

/// Whether our input ends when another process does.
fn has_producer() -> bool {
    let kind = rustix::fs::fstat(stdin()).map(|it| FileType::from_raw_mode(it.st_mode));
    matches!(kind, Ok(FileType::Fifo | FileType::Socket))
}

/// It shows even while bytes are unread.
fn has_lost_producer(patience: Option<&Timespec>) -> bool {
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&stdin(), PollFlags::RDHUP)], patience)) != Ok(0)
}

/// Call it once the end has been read. A named pipe may have had another producer since the `verdict`.
fn is_cut(verdict: Option<JoinHandle<bool>>) -> bool {
    let is_named = std::fs::read_link("/proc/self/fd/0").map_or(true, |it| it.is_absolute());
    match verdict.filter(|_| has_lost_producer(Some(&Timespec::default()))) {
        Some(verdict) => verdict.join().unwrap_or(true) || is_named && cuts::may_have_cut_input(),
        None => cuts::may_have_cut_input(),
    }
}

/// Whether our input is `/dev/null`.
pub fn has_no_input() -> bool {
    rustix::fs::fstat(stdin()).is_ok_and(|it| is_device(it) && it.st_rdev == rustix::fs::makedev(1, 3))
}

/// The signals to stop that the command's terminal, if it has one, will make of these keys. An editor reads Ctrl-Z
/// itself, so that always counts.
fn stop_keys(command: &OwnedFd, keys: &[u8]) -> Vec<Signal> {
    const CTRL_Z: u8 = 0x1a;
    let Ok(modes) = termios::tcgetattr(command) else { return Vec::new() };
    let is_typed = |code| {
        let key = modes.special_codes[code];
        modes.local_modes.contains(LocalModes::ISIG) && key != libc::_POSIX_VDISABLE && keys.contains(&key)
    };
    let signals = [
        (is_typed(SpecialCodeIndex::VINTR), Signal::INT),
        (is_typed(SpecialCodeIndex::VQUIT), Signal::QUIT),
        (is_typed(SpecialCodeIndex::VSUSP) || keys.contains(&CTRL_Z), Signal::TSTP),
    ];
    signals.into_iter().filter_map(|(is_typed, signal)| is_typed.then_some(signal)).collect()
}

/// The read that follows reports any trouble.
pub fn has_input(patience: Option<&Timespec>) -> bool {
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&stdin(), PollFlags::IN)], patience)) != Ok(0)
}

impl Taken {
    fn next(&mut self, buffer: &mut [u8]) -> Result<usize, Errno> {
        let length @ 1.. = self.lines.len().min(buffer.len()) else { return self.read(buffer) };
        buffer[..length].copy_from_slice(self.lines.drain(..length).as_slice());
        Ok(length)
    }

    /// Fails with `EAGAIN` rather than wait.
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize, Errno> {
        if !has_input(Some(&Timespec::default())) {
            return Err(Errno::AGAIN);
        }
        rustix::io::read(stdin(), buffer).inspect(|&length| self.bytes += length as i64)
    }
}

/// Keeps the whole lines that wait in our terminal for the command, each with the key that ended it.
pub fn take_typed_lines(end_key: u8) {
    let Some(mut taken) = TAKEN.try_lock_for(READ_PATIENCE) else { return };
    let mut line = vec![0; INPUT_CHUNK_BYTES];
    // A terminal that has hung up gives empty lines for ever.
    while isatty(stdin())
        && taken.lines.len() < MAX_LINES_BYTES
        && let Ok(length) = taken.read(&mut line)
    {
        // Keys that came while the terminal was raw are one line, just as they were typed.
        let has_its_end = line[..length].last().is_some_and(|last| [b'\n', b'\r', end_key].contains(last));
        taken.lines.extend(&line[..length]);
        taken.lines.extend((!has_its_end).then_some(end_key));
    }
}

/// Stops reading our input for good, and says whether it is again as we found it. A person can type theirs again.
pub fn rewind_input() -> bool {
    let Some(taken) = TAKEN.try_lock_for(READ_PATIENCE) else { return isatty(stdin()) };
    let taken_bytes = parking_lot::MutexGuard::leak(taken).bytes;
    taken_bytes == 0 || isatty(stdin()) || rustix::fs::seek(stdin(), SeekFrom::Current(-taken_bytes)).is_ok()
}
