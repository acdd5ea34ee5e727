//! What the operator of the machines controls: processes, disks, clocks and the network.

pub mod clock;
pub mod disk;
pub mod network;
pub mod processes;
pub mod search;
pub mod tmpfs;
