//! Clients that share no code with Keelbox's front ends, and never retry by themselves.

pub mod files;
pub mod records;
pub mod value;

use anyhow::{Context, Result};
use keelbox_fleet::{Process, port};
use keelbox_history::Outcome;
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use std::{path::Path, sync::Arc, time::Duration};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client::TlsStream};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Where one enclave takes clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub records: String,
    pub files: String,
}

impl Endpoint {
    pub fn of(process: &Process) -> Self {
        Self { records: process.address(port::RECORDS).into(), files: process.address(port::FILES).into() }
    }
}

#[derive(Clone)]
pub struct Dialler(TlsConnector);

impl Dialler {
    pub fn trusting(ca: &Path) -> Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        for certificate in
            CertificateDer::pem_file_iter(ca).with_context(|| format!("cannot read {}", ca.display()))?
        {
            roots.add(certificate?)?;
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder =
            rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let config = builder.with_root_certificates(roots).with_no_client_auth();
        Ok(Self(Arc::new(config).into()))
    }

    pub async fn dial(&self, address: &str) -> Result<TlsStream<TcpStream>> {
        let (host, _) = address.rsplit_once(':').with_context(|| format!("{address:?} has no port"))?;
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        let connect = async {
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            self.0.connect(name, stream).await
        };
        Ok(tokio::time::timeout(CONNECT_TIMEOUT, connect).await??)
    }
}

/// What an error's first word says about the request, if it is one that a fault may cause.
pub fn outcome_of(error: &str) -> Option<Outcome> {
    match error.split([' ', ':']).next()? {
        "REFUSED" => Some(Outcome::Refused),
        "FENCED" => Some(Outcome::Fenced),
        "TRYAGAIN" => Some(Outcome::TryAgain),
        "UNKNOWN" => Some(Outcome::Unknown),
        "EXECABORT" => Some(Outcome::Rejected),
        _ => None,
    }
}
