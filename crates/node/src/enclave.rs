//! `keelbox enclave` and `keelbox-enclave`.

use std::{pin::pin, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use keelbox_enclave::{Config, Enclave};
use keelbox_placement::Placer;
use keelbox_seal::{Certificates, Role};

use crate::{
    Common, certificate::Keeper, listen_if_given, monitor, parse_size, process, quantity::parse_share,
    registry,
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

SIGTERM hands the tenants to their mirrors, answers the requests under way, and then ends the process.")]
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
}

impl Args {
    /// Fails if the flags do not fit together.
    pub fn check(&self) -> Result<()> {
        Config::working_bytes(self.memory, self.cache).map(drop).map_err(anyhow::Error::msg)
    }
}

pub fn run(args: Args) -> Result<()> {
    run_with(args, async |_| std::future::pending().await)
}

/// Runs an enclave with `program` inside it, from when the ports are open until the enclave has drained. If
/// `program` returns first, the enclave drains, and its result is returned.
pub fn run_with(args: Args, program: impl AsyncFnOnce(Enclave) -> Result<()>) -> Result<()> {
    keelbox_enclave::abort_on_uncontained_panic();
    args.common.run(serve(&args, program))
}

async fn serve(args: &Args, program: impl AsyncFnOnce(Enclave) -> Result<()>) -> Result<()> {
    let stop = process::stop_requested()?;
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
    let records = listen_if_given("--records", &args.records).await?;
    let s3 = listen_if_given("--files", &args.s3).await?;
    let metrics = listen_if_given("--metrics", metrics).await?;
    let mut config = Config::new(bundle, files.disk.clone(), peers.clone());
    (config.advertise, config.via) = (args.advertise.clone(), args.common.via());
    config.zone = args.zone.as_ref().map(|zone| zone.trim().to_lowercase()).filter(|zone| !zone.is_empty());
    config.verify_full = args.verify == Verify::Full;
    config.region.cache_bytes = args.cache.unwrap_or(config.region.cache_bytes);
    config.limits.scrub_share = args.scrub_share.unwrap_or(config.limits.scrub_share);
    config.limit_memory(args.memory).map_err(anyhow::Error::msg).context("--memory is too small")?;
    let (enclave, (placer, keeper)) =
        crate::start_with(drive.machine(), config, &mut registry, |enclave, services, registry| {
            Keeper::start(enclave, certificates.clone(), &files.disk, services, registry)
        })
        .await?;
    if let Some(listener) = records {
        tokio::spawn(keelbox_resp::serve(enclave.clone(), listener, certificates.clone().tls_config()));
    }
    if let Some(listener) = s3 {
        // A browser that is shown the wrong certificate does not try again.
        tokio::spawn(keelbox_s3::serve(enclave.clone(), keeper.once_caught_up(listener), certificates));
    }
    let watched = placer.clone();
    tokio::spawn(monitor::serve(metrics, tls, registry, move || health(&watched)));
    tracing::info!(host = %enclave.me().host, run = %enclave.me().run, peers, "the enclave has started");
    let (host, mut revoked) = (&enclave.me().host, enclave.env().ledger.revoked());
    let mut program = pin!(program(enclave.clone()).fuse());
    let outcome = tokio::select! {
        () = stop => Ok(()),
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

/// Why a balancer should send this host no clients, if there is a reason.
fn health(placer: &Placer) -> Result<String, String> {
    let enclave = placer.enclave();
    if placer.is_drained() { Err("drained") } else { enclave.health() }?;
    Ok(enclave.conditions().iter().map(|condition| format!("{condition}\n")).collect())
}
