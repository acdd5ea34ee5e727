//! Gives up the TCP peers that have lost power or been cut off, and no others.
//!
//! Linux's keep-alive finds one only while nothing is on its way to it. Its options for the other case also end a live
//! peer that pauses: `TCP_USER_TIMEOUT` at any time, and `TCP_RTO_MAX_MS` within seconds of our close, with the bytes that
//! are still unsent. So one thread looks for sockets whose packets go unanswered.
#![allow(clippy::disallowed_methods, unsafe_code)]

use std::{
    collections::BTreeSet,
    io,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::net::sockopt;

/// A peer that has answered nothing for this long has vanished.
const SILENCE: Duration = Duration::from_secs(30);
/// A quiet peer is probed this often, in the second half of that time.
const KEEP_ALIVE_PROBES: u32 = 3;
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// The sockets that are watched, or `None` until the thread has started.
static WATCHED: Mutex<Option<BTreeSet<RawFd>>> = Mutex::new(None);

/// While this lives, its socket fails about 30 s after the peer has vanished, whether or not it is sending.
#[must_use]
pub struct PeerWatch<'socket>(BorrowedFd<'socket>);

impl<'socket> PeerWatch<'socket> {
    pub fn new(socket: BorrowedFd<'socket>) -> io::Result<Self> {
        sockopt::set_tcp_keepidle(socket, SILENCE / 2)?;
        sockopt::set_tcp_keepintvl(socket, SILENCE / 2 / KEEP_ALIVE_PROBES)?;
        sockopt::set_tcp_keepcnt(socket, KEEP_ALIVE_PROBES)?;
        sockopt::set_socket_keepalive(socket, true)?;
        let mut watched = WATCHED.lock();
        if watched.is_none() {
            thread::Builder::new().name("peers".into()).spawn(watch)?;
        }
        watched.get_or_insert_default().insert(socket.as_raw_fd());
        Ok(Self(socket))
    }
}

impl Drop for PeerWatch<'_> {
    fn drop(&mut self) {
        WATCHED.lock().get_or_insert_default().remove(&self.0.as_raw_fd());
    }
}

fn watch() {
    loop {
        thread::sleep(LOOK_EVERY);
        let mut from = 0;
        while let Some(looked_at) = look_at_next(from) {
            from = looked_at + 1;
        }
    }
}

/// One socket at a time, so that nobody waits long for the lock.
fn look_at_next(from: RawFd) -> Option<RawFd> {
    let watched = WATCHED.lock();
    let next = *watched.as_ref()?.range(from..).next()?;
    // SAFETY: its watch borrows it, and cannot end while the lock is held.
    let socket = unsafe { BorrowedFd::borrow_raw(next) };
    if tcp_info(socket).is_some_and(|info| has_vanished(&info)) {
        // That resets the connection, and wakes those who wait for it. A failure is met again at the next look.
        let _ = rustix::net::connect_unspec(socket);
    }
    Some(next)
}

/// A live peer with no room is asked ever more rarely, so silence counts only with two tries that it has not answered.
fn has_vanished(info: &libc::tcp_info) -> bool {
    let resends_in_vain = info.tcpi_retransmits >= 2 && info.tcpi_last_data_sent < info.tcpi_last_ack_recv;
    Duration::from_millis(info.tcpi_last_ack_recv.into()) >= SILENCE
        && (resends_in_vain || info.tcpi_probes >= 2)
}

fn tcp_info(socket: BorrowedFd) -> Option<libc::tcp_info> {
    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure is all integers, and the kernel writes at most `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let into = (&raw mut info).cast();
        (libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, into, &mut len) == 0)
            .then_some(info)
    }
}
