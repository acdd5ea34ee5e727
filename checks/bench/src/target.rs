//! The fleet under test, and how to reach it.

use std::sync::Arc;

use anyhow::{Context, Result};
use keelbox_fleet::{Cluster, DevFleet, DevOptions, port};
use rustls::{
    ClientConfig, RootCertStore,
    client::Resumption,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use tempfile::TempDir;
use tokio_rustls::TlsConnector;

use crate::Args;

const DEFAULT_TENANTS_PER_HOST: usize = 133;

pub struct Host {
    pub name: String,
    pub records: String,
    pub files: String,
    pub server_name: ServerName<'static>,
}

/// Stops the fleet when dropped, and then removes its folder if that is temporary.
pub type Started = (DevFleet, Option<TempDir>);

pub fn find_or_start(args: &Args) -> Result<(Cluster, Option<Started>)> {
    if let Some(path) = &args.cluster {
        return Ok((Cluster::read(path)?, None));
    }
    let (dir, temporary) = match &args.dir {
        Some(dir) => (dir.clone(), None),
        None => TempDir::with_prefix("keelbox-bench-").map(|dir| (dir.path().to_owned(), Some(dir)))?,
    };
    let options = DevOptions {
        hosts: Some(args.hosts),
        tenants: Some(args.tenants.unwrap_or(args.hosts * DEFAULT_TENANTS_PER_HOST)),
        copies: args.copies,
        ledger_rtt: args.ledger_rtt,
        more: args.dev_args.clone(),
        ..DevOptions::default()
    };
    eprintln!("starting a fleet in {}", dir.display());
    let fleet = DevFleet::start(&std::env::current_exe()?, &dir, &options)?;
    Ok((fleet.cluster.clone(), Some((fleet, temporary))))
}

pub fn hosts(cluster: &Cluster) -> Result<Vec<Host>> {
    let mut hosts = Vec::new();
    for host in &cluster.hosts {
        let address = host.address(port::RECORDS).to_owned();
        let machine =
            address.rsplit_once(':').map(|(machine, _)| machine.trim_matches(['[', ']']).to_owned());
        let server_name = machine.and_then(|machine| machine.try_into().ok());
        let server_name =
            server_name.with_context(|| format!("{} has no HOST:PORT for records", host.name))?;
        let files = host.listen.get(port::FILES).cloned().unwrap_or_default();
        hosts.push(Host { name: host.name.clone(), records: address, files, server_name });
    }
    Ok(hosts)
}

pub fn tls(cluster: &Cluster) -> Result<TlsConnector> {
    let certificates =
        CertificateDer::pem_file_iter(&cluster.ca).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(
        certificates.with_context(|| format!("cannot read {}", cluster.ca.display()))?,
    );
    let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let mut config =
        builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    // Each connection stands for a client of its own, which has no session to resume.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}
