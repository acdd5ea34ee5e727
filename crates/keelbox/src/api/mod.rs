//! `keelbox api`: the operator's commands over HTTPS and JSON.
//!
//! The process needs no power of its own. A caller's token is its own credential, with which the process dials the nodes.
//! So the nodes decide what each caller may do, and any number of these processes can serve one fleet.

mod callers;
mod listener;
mod operations;
mod points;
mod reply;
mod router;

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use keelbox_api::token;
use keelbox_archive::Location;
use keelbox_fleet::files;
use keelbox_node::process;
use keelbox_seal::Power;
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio_util::task::TaskTracker;

use self::callers::Callers;
use crate::{
    operate::{Fleet, MACHINE, usage::SeenFile},
    output::{self, say},
};

const MAX_THREADS: usize = 4;

#[derive(clap::Subcommand)]
#[command(after_help = "\
Example:
  keelbox --config viewer.toml api serve --listen 0.0.0.0:8443 --cert api.pem --key api.key
  curl --oauth2-bearer \"$(keelbox --config admin.toml api token)\" https://localhost:8443/v1/tenants")]
pub enum Command {
    /// Serve the API; each caller brings its own credential, so give this a viewer's --config
    #[command(after_help = "\
Example:
  keelbox --config viewer.toml api serve --listen 0.0.0.0:8443 --cert api.pem --key api.key

GET /openapi.yaml describes every operation.")]
    Serve(Serve),
    /// Print the bearer token of the administrator in --config; it is as secret as that file
    #[command(after_help = "Example:\n  keelbox --config signups.toml api token")]
    Token,
}

#[derive(clap::Args)]
pub struct Serve {
    /// Where callers connect
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8443")]
    listen: String,
    // The fleet's authority issues none, since with that a process outside the enclave could pass for a host.
    /// The server's certificate and its chain, as PEM
    #[arg(long, value_name = "FILE")]
    cert: PathBuf,
    /// The certificate's private key, as PEM
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The archive whose points callers list and recover: file:///folder or s3://bucket/prefix. It is only read
    #[arg(long, value_name = "URL", env = "KEELBOX_ARCHIVE")]
    archive: Option<Location>,
    #[command(flatten)]
    seen: SeenFile,
    #[command(flatten)]
    via: keelbox_node::Via,
}

pub fn run(fleet: &Fleet, command: Command) -> Result<()> {
    let access = fleet.access_with(Power::Look)?;
    let Command::Serve(args) = command else { return output::deliver(token::of(&access.credential)) };
    let tls = args.tls()?;
    keelbox_node::start_log(tracing::Level::INFO.into())?;
    let threads = process::cores().min(MAX_THREADS);
    process::block_on(threads, async {
        let callers = Callers::new(access, args.via.map(), fleet.timeout)?;
        let under_way = TaskTracker::new();
        let (own, router) =
            (callers.own.clone(), router::new(callers, args.seen, args.archive, threads, under_way.clone()));
        let (stop, listener) = (process::stop_requested()?, MACHINE.net.listen(&args.listen).await);
        let listener = listener.with_context(|| format!("cannot listen on {}", args.listen))?;
        say!("Serving https://{}", listener.address());
        let stop = async {
            tokio::select! {
                () = stop => Ok(()),
                dismissed = own.dismissed() => Err(dismissed),
                outdated = MACHINE.levels.outdated() => Err(outdated.into()),
            }
        };
        listener::serve(listener, tls, router, under_way, stop, fleet.timeout).await
    })
}

impl Serve {
    fn tls(&self) -> Result<Arc<ServerConfig>> {
        let read = |path| {
            files::read(path).map(|pem| pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&pem).to_vec())
        };
        let (cert_path, key_path) = (self.cert.display(), self.key.display());
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read(&self.cert)?).collect();
        let chain = chain.ok().filter(|chain| !chain.is_empty());
        let chain = chain.with_context(|| format!("{cert_path} holds no PEM certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(&read(&self.key)?).ok();
        let key = key.with_context(|| format!("{key_path} holds no unencrypted PEM private key"))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let config = builder.with_no_client_auth().with_single_cert(chain, key);
        Ok(Arc::new(config.with_context(|| format!("cannot use {cert_path} with {key_path}"))?))
    }
}
