//! Framed, mutually authenticated TLS links.
//!
//! A [`Node`] dials and serves named services. Both ends prove a role and a name with a certificate of the
//! fleet's authority or roster, so an address is only a hint: a host that redirects a connection can make it fail,
//! but cannot make another node answer it. A [`Link`] carries bounded frames in order, [`rpc`] pairs
//! requests with replies on one, and [`accept_clients`] is the door of a port for metrics.

mod accept;
mod administrators;
mod auditors;
mod greeting;
mod guarded;
mod link;
mod node;
mod refusals;
mod room;
mod round_trip;
pub mod rpc;
mod serials;
mod tls;

pub use accept::{Admission, Limits, accept_clients};
pub use administrators::{Administrators, ROSTER_SERVICE};
pub use greeting::Greeting;
pub use link::{Link, MAX_FRAME_BYTES, Receiver, Sender};
pub use node::{Node, Services};
pub use round_trip::RoundTrip;
