//! From the command's outputs to ours. Ours are shared with other processes and may be plain files,
//! so they are left blocking, and each gets a thread.

use super::hold::{Gate, Output};
use super::relay::Undelivered;
use super::source::{CHUNK_BYTES, Source};
use crate::sandbox::killed_by;
use crate::{keyboard, sys};
use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::stdio;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::runtime::Handle;
use tokio::sync::Notify;

/// For each of our standard streams, by its number, whether some output waits to be written there.
static IS_WRITING: [AtomicBool; 3] = [const { AtomicBool::new(false) }; 3];

/// What became of an output.
#[derive(PartialEq, Eq)]
pub enum Delivery {
    Whole,
    /// Its reader had gone. The command learns of that only if it writes more.
    Cut,
}

/// Fails if the command's status would hide that some output was cut. A signal's, such as SIGPIPE's, hides nothing.
pub fn check_delivery(status: u8, outputs: &[Delivery]) -> Result<()> {
    ensure!(
        !outputs.contains(&Delivery::Cut) || is_of_a_signal(status),
        Undelivered("its reader had gone".into())
    );
    Ok(())
}

pub fn is_of_a_signal(status: u8) -> bool {
    (killed_by(1)..=killed_by(libc::SIGRTMAX())).contains(&status)
}

/// Blocks until the command's stream has ended and all of it is written to `ours`, or nobody reads that.
/// Notifies `progress` of each write.
pub fn pass_output(
    runtime: &Handle,
    gate: &Gate,
    command: OwnedFd,
    ours: BorrowedFd,
    progress: &Notify,
) -> Result<Delivery> {
    let _context = runtime.enter();
    rustix::io::ioctl_fionbio(&command, true)?;
    let mut held = gate.hold(Source::new(command)?);
    // A write returns only once all of it has been taken, so a long one would hide a slow reader's progress.
    let is_file = rustix::fs::fstat(ours).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file());
    let piece_bytes = if is_file { usize::MAX } else { rustix::pipe::PIPE_BUF };
    while let Output::Bytes(bytes) = runtime.block_on(held.release())? {
        keyboard::follow_command();
        let note_writing = |is| IS_WRITING.get(ours.as_raw_fd() as usize).map(|it| it.store(is, Relaxed));
        note_writing(true);
        let written = pieces(&bytes, piece_bytes)
            .try_for_each(|it| write_all(ours, it).map(|()| progress.notify_one()));
        note_writing(false);
        if !is_read(ours, written)? {
            return Ok(Delivery::Cut);
        }
    }
    Ok(Delivery::Whole)
}

/// Lets the reader of `ours` see its end. Standard error stays open, for our own messages.
pub fn close_output(ours: BorrowedFd) -> io::Result<()> {
    if ours.as_raw_fd() == stdio::raw_stdout() {
        stdio::dup2_stdout(std::fs::File::options().write(true).open("/dev/null")?)?;
    }
    Ok(())
}

/// Like [`pass_output`], for what has passed another process's gate.
pub fn copy_output(gated: OwnedFd, ours: BorrowedFd) -> Result<Delivery> {
    let mut buffer = vec![0; CHUNK_BYTES];
    while let length @ 1.. = rustix::io::retry_on_intr(|| rustix::io::read(&gated, &mut buffer[..]))? {
        keyboard::follow_command();
        if !is_read(ours, write_all(ours, &buffer[..length]))? {
            return Ok(Delivery::Cut);
        }
    }
    Ok(Delivery::Whole)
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
pub(super) fn is_device(file: rustix::fs::Stat) -> bool {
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
