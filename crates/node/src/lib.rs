//! The enclave as a program: its tenants, their placement, and the administrator's services, wired together.

mod admin;

use std::io;

use keelbox_enclave::{Config, Enclave};
use keelbox_machine::Machine;
use keelbox_placement::Placer;
use prometheus_client::registry::Registry;

/// Starts an enclave that takes its part in a fleet, and returns once its peer port is open.
pub async fn start(
    machine: Machine,
    config: Config,
    registry: &mut Registry,
) -> io::Result<(Enclave, Placer)> {
    let disk = config.disk.clone();
    Enclave::start_with(machine, config, registry, |enclave, services, registry| {
        let placer = Placer::start(enclave, services, registry);
        admin::register(&placer, &disk, services);
        placer
    })
    .await
}
