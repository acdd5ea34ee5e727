//! Gives up the TCP peers that have lost power or been cut off, and no others.
//!
//! Linux's keep-alive finds one only while nothing is on its way to it. Its options for the other case also end a live
//! peer that pauses: `TCP_USER_TIMEOUT` at any time, and `TCP_RTO_MAX_MS` within seconds of our close, with the bytes that
//! are still unsent. So one thread looks for sockets whose packets go unanswered, and sets the second
//! option only meanwhile.
#![allow(clippy::disallowed_methods, unsafe_code)]

use std::{
    collections::BTreeMap,
    io,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::net::sockopt;

use crate::os::set_tcp_option;

/// A peer that has answered nothing for this long has vanished.
const SILENCE: Duration = Duration::from_secs(30);
/// Linux tries ever more rarely, so silence counts only with a try this late in it.
const LATE: Duration = Duration::from_secs(25);
/// A quiet peer is probed this often, in the second half of that time.
const KEEP_ALIVE_PROBES: u32 = 3;
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// The sockets that are watched, or `None` until the thread has started.
static WATCHED: Mutex<Option<BTreeMap<RawFd, Peer>>> = Mutex::new(None);

#[derive(Default)]
struct Peer {
    /// Its packets go unanswered.
    is_hurried: bool,
    is_given_up: bool,
    probes: Probes,
}

/// Those of a closed window, since the last answer. Linux counts them, and does not tell when it sent them.
#[derive(Default)]
struct Probes {
    count: u8,
    /// Since the first was seen, counted in looks.
    waited: Duration,
    is_last_late: bool,
}

impl Probes {
    /// Says whether a late one has gone unanswered since the last look.
    fn note(&mut self, count: u8, silence: Duration) -> bool {
        if count == 0 || self.count == 0 || silence < self.waited {
            *self = Self { count, ..Self::default() };
            return false;
        }
        self.waited += LOOK_EVERY;
        let is_new = std::mem::replace(&mut self.count, count) < count;
        let was_late = self.is_last_late;
        self.is_last_late |= is_new && self.waited >= LATE;
        was_late
    }
}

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
        watched.get_or_insert_default().insert(socket.as_raw_fd(), Peer::default());
        Ok(Self(socket))
    }

    /// Whether the socket has been reset from here. Its own error is the same as for a reset by the peer.
    pub fn has_given_up(&self) -> bool {
        WATCHED.lock().get_or_insert_default().get(&self.0.as_raw_fd()).is_some_and(|peer| peer.is_given_up)
    }
}

impl Drop for PeerWatch<'_> {
    fn drop(&mut self) {
        if WATCHED
            .lock()
            .get_or_insert_default()
            .remove(&self.0.as_raw_fd())
            .is_some_and(|peer| peer.is_hurried)
        {
            hurry_resends(self.0, false);
        }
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
    let mut watched = WATCHED.lock();
    let (&next, Peer { is_hurried, is_given_up, probes }) = watched.as_mut()?.range_mut(from..).next()?;
    // SAFETY: its watch borrows it, and cannot end while the lock is held.
    let socket = unsafe { BorrowedFd::borrow_raw(next) };
    let Some(info) = tcp_info(socket) else { return Some(next) };
    if std::mem::replace(is_hurried, resends_in_vain(&info) || info.tcpi_probes > 0) != *is_hurried {
        hurry_resends(socket, *is_hurried);
    }
    if has_vanished(&info, probes) {
        // That resets the connection, and wakes those who wait for it. A failure is met again at the next look.
        *is_given_up |= rustix::net::connect_unspec(socket).is_ok();
    }
    Some(next)
}

fn resends_in_vain(info: &libc::tcp_info) -> bool {
    info.tcpi_retransmits > 0 && info.tcpi_last_data_sent < info.tcpi_last_ack_recv
}

fn has_vanished(info: &libc::tcp_info, probes: &mut Probes) -> bool {
    let [silence, since_resend] =
        [info.tcpi_last_ack_recv, info.tcpi_last_data_sent].map(|it| Duration::from_millis(it.into()));
    let was_asked_late =
        resends_in_vain(info) && since_resend + LATE <= silence && since_resend >= LOOK_EVERY / 2;
    let was_probed_late = probes.note(info.tcpi_probes, silence);
    silence >= SILENCE && (was_asked_late || was_probed_late)
}

/// So that a peer which has been cut off for a while is soon reached again, by a resend or by a probe of its closed window.
/// Kernels before 6.15 have no such option.
fn hurry_resends(socket: BorrowedFd, is_hurried: bool) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    const USUAL: Duration = Duration::from_secs(120);
    set_tcp_option(socket, TCP_RTO_MAX_MS, if is_hurried { LOOK_EVERY } else { USUAL }.as_millis());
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
