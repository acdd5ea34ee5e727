//! The address that the command sees for a client of a published port. Programs trust 127.0.0.1, so no client
//! may look more local than it is.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::LazyLock;

/// Stands for `::1`: on this machine, but not 127.0.0.1.
const IPV6_LOOPBACK: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 6);
/// 240.0.0.0/5 is reserved, so it is neither a private nor a public network.
const STAND_INS: Ipv4Addr = Ipv4Addr::new(240, 0, 0, 0);
const STAND_IN_PREFIX_BITS: u32 = 5;

/// The command listens on 127.0.0.1, which only IPv4 reaches. So any other client gets a stand-in, which is the
/// same throughout a run, and which it cannot choose.
pub fn seen_as(client: IpAddr) -> Ipv4Addr {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    match client.to_canonical() {
        // Bound to one of these three kinds, a socket would connect from 127.0.0.1.
        IpAddr::V4(own) if !(own.is_unspecified() || own.is_multicast() || own.is_broadcast()) => own,
        IpAddr::V6(own) if own.is_loopback() => IPV6_LOOPBACK,
        other => STAND_INS | Ipv4Addr::from(HASHER.hash_one(other) as u32 >> STAND_IN_PREFIX_BITS),
    }
}
