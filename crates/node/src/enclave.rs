//! `keelbox enclave` and `keelbox-enclave`.

use std::{pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use keelbox_enclave::{Config, Enclave};
use keelbox_machine::Machine;
use keelbox_placement::Placer;
use keelbox_seal::{Certificates, Role};

use crate::{
    Common,
    certificate::Keeper,
    listen_if_given, monitor, parse_size, parse_time, process,
    quantity::parse_share,
    registry,
    reload::{Ports, Reloads},
};

/// How long the last replies get to reach their sockets.
const LAST_REPLIES: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Verify {
    /// Check each tenant's root at boot, and every other block when it is read or scrubbed
    Root,
    /// Read and check every live block before serving
    Full,
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  keelbox enclave --bundle /etc/keelbox/host-0/bundle --platform-key /etc/keelbox/host-0/platform.key \\
    --disk /var/lib/keelbox/host-0 --records 0.0.0.0:6379 --files 0.0.0.0:9000 \\
    --peers 0.0.0.0:7500 --advertise host-0.example.com:7500 --metrics 0.0.0.0:7501

SIGTERM hands the tenants to their mirrors, answers the requests under way, and then ends the process.
SIGUSR2 starts this program's file afresh, and gives that process the ports and the tenants. No connection is closed.")]
pub struct Args {
    #[command(flatten)]
    common: Common,
    /// Where to serve the Redis protocol
    #[arg(long, value_name = "ADDRESS")]
    records: Option<String>,
    /// Where to serve the S3 API
    #[arg(long = "files", value_name = "ADDRESS")]
    s3: Option<String>,
    /// Where other nodes reach --peers [default: the same address]
    #[arg(long, value_name = "ADDRESS")]
    advertise: Option<String>,
    /// Where `keelbox connect` and `keelbox run` reach --records [default: its port, on the machine of --advertise]
    #[arg(long, value_name = "ADDRESS", requires = "records")]
    advertise_records: Option<String>,
    /// The rack or site that this host is in; a tenant's copies go to different ones
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// How much of each region to read at boot
    #[arg(long, value_enum, default_value = "root")]
    verify: Verify,
    /// The size of the block cache that all tenants share [default: 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    cache: Option<u64>,
    /// The most memory that the enclave uses, the cache included [default: 768MiB more than --cache, and 64KiB for each tenant]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// The most of the disk's time that goes on reading everything through to find damage [default: 10%]
    #[arg(long, value_name = "PERCENT", value_parser = parse_share)]
    scrub_share: Option<f64>,
    /// How long after SIGUSR2 the old process relays for its clients, before it closes the rest as on SIGTERM
    #[arg(long, value_name = "TIME", value_parser = parse_time, default_value = "10m")]
    relay_for: Duration,
}

impl Args {
    /// Fails if the flags do not fit together.
    pub fn check(&self) -> Result<()> {
        Config::working_bytes(self.memory, self.cache).map(drop).map_err(anyhow::Error::msg)
    }
}

/// For a program whose allocator is jemalloc. It allows huge pages, which another would take without bound.
pub fn run(args: Args) -> Result<()> {
    // A host with less memory than the default has none to leave idle.
    if Config::working_bytes(args.memory, args.cache).ok() >= Config::working_bytes(None, None).ok() {
        let _ = crate::huge_pages::reserve();
    }
    run_with(args, async |_| std::future::pending().await)
}

/// Runs an enclave with `program` inside it, from when the ports are open until the enclave has drained. If
/// `program` returns first, the enclave drains, and its result is returned.
pub fn run_with(args: Args, program: impl AsyncFnOnce(Enclave) -> Result<()>) -> Result<()> {
    process::conceal_memory().context("cannot make the process undumpable")?;
    keelbox_enclave::abort_on_uncontained_panic();
    let ports = Arc::new(Ports::inherit()?);
    args.common.run(serve(&args, ports, program))
}

async fn serve(
    args: &Args,
    ports: Arc<Ports>,
    program: impl AsyncFnOnce(Enclave) -> Result<()>,
) -> Result<()> {
    let (stop, reloads) = (process::stop_requested()?, Reloads::new(ports.clone())?);
    let Common { files, peers, metrics, .. } = &args.common;
    let is_wildcard =
        peers.parse::<std::net::SocketAddr>().is_ok_and(|address| address.ip().is_unspecified());
    ensure!(
        !is_wildcard || args.advertise.is_some(),
        "other nodes cannot dial {peers}; add --advertise ADDRESS"
    );
    let bundle = files.unseal(Role::Enclave)?;
    let (drive, displaced) = files.drive(&bundle)?;
    let (mut registry, tls) = (registry(&bundle), bundle.server.tls_config()?);
    let certificates = Certificates::new(&bundle.server)?;
    // Every port is bound before any tenant is fenced, so a second start by mistake evicts nobody.
    let records = listen_if_given(&*ports, "--records", &args.records).await?;
    let s3 = listen_if_given(&*ports, "--files", &args.s3).await?;
    let metrics = listen_if_given(&*ports, "--metrics", metrics).await?;
    let mut config = Config::new(bundle, files.disk.clone(), peers.clone());
    (config.advertise, config.via) = (args.advertise.clone(), args.common.via());
    config.zone = args.zone.as_ref().map(|zone| zone.trim().to_lowercase()).filter(|zone| !zone.is_empty());
    config.predecessor = reloads.predecessor();
    config.verify_full = args.verify == Verify::Full;
    config.region.cache_bytes = args.cache.unwrap_or(config.region.cache_bytes);
    config.limits.scrub_share = args.scrub_share.unwrap_or(config.limits.scrub_share);
    config.limit_memory(args.memory).map_err(anyhow::Error::msg).context("--memory is too small")?;
    let (enclave, (placer, keeper)) = crate::start_with(
        Machine { net: ports, ..drive.machine() },
        config,
        &mut registry,
        |enclave, services, registry| {
            Keeper::start(enclave, certificates.clone(), &files.disk, services, registry)
        },
    )
    .await?;
    if let Some(listener) = records {
        let address = args.advertise_records.clone();
        let address = address.unwrap_or_else(|| reachable(&listener.address(), &enclave.me().address));
        let doorway = Some(keelbox_resp::Doorway::new(address, certificates.own()));
        tokio::spawn(keelbox_resp::serve(
            enclave.clone(),
            listener,
            certificates.clone().tls_config(),
            doorway,
        ));
    }
    if let Some(listener) = s3 {
        // A browser that is shown the wrong certificate does not try again.
        tokio::spawn(keelbox_s3::serve(enclave.clone(), keeper.once_caught_up(listener), certificates));
    }
    let (watched, succession) = (placer.clone(), &enclave.env().succession);
    let metrics = metrics.map(|listener| succession.share(listener));
    tokio::spawn(monitor::serve(metrics, tls, registry, succession.retired.clone(), move || {
        health(&watched)
    }));
    tracing::info!(host = %enclave.me().host, run = %enclave.me().run, peers, "the enclave has started");
    let (host, mut revoked) = (&enclave.me().host, enclave.env().ledger.revoked());
    let mut program = pin!(program(enclave.clone()).fuse());
    let outcome = tokio::select! {
        () = stop => Ok(()),
        () = reloads.obey(&enclave, args.relay_for) => Ok(()),
        ended = &mut program => ended,
        cause = displaced => Err(cause.into()),
        outdated = enclave.machine().levels.outdated() => bail!(outdated),
        Ok(_) = revoked.wait_for(|revoked| revoked.contains(host)) => {
            bail!(process::Final(format!("{host} has been revoked; a host that rejoins the fleet needs a new name")))
        }
    };
    tracing::info!("draining");
    let drain = async {
        placer.leave().await;
        tokio::time::sleep(LAST_REPLIES).await;
    };
    // The program runs on meanwhile, so that its requests under way get their replies too.
    tokio::select! {
        () = drain => outcome,
        _ = program.then(|_| std::future::pending::<()>()) => outcome,
    }
}

/// Where a port that is `bound` to every address is reached, on a host whose `peers` are reached there.
fn reachable(bound: &str, peers: &str) -> String {
    match (bound.parse::<std::net::SocketAddr>(), peers.rsplit_once(':')) {
        (Ok(bound), Some((machine, _))) if bound.ip().is_unspecified() => {
            format!("{machine}:{}", bound.port())
        }
        _ => bound.into(),
    }
}

/// Why a balancer should send this host no clients, if there is a reason.
fn health(placer: &Placer) -> Result<String, String> {
    let enclave = placer.enclave();
    if placer.is_drained() { Err("drained") } else { enclave.health() }?;
    Ok(enclave.conditions().iter().map(|condition| format!("{condition}\n")).collect())
}
