//! The output gate. A byte, a close or an outgoing connection leaves the sandbox only once a barrier has passed
//! that was made *after* it was seen. By then, everything that the command did before it is anchored.
//!
//! Each stream keeps reading while its barriers are under way, so it is delayed by one round trip but not
//! slowed. When too much is held, reading stops, and the command blocks as it would on any slow reader.

mod calls;
mod door;
mod errands;
mod hold;
mod input;
mod inward;
mod jobs;
mod locks;
mod lookups;
mod pipes;
mod places;
mod ports;
mod relay;
mod room;
mod source;
mod stdio;
mod sweeps;
mod target;
mod witness;

pub use errands::Desk;
pub use hold::Gate;
pub use input::{feed_input, has_input, has_no_input, rewind_input, take_typed_lines};
pub use locks::hold_locks;
pub use pipes::insulate;
pub use ports::{BACKLOG, Ports};
pub use stdio::{Delivery, check_delivery, close_output, copy_output, pass_output, unread_output};
pub use target::Target;
