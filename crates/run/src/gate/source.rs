//! A non-blocking pipe, terminal or socket, whose failure never looks like its end.
//!
//! Linux reports a reset once, to whichever call comes first. If that is a write, reads go on to an ordinary end of
//! file. So all calls take turns, and a failure is remembered.

use super::relay::is_unix;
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
    read_bytes: u64,
    /// So many of those are the alert with which TLS closes. A peer that has finished need not take it.
    farewell_bytes: u64,
    /// Nothing has been written since the last of them.
    is_unanswered: bool,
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
        self.descriptor.async_io(Interest::READABLE, |_| Ok(self.read_now(bytes)?)).await
    }

    fn read_now(&self, bytes: usize) -> Result<Vec<u8>, Errno> {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]));
        let mut history = self.history.lock();
        BUFFER.with_borrow_mut(|buffer| match rustix::io::read(self, &mut buffer[..bytes.min(CHUNK_BYTES)]) {
            // The second is how a terminal ends.
            Ok(0) | Err(Errno::IO) => history.failure.map_or(Ok(Vec::new()), Err),
            read => {
                let read = &buffer[..history.note(read)?];
                history.read_bytes += read.len() as u64;
                (history.farewell_bytes, history.is_unanswered) = (farewell_bytes(read), true);
                Ok(read.to_vec())
            }
        })
    }

    /// All that the other end of this socket has written, if it has finished and that is known. It drops what is unread.
    ///
    /// A reset drops what TCP had yet to send. But an answer would have brought that out, and nothing follows a farewell.
    pub fn total_bytes(&self) -> Option<u64> {
        let last = self.read_now(CHUNK_BYTES).and_then(|_| self.read_now(CHUNK_BYTES));
        let is_known = match last {
            Ok(bytes) => bytes.is_empty(),
            Err(Errno::AGAIN) => false,
            Err(_) => self.is_answered() || is_unix(self),
        };
        is_known.then(|| self.bytes_so_far())
    }

    /// What has come from the other end, whether or not it has been read, but for a farewell.
    pub fn bytes_so_far(&self) -> u64 {
        let history = self.history.lock();
        history.read_bytes - history.farewell_bytes + rustix::io::ioctl_fionread(self).unwrap_or_default()
    }

    /// Whether anything has been written since the last bytes were read, or those were a farewell.
    pub fn is_answered(&self) -> bool {
        let history = self.history.lock();
        !history.is_unanswered || history.farewell_bytes > 0
    }

    pub async fn write(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let once = |sink: &OwnedFd| {
                let mut history = self.history.lock();
                let written = history.note(rustix::io::write(sink, bytes))?;
                history.is_unanswered = false;
                Ok(written)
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
        self.bytes_so_far() > 0
    }
}

/// The length of the TLS alert with which these bytes end, if they do. TLS 1.3 hides a record's type, but only an alert
/// is so short. The other lengths are those of TLS 1.2's ciphers.
fn farewell_bytes(bytes: &[u8]) -> u64 {
    const ALERTS: [(u8, u8); 6] = [(23, 19), (21, 18), (21, 26), (21, 48), (21, 64), (21, 80)];
    let length = |(kind, body): (u8, u8)| {
        let header = [kind, 3, 3, 0, body];
        let record = &bytes[bytes.len().checked_sub(header.len() + usize::from(body))?..];
        record.starts_with(&header).then_some(record.len() as u64)
    };
    ALERTS.into_iter().find_map(length).unwrap_or(0)
}

impl AsFd for Source {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}
