//! Between our standard streams and the command's. Ours are shared with other processes and may be plain files,
//! so they are left blocking, and each gets a thread.

use super::hold::{Gate, Output};
use super::source::Source;
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::stdio::{self, stdin};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::Notify;

const INPUT_CHUNK_BYTES: usize = 64 << 10;
/// A terminal has no way to say that we have come to the foreground.
const BACKGROUND_POLL: Duration = Duration::from_millis(200);

/// Blocks until our input ends, or the command closes its own.
pub fn feed_input(command: OwnedFd) {
    let mut buffer = vec![0; INPUT_CHUNK_BYTES];
    let in_background =
        || rustix::termios::tcgetpgrp(stdin()).is_ok_and(|group| group != rustix::process::getpgrp());
    loop {
        // Reading a terminal from the background would suspend us, though the command may never want input.
        wait_for(stdin(), PollFlags::IN);
        if in_background() {
            std::thread::sleep(BACKGROUND_POLL);
            continue;
        }
        match rustix::io::read(stdin(), &mut buffer[..]) {
            Ok(length @ 1..) if write_all(command.as_fd(), &buffer[..length]).is_ok() => {}
            Err(Errno::INTR | Errno::AGAIN) => {}
            _ => return,
        }
    }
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
    while let Output::Bytes(bytes) = runtime.block_on(held.release())? {
        match write_all(ours, &bytes) {
            // Closing our end tells the command in the usual way.
            Err(Errno::PIPE) => return Ok(()),
            Err(Errno::IO) if rustix::fs::fstat(ours).is_ok_and(is_device) => return Ok(()),
            written => written.map_err(io::Error::from).context("cannot write the command's output")?,
        }
        progress.notify_one();
    }
    // Standard error stays open, for our own messages.
    if ours.as_raw_fd() == stdio::raw_stdout() {
        stdio::dup2_stdout(std::fs::File::options().write(true).open("/dev/null")?)?;
    }
    Ok(())
}

/// A terminal that has hung up is no longer known as one.
fn is_device(file: rustix::fs::Stat) -> bool {
    rustix::fs::FileType::from_raw_mode(file.st_mode) == rustix::fs::FileType::CharacterDevice
}

fn write_all(sink: BorrowedFd, mut bytes: &[u8]) -> Result<(), Errno> {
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
