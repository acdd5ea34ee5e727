//! The enclave as a program, and what it shares with the ledger's replica: flags, logs and the monitoring port.

mod admin;
mod certificate;
mod disk;
pub mod enclave;
mod huge_pages;
mod log;
pub mod monitor;
pub mod process;
mod quantity;
pub mod reload;

use std::{collections::BTreeMap, io, num::NonZeroUsize, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use keelbox_enclave::{Config, Enclave};
use keelbox_machine::{Disk, Drive, Listener, Machine, Net, level::mark};
use keelbox_placement::Placer;
use keelbox_seal::{Bundle, Label, PlatformKey, Role};
use keelbox_wire::Services;
use prometheus_client::{metrics::info::Info, registry::Registry};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

pub use crate::quantity::{parse_size, parse_time};

/// Beyond this, more workers add wake-ups and no speed at a host's usual load.
pub const MAX_DEFAULT_THREADS: usize = 8;

/// Starts an enclave that takes its part in a fleet, and returns once its peer port is open. Fails with `Unsupported`
/// on a disk that is not its own.
pub async fn start(
    machine: Machine,
    config: Config,
    registry: &mut Registry,
) -> io::Result<(Enclave, Placer)> {
    start_with(machine, config, registry, |_, _, _| ()).await.map(|(enclave, (placer, ()))| (enclave, placer))
}

/// [`start`], with `more` to serve on the peer port.
async fn start_with<T>(
    machine: Machine,
    config: Config,
    registry: &mut Registry,
    more: impl FnOnce(&Enclave, &mut Services, &mut Registry) -> T,
) -> io::Result<(Enclave, (Placer, T))> {
    let (disk, label) = (config.disk.clone(), Label::of(&config.bundle.identity));
    if let Some(keys) = config.bundle.keyring() {
        let (os, disk, label) = (machine.clone(), disk.clone(), label.clone());
        machine.blocking(move || disk::claim(os, &disk, &label, &keys)).await?;
    }
    tokio::spawn(mark::keep(machine.clone(), disk.clone()));
    let zone = config.zone.clone();
    Enclave::start_with(machine, config, registry, |enclave, services, registry| {
        let placer = Placer::start(enclave, zone, services, registry);
        tokio::spawn(refuse_revoked_hosts(enclave.clone()));
        enclave.env().mirrors.watch_disk(label);
        admin::register(&placer, &disk, services, registry);
        (placer, more(enclave, services, registry))
    })
    .await
}

async fn refuse_revoked_hosts(enclave: Enclave) {
    let mut revoked = enclave.env().ledger.revoked();
    revoked.mark_changed();
    while revoked.changed().await.is_ok() {
        revoked.borrow().iter().for_each(|host| enclave.env().node.revoke(host.as_str()));
    }
}

/// The files of a node.
#[derive(clap::Args)]
pub struct Files {
    /// The sealed configuration that `keelbox init` wrote for this node
    #[arg(long, value_name = "FILE")]
    pub bundle: PathBuf,
    /// The key that the bundle is sealed under; keep it off the disk
    #[arg(long, value_name = "FILE")]
    pub platform_key: PathBuf,
    /// The folder that holds this node's data
    #[arg(long, value_name = "DIR")]
    pub disk: PathBuf,
}

impl Files {
    /// The node's drive, and a future that ends with the cause once `disk` is no longer that node's.
    pub fn drive(&self, bundle: &Bundle) -> Result<(Arc<Drive>, impl Future<Output = io::Error> + use<>)> {
        let (dir, label, keys) = (self.disk.clone(), Label::of(&bundle.identity), bundle.keyring());
        let glance = {
            let (dir, label) = (dir.clone(), label.clone());
            move |disk: &dyn Disk| label.is_on(disk, &dir).map(drop)
        };
        let check = move |machine: Machine| match &keys {
            Some(keys) => disk::check(machine, &dir, &label, keys).map(drop),
            None => mark::check(&machine, &dir).and_then(|()| label.is_on(&*machine.disk, &dir).map(drop)),
        };
        let drive = Drive::open(&self.disk, check)
            .with_context(|| format!("cannot create {}", self.disk.display()))?;
        Ok((drive.clone(), drive.displaced(glance)))
    }

    pub fn unseal(&self, role: Role) -> Result<Bundle> {
        let bundle = Bundle::read(&self.bundle, &PlatformKey::read(&self.platform_key)?)?;
        let (file, peer) = (self.bundle.display(), &bundle.identity.peer);
        ensure!(peer.role == role, "{file} is the bundle of {peer}; run it with `keelbox {}`", peer.role);
        Ok(bundle)
    }
}

/// The flags of every node.
#[derive(clap::Args)]
pub struct Common {
    #[command(flatten)]
    pub files: Files,
    /// Where to listen for other nodes and for the administrator
    #[arg(long, value_name = "ADDRESS")]
    pub peers: String,
    /// Where to serve /metrics and /health, over TLS
    #[arg(long, value_name = "ADDRESS")]
    pub metrics: Option<String>,
    #[command(flatten)]
    via: Via,
    /// Worker threads [default: one per core, at most 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The least severe level to log, as JSON lines on standard error
    #[arg(long, value_name = "LEVEL", env = "KEELBOX_LOG", default_value = "info")]
    log_level: LevelFilter,
}

impl Common {
    /// Starts the log and the threads, and runs `node` on them.
    pub fn run(&self, node: impl Future<Output = Result<()>>) -> Result<()> {
        start_log(self.log_level)?;
        let default_threads = process::cores().min(MAX_DEFAULT_THREADS);
        process::block_on(self.threads.map_or(default_threads, NonZeroUsize::get), node)
    }

    pub fn via(&self) -> BTreeMap<String, String> {
        self.via.map()
    }
}

#[derive(clap::Args)]
pub struct Via {
    /// Dial ADDRESS in place of the node with this name or address; may be repeated
    #[arg(long, value_name = "NAME=ADDRESS", value_parser = parse_via)]
    via: Vec<(String, String)>,
}

impl Via {
    pub fn map(&self) -> BTreeMap<String, String> {
        self.via.iter().cloned().collect()
    }
}

/// Sends the log to standard error, as lines of JSON.
pub fn start_log(level: LevelFilter) -> Result<()> {
    // Libraries stay silent at every level: theirs are the only lines that could quote a request.
    let ours = Targets::new().with_target("keelbox", level);
    let lines = tracing_subscriber::fmt::layer().json().flatten_event(true).log_internal_errors(false);
    let log = log::start()?;
    tracing_subscriber::registry().with(lines.with_writer(move || log)).with(ours).init();
    Ok(())
}

fn parse_via(text: &str) -> Result<(String, String)> {
    let (name, address) =
        text.split_once('=').context("expected NAME=ADDRESS, such as ledger-0=10.0.0.9:7400")?;
    Ok((name.trim().to_owned(), address.trim().to_owned()))
}

pub fn registry(bundle: &Bundle) -> Registry {
    let peer = &bundle.identity.peer;
    let labels = [
        ("name", peer.name.clone()),
        ("role", peer.role.to_string()),
        ("version", env!("CARGO_PKG_VERSION").into()),
    ];
    let mut registry = Registry::with_prefix("keelbox");
    registry.register("node", "Which node this is", Info::new(labels));
    registry
}

pub async fn listen_if_given(
    net: &dyn Net,
    flag: &str,
    address: &Option<String>,
) -> Result<Option<Box<dyn Listener>>> {
    let Some(address) = address else { return Ok(None) };
    net.listen(address).await.map(Some).with_context(|| format!("cannot listen on {flag} {address}"))
}
