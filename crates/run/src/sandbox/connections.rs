//! Which of its connections the command has closed, from the kernel's table.
//!
//! The gate's own end cannot tell: a close may still wait behind bytes, and a killed process closes in the same way.

use rustix::net;
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::path::Path;

/// The states in which an end has not been closed for writing: `ESTABLISHED`, `SYN_SENT`, `SYN_RECV` and `CLOSE_WAIT`.
const OPEN_STATES: [&str; 4] = ["01", "02", "03", "08"];

/// A TCP connection between the gate and the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow {
    command: SocketAddr,
    gate: SocketAddr,
}

impl Flow {
    /// `None` if the connection is over already.
    pub fn of(gates_end: impl AsFd) -> Option<Self> {
        let command = net::getpeername(&gates_end).ok()??.try_into().ok()?;
        Some(Self { command, gate: net::getsockname(&gates_end).ok()?.try_into().ok()? })
    }
}

pub struct Connections(HashMap<Flow, bool>);

impl Connections {
    /// `tables` is the `net` folder, in `/proc`, of a process in the sandbox.
    pub(super) fn read(tables: &Path) -> io::Result<Self> {
        let ipv6 = match std::fs::read_to_string(tables.join("tcp6")) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            read => read?,
        };
        let ipv4 = std::fs::read_to_string(tables.join("tcp"))?;
        Ok(Self(ipv4.lines().chain(ipv6.lines()).filter_map(row).collect()))
    }

    /// `None` if the command's end had gone, or was yet to come.
    pub fn is_closed(&self, flow: Flow) -> Option<bool> {
        self.0.get(&flow).copied()
    }
}

fn row(line: &str) -> Option<(Flow, bool)> {
    let mut fields = line.split_whitespace().skip(1);
    let flow = Flow { command: address(fields.next()?)?, gate: address(fields.next()?)? };
    Some((flow, !OPEN_STATES.contains(&fields.next()?)))
}

/// The address is in hexadecimal words of this machine's byte order.
fn address(field: &str) -> Option<SocketAddr> {
    let (words, port) = field.split_once(':')?;
    let word = |at| u32::from_str_radix(words.get(at..at + 8)?, 16).ok().map(u32::to_ne_bytes);
    let bytes = (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let ip = match <[u8; 4]>::try_from(&bytes[..]) {
        Ok(short) => IpAddr::from(short),
        Err(_) => IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_canonical(),
    };
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}
