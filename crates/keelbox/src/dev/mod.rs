//! `keelbox dev`: a whole fleet of real processes on this machine.

mod child;
mod children;
pub mod delays;

use std::{
    num::NonZeroUsize,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use keelbox_admin::{Admin, DEFAULT_QUOTA_BYTES, survey::State};
use keelbox_fleet::{Access, Cluster, Kind, LocalFleet, Shape, port};
use keelbox_node::{self as node, process};
use keelbox_seal::{Peer, Role};

use self::{children::Children, delays::Delays};
use crate::{
    operate::{self, bulk},
    output::{Progress, progress, say},
    replica,
};

/// How long a start may make no headway.
const PATIENCE: Duration = Duration::from_secs(120);
/// How long tenants that are healing or short of a copy hold the start up.
const SETTLING: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox dev --dir /tmp/fleet
  keelbox dev --dir /tmp/peak --hosts 3 --tenants 399 --ledger-rtt 30ms

Run again on the same folder, it starts the same fleet with its data; --hosts and --tenants may grow.")]
pub struct Args {
    /// The folder for the fleet's keys, disks and logs
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Enclave processes [default: 3]
    #[arg(long, value_name = "N")]
    hosts: Option<NonZeroUsize>,
    /// Tenants to create, named t00000 and up [default: 2 per host]
    #[arg(long, value_name = "N")]
    tenants: Option<usize>,
    /// Hosts that keep each tenant's region [default: 3, or every host if there are fewer]
    #[arg(long, value_name = "N")]
    copies: Option<NonZeroUsize>,
    /// Ledger processes [default: 3]
    #[arg(long, value_name = "N")]
    ledger_replicas: Option<NonZeroUsize>,
    /// Raft groups that share the tenants [default: 1 per 36 hosts]
    #[arg(long, value_name = "N")]
    ledger_groups: Option<NonZeroUsize>,
    /// Delay every round trip between an enclave and the ledger by this much
    #[arg(long, value_name = "TIME", default_value = "0", value_parser = keelbox_node::parse_time)]
    ledger_rtt: Duration,
    /// How long the ledger locks anchors [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = keelbox_node::parse_time)]
    anchor_retention: Option<Duration>,
    /// For tests: how large a file of the ledger's history grows
    #[arg(long, hide = true, value_name = "BYTES")]
    history_file_bytes: Option<u64>,
    /// Worker threads of each enclave [default: its share of the cores, at most 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// How much of each region the enclaves read at boot
    #[arg(long, value_enum, default_value = "root")]
    verify: node::enclave::Verify,
}

pub fn run(args: &Args) -> Result<()> {
    let count = |flag: Option<NonZeroUsize>| flag.map(NonZeroUsize::get);
    let shape = Shape {
        hosts: count(args.hosts),
        tenants: args.tenants,
        copies: count(args.copies),
        ledger_replicas: count(args.ledger_replicas),
        ledger_groups: count(args.ledger_groups),
    };
    let fleet = LocalFleet::prepare(&args.dir, shape)?;
    fleet.format_once(|replica| {
        let files = fleet.folder.node(&replica.name);
        let disk = replica.disk.clone();
        replica::format(&node::Files { bundle: files.bundle, platform_key: files.platform_key, disk })
    })?;
    // They outlast the hosts, which need the ledger to drain.
    let delays = Delays::start(&fleet, args.ledger_rtt)?;
    process::block_on(process::cores().min(4), async {
        let (stop, mut children) = (process::stop_requested()?, Children::new()?);
        let outcome = tokio::select! {
            failed = keep_running(args, &fleet, &delays, &mut children) => failed,
            () = stop => Ok(()),
        };
        children.stop().await;
        outcome
    })
}

async fn keep_running(
    args: &Args,
    fleet: &LocalFleet,
    delays: &Delays,
    children: &mut Children,
) -> Result<()> {
    let began = Instant::now();
    for replica in &fleet.plan.replicas {
        children.start(fleet, Kind::Replica, replica, &flags(args, fleet, Kind::Replica))?;
    }
    for (number, host) in fleet.plan.hosts.iter().enumerate() {
        let flags = [flags(args, fleet, Kind::Host), delays.flags(number)].concat();
        children.start(fleet, Kind::Host, host, &flags)?;
    }
    let (ca, admin_config) = (fleet.folder.ca(), fleet.folder.admin_config());
    let access = Access::read(&admin_config)?;
    let start = async {
        let admin = connect(fleet, &access).await?;
        bulk::create_missing(&admin, &access, "t", fleet.tenants, DEFAULT_QUOTA_BYTES, bulk::Deleted::Stay)
            .await?;
        settle(&admin).await?;
        bulk::entries(&admin, |_| true).await
    };
    let tenants = tokio::select! {
        tenants = start => tenants?,
        death = children.next_failure() => bail!("{death}"),
    };
    let (ledger, hosts) = (children.processes(Kind::Replica), children.processes(Kind::Host));
    let (mut cluster, file) =
        (Cluster { ca, admin_config, ledger, hosts, tenants }, fleet.folder.path().join("cluster.json"));
    cluster.write(&file)?;
    announce(&cluster, began.elapsed());
    loop {
        let (change, _) = children.next_change().await;
        let hosts = children.processes(Kind::Host);
        if !hosts.iter().map(|it| it.pid).eq(cluster.hosts.iter().map(|it| it.pid)) {
            cluster.hosts = hosts;
            cluster.write(&file).unwrap_or_else(|error| say!("warning: {error:#}"));
        }
        say!("{change}");
    }
}

/// Once `admin.toml` is revoked, the fleet still starts: the folder has its authority.
async fn connect(fleet: &LocalFleet, access: &Access) -> Result<Admin> {
    let admin = operate::connect(access, PATIENCE)?;
    if admin.heard_hosts().await.is_ok() || !admin.is_revoked_credential() {
        return Ok(admin);
    }
    let credential = fleet.folder.credential(Peer::new(Role::Administrator, "keelbox-dev"))?;
    operate::connect(&access.with_credential(credential), PATIENCE)
}

fn flags(args: &Args, fleet: &LocalFleet, kind: Kind) -> Vec<String> {
    let share = |processes: usize| (process::cores() / processes).clamp(1, node::MAX_DEFAULT_THREADS);
    // A small fleet's ledger answers sooner when it has fewer threads to wake.
    let needed = 2 + fleet.plan.hosts.len() / 4;
    let flags = match kind {
        Kind::Replica => vec![
            Some(("--threads", share(fleet.plan.replicas.len()).min(needed).to_string())),
            args.anchor_retention
                .map(|time| ("--anchor-retention", humantime::format_duration(time).to_string())),
            args.history_file_bytes.map(|bytes| ("--history-file-bytes", bytes.to_string())),
        ],
        Kind::Host => vec![
            Some((
                "--threads",
                args.threads.map_or(share(fleet.plan.hosts.len()), NonZeroUsize::get).to_string(),
            )),
            (args.verify == node::enclave::Verify::Full).then(|| ("--verify", "full".to_owned())),
        ],
    };
    flags.into_iter().flatten().flat_map(|(flag, value)| [flag.to_owned(), value]).collect()
}

/// Waits until each tenant is served with all its copies, or has a trouble that waiting will not end.
async fn settle(admin: &Admin) -> Result<()> {
    let (_bar, began) = (progress("waiting for the tenants to be served", Progress::Time), Instant::now());
    loop {
        let (asked, survey) = (Instant::now(), admin.survey().await);
        // A new tenant goes only to a host that the ledger has heard from.
        let heard = admin.heard_hosts().await.unwrap_or_default();
        let is_heard = |name| heard.iter().any(|place| &place.host == name) || began.elapsed() > SETTLING;
        let all_up =
            survey.complete && survey.hosts.iter().all(|it| it.reachable && is_heard(&it.name) || it.revoked);
        let waited_for = |state| match state {
            State::Booting | State::Unreachable => began.elapsed() < PATIENCE,
            State::Serving | State::Suspended | State::Healing | State::Fenced => began.elapsed() < SETTLING,
            State::Refused => false,
        };
        let mut unwell =
            survey.tenants.iter().filter(|it| !it.state.is_well() || it.copies < it.wanted_copies);
        if all_up && !unwell.clone().any(|tenant| waited_for(tenant.state)) {
            unwell
                .by_ref()
                .take(10)
                .for_each(|it| say!("warning: {} is {}. {}", it.name, it.state, it.reason));
            if let more @ 1.. = unwell.count() {
                say!("warning: and {more} more; see `keelbox status`");
            }
            return Ok(());
        }
        if !all_up && began.elapsed() > PATIENCE {
            bail!("some nodes do not answer; their logs are in the fleet's folder, under logs/");
        }
        tokio::time::sleep(asked.elapsed().max(Duration::from_millis(20))).await;
    }
}

fn announce(cluster: &Cluster, took: Duration) {
    let quoted =
        |path: &std::path::Path| shlex::try_quote(&path.to_string_lossy()).unwrap_or_default().into_owned();
    let (ca, config) = (quoted(&cluster.ca), quoted(&cluster.admin_config));
    let cluster_file = quoted(&cluster.ca.with_file_name("cluster.json"));
    let keelbox = quoted(cluster.hosts[0].argv[0].as_ref());
    let (hosts, replicas, tenants) = (cluster.hosts.len(), cluster.ledger.len(), cluster.tenants.len());
    say!("Ready in {took:.1?}. Hosts: {hosts}, ledger replicas: {replicas}, tenants: {tenants}.");
    say!("Addresses and secrets are in {cluster_file}. Try:\n");
    if let Some((tenant, host)) = cluster.tenants.iter().find_map(|it| Some((it, cluster.host(&it.host)?))) {
        let (name, secret) = (&tenant.name, &tenant.secret);
        let (ip, records) = host.address(port::RECORDS).rsplit_once(':').unwrap_or_default();
        say!(
            "  valkey-cli --tls --cacert {ca} -h {ip} -p {records} \\
    --user {name} --pass {secret} --no-auth-warning SET greeting hello

  AWS_ACCESS_KEY_ID={name} AWS_SECRET_ACCESS_KEY={secret} \\
    aws --ca-bundle {ca} --endpoint-url https://{} s3 mb s3://notes\n",
            host.address(port::FILES)
        );
        let hosts =
            cluster.hosts.iter().take(3).map(|host| format!(" --address {}", host.address(port::RECORDS)));
        say!(
            "  KEELBOX_SECRET={secret} {keelbox} run \\
   {} \\
    --ca {ca} --tenant {name} -- sh -c 'date >> visits; cat visits'\n",
            hosts.collect::<String>()
        );
    }
    say!("  {keelbox} --config {config} status\n\nCtrl-C stops the fleet.");
}
