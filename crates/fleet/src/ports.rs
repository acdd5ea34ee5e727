//! Local ports that stay free for a process that restarts.
//!
//! They lie outside the kernel's ephemeral range, so no outgoing connection takes one. Each is marked by a UDP
//! socket of the same number, which other fleets respect, and which ends with its holder however that ends.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener, UdpSocket},
};

use anyhow::{Context, Result};
use keelbox_machine::Machine;

/// Below this, well-known services are likely to start later.
const PREFERRED_FROM: u16 = 10_000;
const UNPRIVILEGED_FROM: u16 = 1024;

/// A set of reserved ports on 127.0.0.1, released on drop.
pub struct Ports {
    marks: Vec<UdpSocket>,
    untried: std::vec::IntoIter<u16>,
}

impl Ports {
    pub fn new() -> Result<Self> {
        let path = "/proc/sys/net/ipv4/ip_local_port_range";
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
        let mut bounds = text.split_whitespace().flat_map(str::parse::<u16>);
        let (low, high) = bounds.next().zip(bounds.next()).with_context(|| format!("cannot parse {path}"))?;
        let lasting = |port: &u16| !(low..=high).contains(port);
        let mut untried: Vec<u16> = (PREFERRED_FROM..=u16::MAX).filter(lasting).collect();
        // A random start makes it unlikely that a stopped fleet's ports are taken when it starts again.
        let start = usize::from(u16::from_le_bytes(Machine::os().random())) % untried.len().max(1);
        untried.rotate_left(start);
        untried.extend((UNPRIVILEGED_FROM..PREFERRED_FROM).filter(lasting));
        Ok(Self { marks: Vec::new(), untried: untried.into_iter() })
    }

    /// Reserves this very port, if it is free.
    pub fn keep(&mut self, port: u16) -> bool {
        let address = (Ipv4Addr::LOCALHOST, port);
        let mark = UdpSocket::bind(address).ok().filter(|_| port != 0 && TcpListener::bind(address).is_ok());
        mark.map(|mark| self.marks.push(mark)).is_some()
    }

    /// Reserves any free port.
    pub fn take(&mut self) -> Result<u16> {
        loop {
            let port = self.untried.next().context("no port outside the ephemeral range is free")?;
            if self.keep(port) {
                return Ok(port);
            }
        }
    }
}
