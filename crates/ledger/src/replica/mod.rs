//! One process of the ledger.

mod config;

use std::{io, path::Path};

pub use config::{ReplicaConfig, Retention};
use keelbox_machine::Machine;
use keelbox_seal::Bundle;
use prometheus_client::registry::Registry;

/// A running replica of each group that names this bundle. Dropping it stops them.
pub struct Replica {}

impl Replica {
    /// Prepares `disk` for a new ledger: do it once for each replica, before the first start. A replacement
    /// starts on an empty disk instead. Blocks. Fails with `AlreadyExists` if the disk holds a ledger.
    pub fn format(_machine: &Machine, _bundle: &Bundle, _disk: &Path) -> io::Result<()> {
        todo!()
    }

    /// Returns once it is listening. Its groups join their peers in the background.
    pub async fn start(
        _machine: Machine,
        _config: ReplicaConfig,
        _registry: &mut Registry,
    ) -> io::Result<Self> {
        todo!()
    }

    /// The status of each of its groups.
    pub fn status(&self) -> Vec<(usize, crate::ReplicaStatus)> {
        todo!()
    }

    /// Returns only if the replica cannot go on, with the cause.
    pub async fn failed(&self) -> io::Error {
        todo!()
    }

    /// Hands its leaderships over, and stops.
    pub async fn stop(self) {
        todo!()
    }
}
