//! The way back to a published port's clients.
//!
//! The gate connects to the command from each client's own address, which the sandbox has no route to. These two
//! requests give one to packets from 127.0.0.1 alone, so that the command's own connections to such an address still
//! find no network:
//!
//! ```text
//! ip rule add from 127.0.0.1 table 100
//! ip route add local default dev lo table 100
//! ```

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};
use std::io;
use std::net::Ipv4Addr;

const TABLE: u8 = 100;
/// The first interface of every network.
const LOOPBACK_INDEX: u32 = 1;
/// From `linux/fib_rules.h`.
const FR_ACT_TO_TBL: u8 = 1;
const FRA_SRC: u16 = 2;
const HEADER_BYTES: usize = size_of::<libc::nlmsghdr>();

pub fn add_return_route() -> io::Result<()> {
    let family = libc::AF_INET as u8;
    // The family, the lengths of the destination's and the source's prefixes, the type of service and the table.
    // Then, for a route, its origin, scope and type; for a rule, two unused bytes and its action.
    // Both end with four bytes of flags.
    let rule = [family, 0, 32, 0, TABLE, 0, 0, FR_ACT_TO_TBL, 0, 0, 0, 0];
    let route = [family, 0, 0, 0, TABLE, libc::RTPROT_BOOT, libc::RT_SCOPE_HOST, libc::RTN_LOCAL, 0, 0, 0, 0];
    create(libc::RTM_NEWRULE, &rule, FRA_SRC, Ipv4Addr::LOCALHOST.octets())?;
    create(libc::RTM_NEWROUTE, &route, libc::RTA_OIF, LOOPBACK_INDEX.to_ne_bytes())
}

/// As `ip address add ADDRESS/32 scope host dev lo` does.
pub fn add_address(address: Ipv4Addr) -> io::Result<()> {
    // The family, the prefix's length, flags, the scope and the interface.
    let fields = [[libc::AF_INET as u8, 32, 0, libc::RT_SCOPE_HOST], LOOPBACK_INDEX.to_ne_bytes()].concat();
    create(libc::RTM_NEWADDR, &fields, libc::IFA_LOCAL, address.octets())
}

/// Sends a request with one attribute, as `rtnetlink(7)` lays it out, and waits for the verdict.
fn create(kind: u16, fields: &[u8], attribute: u16, value: [u8; 4]) -> io::Result<()> {
    let (attribute_bytes, no_sequence_or_sender) = (8_u16, [0; 8]);
    let body = [fields, &attribute_bytes.to_ne_bytes(), &attribute.to_ne_bytes(), &value].concat();
    let length = (HEADER_BYTES + body.len()) as u32;
    let flags = (libc::NLM_F_REQUEST | libc::NLM_F_ACK | libc::NLM_F_CREATE) as u16;
    let request =
        [&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &no_sequence_or_sender, &body];

    let socket = net::socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, None)?;
    net::send(&socket, &request.concat(), SendFlags::empty())?;
    let mut reply = [0; HEADER_BYTES + 4];
    net::recv(&socket, &mut reply, RecvFlags::empty())?;
    match i32::from_ne_bytes(*reply.last_chunk().expect("it is longer")) {
        0 => Ok(()),
        negated => Err(io::Error::from_raw_os_error(-negated)),
    }
}
