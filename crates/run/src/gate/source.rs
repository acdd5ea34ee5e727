//! A non-blocking pipe, terminal or socket, whose failure never looks like its end.
//!
//! Linux reports a reset once, to whichever call comes first. If that is a write, reads go on to an ordinary end of
//! file. So all calls take turns, and a failure is remembered.

use crate::sys;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::net::sockopt;
use std::cell::RefCell;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use tokio::io::{Interest, unix::AsyncFd};

/// The most that one read takes.
pub const CHUNK_BYTES: usize = 64 << 10;

pub struct Source {
    descriptor: AsyncFd<OwnedFd>,
    history: Mutex<History>,
}

#[derive(Default)]
struct History {
    has_spoken: bool,
    failure: Option<Errno>,
}

impl History {
    fn note<T>(&mut self, result: Result<T, Errno>) -> Result<T, Errno> {
        // A reset that follows an orderly close has cut nothing off, and shows as `EPIPE`.
        result.inspect_err(|errno| {
            if ![Errno::AGAIN, Errno::PIPE].contains(errno) {
                self.failure = Some(*errno);
            }
        })
    }
}

impl Source {
    pub fn new(descriptor: OwnedFd) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { descriptor: sys::watch(descriptor)?, history: Mutex::default() }))
    }

    /// Reads what there is, or nothing at the end. An idle stream holds no buffer.
    pub async fn read(&self) -> io::Result<Vec<u8>> {
        self.read_at_most(CHUNK_BYTES).await
    }

    pub async fn read_at_most(&self, bytes: usize) -> io::Result<Vec<u8>> {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]));
        let once = |source: &OwnedFd| {
            let mut history = self.history.lock();
            BUFFER.with_borrow_mut(|buffer| {
                match rustix::io::read(source, &mut buffer[..bytes.min(CHUNK_BYTES)]) {
                    // The second is how a terminal ends.
                    Ok(0) | Err(Errno::IO) => history.failure.map_or(Ok(Vec::new()), Err),
                    read => {
                        let length = history.note(read)?;
                        history.has_spoken = true;
                        Ok(buffer[..length].to_vec())
                    }
                }
            })
        };
        self.descriptor.async_io(Interest::READABLE, |source| Ok(once(source)?)).await
    }

    pub async fn write(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let once = |sink: &OwnedFd| {
                let mut history = self.history.lock();
                Ok(history.note(rustix::io::write(sink, bytes))?)
            };
            bytes = &bytes[self.descriptor.async_io(Interest::WRITABLE, once).await?..];
        }
        Ok(())
    }

    pub async fn failed(&self) {
        let _ = self.descriptor.ready(Interest::ERROR).await;
    }

    /// Whether the other end of this socket has reset it, without closing it first.
    pub fn was_reset(&self) -> bool {
        let mut history = self.history.lock();
        let _ = history.note(sockopt::socket_error(self).flatten());
        history.failure.is_some()
    }

    /// Whether the kernel has given the other end of this socket up.
    pub fn has_timed_out(&self) -> bool {
        self.was_reset() && self.history.lock().failure != Some(Errno::CONNRESET)
    }

    /// Whether any byte has come from the other end.
    pub fn has_spoken(&self) -> bool {
        let history = self.history.lock();
        history.has_spoken || rustix::io::ioctl_fionread(self).is_ok_and(|bytes| bytes > 0)
    }
}

impl AsFd for Source {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}
