//! The ledger through its public interface: real replicas and clients, on a network and disks in memory.

mod cluster;
mod failures;
mod net;
