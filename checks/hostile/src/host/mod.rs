//! What the operator of the machines controls: processes, disks and the network.

pub mod disk;
pub mod network;
pub mod processes;
pub mod search;
pub mod tmpfs;
