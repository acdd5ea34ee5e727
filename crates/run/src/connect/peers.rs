//! Asks the kernel about a client's own end of its connection, which is on this machine.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::OwnedFd,
};

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// Of a `nlmsghdr`, and with an `inet_diag_req_v2`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: u32 = 72;
/// In an `inet_diag_msg`.
const STATE_AT: usize = HEADER_BYTES + 1;
const UNSENT_AT: usize = HEADER_BYTES + 60;
const ESTABLISHED: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peer {
    /// A close would arrive at once.
    Drained,
    /// It has bytes that wait for this end to read, and a close would wait behind them.
    BackedUp,
    Closed,
}

/// The client's address, and the port's.
pub type Ends = (SocketAddr, SocketAddr);

pub struct Peers {
    socket: OwnedFd,
    #[cfg(test)]
    pub asked: std::sync::atomic::AtomicUsize,
}

impl Peers {
    pub fn open() -> io::Result<Self> {
        let (family, flags) = (AddressFamily::NETLINK, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK);
        Ok(Self {
            socket: rustix::net::socket_with(family, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG))?,
            #[cfg(test)]
            asked: 0.into(),
        })
    }

    /// It fails for a socket that is gone. That has sent its close or its reset.
    pub fn ask(&self, (client, port): Ends) -> io::Result<Peer> {
        #[cfg(test)]
        self.asked.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let octets = |address: SocketAddr| match address.ip() {
            IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
            IpAddr::V6(ip) => ip.octets().to_vec(),
        };
        let family = if port.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
        let request = [
            &REQUEST_BYTES.to_ne_bytes()[..],
            &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
            &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
            &[0; 8],
            &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
            // In any state.
            &[0xff; 4],
            &client.port().to_be_bytes(),
            &port.port().to_be_bytes(),
            &octets(client),
            &octets(port),
            // On any interface, and with any cookie.
            &[0; 4],
            &[0xff; 8],
        ];
        rustix::net::send(&self.socket, &request.concat(), SendFlags::empty())?;
        let mut reply = [0; 256];
        let (len, _) = rustix::net::recv(&self.socket, &mut reply, RecvFlags::empty())?;
        if len < UNSENT_AT + 4 || reply[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(match (reply[STATE_AT], &reply[UNSENT_AT..UNSENT_AT + 4]) {
            (ESTABLISHED, [0, 0, 0, 0]) => Peer::Drained,
            (ESTABLISHED, _) => Peer::BackedUp,
            _ => Peer::Closed,
        })
    }
}
