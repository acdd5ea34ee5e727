//! `keelbox ledger` and `keelbox format-ledger`.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use clap::{ArgMatches, FromArgMatches, Subcommand};
use keelbox_ledger::{Replica, ReplicaConfig, Superseded};
use keelbox_ledger_client::{ReplicaStatus, Trouble, give_up_advice, protocol::lost_disks_advice};
use keelbox_machine::Machine;
use keelbox_node::{Common, Files, listen_if_given, monitor, process, registry};
use keelbox_seal::Role;

use crate::operate::ledger::Command;

/// A replica's flags are required only when no command follows, which clap cannot derive.
pub enum Invocation {
    Replica(Box<Args>),
    Order(Command),
}

impl clap::Args for Invocation {
    fn augment_args(command: clap::Command) -> clap::Command {
        Command::augment_subcommands(Args::augment_args(command)).subcommand_negates_reqs(true)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for Invocation {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        match matches.subcommand() {
            Some(_) => Command::from_arg_matches(matches).map(Self::Order),
            None => Args::from_arg_matches(matches).map(|args| Self::Replica(Box::new(args))),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|parsed| *self = parsed)
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  keelbox ledger --bundle /etc/keelbox/ledger-0/bundle --platform-key /etc/keelbox/ledger-0/platform.key \\
    --disk /var/lib/keelbox/ledger-0 --peers 0.0.0.0:7400 --metrics 0.0.0.0:7401

On an empty disk it joins as a replacement, and fetches everything from its peers.")]
pub struct Args {
    #[command(flatten)]
    common: Common,
    /// Where others reach this replica [default: its address in its bundle]
    #[arg(long, value_name = "ADDRESS")]
    advertise: Option<String>,
    /// Runs only this group, as a node that takes it from another does [default: those that its bundle leaves it]
    #[arg(long, value_name = "NUMBER")]
    group: Option<usize>,
    /// The rack or site that this replica is in, for `keelbox can-stop --zone`
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// How long anchors stay locked; a running ledger can only lengthen it [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = keelbox_node::parse_time)]
    anchor_retention: Option<Duration>,
    /// How long fences stay locked; a running ledger can only lengthen it [default: 366d]
    #[arg(long, value_name = "TIME", value_parser = keelbox_node::parse_time)]
    fence_retention: Option<Duration>,
    /// For tests: how large a file of history grows
    #[arg(long, hide = true, value_name = "BYTES")]
    history_file_bytes: Option<NonZeroU64>,
}

pub fn run(args: Args) -> Result<()> {
    args.common.run(serve(&args))
}

async fn serve(args: &Args) -> Result<()> {
    let stop = process::stop_requested()?;
    let Common { files, peers, metrics, .. } = &args.common;
    let bundle = files.unseal(Role::Ledger)?;
    let _lock = keelbox_fleet::lock(&files.disk, "another ledger replica")?;
    let (drive, displaced) = files.drive(&bundle)?;
    let name = bundle.identity.peer.name.clone();
    let (mut registry, tls) = (registry(&bundle), bundle.server.tls_config()?);
    let metrics = listen_if_given(&keelbox_machine::Os, "--metrics", metrics).await?;
    // After a move, the other nodes' bundles still hold the old address.
    let (layout, me) = (&bundle.ledger, &bundle.identity.peer.name);
    let sealed =
        args.group.map_or(layout.address_of(me), |group| layout.address_in(group, me)).map(str::to_owned);
    let mut config = ReplicaConfig::new(bundle, &files.disk, peers);
    (config.advertise, config.via) = (args.advertise.clone().or(sealed), args.common.via());
    (config.group, config.zone) = (args.group, args.zone.as_ref().map(|zone| zone.trim().to_lowercase()));
    config.retention.anchors = args.anchor_retention.unwrap_or(config.retention.anchors);
    config.retention.fences = args.fence_retention.unwrap_or(config.retention.fences);
    config.volume_bytes = args.history_file_bytes.map_or(config.volume_bytes, NonZeroU64::get);
    let machine = drive.machine();
    let replica = Replica::start(machine.clone(), config, &mut registry).await;
    let replica = Arc::new(replica.with_context(|| format!("cannot start the replica on {peers}"))?);
    let watched = Arc::downgrade(&replica);
    let health =
        move || health(&name, &watched.upgrade().ok_or("stopping")?.status()).map(|()| String::new());
    tokio::spawn(monitor::serve(metrics, tls, registry, Default::default(), health));
    tracing::info!(peers, "the replica has started");
    tokio::select! {
        cause = replica.failed() => return Err(match cause.get_ref().is_some_and(|it| it.is::<Superseded>()) {
            true => process::Final(cause.to_string()).into(),
            false => anyhow::Error::new(cause).context("the replica cannot go on"),
        }),
        outdated = machine.levels.outdated() => return Err(outdated.into()),
        cause = displaced => return Err(cause.into()),
        () = stop => tracing::info!("stopping"),
    }
    if let Some(replica) = Arc::into_inner(replica) {
        replica.stop().await;
    }
    Ok(())
}

fn health(name: &String, groups: &[(usize, ReplicaStatus)]) -> Result<(), String> {
    groups.iter().try_for_each(|(group, status)| match status.trouble() {
        _ if !status.lost_disks.is_empty() => Err(lost_disks_advice(*group, &status.lost_disks)),
        Some(Trouble::DiskFull) => Err("the disk is full".to_owned()),
        Some(Trouble::Starting) if !status.waits_for.is_empty() => {
            Err(give_up_advice(*group, &status.waits_for))
        }
        Some(Trouble::Starting) => Err(format!("group {group} is waiting to hear from its other replicas")),
        Some(Trouble::Leaderless) => Err(format!("it hears no leader of group {group}")),
        Some(Trouble::CatchingUp) => Err(format!("group {group} is catching up")),
        Some(Trouble::DiskHangs) => Err("the disk hangs".to_owned()),
        _ if status.cut_off.contains(name) => Err("most hosts cannot reach it".to_owned()),
        None => Ok(()),
    })
}

pub fn format(files: &Files) -> Result<()> {
    Replica::format(&Machine::os(), &files.unseal(Role::Ledger)?, &files.disk)
        .with_context(|| format!("cannot format {}", files.disk.display()))
}
