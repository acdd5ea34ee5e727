//! The real machine.
#![allow(clippy::disallowed_methods)]

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::{AsFd, AsRawFd, BorrowedFd},
    time::{Duration, SystemTime},
};

use futures::{FutureExt, future::BoxFuture};
use rustix::net::sockopt;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    time::Instant,
};

use crate::{Callee, Listener, Net, Stream, System, dial::first_to_connect, loops, names::resolve, reactor};

/// Connections that may wait for `accept`: a restarted host's clients all come back at once.
const BACKLOG_CONNECTIONS: u32 = 4096;

/// With this variable set, a node stops when its standard input closes. The parent holds the other end, so even a
/// parent that is killed leaves nothing running.
pub const LIFELINE: &str = "KEELBOX_STOP_WITH_STDIN";

/// The operating system's disk, network and clock.
pub struct Os;

impl System for Os {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(job);
    }

    fn spawn_computing(&self, job: Box<dyn FnOnce() + Send>) {
        crate::computing::spawn(job);
    }

    fn spawn_loop(&self, name: &str, job: BoxFuture<'static, ()>) -> io::Result<()> {
        loops::spawn_on_own_thread(name, job)
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        aws_lc_rs::rand::fill(bytes).expect("the system has randomness");
    }

    fn wall_time(&self) -> Duration {
        SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }

    fn sleep_exact(&self, until: Instant) -> BoxFuture<'static, ()> {
        async move {
            // Out of descriptors, a coarse sleep is still never early.
            if reactor::sleep_exact(until).await.is_err() {
                tokio::time::sleep_until(until).await;
            }
        }
        .boxed()
    }
}

/// What a lost packet costs beyond the round trip. Linux sends a bare acknowledgement within the same margin, or after 40 ms.
///
/// A host's answer mostly waits for the ledger, so only a margin above that wait lets the answer carry the acknowledgement.
const fn retransmission_margin(callee: Callee) -> Duration {
    Duration::from_millis(match callee {
        Callee::Host => 50,
        Callee::Replica => 20,
    })
}

impl Net for Os {
    fn max_descriptors(&self) -> usize {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
        limit.current.map_or(usize::MAX, |most| most as usize)
    }

    fn resolve<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        async move { Ok(resolve(address).await?.iter().map(ToString::to_string).collect()) }.boxed()
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        async move {
            let address = *resolve(address).await?.first().ok_or(io::ErrorKind::NotFound)?;
            let socket = socket_for(address)?;
            socket.set_reuseaddr(true)?;
            retransmit_after(&socket, retransmission_margin(Callee::Host));
            socket.bind(address)?;
            Ok(Box::new(socket.listen(BACKLOG_CONNECTIONS)?) as Box<dyn Listener>)
        }
        .boxed()
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        self.connect_to(address, Callee::Host)
    }

    fn connect_to<'a>(&'a self, address: &'a str, callee: Callee) -> BoxFuture<'a, io::Result<Stream>> {
        async move {
            let attempt = |address| async move {
                let socket = socket_for(address)?;
                unpaced(&socket, callee);
                socket.connect(address).await
            };
            undelayed(first_to_connect(resolve(address).await?, attempt).await?)
        }
        .boxed()
    }
}

impl Listener for TcpListener {
    fn accept(&self) -> BoxFuture<'_, io::Result<Stream>> {
        async move { Ok(self.accept_from().await?.0) }.boxed()
    }

    fn accept_from(&self) -> BoxFuture<'_, io::Result<(Stream, Option<IpAddr>)>> {
        async move {
            let (stream, source) = TcpListener::accept(self).await?;
            Ok((undelayed(stream)?, Some(source.ip())))
        }
        .boxed()
    }

    fn address(&self) -> String {
        self.local_addr().expect("a listener is bound").to_string()
    }

    fn tune_for_links(&self, callee: Callee) {
        unpaced(self, callee);
    }

    fn socket(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// BBR paces a link at the rate that it has seen, and throttles it every ten seconds to measure the path. Both
/// hold back a burst of small messages. Reno does neither, and every process may choose it.
///
/// The socket must not be connected yet. One that has begun with BBR stays paced, whatever it changes to.
fn unpaced(socket: impl AsFd, callee: Callee) {
    // Only the tail of the wait depends on it.
    let _ = sockopt::set_tcp_congestion(&socket, "reno");
    retransmit_after(socket, retransmission_margin(callee));
}

/// Linux waits 200 ms more than the round trip before it resends a packet that no later one shows to be lost. Kernels
/// before 6.15 have no such option, and only the tail of the wait depends on it.
fn retransmit_after(socket: impl AsFd, margin: Duration) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    // A few losses in a row would otherwise double the wait into a silence of seconds. It holds for under four packets in flight.
    let _ = sockopt::set_tcp_thin_linear_timeouts(&socket, true);
    set_tcp_option(socket, TCP_RTO_MIN_US, margin.as_micros());
}

/// For an option that the kernel may lack.
pub(crate) fn set_tcp_option(socket: impl AsFd, option: libc::c_int, value: u128) {
    let value = value as libc::c_int;
    let (pointer, len) = (std::ptr::from_ref(&value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is borrowed, and the value is an integer that outlives the call.
    #[allow(unsafe_code)]
    let _ = unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), libc::IPPROTO_TCP, option, pointer, len) };
}

fn undelayed(stream: TcpStream) -> io::Result<Stream> {
    stream.set_nodelay(true)?;
    Ok(Box::new(loops::Socket::new(stream)?))
}
