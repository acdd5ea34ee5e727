//! A whole fleet inside this process: one ledger replica, one enclave and one tenant.

use std::{error::Error, path::Path};

use keelbox_enclave::{Config, Enclave, Session};
use keelbox_fleet::Ports;
use keelbox_ledger::{Replica, ReplicaConfig};
use keelbox_machine::Machine;
use keelbox_seal::{Authority, LedgerLayout, Peer, ReplicaAddress, Role, Secret};
use prometheus_client::registry::Registry;

const QUOTA_BYTES: u64 = 1 << 30;

#[allow(dead_code, reason = "no program reads every field")]
pub struct Fleet {
    pub session: Session,
    pub metrics: Registry,
    pub enclave: Enclave,
    _ledger: Replica,
    _ports: Ports,
}

/// Starts a new fleet with its disks under `folder`.
pub async fn start(folder: &Path) -> Result<Fleet, Box<dyn Error>> {
    let (machine, mut metrics) = (Machine::os(), Registry::default());
    let authority = Authority::generate(&machine);
    let mut ports = Ports::new()?;
    let address = format!("127.0.0.1:{}", ports.take()?);
    let replicas = vec![ReplicaAddress { name: "ledger-0".into(), address: address.clone() }];
    let layout = LedgerLayout::spread(replicas, 1, 1);
    let bundle =
        |role, name| authority.bundle(&machine, Peer::new(role, name), &layout, 1, &["localhost".into()]);

    let ledger = ReplicaConfig::new(bundle(Role::Ledger, "ledger-0")?, folder.join("ledger"), address);
    Replica::format(&machine, &ledger.bundle, &ledger.disk)?;
    let ledger = Replica::start(machine.clone(), ledger, &mut metrics).await?;

    let config = Config::new(bundle(Role::Enclave, "host-0")?, folder.join("host"), "127.0.0.1:0".into());
    let enclave = Enclave::start(machine.clone(), config, &mut metrics).await?;
    let name = "demo".parse()?;
    enclave.create(&name, &Secret::generate(&machine), QUOTA_BYTES, Vec::new()).await?;
    let session = enclave.tenant(&name).await?.session().await?;
    Ok(Fleet { session, metrics, enclave, _ledger: ledger, _ports: ports })
}
