//! The sandbox's network: a loopback interface, and nothing else.

use crate::sys;
use anyhow::{Context, Result};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, OwnedFd};

pub fn socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None)?)
}

/// Gives a listener for each port.
pub fn set_up(ports: &[u16]) -> Result<Vec<OwnedFd>> {
    sys::raise_loopback(socket()?.as_fd()).context("cannot bring up its loopback interface")?;
    let listen = |port: u16| {
        let listener = socket()?;
        net::bind(&listener, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))?;
        net::listen(&listener, crate::gate::BACKLOG as i32)?;
        io::Result::Ok(listener)
    };
    ports
        .iter()
        .map(|&port| listen(port).with_context(|| format!("cannot listen on its port {port}")))
        .collect()
}
