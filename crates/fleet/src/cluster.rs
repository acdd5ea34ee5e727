//! `cluster.json`: where a fleet's nodes listen, and how its tenants log in.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use rustls::{
    ClientConfig,
    pki_types::{CertificateDer, pem::PemObject},
};
use serde::{Deserialize, Serialize};

use crate::files;

/// The keys of [`Process::listen`]. Ledger replicas have only `PEERS` and `METRICS`.
pub mod port {
    /// The Redis protocol.
    pub const RECORDS: &str = "records";
    /// The S3 API.
    pub const FILES: &str = "files";
    /// Links between nodes, and from the administrator.
    pub const PEERS: &str = "peers";
    /// `/metrics` and `/health`, over TLS.
    pub const METRICS: &str = "metrics";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub ca: PathBuf,
    pub admin_config: PathBuf,
    pub ledger: Vec<Process>,
    pub hosts: Vec<Process>,
    pub tenants: Vec<Tenant>,
}

/// One node. In a fleet that `keelbox dev` did not start, `pid` is 0 and `argv` is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Process {
    pub name: String,
    pub pid: u32,
    pub disk: PathBuf,
    pub listen: BTreeMap<String, String>,
    pub argv: Vec<String>,
    /// Where the process that `keelbox dev` started writes its log.
    pub log: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tenant {
    pub name: String,
    pub secret: String,
    /// The owner when the file was written.
    pub host: String,
}

impl Cluster {
    /// Reads the file. Relative paths in it count from its folder, so it can be copied to another machine
    /// together with `ca.pem`.
    pub fn read(path: &Path) -> Result<Self> {
        let mut cluster: Self = serde_json::from_str(files::text_of(path, &files::read(path)?)?)
            .with_context(|| format!("{} is not a cluster file", path.display()))?;
        let folder = path.parent().unwrap_or(Path::new(""));
        cluster.ca = folder.join(&cluster.ca);
        cluster.admin_config = folder.join(&cluster.admin_config);
        Ok(cluster)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        files::write(path, &serde_json::to_vec_pretty(self)?)
    }

    pub fn host(&self, name: &str) -> Option<&Process> {
        self.hosts.iter().find(|host| host.name == name)
    }

    pub fn tenant(&self, name: &str) -> Option<&Tenant> {
        self.tenants.iter().find(|tenant| tenant.name == name)
    }
}

impl Process {
    /// The address of one of the [`port`]s, or `""` if this node has no such port.
    pub fn address(&self, port: &str) -> &str {
        self.listen.get(port).map_or("", String::as_str)
    }

    /// The folder that holds a tenant's region on this host.
    pub fn region(&self, tenant: &str) -> PathBuf {
        self.disk.join("tenants").join(tenant)
    }
}

/// The TLS settings of a client that trusts the `ca.pem` at this path, and nothing else.
pub fn client_tls(ca: &Path) -> Result<Arc<ClientConfig>> {
    // Some editors begin a file with a byte order mark.
    let pem = crate::files::read(ca)?;
    let certificate = CertificateDer::from_pem_slice(pem.strip_prefix(b"\xef\xbb\xbf").unwrap_or(&pem))
        .with_context(|| format!("cannot read {}", ca.display()))?;
    Ok(keelbox_seal::client_tls_config(certificate))
}
