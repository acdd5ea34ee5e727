//! Between our standard streams and the command's. Ours are shared with other processes and may be plain files,
//! so they are left blocking, and each gets a thread.

use super::hold::{Gate, Output};
use super::source::{CHUNK_BYTES, Source};
use crate::sys;
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::process::Signal;
use rustix::stdio::{self, stdin};
use rustix::termios::{self, LocalModes, SpecialCodeIndex};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::Notify;

const INPUT_CHUNK_BYTES: usize = 64 << 10;
/// A terminal has no way to say that we have come to the foreground.
const BACKGROUND_POLL: Duration = Duration::from_millis(200);

/// For each of our standard streams, by its number, whether some output waits to be written there.
static IS_WRITING: [AtomicBool; 3] = [const { AtomicBool::new(false) }; 3];

/// Blocks until our input ends, or the command closes its own. Our terminal is raw while the command has one, so
/// `note_key` is told of the keys that would have stopped us.
///
/// A pipe cannot pass a failure on. So after one it is left open, and the caller must end the command.
pub fn feed_input(command: OwnedFd, mut note_key: impl FnMut(Signal)) -> Result<()> {
    let mut buffer = vec![0; INPUT_CHUNK_BYTES];
    let in_background = || termios::tcgetpgrp(stdin()).is_ok_and(|group| group != rustix::process::getpgrp());
    loop {
        // Reading a terminal from the background would suspend us, though the command may never want input.
        wait_for(stdin(), PollFlags::IN);
        if in_background() {
            std::thread::sleep(BACKGROUND_POLL);
            continue;
        }
        match rustix::io::read(stdin(), &mut buffer[..]) {
            Ok(length @ 1..) => {
                stop_keys(&command, &buffer[..length]).for_each(&mut note_key);
                if write_all(command.as_fd(), &buffer[..length]).is_err() {
                    return Ok(());
                }
            }
            Err(Errno::INTR | Errno::AGAIN) => {}
            // `nohup` leaves an input that cannot be read.
            Ok(_) | Err(Errno::BADF | Errno::ISDIR) => return Ok(()),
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

/// The signals to stop that the command's terminal, if it has one, will make of these keys.
fn stop_keys(command: &OwnedFd, keys: &[u8]) -> impl Iterator<Item = Signal> {
    let modes = termios::tcgetattr(command).ok().filter(|modes| modes.local_modes.contains(LocalModes::ISIG));
    let is_typed = move |code| {
        modes.as_ref().is_some_and(|modes| {
            let key = modes.special_codes[code];
            key != libc::_POSIX_VDISABLE && keys.contains(&key)
        })
    };
    [(SpecialCodeIndex::VINTR, Signal::INT), (SpecialCodeIndex::VQUIT, Signal::QUIT)]
        .into_iter()
        .filter_map(move |(code, signal)| is_typed(code).then_some(signal))
}

/// Blocks until the command's stream has ended and all of it is written to `ours`, or nobody reads that.
/// Notifies `progress` of each write.
pub fn pass_output(
    runtime: &Handle,
    gate: &Gate,
    command: OwnedFd,
    ours: BorrowedFd,
    progress: &Notify,
) -> Result<()> {
    let _context = runtime.enter();
    rustix::io::ioctl_fionbio(&command, true)?;
    let mut held = gate.hold(Source::new(command)?);
    // A write returns only once all of it has been taken, so a long one would hide a slow reader's progress.
    let is_file = rustix::fs::fstat(ours).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file());
    let piece_bytes = if is_file { usize::MAX } else { rustix::pipe::PIPE_BUF };
    while let Output::Bytes(bytes) = runtime.block_on(held.release())? {
        let is_writing = &IS_WRITING[ours.as_raw_fd() as usize];
        is_writing.store(true, Relaxed);
        let written = pieces(&bytes, piece_bytes)
            .try_for_each(|it| write_all(ours, it).map(|()| progress.notify_one()));
        is_writing.store(false, Relaxed);
        if !is_read(ours, written)? {
            return Ok(());
        }
    }
    // Standard error stays open, for our own messages.
    if ours.as_raw_fd() == stdio::raw_stdout() {
        stdio::dup2_stdout(std::fs::File::options().write(true).open("/dev/null")?)?;
    }
    Ok(())
}

/// Like [`pass_output`], for what has passed another process's gate.
pub fn copy_output(gated: OwnedFd, ours: BorrowedFd) -> Result<()> {
    let mut buffer = vec![0; CHUNK_BYTES];
    while let length @ 1.. = rustix::io::retry_on_intr(|| rustix::io::read(&gated, &mut buffer[..]))? {
        if !is_read(ours, write_all(ours, &buffer[..length]))? {
            break;
        }
    }
    Ok(())
}

/// Whether anybody still reads `ours`, by how a write to it went. If not, closing our end tells the command in the usual way.
fn is_read(ours: BorrowedFd, written: Result<(), Errno>) -> Result<bool> {
    match written {
        Err(Errno::PIPE) => Ok(false),
        Err(Errno::IO) if rustix::fs::fstat(ours).is_ok_and(is_device) => Ok(false),
        written => {
            written.map(|()| true).map_err(io::Error::from).context("cannot write the command's output")
        }
    }
}

/// How much our standard output and error hold that their readers have yet to take, where Linux tells.
/// Others may write there too, so only a stream that we are waiting for counts.
pub fn unread_output() -> [Option<u64>; 2] {
    [stdio::stdout(), stdio::stderr()].map(|ours| {
        if !IS_WRITING[ours.as_raw_fd() as usize].load(Relaxed) {
            None
        } else if FileType::from_raw_mode(rustix::fs::fstat(ours).ok()?.st_mode) == FileType::Fifo {
            rustix::io::ioctl_fionread(ours).ok()
        } else {
            sys::untaken_bytes(ours).ok().map(|bytes| bytes as u64)
        }
    })
}

/// Each ends with a line if it can, since other processes may write between them.
fn pieces(mut bytes: &[u8], most: usize) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let len = match bytes.get(..most).filter(|_| bytes.len() > most) {
            Some(piece) => piece.iter().rposition(|&byte| byte == b'\n').map_or(most, |at| at + 1),
            None => bytes.len(),
        };
        bytes.split_off(..len).filter(|piece| !piece.is_empty())
    })
}

/// A terminal that has hung up is no longer known as one.
fn is_device(file: rustix::fs::Stat) -> bool {
    FileType::from_raw_mode(file.st_mode) == FileType::CharacterDevice
}

pub(super) fn write_all(sink: BorrowedFd, mut bytes: &[u8]) -> Result<(), Errno> {
    while !bytes.is_empty() {
        match rustix::io::write(sink, bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::AGAIN | Errno::INTR) => wait_for(sink, PollFlags::OUT),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// The read or write that follows reports any trouble.
fn wait_for(stream: BorrowedFd, readiness: PollFlags) {
    let _ = rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&stream, readiness)], None));
}
