//! Keeps the command's pipes away from the threads that serve its volume.
//!
//! A process that moves bytes between a pipe and a file, by `sendfile` or through a mapping, holds the pipe's lock while
//! it waits for the volume. Any call on the pipe then sleeps, and no signal wakes it. So each pipe has a thread that does
//! nothing else, and that does not keep the mount's descriptor open if we are killed. The rest of us get a socket.

use super::source::CHUNK_BYTES;
use super::stdio::write_all;
use crate::sandbox::Streams;
use crate::sys;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::termios::isatty;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;

pub fn insulate(Streams { input, outputs }: Streams) -> io::Result<Streams> {
    let input = stand_in(input, |[pipe, socket]| pump(&socket, &pipe))?;
    Ok(Streams { input, outputs: outputs.into_iter().map(insulate_output).collect::<io::Result<_>>()? })
}

pub fn insulate_output(output: OwnedFd) -> io::Result<OwnedFd> {
    stand_in(output, |[pipe, socket]| pump(&pipe, &socket))
}

fn stand_in(stream: OwnedFd, work: fn([OwnedFd; 2])) -> io::Result<OwnedFd> {
    if isatty(&stream) {
        return Ok(stream);
    }
    let (ours, pumps) = UnixStream::pair()?;
    sys::spawn_with_only([stream, pumps.into()], work).map(|()| ours.into())
}

/// Until either side is closed.
fn pump(source: &OwnedFd, sink: &OwnedFd) {
    let mut buffer = vec![0; CHUNK_BYTES];
    loop {
        let mut watched = [PollFd::new(source, PollFlags::IN), PollFd::new(sink, PollFlags::empty())];
        // The read or write that follows reports any other trouble.
        let _ = retry_on_intr(|| poll(&mut watched, None));
        if !watched[1].revents().is_empty() {
            return;
        }
        match retry_on_intr(|| rustix::io::read(source, &mut buffer[..])) {
            Ok(length @ 1..) if write_all(sink.as_fd(), &buffer[..length]).is_ok() => {}
            _ => return,
        }
    }
}
