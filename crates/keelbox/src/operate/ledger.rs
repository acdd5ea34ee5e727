//! `keelbox ledger force`, and the other commands under `keelbox ledger`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use keelbox_admin::{Admin, Code, ledger::lost_disks};
use keelbox_fleet::Access;
use keelbox_node::process;

use super::{Fleet, status::name_machines};
use crate::output::say;

/// Nothing has changed, since the operator has yet to confirm.
const UNCONFIRMED: u8 = 3;

const FORCE_RISKS: &str = "\
Look for those disks first: a drive may only be unmounted, and with it nothing is lost.
A forced group may lack the record of acknowledged writes. So each of its tenants boots only once all its holders have
answered, and is refused if one has later commits. `keelbox reinstate` then keeps those.
Recent rotations of secrets, revocations, restores and deletions may be lost, and so may locked history.
`status` and `audit` show for good that the group was forced.";

#[derive(clap::Subcommand)]
pub enum Command {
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
}

pub fn run(fleet: &Fleet, command: Command) -> Result<ExitCode> {
    process::block_on(1, async {
        let (admin, access) = fleet.as_administrator()?;
        match command {
            Command::Force { group, yes } => force(&admin, &access, group, yes).await,
        }
    })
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
