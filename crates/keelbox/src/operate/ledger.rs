//! `keelbox ledger give-up`, `force` and `replace`.

use std::{net::IpAddr, process::ExitCode};

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use keelbox_admin::{
    Admin, Code,
    ledger::{Predecessor, Seat, lost_disks},
};
use keelbox_chain::HostName;
use keelbox_fleet::{Access, Replaced, port};
use keelbox_ledger_client::{GroupStatus, protocol::Members};

use super::{
    Fleet,
    status::{machine_in, name_machines},
};
use crate::output::say;

/// Nothing has changed, since the operator has yet to confirm.
const UNCONFIRMED: u8 = 3;

const GIVE_UP_RISKS: &str = "\
Start it instead if you can: the group then needs no order. Giving it up spends the group's margin, as an empty replacement would.
Nothing is lost if the other replicas have the disks that they last ran on. But if one of those was restored from a backup or a
snapshot, acknowledged writes that only it and the absent replica had recorded are lost.
A replica that returns after all catches up and rejoins by itself.";

const FORCE_RISKS: &str = "\
Look for those disks first: a drive may only be unmounted, and with it nothing is lost.
A forced group may lack the record of acknowledged writes. So each of its tenants boots only once all its holders have
answered, and is refused if one has later commits. `keelbox reinstate` then keeps those.
Recent rotations of secrets, revocations, restores and deletions may be lost, and so may locked history.
`status` and `audit` show for good that the group was forced.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Have the groups that wait for a replica go on without it, when its machine will not return
    #[command(after_help = "\
Examples:
  keelbox --config admin.toml ledger give-up ledger-2
  keelbox --config admin.toml ledger give-up ledger-2 --yes

A majority of each group must answer. Afterwards, replace the machine: until then its groups have one replica less.

Exit status: 0 once its groups serve without it, 3 if they wait for --yes, and else 1.")]
    GiveUp {
        /// As `status` names them
        #[arg(required = true, value_name = "REPLICA")]
        replicas: Vec<String>,
        /// Confirm; without it, nothing changes
        #[arg(long)]
        yes: bool,
    },
    /// Have a group go on although most of its disks are lost
    #[command(after_help = "\
Examples:
  keelbox --config admin.toml ledger force
  keelbox --config admin.toml ledger force --yes

Put the replicas' disks back instead, if they exist. Afterwards, start every host and run `keelbox reinstate`.

Exit status: 0 once no group waits, 3 if one waits for --yes, and else 1.")]
    Force {
        /// Only this group [default: all that have lost most of their disks]
        #[arg(long, value_name = "NUMBER")]
        group: Option<usize>,
        /// Confirm; without it, nothing changes
        #[arg(long)]
        yes: bool,
    },
    /// Prepare a new machine for a replica, which shuts the old one out for good
    #[command(after_help = "\
Example:
  keelbox --config fleet/admin.toml ledger replace ledger-1 --address 10.0.0.9

It takes a spare bundle from spares/, beside admin.toml, and fills nodes/REPLICA there. It needs no authority.toml.
The running fleet changes only once the new machine starts.")]
    Replace {
        replica: HostName,
        /// The new machine's DNS name or IP address
        #[arg(long)]
        address: String,
        /// The local IP address to bind [default: every interface, or --address if the old machine bound its own]
        #[arg(long, value_name = "IP")]
        listen: Option<IpAddr>,
        /// Go on though most of a group is down. Use the newest admin.toml, and the spares/ from which this replica was last
        /// replaced. Otherwise the wrong machine may be shut out, or none
        #[arg(long)]
        offline: bool,
    },
}

pub fn run(fleet: &Fleet, command: Command) -> Result<ExitCode> {
    super::block_on(1, async {
        let (admin, access) = fleet.as_administrator()?;
        match command {
            Command::GiveUp { replicas, yes } => give_up(&admin, &access, &replicas, yes).await,
            Command::Replace { replica, address, listen, offline } => {
                replace(&admin, &access, &replica, &address, listen, offline).await
            }
            Command::Force { group, yes } => force(&admin, &access, group, yes).await,
        }
    })
}

async fn give_up(admin: &Admin, access: &Access, nodes: &[String], is_confirmed: bool) -> Result<ExitCode> {
    let groups = admin.ledger_status().await;
    let mut named = groups.clone();
    name_machines(&mut named, &access.replicas);
    let run_by = |group: &GroupStatus, nodes: &[String]| -> Members {
        let is_meant =
            |&member: &usize| nodes.iter().any(|node| node == machine_in(&group.replicas[member].0));
        (0..group.replicas.len()).filter(is_meant).collect()
    };
    for node in nodes.chunks(1) {
        let (runs, node) = (|group| run_by(group, node), &node[0]);
        ensure!(
            named.iter().any(|group| !runs(group).is_empty()),
            Code::NoSuchHost.saying(format!(
                "{node} runs no group of the ledger; `keelbox status` names those that are down"
            ))
        );
        ensure!(
            named.iter().any(|group| !(runs(group) & group.absent()).is_empty()),
            Code::Usage.saying(format!("{node} answers, so no group waits for it"))
        );
    }
    let mut orders = Vec::new();
    for (group, named) in groups.iter().zip(&named) {
        let absent = run_by(named, nodes) & group.absent();
        if (absent - group.excused()).is_empty() {
            continue;
        }
        ensure!(
            group.is_majority(group.answering()),
            Code::Unavailable.saying(format!(
                "most of group {} does not answer ({}): start replicas until a majority does, on empty folders if need be",
                group.group,
                named.names(group.absent()).join(", ")
            ))
        );
        say!("Group {} has not excused {}.", group.group, named.names(absent).join(", "));
        orders.push((group.group, group.names(absent)));
    }
    if orders.is_empty() {
        say!("No group waits for {}, so nothing was done.", nodes.join(" or "));
        return Ok(ExitCode::SUCCESS);
    }
    say!("\n{GIVE_UP_RISKS}\n");
    if !is_confirmed {
        say!("Nothing has changed. Add --yes to go on without {}.", nodes.join(" and "));
        return Ok(UNCONFIRMED.into());
    }
    try_join_all(orders.iter().map(|(group, members)| admin.give_up(*group, members))).await?;
    say!(
        "Groups that now serve without {}: {}. Replace the machine soon.",
        nodes.join(" and "),
        orders.len()
    );
    Ok(ExitCode::SUCCESS)
}

async fn force(admin: &Admin, access: &Access, only: Option<usize>, is_confirmed: bool) -> Result<ExitCode> {
    let last = access.ledger.groups.len() - 1;
    ensure!(
        only <= Some(last),
        Code::Usage.saying(format!("the ledger's groups are numbered from 0 to {last}"))
    );
    let mut groups = admin.settled_ledger(only).await?;
    groups.retain(|group| !lost_disks(group).is_empty());
    if groups.is_empty() {
        say!("No group waits for lost disks, so nothing was done.");
        return Ok(ExitCode::SUCCESS);
    }
    let mut named = groups.clone();
    name_machines(&mut named, &access.replicas);
    for group in &named {
        say!("Group {} has lost the disks of {}.", group.group, lost_disks(group).join(", "));
    }
    say!("\n{FORCE_RISKS}\n");
    if !is_confirmed {
        say!("Nothing has changed. Add --yes to go on without those disks.");
        return Ok(UNCONFIRMED.into());
    }
    try_join_all(groups.iter().map(|group| admin.force(group))).await?;
    say!("Groups forced: {}. Start every host, and run `keelbox reinstate`.", groups.len());
    Ok(ExitCode::SUCCESS)
}

async fn replace(
    admin: &Admin,
    access: &Access,
    name: &HostName,
    address: &str,
    listen: Option<IpAddr>,
    is_offline: bool,
) -> Result<ExitCode> {
    let old = access.replica(name)?;
    let member = old.identity().as_str();
    let runs = |group| match &old.takes {
        Some(takes) => takes.group == group,
        None => access.ledger.apart(group, member).is_none(),
    };
    let Predecessor { serial: known, unsure_group, taker } =
        admin.predecessor(member, &old.advertised(port::PEERS), runs).await?;
    if let Some(Seat { group, address, answers }) = taker.filter(|it| it.answers || !is_offline) {
        let otherwise =
            if answers { "" } else { ". If that is an earlier machine, and is gone, add --offline" };
        bail!(Code::Refused.saying(format!(
            "the machine at {address} runs group {group} for {name}, and would be shut out. {} is from before that: use the \
             one that `keelbox init` last wrote, or one issued from it{otherwise}",
            access.path.display()
        )));
    }
    if let Some(group) = unsure_group.filter(|_| !is_offline) {
        bail!(Code::Unavailable.saying(format!(
            "no replica answers that is sure to know the newest machine of {name}, since most of group {group} is down or \
             has not caught up; try again, or add --offline if those machines are lost"
        )));
    }
    let _lock = keelbox_fleet::lock(access.folder(), "another keelbox command")?;
    let Replaced { node, spares_left } = Access::read(&access.path)?.replace(name, address, listen, known)?;
    let (folder, address) = (access.folder().display(), &node.address);
    say!(
        "wrote {folder}/nodes/{name}

1. Copy it to /etc/keelbox/{name} on {address}, and start its unit on an empty {}. Format nothing.
   The old machine is shut out from then on, and exits if it runs.
2. In the fleet file, give {name} its new address. Run `keelbox init` when authority.toml is next at hand, and give
   the other nodes their new bundles.

Spare bundles left for it: {spares_left}.",
        node.disk.display()
    );
    Ok(ExitCode::SUCCESS)
}
