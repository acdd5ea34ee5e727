//! The sandbox's network: a loopback interface, and nothing else.

use super::{Plan, routes};
use crate::sys;
use anyhow::{Context, Result};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

pub fn socket() -> io::Result<OwnedFd> {
    stream(AddressFamily::INET)
}

pub fn stream(family: AddressFamily) -> io::Result<OwnedFd> {
    Ok(net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK, None)?)
}

/// Linux gives up a closed socket's unsent bytes after some minutes, and the gate may hold them up for any time. Its count
/// of tries stops growing far below this.
pub fn keep_closed_sockets(processes: &Path) -> io::Result<()> {
    std::fs::write(processes.join("sys/net/ipv4/tcp_orphan_retries"), u8::MAX.to_string())
}

/// Opens every way to the gate. Gives the Unix `sockets`, a listener for each of [`Plan::listen`], and then any name
/// server's socket.
pub fn set_up(plan: &Plan, sockets: Vec<OwnedFd>) -> Result<Vec<OwnedFd>> {
    sys::raise_loopback(socket()?.as_fd()).context("cannot bring up its loopback interface")?;
    if plan.has_clients {
        routes::add_return_route().context("--publish needs policy routing, CONFIG_IP_MULTIPLE_TABLES")?;
    }
    let listen = |bound: OwnedFd| net::listen(&bound, crate::gate::BACKLOG as i32).map(|()| bound);
    let listen_at = |address: &SocketAddrV4| {
        let listener = socket()?;
        net::bind(&listener, address)?;
        io::Result::Ok(listen(listener)?)
    };
    let sockets = sockets.into_iter().map(|it| listen(it).context("cannot listen on its Unix socket"));
    let ports = plan
        .listen
        .iter()
        .map(|it| listen_at(it).with_context(|| format!("cannot listen on its port {}", it.port())));
    sockets
        .chain(ports)
        .chain(plan.names.listen().context("cannot start its name server").transpose())
        .collect()
}
